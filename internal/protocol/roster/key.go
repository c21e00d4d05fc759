package roster

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"runtime"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// relayBLSLabel separates the BLS secret that a relay's key file of version 2 derives from its identity secret.
const relayBLSLabel = "dasnet/relay-bls-key/v1"

// PrivateKey holds all secrets of one server; see Member for their uses.
type PrivateKey struct {
	Role     Role
	Identity ed25519.PrivateKey
	Onion    *ecdh.PrivateKey // relays only
	Link     *ecdh.PrivateKey // relays only
	BLS      *bls.PrivateKey  // storage nodes and relays
}

// keyFile is the TOML form of a PrivateKey. Its key names differ from those of
// a member file, so that a secret is never read as a public key and published.
type keyFile struct {
	Version  int       `toml:"version"`
	Role     string    `toml:"role"`
	Identity hexString `toml:"identity_secret,omitzero"`
	Onion    hexString `toml:"onion_secret,omitzero"`
	Link     hexString `toml:"link_secret,omitzero"`
	BLS      hexString `toml:"bls_secret,omitzero"`
	Schnorr  hexString `toml:"schnorr_secret,omitzero"` // present in version 2, and ignored
}

// GenerateKey returns new random secrets for a server role.
func GenerateKey(role Role) (*PrivateKey, error) {
	key := &PrivateKey{Role: role}
	var identityErr, onionErr, linkErr error
	_, key.Identity, identityErr = ed25519.GenerateKey(rand.Reader)
	switch role {
	case RoleProducer:
	case RoleStorage:
		key.BLS = bls.GenerateKey()
	case RoleRelay:
		key.BLS = bls.GenerateKey()
		key.Onion, onionErr = ecdh.X25519().GenerateKey(rand.Reader)
		key.Link, linkErr = ecdh.X25519().GenerateKey(rand.Reader)
	default:
		return nil, fmt.Errorf("role %s has no key", role)
	}
	if err := cmp.Or(identityErr, onionErr, linkErr); err != nil {
		return nil, fmt.Errorf("generate %s key: %w", role, err)
	}
	return key, nil
}

// IdentityKey returns the public half of Identity.
func (k *PrivateKey) IdentityKey() ed25519.PublicKey { return k.Identity.Public().(ed25519.PublicKey) }

// NewMember returns the public description of the key's server. lightURL is
// empty unless the server is a relay.
func (k *PrivateKey) NewMember(address, lightURL string) Member {
	member := Member{Role: k.Role, Address: address, LightURL: lightURL, IdentityKey: k.IdentityKey()}
	if k.BLS != nil {
		member.BLSKey = k.BLS.DerivePublicKey()
	}
	if k.Role == RoleRelay {
		member.OnionKey = k.Onion.PublicKey()
		member.LinkKey = [32]byte(k.Link.PublicKey().Bytes())
	}
	return member
}

// Save writes the key to a new file with mode 0600. If path exists, it is left
// unchanged and the error wraps fs.ErrExist.
func (k *PrivateKey) Save(path string) error {
	file := keyFile{Version: keyFileVersions.current, Role: k.Role.String(), Identity: newHexString(k.Identity.Seed())}
	if k.BLS != nil {
		file.BLS = newHexString(k.BLS.Bytes())
	}
	if k.Role == RoleRelay {
		file.Onion = newHexString(k.Onion.Bytes())
		file.Link = newHexString(k.Link.Bytes())
	}
	data, err := encodeFile("dasnet PRIVATE key file. Do not share it.", file)
	if err != nil {
		return err
	}
	return atomicfile.Create(path, data, 0o600)
}

// LoadKey reads the key file at path. Except on Windows, which has no mode bits,
// it refuses a file that grants any access to its group or to others.
func LoadKey(path string) (*PrivateKey, error) { return loadSecretFile(path, parseKey) }

func loadSecretFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	key, err := loadFile("key file", path, parse)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("key file %s has mode %04o and is accessible to other users; run: chmod 600 %s", path, mode, path)
	}
	return key, nil
}

func parseKey(data []byte) (*PrivateKey, error) {
	var file keyFile
	if err := decodeFile(data, &file, &file.Version, keyFileVersions); err != nil {
		return nil, err
	}
	if err := file.deriveMissingSecret(); err != nil {
		return nil, err
	}
	role, err := ParseRole(file.Role)
	if err := cmp.Or(err,
		checkLength("identity_secret", file.Identity.Bytes(), ed25519.SeedSize),
		checkPresence("bls_secret", !file.BLS.IsZero(), role, RoleStorage, RoleRelay),
		checkPresence("onion_secret", !file.Onion.IsZero(), role, RoleRelay),
		checkPresence("link_secret", !file.Link.IsZero(), role, RoleRelay)); err != nil {
		return nil, err
	}
	key := &PrivateKey{Role: role, Identity: ed25519.NewKeyFromSeed(file.Identity.Bytes())}
	if role != RoleProducer {
		if key.BLS, err = bls.DecodePrivateKey(file.BLS.Bytes()); err != nil {
			return nil, fmt.Errorf("bls_secret: %w", err)
		}
	}
	if role == RoleRelay {
		if key.Onion, err = ecdh.X25519().NewPrivateKey(file.Onion.Bytes()); err != nil {
			return nil, fmt.Errorf("onion_secret: %w", err)
		}
		if key.Link, err = ecdh.X25519().NewPrivateKey(file.Link.Bytes()); err != nil {
			return nil, fmt.Errorf("link_secret: %w", err)
		}
	}
	return key, nil
}

// deriveMissingSecret sets the BLS secret of a relay's key file of version 2, which stores none.
func (f *keyFile) deriveMissingSecret() error {
	if f.Version != keyFileVersions.oldest || f.Role != RoleRelay.String() || !f.BLS.IsZero() {
		return nil
	}
	key, err := bls.DeriveKey(f.Identity.Bytes(), relayBLSLabel)
	if err != nil {
		return fmt.Errorf("derive bls_secret: %w", err)
	}
	f.BLS = newHexString(key.Bytes())
	return nil
}
