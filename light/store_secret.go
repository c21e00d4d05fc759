package light

import (
	"bytes"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
)

// secretCopyKey holds the value of secretKey and a checksum. With another secret, a node could prove none of its retained cells.
const secretCopyKey = "secret-copy"

// repairSecret returns the value of secretKey, which was stored, after replacing it if an intact copy differs.
func repairSecret(store Store, stored []byte) ([]byte, error) {
	copied, err := store.Get(secretCopyKey)
	if err != nil {
		return nil, fmt.Errorf("read its copy: %w", err)
	}
	reader := wire.NewCheckedReader(copied)
	intact := reader.ReadRemaining()
	if isIntact := reader.Finish() == nil && len(intact) > 0; !isIntact || bytes.Equal(intact, stored) {
		return stored, nil
	}
	return intact, store.Put(secretKey, intact)
}

// storeSecretCopy writes the copy unless it is current.
func storeSecretCopy(store Store, secret [32]byte) error {
	expected := wire.AppendChecksum(encodeIdentity(secret))
	copied, err := store.Get(secretCopyKey)
	if err == nil && !bytes.Equal(copied, expected) {
		err = store.Put(secretCopyKey, expected)
	}
	if err != nil {
		return fmt.Errorf("store key %q: %w", secretCopyKey, err)
	}
	return nil
}
