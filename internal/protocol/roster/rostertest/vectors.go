package rostertest

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// NewVectorNetwork returns a network whose producer has a zero Ed25519 seed, and
// in which the BLS secrets of storage node i and relay i are 32 bytes of value i+1 and i+7.
func NewVectorNetwork(t testing.TB) (*roster.Network, map[roster.NodeID]*roster.PrivateKey) {
	random, keys := NewNetwork(t, 6, 6)
	producerKey := keys[roster.NodeID{Role: roster.RoleProducer}]
	producerKey.Identity = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	members := []roster.Member{producerKey.NewMember(random.Producers[0].Address, "")}
	for position, id := range random.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		var err error
		keys[id].BLS, err = bls.DecodePrivateKey(bytes.Repeat([]byte{byte(position + 1)}, bls.PrivateKeySize))
		if err != nil {
			t.Fatal(err)
		}
		member, _ := random.GetMember(id)
		members = append(members, keys[id].NewMember(member.Address, member.LightURL))
	}
	network, err := roster.NewNetwork(roster.Parameters{Name: "vectors"}, members)
	if err != nil {
		t.Fatal(err)
	}
	return network, keys
}
