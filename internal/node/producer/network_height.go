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
	network := p.runtime.Network
	getReportedHead := func(role roster.Role, reportCount int) uint64 {
		var heads []uint64
		for _, node := range network.ListNodes(role) {
			heads = append(heads, latest.Heads[node])
		}
		slices.Sort(heads)
		return heads[len(heads)-reportCount]
	}
	mixedHead := min(getReportedHead(roster.RoleStorage, 1), getReportedHead(roster.RoleRelay, network.RelayQuorum()))
	return max(latest.Certified.Header.Height, latest.ReportedHead, mixedHead)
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
