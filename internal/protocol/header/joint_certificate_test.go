package header_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/cloudflare/circl/ecc/bls12381" //nolint:staticcheck // Deprecated only for not being post-quantum.

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// encodeJointCertificate sums the valid votes of the first storageCount storage nodes and relayCount relays.
func (f *fixture) encodeJointCertificate(t *testing.T, storageCount, relayCount int) header.Certificate {
	var signatures []bls.Signature
	addVotes := func(role roster.Role, signerCount int) []byte {
		nodes := f.network.ListNodes(role)
		var indices []int
		for _, id := range nodes[:signerCount] {
			signature, err := bls.DecodeSignature(header.SignVote(f.keys[id], f.header.Hash()))
			requireSuccess(t, err)
			signatures = append(signatures, signature)
			indices = append(indices, id.Index)
		}
		return wire.NewBitmap(len(nodes), indices)
	}
	bitmaps := slices.Concat(addVotes(roster.RoleStorage, storageCount), addVotes(roster.RoleRelay, relayCount))
	sum := bls.AggregateSignatures(signatures).Bytes()
	return slices.Concat([]byte{4}, sum[:], bitmaps)
}

func TestStorageAndRelayQuorumsAreCountedSeparately(t *testing.T) {
	f := newFixture(t)
	hash := f.header.Hash()
	for _, joint := range []header.Certificate{f.encodeJointCertificate(t, 6, 3), f.encodeJointCertificate(t, 10, 6)} {
		requireSuccess(t, joint.VerifyJoint(f.network, hash))
		requireSuccess(t, joint.Verify(f.network, hash))
		expectErrorText(t, joint.VerifyStorageOnly(f.network, hash), "has relay signers")
	}
	requireSuccess(t, f.encodeJointCertificate(t, 10, 2).Verify(f.network, hash))
	for expected, certificate := range map[string]header.Certificate{
		"0 relay signers, expected at least 3":   f.certificate,
		"2 relay signers, expected at least 3":   f.encodeJointCertificate(t, 10, 2),
		"5 storage signers, expected at least 6": f.encodeJointCertificate(t, 5, 6),
		"signature is invalid":                   append(slices.Clone(f.certificate), 0b111),
		"relay signer index 6 out of range":      append(slices.Clone(f.certificate), 0b1000011),
	} {
		expectErrorText(t, certificate.VerifyJoint(f.network, hash), expected)
	}
}

func TestJointCertificateNeedsRelayKeys(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	released, err := roster.LoadNetwork(filepath.Join(rostertest.CopyVersion3Files(t), "network.toml"))
	requireSuccess(t, err)
	joint := headertest.CertifyJoint(t, network, keys, header.Hash{})
	expectErrorText(t, joint.VerifyJoint(released, header.Hash{}), "dasnet network upgrade")
}

// signRelayVotes returns one vote per relay, of which those with an even index are invalid if hasInvalidVotes.
func signRelayVotes(
	network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, hasInvalidVotes bool,
) []header.Vote {
	var votes []header.Vote
	for _, id := range network.ListNodes(roster.RoleRelay) {
		var signedHash header.Hash
		if hasInvalidVotes && id.Index%2 == 0 {
			signedHash[0] = 1
		}
		votes = append(votes, header.SignVote(keys[id], signedHash))
	}
	return votes
}

func aggregateRelayVotes(network *roster.Network, votes []header.Vote) *header.RelayAggregator {
	aggregator := header.NewRelayAggregator(network, header.Hash{})
	for relayIndex, vote := range votes {
		aggregator.Add(relayIndex, vote)
	}
	return aggregator
}

func TestRelayAggregatorToleratesInvalidVotesOfHalfTheRelays(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 12)
	votes := signRelayVotes(network, keys, true)
	if aggregateRelayVotes(network, votes[:11]).HasQuorum() {
		t.Error("5 valid votes of 12 relays made a quorum")
	}
	aggregator := aggregateRelayVotes(network, votes)
	joint, err := aggregator.Join(headertest.Certify(t, network, keys, header.Hash{}))
	requireSuccess(t, err)
	requireSuccess(t, joint.VerifyJoint(network, header.Hash{}))
	_, err = aggregator.Join(joint)
	expectErrorText(t, err, "has relay signers")
}

// verifyWithCircl follows docs/formats/header.md with a second implementation of BLS12-381.
func verifyWithCircl(t *testing.T, network *roster.Network, hash header.Hash, certificate header.Certificate) bool {
	var signature, message bls12381.G1
	requireSuccess(t, signature.SetBytes(certificate[1:97]))
	message.Hash(append([]byte("dasnet/vote/v1"), hash[:]...), []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	var keySum, key bls12381.G2
	keySum.SetIdentity()
	addKeys := func(members []roster.Member, signers []byte) {
		for index, member := range members {
			if wire.Bitmap(signers).Has(index) {
				requireSuccess(t, key.SetBytes(member.BLSKey.Bytes()))
				keySum.Add(&keySum, &key)
			}
		}
	}
	addKeys(network.Storage, certificate[97:])
	addKeys(network.Relays, certificate[97+wire.GetBitmapSize(len(network.Storage)):])
	return bls12381.Pair(&signature, bls12381.G2Generator()).IsEqual(bls12381.Pair(&message, &keySum))
}

func TestSecondBLSLibraryAcceptsCertificates(t *testing.T) {
	f := newFixture(t)
	hash := f.header.Hash()
	joint := headertest.CertifyJoint(t, f.network, f.keys, hash)
	for _, certificate := range []header.Certificate{f.certificate, joint} {
		if !verifyWithCircl(t, f.network, hash, certificate) {
			t.Errorf("circl refuses certificate %x", certificate)
		}
		if verifyWithCircl(t, f.network, header.Hash{}, certificate) {
			t.Errorf("circl accepts certificate %x for another hash", certificate)
		}
	}
}

func BenchmarkAggregateRelayVotes(b *testing.B) {
	network, keys := rostertest.NewNetwork(b, 6, 64)
	for name, hasInvalidVotes := range map[string]bool{"honest": false, "halfInvalid": true} {
		votes := signRelayVotes(network, keys, hasInvalidVotes)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !aggregateRelayVotes(network, votes).HasQuorum() {
					b.Fatal("no quorum")
				}
			}
		})
	}
}
