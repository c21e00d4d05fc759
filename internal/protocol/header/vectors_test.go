package header_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/crypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

// schnorrVector is verified instead of recomputed, because its nonces were random.
const schnorrVector = "03090103016d15ae0b6c0fb17d3667ad14d5820a1bb879c3211a2a34351065d9b73db49c635ff3ddde03f4539fcbb0ef1c5a3c80f13da750fbfd2a1ed812cf4e0e0f"

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newVectorNetwork returns a network whose producer has a zero Ed25519 seed, and
// in which both secrets of storage node i are 32 bytes of value i+1.
func newVectorNetwork(t *testing.T) (*roster.Network, map[roster.NodeID]*roster.PrivateKey) {
	random, keys := rostertest.NewNetwork(t, 6, 6)
	producerKey := keys[roster.NodeID{Role: roster.RoleProducer}]
	producerKey.Identity = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	members := append(slices.Clone(random.Relays), producerKey.NewMember(random.Producer.Address, ""))
	for _, id := range random.ListNodes(roster.RoleStorage) {
		secret := bytes.Repeat([]byte{byte(id.Index + 1)}, bls.PrivateKeySize)
		keys[id].Schnorr = schnorr.NewPrivateKey([schnorr.PrivateKeySize]byte(secret))
		var err error
		keys[id].BLS, err = bls.DecodePrivateKey(secret)
		requireSuccess(t, err)
		members = append(members, keys[id].NewMember(random.Storage[id.Index].Address, ""))
	}
	network, err := roster.NewNetwork(roster.Parameters{Name: "vectors"}, members)
	requireSuccess(t, err)
	return network, keys
}

func TestEncodingsMatchCommittedVectors(t *testing.T) {
	network, keys := newVectorNetwork(t)
	extended, err := square.Extend([]byte{0})
	requireSuccess(t, err)
	signed := header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], 7, extended.Commitment())
	var storageKeys, schnorrKeys []string
	for _, member := range network.Storage {
		storageKeys = append(storageKeys, hex.EncodeToString(member.BLSKey.Bytes()))
		schnorrKeys = append(schnorrKeys, hex.EncodeToString(member.SchnorrKey.Bytes()))
	}
	schnorrCertificate, err := hex.DecodeString(schnorrVector)
	requireSuccess(t, err)
	requireSuccess(t, header.Certificate(schnorrCertificate).VerifySchnorr(network, signed.Hash()))
	vote := header.SignVote(keys[roster.NodeID{Role: roster.RoleStorage}], signed.Hash())
	wiretest.CheckVectors(t, map[string]any{
		"producer_key":   hex.EncodeToString(network.Producer.IdentityKey),
		"storage_keys":   storageKeys,
		"header":         hex.EncodeToString(signed.Append(nil)),
		"header_hash":    signed.Hash(),
		"vote_of_node_0": hex.EncodeToString(vote[:]),
		"certificate":    hex.EncodeToString(headertest.Certify(t, network, keys, signed.Hash())),

		"schnorr_keys":            schnorrKeys,
		"schnorr_proof_of_node_0": hex.EncodeToString(network.Storage[0].SchnorrKey.ProofBytes()),
		"schnorr_certificate":     schnorrVector,
	})
}
