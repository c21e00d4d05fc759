package broadcast

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// skippedReportCount reports of a node get no rows after one that did. Otherwise
// nodes that report first but never forward would get the rows of every round.
const skippedReportCount = 2

// repairState bounds the rows that the producer sends again for one block.
type repairState struct {
	skipCounts map[roster.NodeID]int // reports still to skip

	// The next fields describe the first broadcast.
	guaranteedRowCount int             // see Plan.CountGuaranteedRows
	dataForwarders     []roster.NodeID // of each share that begins with a row of data
	replacedCount      int             // rows that replaceForwarderLocked sent

	// The remaining fields are reset by each attempt from renewalTime on.
	renewalTime     time.Time
	renewalDelay    time.Duration
	isRetry         bool
	reportCounts    map[roster.NodeID]int // a node's nth report belongs to round n
	reassignedRound []int                 // by position; 0 if never reassigned
	reassignedCount int
}

func (r *repairState) renewBudget(positionCount int, now time.Time) {
	r.renewalTime, r.renewalDelay = now.Add(r.renewalDelay), min(2*r.renewalDelay, maxRenewalDelay)
	r.reportCounts, r.reassignedRound, r.reassignedCount = map[roster.NodeID]int{}, make([]int, positionCount), 0
}

// replaceForwarderLocked gives the rows of data of a storage node whose link has closed to the
// connected nodes with the fewest of them. Servers then wait for no timeout.
func (s *Sender) replaceForwarderLocked(block *outgoingBlock, failed roster.NodeID) {
	for shareIndex, forwarder := range block.dataForwarders {
		if forwarder != failed || block.replacedCount+block.reassignedCount+block.plan.Share > block.plan.geometry.DataRowCount() {
			continue
		}
		candidates, shareCounts := selectForwarders(s.peers, s.latest.Certificate), make(map[roster.NodeID]int)
		if len(candidates) == 0 {
			return
		}
		for _, node := range block.dataForwarders {
			shareCounts[node]++
		}
		replacement := slices.MinFunc(candidates, func(left, right roster.NodeID) int { return shareCounts[left] - shareCounts[right] })
		rows := block.listShares()[shareIndex]
		for offset := range rows { // The first stall reports may precede these rows.
			block.reassignedRound[shareIndex*block.plan.Share+offset] = 1
		}
		block.dataForwarders[shareIndex] = replacement
		block.replacedCount += len(rows)
		block.assignRows(s.runtime, replacement, dispersalproto.RowsRepair, rows)
	}
}

// handleStallReport assigns rows that the reporter lacks to the reporter
// itself, which has just shown that it is running.
func (s *Sender) handleStallReport(from roster.NodeID, payload []byte) error {
	hash, heldRows, err := dispersalproto.DecodeRowSelection(payload)
	if err != nil || from.Role != roster.RoleStorage {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block := s.window.findBlock(hash); block != nil && block.phase != phaseQueued {
		block.assignRows(s.runtime, from, dispersalproto.RowsRepair, block.answerReport(from, &heldRows))
	}
	return nil
}

// answerReport selects the rows for a reporter that holds heldRows. Rows already
// reassigned in the report's round count as delivered.
func (b *outgoingBlock) answerReport(reporter roster.NodeID, heldRows *dispersalproto.RowSet) (rows [][]byte) {
	if !b.isRetry && heldRows.Count() < b.guaranteedRowCount {
		return nil
	}
	b.reportCounts[reporter]++
	if b.skipCounts[reporter] > 0 {
		b.skipCounts[reporter]--
		return nil
	}
	round, dataRowCount := b.reportCounts[reporter], b.plan.geometry.DataRowCount()
	var missingPositions []int
	for position := range b.rows {
		if !heldRows.Has(b.plan.getRowIndex(position)) && b.reassignedRound[position] < round {
			missingPositions = append(missingPositions, position)
		}
	}
	deficit := dataRowCount + dataRowCount/16 - (len(b.rows) - len(missingPositions))
	budget := b.getRepairLimit(round) - b.reassignedCount
	for _, position := range missingPositions[:max(0, min(len(missingPositions), deficit, budget, b.plan.Share))] {
		b.reassignedRound[position] = round
		b.skipCounts[reporter] = skippedReportCount
		rows = append(rows, b.rows[position])
	}
	b.reassignedCount += len(rows)
	return rows
}

// getRepairLimit returns the most rows reassigned in one attempt, up to round.
// Spurious reports of a few nodes keep each receiver within 1.5 times the block,
// one round replaces any third of the nodes, and the producer stays within 3 times.
func (b *outgoingBlock) getRepairLimit(round int) int {
	network, dataRowCount := b.plan.network, b.plan.geometry.DataRowCount()
	attemptLimit := divideRoundingUp(3*dataRowCount, 2)
	switch {
	case b.isRetry:
		return attemptLimit
	case len(b.reportCounts) <= len(network.Storage)-network.Quorum():
		return max(1, dataRowCount/5)
	default:
		return min(max(1, round*round*dataRowCount/3), attemptLimit-b.replacedCount)
	}
}
