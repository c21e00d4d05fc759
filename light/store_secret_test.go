package light_test

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

func TestStartRepairsADamagedSecretOrItsCopy(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	store := light.NewMemoryStore()
	startNode := func() {
		t.Helper()
		node, err := light.Start(light.Config{Network: network, Store: store, Dial: refuseDial})
		if err != nil {
			t.Fatal(err)
		}
		node.Close()
	}
	secret := bytes.Repeat([]byte{1}, 33)
	_ = store.Put("secret", secret) // Earlier releases wrote no copy.
	startNode()
	for _, key := range []string{"secret", "secret-copy"} {
		intact, _ := store.Get(key)
		for offset := len(intact) - 1; offset >= 0; offset-- {
			damaged := bytes.Clone(intact)
			damaged[offset] ^= 1
			_ = store.Put(key, damaged)
			startNode()
			repaired, _ := store.Get(key)
			if stored, _ := store.Get("secret"); !bytes.Equal(stored, secret) || !bytes.Equal(repaired, intact) {
				t.Fatalf("key %q, offset %d: value %x and secret %x, expected both intact", key, offset, repaired, stored)
			}
		}
	}
}
