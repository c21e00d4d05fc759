package roster

import (
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// AdministratorRole is the role in an administrator's files. It is no Role, because an administrator runs no node.
const AdministratorRole = "administrator"

// ErrNotAdministrator is the error of LoadAdministratorKey for the key of a server.
var ErrNotAdministrator = errors.New("it is not an administrator's key")

// administratorTable is the TOML form of an administrator's public key.
type administratorTable struct {
	BLSKey   hexString `toml:"bls_key"`
	BLSProof hexString `toml:"bls_proof"`
}

func newAdministratorTable(key *bls.PublicKey) administratorTable {
	return administratorTable{newHexString(key.Bytes()), newHexString(key.ProofBytes())}
}

// SaveAdministratorKey is PrivateKey.Save for an administrator's key.
func SaveAdministratorKey(path string, key *bls.PrivateKey) error {
	data, err := encodeFile("dasnet PRIVATE administrator key file. Do not share it, and keep it off the servers.",
		keyFile{Version: keyFileVersions.current, Role: AdministratorRole, BLS: newHexString(key.Bytes())})
	if err != nil {
		return err
	}
	return atomicfile.Create(path, data, 0o600)
}

// LoadAdministratorKey is LoadKey for an administrator's key.
func LoadAdministratorKey(path string) (*bls.PrivateKey, error) {
	return loadSecretFile(path, func(data []byte) (*bls.PrivateKey, error) {
		var file keyFile
		if err := decodeFile(data, &file, &file.Version, keyFileVersions); err != nil {
			return nil, err
		}
		if err := checkAdministratorRole(file.Role); err != nil {
			return nil, err
		}
		key, err := bls.DecodePrivateKey(file.BLS.Bytes())
		if err != nil {
			return nil, fmt.Errorf("bls_secret: %w", err)
		}
		return key, nil
	})
}

func checkAdministratorRole(role string) error {
	if role != AdministratorRole {
		return fmt.Errorf("%w: its role is %q", ErrNotAdministrator, role)
	}
	return nil
}

// EncodeAdministrator returns the member file of the administrator with key.
func EncodeAdministrator(key *bls.PublicKey) ([]byte, error) {
	return encodeFile("dasnet member file: an administrator's public key.", struct {
		Version int    `toml:"version"`
		Role    string `toml:"role"`
		administratorTable
	}{publicFileVersions.current, AdministratorRole, newAdministratorTable(key)})
}

// MemberFile is the content of one member file.
type MemberFile struct {
	Path string
	// Administrator is the key in an administrator's file. Member is then zero.
	Administrator *bls.PublicKey
	Member        Member
}

// LoadMemberFiles loads the member file of a server or an administrator at each of paths.
// A directory stands for its files named *.pub, in name order.
func LoadMemberFiles(paths []string) ([]MemberFile, error) {
	var files []MemberFile
	for _, path := range paths {
		filePaths, err := listMemberFiles(path)
		if err != nil {
			return nil, err
		}
		for _, filePath := range filePaths {
			file, err := loadFile("member file", filePath, parseMemberFile)
			if err != nil {
				return nil, err
			}
			file.Path = filePath
			files = append(files, file)
		}
	}
	return files, nil
}

func parseMemberFile(data []byte) (parsed MemberFile, err error) {
	var file memberFile
	if err := decodeFile(data, &file, &file.Version, publicFileVersions); err != nil {
		return MemberFile{}, err
	}
	if file.Role != AdministratorRole {
		parsed.Member, err = parseMember(data)
		return parsed, err
	}
	if parsed.Administrator, err = bls.DecodePublicKey(file.BLSKey.Bytes(), file.BLSProof.Bytes()); err != nil {
		return MemberFile{}, fmt.Errorf("bls_key, bls_proof: %w", err)
	}
	return parsed, nil
}

// SplitMemberFiles returns the servers and the administrators' keys in files, in their order.
func SplitMemberFiles(files []MemberFile) (members []Member, administratorKeys []*bls.PublicKey) {
	for _, file := range files {
		if file.Administrator != nil {
			administratorKeys = append(administratorKeys, file.Administrator)
		} else {
			members = append(members, file.Member)
		}
	}
	return members, administratorKeys
}
