package header_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func (f *fixture) signVote(storageIndex int, hash header.Hash) header.Vote {
	return header.SignVote(f.keys[roster.NodeID{Role: roster.RoleStorage, Index: storageIndex}], hash)
}

func TestChangedCertificateIsRefused(t *testing.T) {
	f := newFixture(t)
	hash := f.header.Hash()
	for _, valid := range []header.Certificate{f.certificate, headertest.CertifyJoint(t, f.network, f.keys, hash)} {
		requireSuccess(t, valid.Verify(f.network, hash))
		variants := []header.Certificate{nil, valid[:len(valid)-1], append(slices.Clone(valid), 0)}
		for bit := range 8 * len(valid) {
			variants = append(variants, slices.Clone(valid))
			variants[len(variants)-1][bit/8] ^= 1 << (bit % 8)
		}
		for _, variant := range variants {
			if variant.Verify(f.network, hash) == nil {
				t.Errorf("certificate %x was accepted", variant)
			}
		}
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected it to contain %q", err, expected)
	}
}

func TestValidSignatureBelowQuorumIsRefused(t *testing.T) {
	f := newFixture(t)
	f.network.Storage = append(f.network.Storage, roster.Member{}) // Raises the quorum to 7.
	certificate := f.certificate
	for _, expected := range []string{"6 storage signers, expected at least 7", "signer index 15 out of range"} {
		expectErrorText(t, certificate.Verify(f.network, f.header.Hash()), expected)
		certificate[len(certificate)-1] |= 0x80 // A seventh signer, beyond the roster.
	}
}

func TestAggregatorRefusesMalformedVotes(t *testing.T) {
	f := newFixture(t)
	aggregator, valid := header.NewAggregator(f.network, f.header.Hash()), f.signVote(0, f.header.Hash())
	for storageIndex, vote := range map[int]header.Vote{-1: valid, 10: valid, 0: {}, 1: {47: 1}} {
		if _, err := aggregator.Add(storageIndex, vote); !errors.Is(err, header.ErrInvalidVote) || aggregator.Count() != 0 {
			t.Errorf("vote %x of node %d: error %v, expected %v", vote, storageIndex, err, header.ErrInvalidVote)
		}
	}
}

func TestAggregatorCertifiesExactlyWhenQuorumIsValid(t *testing.T) {
	f := newFixture(t)
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 1))
		aggregator, validSigners := header.NewAggregator(f.network, f.header.Hash()), map[int]bool{}
		var certificate header.Certificate
		for certificate == nil {
			storageIndex, hash := random.IntN(10), header.Hash{byte(random.IntN(2))}
			if random.IntN(2) == 0 {
				hash, validSigners[storageIndex] = f.header.Hash(), true
			}
			var err error
			certificate, err = aggregator.Add(storageIndex, f.signVote(storageIndex, hash))
			if err != nil && hash == f.header.Hash() || (certificate != nil) != (len(validSigners) == f.network.Quorum()) {
				t.Fatalf("seed %d: certificate %x and error %v after %d valid signers", seed, certificate, err, len(validSigners))
			}
		}
		if err := certificate.Verify(f.network, f.header.Hash()); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func FuzzCertificateNeverVerifiesForUnsignedHash(f *testing.F) {
	valid := newFixture(f)
	f.Add([]byte(valid.certificate))
	f.Add([]byte(headertest.CertifyJoint(f, valid.network, valid.keys, valid.header.Hash())))
	f.Add([]byte(loadVersion2Certificate(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header.Certificate(data).Verify(valid.network, header.Hash{}) == nil {
			t.Error("certificate verified for a hash that no node signed")
		}
	})
}

func BenchmarkVerifyCertificate(b *testing.B) {
	network, keys := rostertest.NewNetwork(b, 200, 64)
	for name, certificate := range map[string]header.Certificate{
		"storage": headertest.Certify(b, network, keys, header.Hash{}),
		"joint":   headertest.CertifyJoint(b, network, keys, header.Hash{}),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requireSuccess(b, certificate.Verify(network, header.Hash{}))
			}
		})
	}
}
