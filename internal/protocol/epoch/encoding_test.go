package epoch_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// newConstantKey returns a key in which every byte of the identity, BLS, onion and link secret has the value seed, +32, +64 and +96.
func newConstantKey(t testing.TB, role roster.Role, seed byte) *roster.PrivateKey {
	repeat := func(offset byte) []byte { return bytes.Repeat([]byte{seed + offset}, 32) }
	key := &roster.PrivateKey{Role: role, Identity: ed25519.NewKeyFromSeed(repeat(0))}
	var err error
	if role != roster.RoleProducer {
		key.BLS, err = bls.DecodePrivateKey(repeat(32))
		requireSuccess(t, err)
	}
	if role == roster.RoleRelay {
		key.Onion, _ = ecdh.X25519().NewPrivateKey(repeat(64))
		key.Link, _ = ecdh.X25519().NewPrivateKey(repeat(96))
	}
	return key
}

// newVectorLink returns a root and a link that replaces the lost storage node 1 and adds a relay.
func newVectorLink(t testing.TB) (*epoch.Chain, *epoch.Link) {
	template, keys := rostertest.NewNetwork(t, 6, 6)
	members := template.ListMembers()
	for index, id := range template.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		keys[id] = newConstantKey(t, id.Role, byte(index))
		members[index] = keys[id].NewMember(members[index].Address, members[index].LightURL)
	}
	network, err := roster.NewNetwork(roster.Parameters{Name: "vectors"}, members)
	requireSuccess(t, err)
	fixture := epochtest.NewWithRoot(t, network, keys)
	root := fixture.Chain.Root()
	members[2] = newConstantKey(t, roster.RoleStorage, 13).NewMember("storage.example.org:7400", "")
	members = append(members, newConstantKey(t, roster.RoleRelay, 14).NewMember("relay.example.org:7400", "wss://relay.example.org"))
	next, err := root.NewSuccessor(root.GetParameters(), members, root.Administrators)
	requireSuccess(t, err)
	proposal, err := fixture.Chain.Propose(epoch.Change{
		Network: next, Lost: []ed25519.PublicKey{root.Storage[1].IdentityKey}, CreatedAt: time.Unix(1_800_000_000, 0),
	})
	requireSuccess(t, err)
	return fixture.Chain, fixture.Certify(t, fixture.Approve(t, proposal), 1000)
}

func TestVectors(t *testing.T) {
	root, link := newVectorLink(t)
	file, err := root.EncodeFile()
	requireSuccess(t, err)
	chain, err := root.Extend(link)
	requireSuccess(t, err)
	wiretest.CheckVectors(t, map[string]any{
		"approved_hash": link.Proposal.ApprovedHash(), "approvals": hex.EncodeToString(epoch.AppendApprovals(nil, chain.ListApprovals(link.Epoch()))),
		"network_file": string(file), "proposal": hex.EncodeToString(link.Proposal.Encode()), "proposal_hash": link.Proposal.Hash(),
		"link": hex.EncodeToString(link.Encode()), "link_hash": link.Hash(), "summary": hex.EncodeToString(link.Summary()),
	})
}

// The fuzzer cannot sign, so no other link than the seed may be valid.
func FuzzDecodeLink(f *testing.F) {
	root, valid := newVectorLink(f)
	f.Add(valid.Encode())
	f.Add(valid.Summary())
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := epoch.VerifySummary(root.Root(), data); (err == nil) != bytes.Equal(data, valid.Summary()) {
			t.Errorf("VerifySummary returned %v", err)
		}
		link, err := epoch.DecodeLink(data)
		if err != nil {
			return
		}
		if _, err := root.Extend(link); !bytes.Equal(link.Encode(), data) || (err == nil) != bytes.Equal(data, valid.Encode()) {
			t.Errorf("the link has another encoding, or Extend returned the unexpected %v", err)
		}
	})
}

// An administrator decodes an unsigned proposal, so the fuzzer supplies a body under its correct hash.
func FuzzCheckChange(f *testing.F) {
	const bodyHashOffset, bodyOffset = 133, 263
	root, link := newVectorLink(f)
	encoded := link.Proposal.Encode()
	for length := bodyOffset; length <= len(encoded); length += 1 + (len(encoded)-length)/8 {
		f.Add(encoded[bodyOffset:length])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		hash := sha256.Sum256(body)
		proposal, err := epoch.DecodeProposal(slices.Concat(encoded[:bodyHashOffset], hash[:], encoded[bodyHashOffset+len(hash):bodyOffset], body))
		if err == nil {
			_, err = root.CheckChange(proposal, 0)
		}
		if isOriginal := bytes.Equal(body, encoded[bodyOffset:]); isOriginal && err != nil || err == nil && isOriginal != (root.CheckApproval(proposal) == nil) {
			t.Errorf("CheckChange returned %v, and the body is the signed one: %t", err, isOriginal)
		}
	})
}
