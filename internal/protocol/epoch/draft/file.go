package draft

import (
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	fileVersion = 1
	// maxFileSize admits the largest proposal as hexadecimal digits in UTF-16.
	maxFileSize = 5 * epoch.MaxLinkSize

	kindProposal  = "proposal"
	kindSignature = "signature"
)

// file is the TOML form of a proposal, or of a signature, which has all fields.
type file struct {
	Version       int         `toml:"version"`
	Kind          string      `toml:"kind"`
	ProposalHash  header.Hash `toml:"proposal_hash"`
	Administrator int         `toml:"administrator"`
	Data          string      `toml:"data"`
}

func encodeFile(kind, fields string, data []byte) []byte {
	return fmt.Appendf(nil, "# dasnet %s file: public.\nversion = %d\nkind = %[1]q\n%[3]sdata = \"%x\"\n", kind, fileVersion, fields, data)
}

// EncodeProposal returns the file of p.
func EncodeProposal(p *epoch.Proposal) []byte { return encodeFile(kindProposal, "", p.Encode()) }

// EncodeSignature returns the file of signature.
func EncodeSignature(signature epoch.Signature) []byte {
	fields := fmt.Sprintf("proposal_hash = %q\nadministrator = %d\n", signature.ProposalHash, signature.AdministratorIndex)
	return encodeFile(kindSignature, fields, signature.Value[:])
}

// LoadProposal reads the file of EncodeProposal at path.
func LoadProposal(path string) (*epoch.Proposal, error) {
	return loadFile(path, kindProposal, func(_ file, data []byte) (*epoch.Proposal, error) { return epoch.DecodeProposal(data) })
}

// LoadSignature reads the file of EncodeSignature at path. It does not verify the signature.
func LoadSignature(path string) (epoch.Signature, error) {
	return loadFile(path, kindSignature, func(content file, data []byte) (epoch.Signature, error) {
		signature := epoch.Signature{ProposalHash: content.ProposalHash, AdministratorIndex: content.Administrator}
		if copy(signature.Value[:], data); len(data) != len(signature.Value) {
			return signature, fmt.Errorf("data has %d bytes, expected %d", len(data), len(signature.Value))
		}
		return signature, nil
	})
}

func loadFile[T any](path, kind string, decode func(content file, data []byte) (T, error)) (value T, err error) {
	opened, err := os.Open(path)
	if err != nil {
		return value, fmt.Errorf("%s file: %w", kind, err)
	}
	defer opened.Close()
	content, data, err := readFile(opened, kind)
	if err == nil {
		value, err = decode(content, data)
	}
	if err != nil {
		return value, fmt.Errorf("%s file %s: %w", kind, path, err)
	}
	return value, nil
}

func readFile(input io.Reader, kind string) (content file, data []byte, err error) {
	text, err := io.ReadAll(io.LimitReader(input, maxFileSize+1))
	if err != nil {
		return content, nil, err
	}
	if len(text) > maxFileSize {
		return content, nil, fmt.Errorf("size exceeds the limit of %s", tomlfile.Size(maxFileSize))
	}
	switch err := tomlfile.Decode(text, &content); {
	case content.Kind == "" && err != nil:
		return content, nil, fmt.Errorf("it is not a %s file: %w", kind, err)
	case content.Kind != kind:
		return content, nil, fmt.Errorf("kind is %.40q, expected %q", content.Kind, kind)
	case content.Version != fileVersion:
		return content, nil, fmt.Errorf("unsupported version %d, expected %d", content.Version, fileVersion)
	case err != nil:
		return content, nil, err
	}
	if data, err = hex.DecodeString(content.Data); err != nil {
		return content, nil, fmt.Errorf("data: %w", err)
	}
	return content, data, nil
}
