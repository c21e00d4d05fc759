package header_test

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

type signFunc = func(*roster.PrivateKey, header.Hash) header.Vote

// signerGroup is the first count servers of a role, which all sign with sign.
type signerGroup struct {
	count int
	sign  signFunc
}

// sumSignatures encodes a certificate without the checks of an aggregator.
func (f *fixture) sumSignatures(t *testing.T, storage, relays signerGroup) []byte {
	var signatures []bls.Signature
	var bitmaps []byte
	for position, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		group, nodes := []signerGroup{storage, relays}[position], f.network.ListNodes(role)
		var indices []int
		for _, id := range nodes[:group.count] {
			signature, err := bls.DecodeSignature(group.sign(f.keys[id], f.header.Hash()))
			requireSuccess(t, err)
			signatures, indices = append(signatures, signature), append(indices, id.Index)
		}
		if group.count > 0 {
			bitmaps = append(bitmaps, wire.NewBitmap(len(nodes), indices)...)
		}
	}
	sum := bls.AggregateSignatures(signatures).Bytes()
	return slices.Concat([]byte(f.certificate[:1]), sum[:], bitmaps)
}

func TestRejectionNeedsRejectionVotesOfBothQuorums(t *testing.T) {
	f := newVectorFixture(t)
	hash, storageQuorum, relayQuorum := f.header.Hash(), f.network.Quorum(), f.network.RelayQuorum()
	reject := func(count int) signerGroup { return signerGroup{count, header.SignRejection} }
	accept := func(count int) signerGroup { return signerGroup{count, header.SignVote} }
	for name, test := range map[string]struct {
		storage, relays      signerGroup
		isRejection, isJoint bool
	}{
		"both quorums reject":             {reject(storageQuorum), reject(relayQuorum), true, false},
		"both quorums accept":             {accept(storageQuorum), accept(relayQuorum), false, true},
		"all storage nodes alone":         {reject(6), reject(0), false, false},
		"one relay too few":               {reject(6), reject(relayQuorum - 1), false, false},
		"one storage node too few":        {reject(storageQuorum - 1), reject(6), false, false},
		"relays reject a certified block": {accept(6), reject(6), false, false},
		"only storage nodes reject":       {reject(6), accept(6), false, false},
	} {
		encoded := f.sumSignatures(t, test.storage, test.relays)
		if err := header.RejectionCertificate(encoded).Verify(f.network, hash); (err == nil) != test.isRejection {
			t.Errorf("%s: as a rejection certificate: error %v, expected validity %v", name, err, test.isRejection)
		}
		if err := header.Certificate(encoded).Verify(f.network, hash); (err == nil) != test.isJoint {
			t.Errorf("%s: as a certificate: error %v, expected validity %v", name, err, test.isJoint)
		}
	}
	rejection := headertest.Reject(t, f.network, f.keys, hash)
	expectErrorText(t, rejection.Verify(f.network, header.Hash{}), "signature is invalid")
	expectErrorText(t, header.Certificate(rejection).VerifyJoint(f.network, hash), "signature is invalid")
}

func TestRejectionAggregatorDiscardsAvailabilityVotes(t *testing.T) {
	f := newVectorFixture(t)
	hash := f.header.Hash()
	aggregator := header.NewRejectionAggregator(f.network, hash)
	servers := f.network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	for _, id := range servers {
		if certificate, _ := aggregator.Add(id, header.SignVote(f.keys[id], hash)); certificate != nil {
			t.Fatal("availability votes yielded a rejection certificate")
		}
	}
	var certificate header.RejectionCertificate
	for _, id := range servers {
		certificate, _ = aggregator.Add(id, header.SignRejection(f.keys[id], hash))
	}
	requireSuccess(t, certificate.Verify(f.network, hash))
}
