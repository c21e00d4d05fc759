package header_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestJointCertificateOfEveryRosterIsWellFormed(t *testing.T) {
	signature, random := newFixture(t).certificate[:1+header.VoteSize], rand.New(rand.NewPCG(1, 1))
	encodeSigners := func(nodeCount, signerCount int) header.Certificate {
		return header.Certificate(wire.NewBitmap(nodeCount, random.Perm(nodeCount)[:signerCount]))
	}
	for _, storageCount := range []int{roster.MinStorageCount, 7, 8, 9, 16, 17, 200, roster.MaxStorageCount} {
		for relayCount := roster.MinRelayCount; relayCount <= roster.MaxRelayCount; relayCount++ {
			network := roster.Network{Storage: make([]roster.Member, storageCount), Relays: make([]roster.Member, relayCount)}
			joint := slices.Concat(signature, encodeSigners(storageCount, network.Quorum()), encodeSigners(relayCount, network.RelayQuorum()))
			if !joint.IsWellFormedJoint() {
				t.Fatalf("certificate %x of %d storage nodes and %d relays is not well-formed", joint, storageCount, relayCount)
			}
		}
	}
}

func TestCertificateThatNoRosterAcceptsIsMalformed(t *testing.T) {
	signature := newFixture(t).certificate[:1+header.VoteSize]
	var malformed []header.Certificate
	for _, bitmaps := range []header.Certificate{nil, {0xff}, {0b111, 0xff}, {0xff, 0b11}, {0b1111, 0b111, 0}} {
		malformed = append(malformed, slices.Concat(signature, bitmaps))
	}
	for _, offset := range []int{0, header.VoteSize} {
		changed := slices.Concat(signature, header.Certificate{0xff, 0xff})
		changed[offset] ^= 1
		malformed = append(malformed, changed)
	}
	for _, certificate := range malformed {
		if certificate.IsWellFormedJoint() {
			t.Errorf("certificate %x is well-formed", certificate)
		}
	}
}
