package broadcast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// Repair restores D + D/spareDivisor rows, so that one more slow forwarder delays nobody.
const spareDivisor = 16

// share is one forwarder's rows of a block.
type share struct {
	forwarder roster.NodeID
	// isLive is false if the share has no forwarder, or if that has failed.
	isLive bool
	// reporters have lacked a row of the share in a round after assignedRound. Earlier reports may precede its rows.
	reporters     roster.NodeSet
	assignedRound int
}

// repairState tracks the shares of one block, and bounds the rows that the producer sends again.
type repairState struct {
	shares             []share
	guaranteedRowCount int                   // see Plan.CountGuaranteedRows
	reportCounts       map[roster.NodeID]int // a node's nth report belongs to round n

	// Each attempt from renewalTime on is a retry, and renews repairBudget.
	renewalTime  time.Time
	renewalDelay time.Duration
	isRetry      bool
	repairBudget int // rows
}

func (b *outgoingBlock) renewBudget(now time.Time) {
	b.renewalTime, b.renewalDelay = now.Add(b.renewalDelay), min(2*b.renewalDelay, maxRenewalDelay)
	b.repairBudget = divideRoundingUp(3*b.plan.geometry.DataRowCount(), 2)
}

// handleStallReport replaces the forwarders whose rows more than a third of the storage nodes lack. Fewer nodes
// may be late or lying, and they can pull the block from the others.
func (s *Sender) handleStallReport(from roster.NodeID, payload []byte) error {
	hash, heldRows, err := dispersalproto.DecodeRowSelection(payload)
	if err != nil || from.Role != roster.RoleStorage {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.window.findBlock(hash)
	if block == nil || block.phase == phaseQueued || block.rows == nil || !block.isRetry && heldRows.Count() < block.guaranteedRowCount {
		return nil
	}
	failed := block.addReport(from, &heldRows)
	for _, forwarder := range failed {
		s.failForwarderLocked(forwarder, block)
	}
	if block.getConfirmedRound() > 0 {
		s.repairBlockLocked(block, block.reportCounts)
	}
	if len(failed) > 0 {
		for _, later := range s.window.listInFlight(block) {
			s.repairBlockLocked(later, block.reportCounts)
		}
	}
	return nil
}

// addReport returns the forwarders that the report shows to have failed.
func (b *outgoingBlock) addReport(reporter roster.NodeID, heldRows *dispersalproto.RowSet) (failed []roster.NodeID) {
	b.reportCounts[reporter]++
	round := b.reportCounts[reporter]
	for position := range b.rows {
		if s := &b.shares[position/b.plan.Share]; s.isLive && round > s.assignedRound && !heldRows.Has(b.plan.getRowIndex(position)) {
			if s.reporters[reporter] = true; len(s.reporters) > b.plan.countFaults() {
				s.isLive, failed = false, append(failed, s.forwarder)
			}
		}
	}
	return failed
}

// getConfirmedRound returns the latest round in which more than a third of the storage nodes have reported, or 0.
func (b *outgoingBlock) getConfirmedRound() int {
	if index := len(b.reportCounts) - 1 - b.plan.countFaults(); index >= 0 {
		return slices.Sorted(maps.Values(b.reportCounts))[index]
	}
	return 0
}

// failForwarderLocked gives up the shares of forwarder in the blocks in flight from first on, or in all of them if first is nil.
// Links deliver in order, so one stall reveals the loss in every later block.
func (s *Sender) failForwarderLocked(forwarder roster.NodeID, first *outgoingBlock) {
	s.failureHeights[forwarder] = s.highestStartedHeight
	for _, block := range s.window.listInFlight(first) {
		for index := range block.shares {
			if block.shares[index].forwarder == forwarder {
				block.shares[index].isLive = false
			}
		}
	}
}

// repairBlockLocked assigns shares without a live forwarder until the live ones suffice.
// It prefers the nodes in reportCounts, which have just shown that they are running.
func (s *Sender) repairBlockLocked(block *outgoingBlock, reportCounts map[roster.NodeID]int) {
	dataRowCount, rowsByShare := block.plan.geometry.DataRowCount(), block.listShares()
	missingCount, shareCounts := dataRowCount+divideRoundingUp(dataRowCount, spareDivisor), map[roster.NodeID]int{}
	for index, current := range block.shares {
		if current.isLive {
			missingCount -= len(rowsByShare[index])
			shareCounts[current.forwarder]++
		}
	}
	if missingCount <= 0 {
		return
	}
	candidates, round := selectForwarders(s.peers, s.latest.Certificate), max(1, block.getConfirmedRound())
	compareCandidates := func(left, right roster.NodeID) int {
		return cmp.Or(s.compareFailures(left, right), min(reportCounts[right], 1)-min(reportCounts[left], 1), shareCounts[left]-shareCounts[right])
	}
	for index, rows := range rowsByShare {
		if block.shares[index].isLive || missingCount <= 0 || len(rows) > block.repairBudget || len(candidates) == 0 {
			continue
		}
		replacement := slices.MinFunc(candidates, compareCandidates)
		block.shares[index] = share{forwarder: replacement, isLive: true, reporters: roster.NodeSet{}, assignedRound: round}
		shareCounts[replacement]++
		missingCount, block.repairBudget = missingCount-len(rows), block.repairBudget-len(rows)
		block.assignRows(s.runtime, replacement, dispersalproto.RowsRepair, rows)
	}
}

// compareFailures orders the failed forwarders after all other nodes. It requires the mutex.
func (s *Sender) compareFailures(left, right roster.NodeID) int {
	return cmp.Compare(s.failureHeights[left], s.failureHeights[right])
}
