package altda

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	legacyPrefix = "\x01\x64\x01"
	legacySize   = len(legacyPrefix) + 8 + len(header.Hash{})
	// calldataVersion precedes a commitment in a batcher transaction.
	calldataVersion = 0x01
)

// BlockID identifies a block. It is the whole content of a legacy commitment, which has version 1.
type BlockID struct {
	Height uint64
	Hash   header.Hash
}

// GetBlockID returns the BlockID of the block of h.
func GetBlockID(h header.Header) BlockID { return BlockID{h.Height, h.Hash()} }

// DecodeLegacy reports whether commitment is a well-formed legacy commitment, and returns its content.
func DecodeLegacy(commitment []byte) (id BlockID, isLegacy bool) {
	fields, hasPrefix := bytes.CutPrefix(commitment, []byte(legacyPrefix))
	if !hasPrefix || len(commitment) != legacySize {
		return BlockID{}, false
	}
	return BlockID{binary.BigEndian.Uint64(fields), header.Hash(fields[8:])}, true
}

// LegacyList is the fixed set of valid legacy commitments. Servers cannot replace it: a header
// that they lack may be certified later, or may have been pruned. A nil list excludes nothing.
type LegacyList map[BlockID]struct{}

// Check returns ErrInvalid if the list excludes id.
func (l LegacyList) Check(id BlockID) error {
	if _, isListed := l[id]; l != nil && !isListed {
		return fmt.Errorf("%w: version is 1, and the network's legacy_commitments do not include it", ErrInvalid)
	}
	return nil
}

// LoadLegacyList returns the list that network pins, or nil if it pins none.
// path must name the list's file if network pins a digest, and must be empty otherwise.
func LoadLegacyList(network *roster.Network, path string) (LegacyList, error) {
	if path == "" {
		switch network.LegacyCommitments {
		case "":
			return nil, nil
		case roster.NoLegacyCommitments:
			return LegacyList{}, nil
		}
		return nil, errors.New("the network file sets legacy_commitments to a digest; pass that list with --legacy-commitments")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("legacy commitments: %w", err)
	}
	list := LegacyList{}
	for index, line := range strings.Split(string(content), "\n") {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		commitment, err := hex.DecodeString(strings.TrimPrefix(line, "0x"))
		if len(commitment) == 1+legacySize && commitment[0] == calldataVersion {
			commitment = commitment[1:]
		}
		id, isLegacy := DecodeLegacy(commitment)
		if err != nil || !isLegacy {
			return nil, fmt.Errorf("%s:%d: %.100q is not a hexadecimal commitment of %d bytes", path, index+1, line, legacySize)
		}
		list[id] = struct{}{}
	}
	if digest := fmt.Sprintf("%x", sha256.Sum256(content)); digest != network.LegacyCommitments {
		return nil, fmt.Errorf("%s has the SHA-256 digest %s, but the network file has legacy_commitments = %q",
			path, digest, network.LegacyCommitments)
	}
	return list, nil
}
