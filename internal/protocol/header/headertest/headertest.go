// Package headertest creates certificates for tests.
package headertest

import (
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/schnorr"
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

// CertifySchnorr returns a certificate of the Schnorr form for hash, signed by the first signerCount storage nodes.
func CertifySchnorr(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hash header.Hash, signerCount int) header.Certificate {
	t.Helper()
	indices, shares := make([]int, signerCount), make([]schnorr.Share, signerCount)
	secretNonces, nonces := make([]schnorr.SecretNonce, signerCount), make([]*schnorr.Nonce, signerCount)
	for index := range signerCount {
		indices[index] = index
		secretNonces[index], nonces[index] = schnorr.GenerateNonce()
	}
	signers := wire.NewBitmap(len(network.Storage), indices)
	session := header.NewSchnorrSession(network, hash, signers, schnorr.SumNonces(nonces))
	for _, id := range network.ListNodes(roster.RoleStorage)[:signerCount] {
		var err error
		if shares[id.Index], err = session.Sign(keys[id].Schnorr, secretNonces[id.Index]); err != nil {
			t.Fatal(err)
		}
	}
	return header.NewSchnorrCertificate(signers, session.CombineShares(shares))
}
