package light_test

import (
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

func TestStoreWithVerdictsRefusesAnotherEpochOrOtherKeys(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	for difference, other := range rostertest.ListMismatches(t, network) {
		if other.ID != network.ID {
			continue
		}
		store := light.NewMemoryStore()
		startNode := func(network *light.Network) error {
			node, err := light.Start(light.Config{Network: network, Store: store, Dial: refuseDial})
			if err == nil {
				node.Close()
			}
			return err
		}
		for _, adopted := range []*light.Network{other, network} {
			if err := startNode(adopted); err != nil {
				t.Fatalf("%s: Start without block records: %v", difference, err)
			}
		}
		if err := store.Put("block-00", []byte{3}); err != nil {
			t.Fatal(err)
		}
		if err := startNode(other); err == nil || !strings.Contains(err.Error(), "another epoch or other keys") {
			t.Errorf("%s: Start = %v, expected a refusal of the store", difference, err)
		}
		// A store of an earlier release has no binding.
		if err := store.Delete("roster"); err != nil {
			t.Fatal(err)
		}
		if err := startNode(network); err != nil {
			t.Errorf("%s: Start without the key: %v", difference, err)
		}
	}
}
