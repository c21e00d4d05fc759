package epoch_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestTransitionKeepsCustodyOfRetainedBlocks(t *testing.T) {
	fixture := epochtest.New(t, 9, 6)
	root := fixture.Chain.Root()
	_, err := fixture.Chain.Propose(fixture.NewChange(t, epochtest.Edit{Replace: listStorage(0, 1, 2, 3), Lose: listStorage(0, 1, 2, 3)}))
	expectError(t, err, "4 of the 9 storage nodes of epoch 1 would be lost")
	fixture.Advance(t, epochtest.Edit{Replace: listStorage(0, 1, 2, 3), Lose: listStorage(0, 1, 2)}, 100)

	// Node 3 has retired, and node 4 is a member of both epochs.
	retiredLoss := fixture.NewChange(t, epochtest.Edit{})
	retiredLoss.Lost = []ed25519.PublicKey{root.Storage[3].IdentityKey}
	reusedAddress := fixture.NewChange(t, epochtest.Edit{Add: []roster.Role{roster.RoleRelay}, EditMember: func(member *roster.Member, isNew bool) {
		if isNew {
			member.Address = root.Storage[3].Address
		}
	}})
	for index, change := range []epoch.Change{retiredLoss, fixture.NewChange(t, epochtest.Edit{Lose: listStorage(4)}), reusedAddress} {
		proposal, err := fixture.Chain.Propose(change)
		requireSuccess(t, err)
		_, err = fixture.Chain.CheckProposal(fixture.Approve(t, proposal), 99)
		expectError(t, err, []string{"4 of the 9", "4 of the 9", "storage-3 of epoch 1 serves its shards"}[index])
		_, err = fixture.Chain.CheckProposal(fixture.Approve(t, proposal), 100)
		requireSuccess(t, err)
	}
}

func TestKeysKeepTheirOwnerAndLostOnesNeverReturn(t *testing.T) {
	fixture := epochtest.New(t, 8, 6)
	root := fixture.Chain.Root()
	fixture.Advance(t, epochtest.Edit{Lose: listStorage(0), Remove: listStorage(1)}, 100)
	lost, retired := root.Storage[0], root.Storage[1]
	proposeMember := func(edit func(member *roster.Member)) error {
		_, err := fixture.Chain.Propose(fixture.NewChange(t, epochtest.Edit{Add: []roster.Role{roster.RoleStorage}, EditMember: func(member *roster.Member, isNew bool) {
			if isNew {
				edit(member)
			}
		}}))
		return err
	}
	requireSuccess(t, proposeMember(func(member *roster.Member) { *member = retired }))
	expectError(t, proposeMember(func(member *roster.Member) { *member = lost }), "names as lost")
	expectError(t, proposeMember(func(member *roster.Member) { member.BLSKey = lost.BLSKey }), "bls_key of the earlier member")
	expectError(t, proposeMember(func(member *roster.Member) { member.IdentityKey = retired.IdentityKey }), "other keys")
	expectError(t, proposeMember(func(member *roster.Member) {
		member.BLSKey, _ = bls.DecodeVerifiedPublicKey(member.BLSKey.Bytes(), retired.BLSKey.ProofBytes())
	}), "proof of possession")

	for expected, key := range map[string]ed25519.PublicKey{
		"already named": lost.IdentityKey, "also listed": root.Storage[2].IdentityKey, "no member": make([]byte, 32), "1 bytes": {1},
	} {
		change := fixture.NewChange(t, epochtest.Edit{})
		change.Lost = []ed25519.PublicKey{key}
		_, err := fixture.Chain.Propose(change)
		expectError(t, err, expected)
	}
}

func TestLinkBindsKeysOfRootThatDidNotSign(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	root, relay := fixture.Chain.Root(), roster.NodeID{Role: roster.RoleRelay, Index: 5}
	link := fixture.Advance(t, epochtest.Edit{Replace: []roster.NodeID{relay}}, 100)
	members := root.ListMembers()
	members[len(members)-1] = fixture.NewMember(t, roster.RoleRelay)
	wrong, err := roster.NewNetwork(root.GetParameters(), members)
	requireSuccess(t, err)
	expectError(t, epoch.NewTracker(epochtest.NewWithRoot(t, wrong, nil).Chain.Root()).Extend(link), "follows other keys")
}

func TestProposalExpires(t *testing.T) {
	proposal := epochtest.New(t, 6, 6).Propose(t, epochtest.Edit{})
	requireSuccess(t, proposal.CheckAge(proposal.CreatedAt.Add(epoch.ProposalLifetime)))
	expectError(t, proposal.CheckAge(proposal.CreatedAt.Add(epoch.ProposalLifetime+time.Second)), "expired")
}
