package sequencer

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
)

// getNetworkHeight returns the highest height that is known to have been signed.
func (s *epochSequencer) getNetworkHeight(latest retrieval.Latest) uint64 {
	return max(latest.Signed.Height, s.getNetworkHead(latest))
}

// getNetworkHead returns the highest height that is known to have been certified. No certificate proves a pruned
// head, so it needs the reports of over a third of the storage nodes, or of one of them and half of the relays.
func (s *epochSequencer) getNetworkHead(latest retrieval.Latest) uint64 {
	mixedHead := min(s.getReportedHeight(latest.Heads, roster.RoleStorage, 1),
		s.getReportedHeight(latest.Heads, roster.RoleRelay, s.runtime.Network.RelayQuorum()))
	return max(latest.Certified.Header.Height, latest.ReportedHead, mixedHead)
}

// getQuorumHeight returns the highest signed height that both quorums report. Fewer servers could report
// a height whose successor the others refuse.
func (s *epochSequencer) getQuorumHeight(latest retrieval.Latest) uint64 {
	network := s.runtime.Network
	return min(s.getNetworkHeight(latest), s.getReportedHeight(latest.SignedHeights, roster.RoleStorage, network.Quorum()),
		s.getReportedHeight(latest.SignedHeights, roster.RoleRelay, network.RelayQuorum()))
}

// getReportedHeight returns the highest height that reportCount servers of role reach in reports.
func (s *epochSequencer) getReportedHeight(reports map[roster.NodeID]uint64, role roster.Role, reportCount int) uint64 {
	var heights []uint64
	for _, node := range s.runtime.Network.ListNodes(role) {
		heights = append(heights, reports[node])
	}
	slices.Sort(heights)
	return heights[len(heights)-reportCount]
}

// checkReportedHeads requires a start quorum without the servers that report a head above the height at which the
// producer would continue. They may be lying, or be the only ones that remember a pruned block.
func (s *epochSequencer) checkReportedHeads(latest retrieval.Latest) error {
	lastHeight := max(s.log.GetLastHeight(), s.getNetworkHeight(latest), max(s.runtime.Network.FirstHeight, 1)-1)
	if s.checkStartQuorum(func(node roster.NodeID) bool {
		head, hasAnswered := latest.Heads[node]
		return hasAnswered && head <= lastHeight
	}) != nil {
		return fmt.Errorf("waiting for more servers or the producer's own disk: some servers report a pruned height above %d, "+
			"but too few to prove it", lastHeight)
	}
	return nil
}
