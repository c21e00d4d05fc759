package light

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
)

// The values of these keys are identityVersion and 32 bytes. Every other record depends on them.
const (
	secretKey       = "secret"
	networkKey      = "network"
	identityVersion = 1
)

// loadSecret binds a new store to network and gives it a secret, before any cell is requested.
func loadSecret(store Store, network *Network) (secret [32]byte, err error) {
	if err := bindNetwork(store, network); err != nil {
		return secret, fmt.Errorf("store key %q: %w", networkKey, err)
	}
	if err := bindRoster(store, network); err != nil {
		return secret, fmt.Errorf("store key %q: %w", rosterKey, err)
	}
	encoded, err := store.Get(secretKey)
	if err == nil && encoded == nil {
		secret = generateSecret()
		if err := storeSecretCopy(store, secret); err != nil { // After a crash, an older copy would replace the new secret.
			return secret, err
		}
		encoded = encodeIdentity(secret)
		err = store.Put(secretKey, encoded)
	} else if err == nil {
		encoded, err = repairSecret(store, encoded)
	}
	if err != nil {
		return secret, fmt.Errorf("store key %q: %w", secretKey, err)
	}
	secret, err = decodeIdentity(encoded)
	if err != nil {
		return secret, fmt.Errorf("store key %q: %w; unless a newer release wrote the store, "+
			"delete the whole store and start again", secretKey, err)
	}
	return secret, storeSecretCopy(store, secret)
}

// bindNetwork writes the ID of network to a store that lacks it, and refuses the store of another network.
func bindNetwork(store Store, network *Network) error {
	expected := encodeIdentity(network.ID)
	stored, err := store.Get(networkKey)
	if err != nil || bytes.Equal(stored, expected) {
		return err
	}
	if stored == nil || isDamagedCopy(stored, network.ID) {
		return store.Put(networkKey, expected)
	}
	storedID, decodeError := decodeIdentity(stored)
	if decodeError == nil {
		return fmt.Errorf("store belongs to network %x, not to network %q (%x)", storedID, network.Name, network.ID)
	}
	keys, err := store.List()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(keys, func(key string) bool {
		return !slices.Contains([]string{networkKey, secretKey, secretCopyKey, rosterKey, "trust"}, key)
	}) {
		return fmt.Errorf("%w; if the store belongs to network %q and no newer release wrote it, "+
			"delete that key (a file in the store's directory) and start again", decodeError, network.Name)
	}
	return store.Put(networkKey, expected)
}

// isDamagedCopy reports whether encoded has the current version and still holds half of networkID,
// which the ID of another network does not.
func isDamagedCopy(encoded []byte, networkID [32]byte) bool {
	holdsHalf := bytes.Contains(encoded, networkID[:16]) || bytes.Contains(encoded, networkID[16:])
	return holdsHalf && encoded[0] == identityVersion
}

func generateSecret() (secret [32]byte) {
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	return secret
}

func encodeIdentity(value [32]byte) []byte { return append([]byte{identityVersion}, value[:]...) }

func decodeIdentity(encoded []byte) ([32]byte, error) {
	reader := wire.NewReader(encoded)
	reader.ExpectVersion(identityVersion)
	value := reader.ReadHash()
	return value, reader.Finish()
}
