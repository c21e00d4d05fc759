package broadcast

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// Repair restores D + D/spareDivisor rows, so that one more slow forwarder delays nobody.
const spareDivisor = 16

// assignment is the state of one position.
type assignment struct {
	forwarder roster.NodeID
	// isLive is false if the row has no forwarder, or if that has failed.
	isLive bool
	// reporters have lacked the row in a round after assignedRound. Earlier reports may precede it.
	reporters     roster.NodeSet
	assignedRound int
}

// repairState tracks the rows of one block, and bounds the rows that the producer sends again.
type repairState struct {
	assignments        []assignment          // by position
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
	for position := range b.assignments {
		if a := &b.assignments[position]; a.isLive && round > a.assignedRound && !heldRows.Has(b.plan.getRowIndex(position)) {
			if a.reporters[reporter] = true; len(a.reporters) > b.plan.countFaults() {
				a.isLive, failed = false, append(failed, a.forwarder)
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

// failForwarderLocked gives up the rows of forwarder in the blocks in flight from first on, or in all of them if first is nil.
// Links deliver in order, so one stall reveals the loss in every later block.
func (s *Sender) failForwarderLocked(forwarder roster.NodeID, first *outgoingBlock) {
	s.forwarders.forwarders[forwarder.Index].failureHeight = s.highestStartedHeight
	for _, block := range s.window.listInFlight(first) {
		for position := range block.assignments {
			if block.assignments[position].forwarder == forwarder {
				block.assignments[position].isLive = false
			}
		}
	}
}

// handleEchoReply starts the timeout of each round that half of the forwarders have answered.
func (s *Sender) handleEchoReply(from roster.NodeID, payload []byte) error {
	reply, err := dispersalproto.DecodeEcho(payload)
	if err != nil || from.Role != roster.RoleStorage {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, round := range s.forwarders.addReply(from, reply.Sequence, reply.ForwardingRate) {
		time.AfterFunc(round.getTimeout(time.Now()), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.forwarders.expireRound(round) {
				s.repairBlocksInFlightLocked()
			}
		})
	}
	return nil
}

// repairBlocksInFlightLocked repairs before any server has waited for a timeout. Without a quorum that would be in vain.
func (s *Sender) repairBlocksInFlightLocked() {
	if s.window.hasQuorum {
		for _, block := range s.window.listInFlight(nil) {
			s.repairBlockLocked(block, nil)
		}
	}
}

// repairBlockLocked assigns the rows that have no forwarder, or a failed or silent one, until the others suffice.
// It prefers the nodes in reportCounts, which have just shown that they are running.
func (s *Sender) repairBlockLocked(block *outgoingBlock, reportCounts map[roster.NodeID]int) {
	var lostPositions []int
	rowCounts := map[roster.NodeID]int{}
	for position, a := range slices.Backward(block.assignments) { // Rows that were never sent duplicate no late ones.
		if a.isLive && !s.forwarders.forwarders[a.forwarder.Index].isSilent() {
			rowCounts[a.forwarder]++
		} else {
			lostPositions = append(lostPositions, position)
		}
	}
	dataRowCount := block.plan.geometry.DataRowCount()
	missingCount := min(dataRowCount+divideRoundingUp(dataRowCount, spareDivisor)-len(block.assignments)+len(lostPositions), block.repairBudget)
	if missingCount <= 0 {
		return
	}
	candidates := s.listCandidatesLocked(block)
	for _, c := range candidates {
		if c.rowCount = rowCounts[c.node]; reportCounts[c.node] == 0 {
			c.rank++
		}
	}
	var shares shareList
	for index := 0; index < missingCount && len(candidates) > 0; index++ {
		position, replacement := lostPositions[index], selectCandidate(candidates, math.MaxInt)
		block.assignments[position] = assignment{
			forwarder: replacement.node, isLive: true, reporters: roster.NodeSet{}, assignedRound: max(1, block.getConfirmedRound()),
		}
		replacement.rowCount++
		block.repairBudget--
		shares.addRow(replacement.node, block.rows[position])
	}
	for _, assigned := range shares {
		block.sendShare(s.runtime, assigned, dispersalproto.RowsRepair)
	}
}

// listCandidatesLocked returns the connected storage nodes in random order.
func (s *Sender) listCandidatesLocked(block *outgoingBlock) []*candidate {
	loads := make([]int, len(s.peers.Storage))
	for _, other := range s.window.listInFlight(nil) {
		for _, a := range other.assignments {
			if a.isLive && other != block {
				loads[a.forwarder.Index] += other.plan.geometry.HalfRowSize()
			}
		}
	}
	candidates := s.forwarders.listCandidates(s.peers.SampleConnected(s.peers.Storage, len(loads)), block.plan, s.latest.Certificate)
	for _, c := range candidates {
		c.load = loads[c.node.Index]
	}
	return candidates
}
