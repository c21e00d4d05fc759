package epoch_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

func listStorage(indices ...int) (ids []roster.NodeID) {
	for _, index := range indices {
		ids = append(ids, roster.NodeID{Role: roster.RoleStorage, Index: index})
	}
	return ids
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

// newThreeEpochs returns a chain whose epochs 2 and 3 start at heights 100 and 200, and share no key with the root.
func newThreeEpochs(t testing.TB) *epochtest.Fixture {
	fixture := epochtest.New(t, 6, 6)
	everyNode := fixture.Chain.Root().ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
	fixture.Advance(t, epochtest.Edit{Replace: everyNode, Add: []roster.Role{roster.RoleStorage, roster.RoleRelay}}, 100)
	fixture.Advance(t, epochtest.Edit{
		Lose:           listStorage(0),
		EditParameters: func(parameters *roster.Parameters) { parameters.Retention = time.Hour },
		EditMember:     func(member *roster.Member, _ bool) { member.Address += "0" },
	}, 200)
	return fixture
}

func TestNetworkFileReproducesChain(t *testing.T) {
	original := newThreeEpochs(t).Chain
	file, err := original.EncodeFile()
	requireSuccess(t, err)
	root, err := roster.ParseNetwork(file)
	requireSuccess(t, err)
	chain, err := epoch.NewChain(root)
	requireSuccess(t, err)
	if again, err := chain.EncodeFile(); err != nil || !bytes.Equal(again, file) {
		t.Errorf("the file changed in a round trip (error %v)", err)
	}
	latest, second := chain.Latest(), chain.Networks()[1]
	if latest.Epoch != 3 || len(latest.Storage) != 6 || len(latest.Relays) != 7 || latest.Retention != time.Hour ||
		latest.ComputeDigest() != original.Latest().ComputeDigest() {
		t.Errorf("the latest epoch is %+v", latest.GetParameters())
	}
	if moved, _ := chain.FindMember(second.Storage[1].IdentityKey); moved.Address != second.Storage[1].Address+"0" {
		t.Errorf("a moved member has address %s", moved.Address)
	}
	if !chain.IsLost(second.Storage[0].IdentityKey) || chain.IsLost(root.Storage[0].IdentityKey) {
		t.Error("IsLost does not distinguish a lost member from a retired one")
	}
	_, err = latest.Encode()
	expectError(t, err, "root epoch")

	root.EncodedLinks = root.EncodedLinks[1:]
	if _, err := epoch.NewChain(root); !errors.Is(err, epoch.ErrMissingLink) {
		t.Errorf("a file without its first link gives %v", err)
	}
}

func TestHeaderIsValidOnlyAtHeightsOfItsEpoch(t *testing.T) {
	fixture := newThreeEpochs(t)
	chain := fixture.Chain
	rootOnly, err := epoch.NewChain(chain.Root())
	requireSuccess(t, err)
	for height, expectedEpoch := range map[uint64]uint32{1: 1, 99: 1, 100: 2, 199: 2, 200: 3, header.MaxHeight: 3} {
		if actual := chain.GetNetworkAt(height).Epoch; actual != expectedEpoch {
			t.Errorf("height %d has epoch %d, expected %d", height, actual, expectedEpoch)
		}
		for _, network := range chain.Networks() {
			key := fixture.GetKeys(network.Epoch)[producerID]
			h := header.Sign(network, key, height, square.Commitment{BlockLength: 1})
			err := chain.VerifyHeader(h)
			if (err == nil) != (network.Epoch == expectedEpoch) || errors.Is(err, epoch.ErrEpochEnded) != (network.Epoch < expectedEpoch) {
				t.Errorf("epoch %d at height %d: %v", network.Epoch, height, err)
			}
			if network == chain.Root() {
				continue
			}
			if err := rootOnly.VerifyHeader(h); !errors.Is(err, epoch.ErrUnknownEpoch) {
				t.Errorf("epoch %d at height %d without the links: %v", network.Epoch, height, err)
			}
			if chain.VerifyHeader(header.Sign(network, key, height, square.Commitment{BlockLength: 1, IsVersion1: true})) == nil {
				t.Errorf("epoch %d accepts a header of version 1", network.Epoch)
			}
			h.LinkHash[0]++
			_, err = chain.GetHeaderNetwork(h)
			expectError(t, err, "link hash")
		}
	}
}

func TestEveryByteOfLinkIsAuthenticated(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	root := fixture.Chain
	encoded := fixture.Advance(t, epochtest.Edit{Replace: listStorage(1), Lose: listStorage(1)}, 100).Encode()
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		if link, err := epoch.DecodeLink(changed); err == nil {
			if _, err := root.Extend(link); err == nil {
				t.Errorf("a link with a changed byte at offset %d is valid", offset)
			}
		}
	}
}

func TestSummaryProvesFirstHeight(t *testing.T) {
	chain := newThreeEpochs(t).Chain
	summary := chain.ListLinks(2)[0].Summary()
	if firstHeight, err := epoch.VerifySummary(chain.Networks()[1], summary); firstHeight != 200 || len(summary) > epoch.MaxSummarySize {
		t.Errorf("a summary of %d bytes has first height %d, error %v", len(summary), firstHeight, err)
	}
	for _, network := range []*roster.Network{chain.Root(), chain.Latest()} {
		if _, err := epoch.VerifySummary(network, summary); err == nil {
			t.Errorf("the link to epoch 3 follows epoch %d", network.Epoch)
		}
	}
}

func TestLinkNeedsAdministratorsAndOutgoingQuorum(t *testing.T) {
	fixture := newThreeEpochs(t)
	chain := fixture.Chain
	unsigned, err := chain.Propose(fixture.NewChange(t, epochtest.Edit{}))
	requireSuccess(t, err)
	_, err = chain.Extend(fixture.Certify(t, unsigned, 300))
	expectError(t, err, "0 of the 3 administrators")

	signature, err := chain.SignProposal(fixture.AdministratorKeys[2], unsigned)
	requireSuccess(t, err)
	_, err = chain.Approve(unsigned, []epoch.Signature{signature, signature})
	expectError(t, err, "1 of the 3 administrators")
	relabeled := signature
	relabeled.AdministratorIndex = 0
	_, err = chain.Approve(unsigned, []epoch.Signature{signature, relabeled})
	expectError(t, err, "signature is invalid")
	_, err = chain.SignProposal(bls.GenerateKey(), unsigned)
	expectError(t, err, "not an administrator's")

	approved := fixture.Approve(t, unsigned)
	aggregator := epoch.NewAggregator(chain.Root(), approved, 300)
	var byRetiredKeys *epoch.Link
	for index, member := range chain.Root().Storage {
		byRetiredKeys, _ = aggregator.Add(index, epoch.SignLink(fixture.GetKey(member), approved, 300))
	}
	_, err = chain.Extend(byRetiredKeys)
	expectError(t, err, "certificate signature is invalid")
	_, err = chain.Extend(fixture.Certify(t, approved, 200))
	expectError(t, err, "first height 200 out of range")
	_, err = chain.Extend(fixture.Certify(t, approved, 201))
	requireSuccess(t, err)
}

func TestReplacedAdministratorsApproveNothing(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	root, key := fixture.Chain.Root(), bls.GenerateKey()
	administrators, err := roster.NewAdministrators([]*bls.PublicKey{key.DerivePublicKey()}, 1)
	requireSuccess(t, err)
	next, err := root.NewSuccessor(root.GetParameters(), root.ListMembers(), administrators)
	requireSuccess(t, err)
	proposal, err := fixture.Chain.Propose(epoch.Change{Network: next})
	requireSuccess(t, err)
	fixture.Chain, err = fixture.Chain.Extend(fixture.Certify(t, fixture.Approve(t, proposal), 100))
	requireSuccess(t, err)

	proposal, err = fixture.Chain.Propose(fixture.NewChange(t, epochtest.Edit{}))
	requireSuccess(t, err)
	signature, err := fixture.Chain.SignProposal(key, proposal)
	requireSuccess(t, err)
	_, err = fixture.Chain.Approve(proposal, []epoch.Signature{signature})
	requireSuccess(t, err)
	hash := proposal.Hash()
	message := slices.Concat([]byte("dasnet/approval/v1"), proposal.NetworkID[:], []byte{0, 0, 0, 3}, hash[:])
	if key.Sign(message).Bytes() != signature.Value {
		t.Error("the signature does not cover the specified message")
	}
	signature.Value = fixture.AdministratorKeys[0].Sign(message).Bytes()
	_, err = fixture.Chain.Approve(proposal, []epoch.Signature{signature})
	expectError(t, err, "signature is invalid")
}

func TestAtMostOneLinkFollowsEpoch(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	other := fixture.Propose(t, epochtest.Edit{Replace: listStorage(0)})
	first := fixture.Advance(t, epochtest.Edit{}, 100)
	fixture.Advance(t, epochtest.Edit{}, 200)
	if replayed, err := fixture.Chain.Extend(first); replayed != fixture.Chain {
		t.Errorf("a replayed link changed the chain (error %v)", err)
	}
	for _, link := range []*epoch.Link{fixture.Certify(t, other, 100), fixture.Certify(t, first.Proposal, 101)} {
		if _, err := fixture.Chain.Extend(link); !errors.Is(err, epoch.ErrConflict) {
			t.Errorf("a second valid link gives %v", err)
		}
		link.Certificate = first.Certificate
		if _, err := fixture.Chain.Extend(link); err == nil || errors.Is(err, epoch.ErrConflict) {
			t.Errorf("a forged link gives %v", err)
		}
	}
	expectError(t, fixture.Chain.CheckApproval(other), "already has epoch 3")
}

func TestFileWithoutAdministratorsFollowsNoLink(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	link := fixture.Advance(t, epochtest.Edit{}, 100)
	upgraded := fixture.Chain.Root()
	released, err := roster.NewNetwork(upgraded.GetParameters(), upgraded.ListMembers())
	requireSuccess(t, err)
	if released.ComputeDigest() != upgraded.ComputeDigest() || released.ComputeRosterHash() != upgraded.ComputeRosterHash() {
		t.Error("administrators change the digest or the roster hash")
	}
	chain, err := epoch.NewChain(released)
	requireSuccess(t, err)
	if _, err := chain.Extend(link); !errors.Is(err, epoch.ErrNoAdministrators) {
		t.Errorf("Extend gives %v", err)
	}
}

func TestChainsWithSharedChecksShareNetworks(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	link := fixture.Advance(t, epochtest.Edit{}, 100)
	chain, err := epoch.NewChain(fixture.Chain.Root().WithSharedSignatureChecks())
	requireSuccess(t, err)
	first, err := chain.Extend(link)
	requireSuccess(t, err)
	second, err := chain.Extend(link)
	requireSuccess(t, err)
	if first.Latest() != second.Latest() {
		t.Error("the chains have separate networks")
	}
}

func BenchmarkVerifyLink(b *testing.B) {
	for _, name := range []string{"one new member", "all new members"} {
		fixture := epochtest.New(b, 200, 192)
		root, edit := fixture.Chain, epochtest.Edit{Replace: listStorage(0)}
		if name == "all new members" {
			edit.Replace = root.Root().ListNodes(roster.RoleStorage, roster.RoleRelay)
		}
		link := fixture.Advance(b, edit, 100)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := root.Extend(link)
				requireSuccess(b, err)
			}
			b.ReportMetric(float64(len(link.Encode())), "link-bytes")
		})
	}
}
