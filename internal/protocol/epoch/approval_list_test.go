package epoch_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
)

func TestApprovalsProveAnEpochToEveryEarlierChain(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	chains, changeCounts := []*epoch.Chain{fixture.Chain}, []int{0}
	for index := range epoch.MaxApprovalCount + 5 {
		changeCount, isChange := changeCounts[index], index != 0 && index != 3 && index != 4
		fixture.Advance(t, epochtest.Edit{ReplaceAdministrators: isChange}, uint64(10*index+10))
		approvals := fixture.Chain.ListApprovals(fixture.Chain.Latest().Epoch)
		if expected := min(changeCount+1, epoch.MaxApprovalCount); len(approvals) != expected || fixture.Chain.IsSuccessorApproved(approvals) {
			t.Errorf("link %d has %d approvals, expected %d that prove no further epoch", index, len(approvals), expected)
		}
		for chainIndex, chain := range chains {
			if expected := changeCount-changeCounts[chainIndex] < epoch.MaxApprovalCount; chain.IsSuccessorApproved(approvals) != expected {
				t.Errorf("chain %d accepts the approvals of link %d: %t, expected %t", chainIndex, index, !expected, expected)
			}
		}
		if isChange {
			changeCount++
		}
		chains, changeCounts = append(chains, fixture.Chain), append(changeCounts, changeCount)
	}
}

func TestChangedApprovalProvesNoEpoch(t *testing.T) {
	root, link := newVectorLink(t)
	chain, err := root.Extend(link)
	requireSuccess(t, err)
	encoded := epoch.AppendApprovals(nil, chain.ListApprovals(2))
	if decoded := epoch.ReadApprovals(wire.NewReader(encoded)); !slices.Equal(decoded, chain.ListApprovals(2)) || len(encoded) != 1+epoch.ApprovalSize {
		t.Errorf("%x decodes to %v", encoded, decoded)
	}
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		reader := wire.NewReader(changed)
		if approvals := epoch.ReadApprovals(reader); reader.Finish() == nil && root.IsSuccessorApproved(approvals) {
			t.Errorf("the approval is accepted with bit %d inverted", bit)
		}
	}
}

// A verifier compares approvals bytewise, so other signers of the same proposal must make another link.
func TestLinkHashCoversTheApproval(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	proposal := fixture.Propose(t, epochtest.Edit{})
	var signatures []epoch.Signature
	for _, key := range fixture.AdministratorKeys {
		signature, err := fixture.Chain.SignProposal(key, proposal)
		requireSuccess(t, err)
		signatures = append(signatures, signature)
	}
	unanimous, err := fixture.Chain.Approve(proposal, signatures)
	requireSuccess(t, err)
	link := fixture.Certify(t, proposal, 100)
	link.Proposal = unanimous
	if _, err := fixture.Chain.Extend(link); err == nil || unanimous.ApprovedHash() == proposal.ApprovedHash() {
		t.Error("the certificate of a link is valid with another approval")
	}
}
