package epoch

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Propose returns the unsigned proposal for change, whose Network is a successor of c.Latest().
// It applies the rules of CheckChange as if no block of an earlier epoch were retained.
func (c *Chain) Propose(change Change) (*Proposal, error) {
	for _, key := range change.Lost {
		if len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("lost identity key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
	}
	change.LeadHeights = cmp.Or(change.LeadHeights, DefaultLeadHeights)
	if err := checkLeadHeights(change.LeadHeights); err != nil {
		return nil, err
	}
	proposal, err := newProposal(c.Latest(), change)
	if err == nil {
		_, err = c.CheckChange(proposal, header.MaxHeight)
	}
	if err != nil {
		return nil, err
	}
	return proposal, nil
}

// CheckProposal is CheckApproval followed by CheckChange. A storage node runs it before it accepts p.
func (c *Chain) CheckProposal(p *Proposal, lowestRetainedHeight uint64) (*Change, error) {
	if err := c.CheckApproval(p); err != nil {
		return nil, err
	}
	return c.CheckChange(p, lowestRetainedHeight)
}

// CheckChange returns the content of p if it may follow the latest epoch while the blocks from
// lowestRetainedHeight on are retained. It ignores the signatures, and verifies each new key's proof of possession.
func (c *Chain) CheckChange(p *Proposal, lowestRetainedHeight uint64) (*Change, error) {
	if err := p.checkPosition(c.Latest()); err != nil {
		return nil, err
	}
	if len(c.Latest().Administrators.Keys) == 0 {
		return nil, ErrNoAdministrators
	}
	next, err := c.Latest().DecodeSuccessor(p.encodedNetwork)
	if err != nil {
		return nil, fmt.Errorf("roster of epoch %d: %w", p.Epoch, err)
	}
	change := &Change{Network: next, Lost: p.Lost, CreatedAt: p.CreatedAt, LeadHeights: p.LeadHeights}
	if err := cmp.Or(p.checkHashes(c.Latest(), next), c.checkLostMembers(change), c.checkKeyContinuity(next)); err != nil {
		return nil, err
	}
	for _, network := range c.networks {
		if c.GetLastHeight(network.Epoch) >= min(lowestRetainedHeight, header.MaxHeight) {
			if err := c.checkCustody(network, change); err != nil {
				return nil, err
			}
		}
	}
	return change, nil
}

func (c *Chain) checkLostMembers(change *Change) error {
	for index, key := range change.Lost {
		_, isKnown := c.FindMember(key)
		id, isListed := change.Network.FindNode(key)
		switch {
		case !isKnown:
			return fmt.Errorf("lost identity key %x belongs to no member of any epoch", key)
		case isListed:
			return fmt.Errorf("identity key %x is named as lost, and also listed as %s", key, id)
		case c.IsLost(key) || containsKey(change.Lost[:index], key):
			return fmt.Errorf("identity key %x is already named as lost", key)
		}
	}
	return nil
}

// checkKeyContinuity requires that a key file keeps its role and all its keys, so that one process can
// serve every epoch that lists it, and that no key of a lost member returns.
func (c *Chain) checkKeyContinuity(next *roster.Network) error {
	ownersByBLSKey := make(map[string]ed25519.PublicKey)
	for _, network := range c.networks {
		for _, member := range network.ListMembers() {
			if member.BLSKey != nil {
				ownersByBLSKey[string(member.BLSKey.Bytes())] = member.IdentityKey
			}
		}
	}
	for _, id := range next.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := next.GetMember(id)
		earlier, isKnown := c.FindMember(member.IdentityKey)
		if earlier.NonVoting {
			earlier.BLSKey, earlier.NonVoting = member.BLSKey, member.NonVoting // A placeholder may give way to the relay's own key.
		}
		switch {
		case c.IsLost(member.IdentityKey):
			return fmt.Errorf("%s (%s) has an identity key that an earlier link names as lost; generate a new key", id, member.Address)
		case isKnown && !earlier.HasSameKeys(member):
			return fmt.Errorf("%s (%s) has the identity key of an earlier %s, but another role or other keys; generate a new key",
				id, member.Address, earlier.Role)
		case member.BLSKey == nil:
			continue
		}
		if owner, isUsed := ownersByBLSKey[string(member.BLSKey.Bytes())]; isUsed && !bytes.Equal(owner, member.IdentityKey) {
			return fmt.Errorf("%s (%s) has the bls_key of the earlier member %x; generate a new key", id, member.Address, owner)
		}
	}
	return nil
}

// checkCustody requires that the blocks of retained can be rebuilt after change, even if a further third of
// its storage nodes fails. By the custody invariant, that holds if at most a third of them is lost.
func (c *Chain) checkCustody(retained *roster.Network, change *Change) error {
	nextOwners := make(map[string]roster.Member)
	for _, member := range change.Network.ListMembers() {
		nextOwners[member.GetNormalizedAddress()] = member
	}
	lostCount, hasNewLoss := 0, false
	for index, listed := range retained.Storage {
		if isNewLoss := containsKey(change.Lost, listed.IdentityKey); isNewLoss || c.IsLost(listed.IdentityKey) {
			lostCount, hasNewLoss = lostCount+1, hasNewLoss || isNewLoss
			continue
		}
		member, _ := c.FindMember(listed.IdentityKey)
		_, isStaying := change.Network.FindNode(member.IdentityKey)
		// One process can run two storage keys at one address.
		if owner, isTaken := nextOwners[member.GetNormalizedAddress()]; isTaken && !isStaying && owner.Role != roster.RoleStorage {
			return fmt.Errorf("a new %s has the address %s, at which storage-%d of epoch %d serves its shards until their retention ends; "+
				"use another address, or name that node as lost", owner.Role, member.Address, index, retained.Epoch)
		}
	}
	if hasNewLoss && lostCount > retained.StorageFaultCount() {
		return fmt.Errorf("%d of the %d storage nodes of epoch %d would be lost, and its retained blocks tolerate %d; "+
			"remove the others without naming them as lost, and keep them running until their retention ends",
			lostCount, len(retained.Storage), retained.Epoch, retained.StorageFaultCount())
	}
	return nil
}
