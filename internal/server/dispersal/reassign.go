package dispersal

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// skippedReportCount reports of a node get no rows after one that did. Otherwise
// nodes that report first but never forward would get the rows of every round.
const skippedReportCount = 2

// replaceForwarderLocked gives the systematic rows of a storage node whose link has closed to the connected
// nodes with the fewest of them. Servers then wait for no timeout and need no erasure decoding.
func (s *Sender) replaceForwarderLocked(block *outgoingBlock, failed roster.NodeID) {
	share := getRowShare(s.runtime.Network, block.geometry)
	for shareIndex, forwarder := range block.systematicForwarders {
		if forwarder != failed || block.replacedCount+block.reassignedCount+share > block.geometry.K {
			continue
		}
		candidates, shareCounts := selectForwarders(s.peers, s.latest.Certificate), make(map[roster.NodeID]int)
		if len(candidates) == 0 {
			return
		}
		for _, node := range block.systematicForwarders {
			shareCounts[node]++
		}
		replacement := slices.MinFunc(candidates, func(left, right roster.NodeID) int { return shareCounts[left] - shareCounts[right] })
		rows := block.rows[shareIndex*share : min((shareIndex+1)*share, len(block.rows))]
		for offset := range rows { // The first stall reports may precede these rows.
			block.reassignedRound[shareIndex*share+offset] = 1
		}
		block.systematicForwarders[shareIndex] = replacement
		block.replacedCount += len(rows)
		sendRows(s.runtime, []roster.NodeID{replacement}, block.header, RowsAssigned|RowsRepair, rows)
	}
}

// handleStallReport assigns rows that the reporter lacks to the reporter
// itself, which has just shown that it is running.
func (s *Sender) handleStallReport(from roster.NodeID, payload []byte) error {
	hash, heldRows, err := DecodeRowSelection(payload)
	if err != nil || from.Role != roster.RoleStorage {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.findIndexLocked(hash); index >= 0 && !s.blocks[index].isWaiting() {
		block := s.blocks[index]
		if !block.isRetry && heldRows.Count() < block.guaranteedRowCount {
			return nil
		}
		block.reportCounts[from]++
		if block.skipCounts[from] > 0 {
			block.skipCounts[from]--
			return nil
		}
		rows := block.reassignRows(s.runtime.Network, &heldRows, block.reportCounts[from])
		if len(rows) > 0 {
			block.skipCounts[from] = skippedReportCount
		}
		sendRows(s.runtime, []roster.NodeID{from}, block.header, RowsAssigned|RowsRepair, rows)
	}
	return nil
}

// reassignRows selects the rows for a reporter that holds heldRows. Rows already
// reassigned in this round count as delivered.
func (b *outgoingBlock) reassignRows(network *roster.Network, heldRows *RowSet, round int) [][]byte {
	geometry := b.geometry
	var missingIndices []int
	for rowIndex := range b.rows {
		if !heldRows.Has(rowIndex) && b.reassignedRound[rowIndex] < round {
			missingIndices = append(missingIndices, rowIndex)
		}
	}
	deficit := geometry.K + geometry.K/16 - (len(b.rows) - len(missingIndices))
	budget := b.getRepairLimit(network, round) - b.reassignedCount
	var rows [][]byte
	for _, rowIndex := range missingIndices[:max(0, min(len(missingIndices), deficit, budget, getRowShare(network, geometry)))] {
		b.reassignedRound[rowIndex] = round
		rows = append(rows, b.rows[rowIndex])
	}
	b.reassignedCount += len(rows)
	return rows
}

// getRepairLimit returns the most rows reassigned in one attempt, up to round.
// Spurious reports of a few nodes keep each receiver within 1.5 times the block,
// one round replaces any third of the nodes, and the producer stays within 3 times.
func (b *outgoingBlock) getRepairLimit(network *roster.Network, round int) int {
	k := b.geometry.K
	switch {
	case b.isRetry:
		return k * 3 / 2
	case len(b.reportCounts) <= len(network.Storage)-network.Quorum():
		return k / 5
	default:
		return min(round*round*k/3, k*3/2-b.replacedCount)
	}
}
