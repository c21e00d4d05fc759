// Package headertest creates certificates for tests.
package headertest

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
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

// CertifyJoint returns a joint certificate for hash, signed by the first Quorum storage
// nodes and the first RelayQuorum relays.
func CertifyJoint(
	t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hash header.Hash,
) header.Certificate {
	t.Helper()
	return CertifyWithRelays(t, network, keys, hash, network.RelayQuorum())
}

// CertifyWithRelays is CertifyJoint with the votes of only the first relayCount relays,
// which must be in [1, RelayQuorum].
func CertifyWithRelays(
	t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hash header.Hash, relayCount int,
) header.Certificate {
	t.Helper()
	aggregator := header.NewRelayAggregator(network, hash)
	for _, id := range network.ListNodes(roster.RoleRelay)[:relayCount] {
		if invalid := aggregator.Add(id.Index, header.SignVote(keys[id], hash)); len(invalid) > 0 {
			t.Fatalf("votes of relays %v are invalid", invalid)
		}
	}
	certificate, err := aggregator.Join(Certify(t, network, keys, hash))
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}

// Reject returns a rejection certificate for hash, signed by the first Quorum storage nodes and the first RelayQuorum relays.
func Reject(
	t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hash header.Hash,
) (certificate header.RejectionCertificate) {
	t.Helper()
	aggregator := header.NewRejectionAggregator(network, hash)
	for _, id := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		var err error
		if certificate, err = aggregator.Add(id, header.SignRejection(keys[id], hash)); err != nil {
			t.Fatal(err)
		}
	}
	return certificate
}
