// Package headertest creates certificates for tests.
package headertest

import (
	"testing"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/roster"
)

// Certify returns a certificate for hash, signed by the first Quorum storage
// nodes. network and keys are the results of rostertest.NewNetwork.
func Certify(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hash header.Hash) header.Certificate {
	t.Helper()
	aggregator := header.NewAggregator(network, hash)
	for _, id := range network.ListNodes(roster.RoleStorage) {
		certificate, err := aggregator.Add(id.Index, header.SignVote(keys[id], hash))
		if err != nil {
			t.Fatal(err)
		}
		if certificate != nil {
			return certificate
		}
	}
	t.Fatalf("keys of %d storage nodes produced no certificate", len(network.Storage))
	return nil
}
