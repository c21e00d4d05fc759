// Package epochtest creates chains of epochs for tests.
package epochtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// Fixture is a chain with all its private keys.
type Fixture struct {
	// Chain grows with each call of Advance.
	Chain *epoch.Chain
	// AdministratorKeys are the three keys of the root epoch, of which two must sign.
	AdministratorKeys []*bls.PrivateKey

	keysByIdentity map[string]*roster.PrivateKey
	// administratorKeysByHash is indexed by roster.Administrators.ComputeHash.
	administratorKeysByHash map[[32]byte][]*bls.PrivateKey
}

// Edit describes the next epoch. Node IDs are those of the latest epoch.
type Edit struct {
	// Remove lists members that retire, and Lose members that the link names as lost.
	Remove, Lose []roster.NodeID
	// Replace lists members that retire, and whose index a new member takes.
	Replace []roster.NodeID
	// Add has the role of each new member that follows the others.
	Add []roster.Role
	// ReplaceAdministrators gives the next epoch three new administrators.
	ReplaceAdministrators bool
	// LeadHeights is that of epoch.Change.
	LeadHeights int
	// EditMember, if set, is called for each member of the next epoch, for example to set the addresses of a new one.
	EditMember func(member *roster.Member, isNew bool)
	// EditParameters, if set, changes the limits.
	EditParameters func(parameters *roster.Parameters)
}

// New returns a fixture whose root is a result of rostertest.NewNetwork.
func New(t testing.TB, storageCount, relayCount int) *Fixture {
	t.Helper()
	network, keys := rostertest.NewNetwork(t, storageCount, relayCount)
	return NewWithRoot(t, network, keys)
}

// NewWithRoot returns a fixture whose root is a copy of network with administrators.
func NewWithRoot(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey) *Fixture {
	t.Helper()
	fixture := &Fixture{keysByIdentity: make(map[string]*roster.PrivateKey), administratorKeysByHash: make(map[[32]byte][]*bls.PrivateKey)}
	for _, key := range keys {
		fixture.keysByIdentity[string(key.IdentityKey())] = key
	}
	administrators := fixture.newAdministrators(t, network.ID)
	fixture.AdministratorKeys = fixture.administratorKeysByHash[administrators.ComputeHash()]
	network, err := network.WithAdministrators(administrators)
	requireSuccess(t, err)
	fixture.Chain, err = epoch.NewChain(network)
	requireSuccess(t, err)
	return fixture
}

func (f *Fixture) newAdministrators(t testing.TB, networkID [32]byte) roster.Administrators {
	var keys []*bls.PrivateKey
	var publicKeys []*bls.PublicKey
	for index := range 3 {
		key, err := bls.DeriveKey(networkID[:], fmt.Sprint("administrator-", 3*len(f.administratorKeysByHash)+index))
		requireSuccess(t, err)
		keys, publicKeys = append(keys, key), append(publicKeys, key.DerivePublicKey())
	}
	administrators, err := roster.NewAdministrators(publicKeys, 2)
	requireSuccess(t, err)
	f.administratorKeysByHash[administrators.ComputeHash()] = keys
	return administrators
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// GetKey returns the private key of member, which may belong to any epoch or proposal of f.
func (f *Fixture) GetKey(member roster.Member) *roster.PrivateKey {
	return f.keysByIdentity[string(member.IdentityKey)]
}

// GetKeys returns the private keys of the members of an epoch of f.Chain, in the form that headertest takes.
func (f *Fixture) GetKeys(epochNumber uint32) map[roster.NodeID]*roster.PrivateKey {
	network, _ := f.Chain.GetNetwork(epochNumber)
	keys := make(map[roster.NodeID]*roster.PrivateKey)
	for _, member := range network.ListMembers() {
		id, _ := network.FindNode(member.IdentityKey)
		keys[id] = f.GetKey(member)
	}
	return keys
}

// NewMember returns a member with fresh keys and distinct loopback placeholders as its addresses.
func (f *Fixture) NewMember(t testing.TB, role roster.Role) roster.Member {
	t.Helper()
	key, err := roster.GenerateKey(role)
	requireSuccess(t, err)
	serial := len(f.keysByIdentity)
	f.keysByIdentity[string(key.IdentityKey())] = key
	host, lightURL := fmt.Sprintf("127.%d.%d.%d", 100+role, serial/250, serial%250+1), ""
	if role == roster.RoleRelay {
		lightURL = "ws://" + host + ":2"
	}
	return key.NewMember(host+":1", lightURL)
}

// NewChange applies edit to the latest epoch. It does not check the rules of a transition.
func (f *Fixture) NewChange(t testing.TB, edit Edit) epoch.Change {
	t.Helper()
	latest, change := f.Chain.Latest(), epoch.Change{CreatedAt: time.Now(), LeadHeights: edit.LeadHeights}
	var members []roster.Member
	for _, id := range latest.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := latest.GetMember(id)
		if slices.Contains(edit.Lose, id) {
			change.Lost = append(change.Lost, member.IdentityKey)
		}
		if slices.Contains(edit.Replace, id) {
			members = append(members, f.NewMember(t, id.Role))
		} else if !slices.Contains(edit.Remove, id) && !slices.Contains(edit.Lose, id) {
			members = append(members, member)
		}
	}
	for _, role := range edit.Add {
		members = append(members, f.NewMember(t, role))
	}
	for index := 0; edit.EditMember != nil && index < len(members); index++ {
		_, isListed := latest.FindNode(members[index].IdentityKey)
		edit.EditMember(&members[index], !isListed)
	}
	parameters := latest.GetParameters()
	if edit.EditParameters != nil {
		edit.EditParameters(&parameters)
	}
	administrators := latest.Administrators
	if edit.ReplaceAdministrators {
		administrators = f.newAdministrators(t, latest.ID)
	}
	var err error
	change.Network, err = latest.NewSuccessor(parameters, members, administrators)
	requireSuccess(t, err)
	return change
}

// Propose returns the approved proposal for edit.
func (f *Fixture) Propose(t testing.TB, edit Edit) *epoch.Proposal {
	t.Helper()
	proposal, err := f.Chain.Propose(f.NewChange(t, edit))
	requireSuccess(t, err)
	return f.Approve(t, proposal)
}

// Approve returns proposal with the signatures of the first two administrators of the latest epoch.
func (f *Fixture) Approve(t testing.TB, proposal *epoch.Proposal) *epoch.Proposal {
	t.Helper()
	var signatures []epoch.Signature
	for _, key := range f.administratorKeysByHash[f.Chain.Latest().Administrators.ComputeHash()][:2] {
		signature, err := f.Chain.SignProposal(key, proposal)
		requireSuccess(t, err)
		signatures = append(signatures, signature)
	}
	approved, err := f.Chain.Approve(proposal, signatures)
	requireSuccess(t, err)
	return approved
}

// Certify returns the link that the first quorum of the outgoing storage nodes signs. It does not extend f.Chain.
func (f *Fixture) Certify(t testing.TB, proposal *epoch.Proposal, firstHeight uint64) (link *epoch.Link) {
	t.Helper()
	outgoing, _ := f.Chain.GetNetwork(proposal.Epoch - 1)
	aggregator := epoch.NewAggregator(outgoing, proposal, firstHeight)
	for index, member := range outgoing.Storage[:outgoing.Quorum()] {
		var err error
		link, err = aggregator.Add(index, epoch.SignLink(f.GetKey(member), proposal, firstHeight))
		requireSuccess(t, err)
	}
	return link
}

// Advance extends f.Chain by the epoch that edit describes, and returns its link.
func (f *Fixture) Advance(t testing.TB, edit Edit, firstHeight uint64) *epoch.Link {
	t.Helper()
	link := f.Certify(t, f.Propose(t, edit), firstHeight)
	extended, err := f.Chain.Extend(link)
	requireSuccess(t, err)
	f.Chain = extended
	return link
}
