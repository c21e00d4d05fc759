// Package rostertest generates networks for tests.
package rostertest

import (
	"fmt"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// NewNetwork returns a network with permissive rate limits and fresh keys, and the
// private key of each node. Addresses are distinct loopback placeholders. A test
// may overwrite addresses and parameters before it shares the network.
func NewNetwork(t testing.TB, storageCount, relayCount int) (*roster.Network, map[roster.NodeID]*roster.PrivateKey) {
	t.Helper()
	return NewNetworkWithProducers(t, 1, storageCount, relayCount)
}

// NewNetworkWithProducers is NewNetwork with producerCount producers.
func NewNetworkWithProducers(t testing.TB, producerCount, storageCount, relayCount int) (*roster.Network, map[roster.NodeID]*roster.PrivateKey) {
	t.Helper()
	keys := make(map[roster.NodeID]*roster.PrivateKey)
	var members []roster.Member
	counts := map[roster.Role]int{roster.RoleProducer: producerCount, roster.RoleStorage: storageCount, roster.RoleRelay: relayCount}
	for role, count := range counts {
		for index := range count {
			key, err := roster.GenerateKey(role)
			if err != nil {
				t.Fatal(err)
			}
			host, lightURL := fmt.Sprintf("127.%d.%d.%d", role, index/250, index%250+1), ""
			if role == roster.RoleRelay {
				lightURL = "ws://" + host + ":2"
			}
			keys[roster.NodeID{Role: role, Index: index}] = key
			members = append(members, key.NewMember(host+":1", lightURL))
		}
	}
	network, err := roster.NewNetwork(roster.Parameters{Name: "test"}.WithVersion3Limits(), members)
	if err != nil {
		t.Fatal(err)
	}
	return network, keys
}
