package roster_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestNetworkFileKeepsOrderOfProducers(t *testing.T) {
	network, keys := rostertest.NewNetworkWithProducers(t, 3, 6, 6)
	data, err := network.Encode()
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := roster.ParseNetwork(data)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range network.ListNodes(roster.RoleProducer) {
		if id, err := parsed.IdentifyKey(keys[expected]); err != nil || id != expected {
			t.Errorf("IdentifyKey returned %s, %v, expected %s", id, err, expected)
		}
	}
	_, err = roster.ParseNetwork(bytes.Replace(data, []byte("version = 6"), []byte("version = 5"), 1))
	if err == nil || !strings.Contains(err.Error(), "[[standby]] requires") {
		t.Errorf("version 5 with standbys: error %v, expected the required version", err)
	}
}

func TestDigestCoversEveryProducer(t *testing.T) {
	network, _ := rostertest.NewNetworkWithProducers(t, 3, 6, 6)
	for producerCount := 1; producerCount < 3; producerCount++ {
		members := slices.Concat(network.Producers[:producerCount], network.Storage, network.Relays)
		other, err := roster.NewNetwork(roster.Parameters{Name: network.Name}, members)
		if err != nil {
			t.Fatal(err)
		}
		rostertest.RequireMismatch(t, network.ComputeDigest().Compare(other.ComputeDigest(), "peer"), "producer key")
	}
}
