package roster

import (
	"crypto/ecdh"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"github.com/baltra/dasnet/internal/crypto/bls"
)

// memberTable is the TOML form of a Member without its role.
type memberTable struct {
	Address     string    `toml:"address"`
	LightURL    string    `toml:"light_url,omitempty"`
	IdentityKey hexString `toml:"identity_key"`
	OnionKey    hexString `toml:"onion_key,omitzero"`
	LinkKey     hexString `toml:"link_key,omitzero"`
	BLSKey      hexString `toml:"bls_key,omitzero"`
	BLSProof    hexString `toml:"bls_proof,omitzero"`
	NonVoting   bool      `toml:"non_voting,omitempty"`
	// SchnorrKey and SchnorrProof are present in version 3, and ignored.
	SchnorrKey   hexString `toml:"schnorr_key,omitzero"`
	SchnorrProof hexString `toml:"schnorr_proof,omitzero"`
}

// memberFile is the public file that an operator sends to whoever assembles the network.
type memberFile struct {
	Version int    `toml:"version"`
	Role    string `toml:"role"`
	memberTable
}

func newMemberTable(member Member) memberTable {
	table := memberTable{Address: member.Address, LightURL: member.LightURL, IdentityKey: newHexString(member.IdentityKey)}
	table.NonVoting = member.NonVoting
	if member.OnionKey != nil {
		table.OnionKey, table.LinkKey = newHexString(member.OnionKey.Bytes()), newHexString(member.LinkKey[:])
	}
	if member.BLSKey != nil {
		table.BLSKey, table.BLSProof = newHexString(member.BLSKey.Bytes()), newHexString(member.BLSKey.ProofBytes())
	}
	return table
}

// keyDecoders decode the keys whose validation is costly.
type keyDecoders struct {
	decodeBLSKey   func(key, proof []byte) (*bls.PublicKey, error)
	decodeOnionKey func(key []byte) (*ecdh.PublicKey, error)
}

var (
	untrustedKeyDecoders = keyDecoders{bls.DecodePublicKey, decodeOnionKey}
	verifiedKeyDecoders  = keyDecoders{bls.DecodeVerifiedPublicKey, ecdh.X25519().NewPublicKey}
)

// decodeMember decodes the keys that are present; Member.Validate decides which are required.
func (t memberTable) decodeMember(role Role, decoders keyDecoders) (member Member, err error) {
	member = Member{Role: role, Address: t.Address, LightURL: t.LightURL, IdentityKey: t.IdentityKey.Bytes()}
	member.NonVoting = t.NonVoting
	if !t.OnionKey.IsZero() {
		if member.OnionKey, err = decoders.decodeOnionKey(t.OnionKey.Bytes()); err != nil {
			return Member{}, fmt.Errorf("onion_key: %w", err)
		}
	}
	if !t.LinkKey.IsZero() {
		if err := checkLength("link_key", t.LinkKey.Bytes(), len(member.LinkKey)); err != nil {
			return Member{}, err
		}
		member.LinkKey = [32]byte(t.LinkKey.Bytes())
	}
	if !t.BLSKey.IsZero() || !t.BLSProof.IsZero() {
		if member.BLSKey, err = decoders.decodeBLSKey(t.BLSKey.Bytes(), t.BLSProof.Bytes()); err != nil {
			return Member{}, fmt.Errorf("bls_key, bls_proof: %w", err)
		}
	}
	if member.HasDerivedPlaceholder() {
		member.BLSKey = bls.DerivePlaceholderKey(member.IdentityKey) // It is exempt from the proof of possession.
	}
	return member, nil
}

// lowOrderProbe is an arbitrary scalar. X25519 fails for a point of low order whatever the scalar is.
var lowOrderProbe = sync.OnceValue(func() *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32)) // Every 32-byte value is a valid key.
	return key
})

// decodeOnionKey refuses a point of low order, to which no layer can be sealed.
func decodeOnionKey(encoded []byte) (*ecdh.PublicKey, error) {
	key, err := ecdh.X25519().NewPublicKey(encoded)
	if err != nil {
		return nil, fmt.Errorf("X25519 public key has %d bytes, expected 32", len(encoded))
	}
	if _, err := lowOrderProbe().ECDH(key); err != nil {
		return nil, err
	}
	return key, nil
}

// Encode returns m as a member file.
func (m Member) Encode() ([]byte, error) {
	return encodeFile("dasnet member file: public keys and addresses, the input of `dasnet network create`.",
		memberFile{Version: publicFileVersions.current, Role: m.Role.String(), memberTable: newMemberTable(m)})
}

// LoadMember reads and validates the member file at path.
func LoadMember(path string) (Member, error) { return loadFile("member file", path, parseMember) }

func parseMember(data []byte) (Member, error) {
	var file memberFile
	if err := decodeFile(data, &file, &file.Version, publicFileVersions); err != nil {
		return Member{}, err
	}
	role, err := ParseRole(file.Role)
	if err != nil {
		return Member{}, err
	}
	member, err := file.decodeMember(role, untrustedKeyDecoders)
	if err != nil {
		return Member{}, err
	}
	return member, member.Validate()
}

// LoadMembers is LoadMemberFiles for callers that ignore administrators.
func LoadMembers(paths []string) ([]Member, error) {
	files, err := LoadMemberFiles(paths)
	members, _ := SplitMemberFiles(files)
	return members, err
}

// misnamedMemberPattern matches the names that a file transfer may give to a *.pub file.
var misnamedMemberPattern = regexp.MustCompile(`(?i)\.pub(\.txt)?$`)

func listMemberFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var filePaths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".pub" {
			filePaths = append(filePaths, filepath.Join(path, entry.Name()))
		} else if misnamedMemberPattern.MatchString(entry.Name()) {
			return nil, fmt.Errorf("the name of %s does not end in \".pub\"; rename or remove the file", filepath.Join(path, entry.Name()))
		}
	}
	if len(filePaths) == 0 {
		return nil, fmt.Errorf("directory %s contains no *.pub files", path)
	}
	return filePaths, nil
}
