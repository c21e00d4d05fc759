package producer

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
)

// getNetworkHeight returns the highest height that is known to have been signed.
func (p *producer) getNetworkHeight(latest retrieval.Latest) uint64 {
	return max(latest.Signed.Height, p.getNetworkHead(latest))
}

// getNetworkHead returns the highest height that is known to have been certified. No certificate proves a pruned
// head, so it needs the reports of over a third of the storage nodes, or of one of them and half of the relays.
func (p *producer) getNetworkHead(latest retrieval.Latest) uint64 {
	mixedHead := min(p.getReportedHeight(latest.Heads, roster.RoleStorage, 1),
		p.getReportedHeight(latest.Heads, roster.RoleRelay, p.runtime.Network.RelayQuorum()))
	return max(latest.Certified.Header.Height, latest.ReportedHead, mixedHead)
}

// getQuorumHeight returns the highest signed height that both quorums report. Fewer servers could report
// a height whose successor the others refuse.
func (p *producer) getQuorumHeight(latest retrieval.Latest) uint64 {
	network := p.runtime.Network
	return min(p.getNetworkHeight(latest), p.getReportedHeight(latest.SignedHeights, roster.RoleStorage, network.Quorum()),
		p.getReportedHeight(latest.SignedHeights, roster.RoleRelay, network.RelayQuorum()))
}

// getReportedHeight returns the highest height that reportCount servers of role reach in reports.
func (p *producer) getReportedHeight(reports map[roster.NodeID]uint64, role roster.Role, reportCount int) uint64 {
	var heights []uint64
	for _, node := range p.runtime.Network.ListNodes(role) {
		heights = append(heights, reports[node])
	}
	slices.Sort(heights)
	return heights[len(heights)-reportCount]
}

// checkReportedHeads requires a start quorum without the servers that report a head above the height at which the
// producer would continue. They may be lying, or be the only ones that remember a pruned block.
func (p *producer) checkReportedHeads(latest retrieval.Latest) error {
	lastHeight := max(p.nextHeight-1, p.getNetworkHeight(latest))
	if p.checkStartQuorum(func(node roster.NodeID) bool {
		head, hasAnswered := latest.Heads[node]
		return hasAnswered && head <= lastHeight
	}) != nil {
		return fmt.Errorf("waiting for more servers or the producer's own disk: some servers report a pruned height above %d, "+
			"but too few to prove it", lastHeight)
	}
	return nil
}
