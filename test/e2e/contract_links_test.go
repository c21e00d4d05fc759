//go:build unix && contracts

package e2e

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

func exportChain(t *testing.T, chain *epoch.Chain) string {
	content, err := chain.EncodeFile()
	requireNoError(t, err)
	return exportRoster(t, writeTestFile(t, "network.toml", string(content)))
}

// requireHeight checks a commitment at height with the smallest quorums of one epoch of epochs.
func (f contractFixture) requireHeight(epochs *epochtest.Fixture, epochNumber uint32, height uint64, isValid bool) []byte {
	f.t.Helper()
	f.network, _ = epochs.Chain.GetNetwork(epochNumber)
	f.keys, f.approvals = epochs.GetKeys(epochNumber), epochs.Chain.ListApprovals(epochNumber)
	h := header.Header{
		NetworkID: f.network.ID, Epoch: epochNumber, LinkHash: f.network.LinkHash, Height: height,
		ProducerIndex: uint16(len(f.network.Producers) - 1), Commitment: square.Commitment{BlockLength: 100},
	}
	commitment := f.signCommitment(h, f.network.Quorum(), f.network.RelayQuorum())
	f.requireAgreement(commitment, isValid)
	return commitment
}

func TestContractVerifiesEachCommitmentUnderItsEpoch(t *testing.T) {
	for storageCount, relayCount := range map[int]int{7: 9, 200: 64} {
		t.Run(fmt.Sprint(storageCount, "And", relayCount), func(t *testing.T) {
			t.Parallel()
			epochs := epochtest.New(t, storageCount, relayCount)
			f := newContractFixture(t, epochs.Chain.Root(), nil)
			submitLinks := func(description string) {
				updated, err := f.deployContracts(exportChain(t, epochs.Chain), "--verifier", f.Verifier)
				requireNoError(t, err)
				if f.chain = epochs.Chain; updated.LatestEpoch != f.chain.Latest().Epoch {
					t.Fatalf("latest epoch is %d, expected %d", updated.LatestEpoch, f.chain.Latest().Epoch)
				}
				t.Logf("%s and an inbox used %d gas", description, updated.GasUsed)
			}
			epochs.Advance(t, epochtest.Edit{Replace: []roster.NodeID{{Role: roster.RoleRelay, Index: 8}}}, 100)
			f.requireHeight(epochs, 2, 100, false)
			submitLinks("a link that replaces one relay")
			all := epochs.Chain.Latest().ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
			epochs.Advance(t, epochtest.Edit{Replace: all[1:], Remove: all[1:2], Add: []roster.Role{roster.RoleProducer}}, 200)
			submitLinks("a link that replaces all servers")
			submitLinks("no link")
			for epochNumber, heights := range map[uint32][2]uint64{1: {1, 99}, 2: {100, 199}, 3: {200, header.MaxHeight}} {
				f.requireHeight(epochs, epochNumber, heights[1], true)
				if gasUsed := f.submitCommitment(batcherAddress, f.requireHeight(epochs, epochNumber, heights[0], true), ""); gasUsed > maxTransactionGas {
					t.Errorf("transaction in epoch %d used %d gas, expected at most %d", epochNumber, gasUsed, maxTransactionGas)
				}
			}
			f.requireHeight(epochs, 1, 100, false)
			f.requireHeight(epochs, 2, 99, false)
			f.requireHeight(epochs, 2, 200, false)
			f.requireHeight(epochs, 3, 199, false)

			// A day after its link, an epoch's keys add nothing to the inbox, and its commitments stay valid.
			requireNoError(t, f.callMethod(new(any), "evm_increaseTime", 24*60*60))
			requireNoError(t, f.callMethod(new(any), "evm_mine"))
			f.submitCommitment(batcherAddress, f.requireHeight(epochs, 1, 50, true), "EpochClosed(uint32)")
			f.submitCommitment(batcherAddress, f.requireHeight(epochs, 2, 150, true), "EpochClosed(uint32)")
			f.submitCommitment(batcherAddress, f.requireHeight(epochs, 3, 250, true), "")
		})
	}
}

func TestContractRequiresTheApprovalsOfEachEpoch(t *testing.T) {
	t.Parallel()
	epochs := epochtest.New(t, 6, 6)
	f := newContractFixture(t, epochs.Chain.Root(), nil)
	for index := range epoch.MaxApprovalCount + 4 {
		epochs.Advance(t, epochtest.Edit{ReplaceAdministrators: index != 0 && index != 3}, uint64(10*index+10))
	}
	_, err := f.deployContracts(exportChain(t, epochs.Chain), "--verifier", f.Verifier)
	requireNoError(t, err)
	f.chain = epochs.Chain
	for _, network := range f.chain.Networks()[1:] {
		valid := f.requireHeight(epochs, network.Epoch, network.FirstHeight, true)
		t.Logf("%d bytes used %d gas", len(valid), f.submitCommitment(batcherAddress, valid, ""))
		decoded, err := altda.Decode(valid)
		requireNoError(t, err)
		approvals := decoded.Approvals
		for _, changed := range [][]epoch.Approval{nil, approvals[1:], slices.Concat(approvals, approvals[:1]), f.chain.ListApprovals(network.Epoch - 1)} {
			f.requireAgreement(altda.Encode(decoded.Header, decoded.Certificate, changed...), false)
		}
		f.requireAgreement(altda.EncodeRange(decoded.Header, decoded.Certificate, 1, 2, approvals...), true)
		f.requireAgreement(valid[:len(valid)-len(decoded.Certificate)], false)
	}
}

// callAcceptLink simulates acceptLink for a link from previous to an epoch with the same keys, which keyTable holds.
func (f contractFixture) callAcceptLink(summary []byte, previous *roster.Network, threshold int, keyTable string) error {
	encodeBytes := func(data []byte) string {
		return fmt.Sprintf("%064x%x%x", len(data), data, make([]byte, -len(data)&31))
	}
	var keys []byte
	for _, key := range previous.Administrators.Keys {
		keys = append(keys, key.EncodeEIP2537()...)
	}
	encodedSummary, encodedKeys, headSize := encodeBytes(summary), encodeBytes(keys), 6*32
	data := formatSelector("acceptLink(bytes,uint8,bytes,uint16,uint16,address[])") + fmt.Sprintf("%064x%064x%064x%064x%064x%064x%s%s%064x%s",
		headSize, threshold, headSize+len(encodedSummary)/2, len(previous.Storage), len(previous.Relays), headSize+len(encodedSummary+encodedKeys)/2,
		encodedSummary, encodedKeys, 1, keyTable)
	return f.callMethod(new(string), "eth_call", map[string]string{"from": batcherAddress, "to": f.Verifier, "data": data, "gas": "0x400000"})
}

func TestContractRefusesForgedReplayedAndConflictingLinks(t *testing.T) {
	t.Parallel()
	epochs := epochtest.New(t, 7, 9)
	root := epochs.Chain.Root()
	f := newContractFixture(t, root, nil)
	var encodedRoster string
	call := map[string]string{"to": f.Verifier, "data": fmt.Sprintf("%s%064x", formatSelector("getRoster(uint32)"), root.Epoch)}
	requireNoError(t, f.callMethod(&encodedRoster, "eth_call", call))
	keyTable := encodedRoster[len(encodedRoster)-64:]
	requireRevert := func(summary []byte, threshold int, keyTable, expectedError string) {
		t.Helper()
		if err := f.callAcceptLink(summary, root, threshold, keyTable); err == nil || expectedError != "" && !isRevert(err, expectedError) {
			t.Errorf("acceptLink(%x) returned %v, expected the error %q", summary, err, expectedError)
		}
	}

	proposal := epochs.Propose(t, epochtest.Edit{})
	link, conflicting := epochs.Certify(t, proposal, 100), epochs.Certify(t, proposal, 101)
	valid := link.Summary()
	requireNoError(t, f.callAcceptLink(valid, root, 2, keyTable))
	for offset := range valid {
		changed := bytes.Clone(valid)
		changed[offset] ^= 1 << (offset % 8)
		requireRevert(changed, 2, keyTable, "")
	}
	requireRevert(valid[:len(valid)-1], 2, keyTable, "MalformedLink()")
	requireRevert(slices.Concat(valid, []byte{0}), 2, keyTable, "MalformedLink()")
	requireRevert(valid, 1, keyTable, "AdministratorsMismatch()")
	requireRevert(valid, 2, strings.Repeat("0", 64), "RosterMismatch()")

	signature, err := epochs.Chain.SignProposal(epochs.AdministratorKeys[0], proposal)
	requireNoError(t, err)
	const approvalOffset, firstHeightOffset = 165, 263
	requireRevert(slices.Concat(valid[:approvalOffset], []byte{0, 1}, signature.Value[:], valid[firstHeightOffset:]), 2, keyTable, "TooFewSigners(uint256,uint256)")
	requireRevert(slices.Concat(valid[:len(valid)-1], []byte{0b111}), 2, keyTable, "TooFewSigners(uint256,uint256)")

	epochs.Chain, err = epochs.Chain.Extend(link)
	requireNoError(t, err)
	_, err = f.deployContracts(exportChain(t, epochs.Chain), "--verifier", f.Verifier)
	requireNoError(t, err)
	requireRevert(valid, 2, keyTable, "WrongEpoch(uint32)")
	requireRevert(conflicting.Summary(), 2, keyTable, "WrongEpoch(uint32)")

	epochs.Chain, err = epoch.NewTracker(root).Get().Extend(conflicting)
	requireNoError(t, err)
	requireRevert(epochs.Advance(t, epochtest.Edit{}, 200).Summary(), 2, keyTable, "WrongLink(bytes32)")
	if _, err = f.deployContracts(exportChain(t, epochtest.New(t, 7, 9).Chain), "--verifier", f.Verifier); err == nil {
		t.Errorf("the verifier of network %s accepted another network's file", hex.EncodeToString(root.ID[:]))
	}
}
