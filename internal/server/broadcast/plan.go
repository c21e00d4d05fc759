package broadcast

import (
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// A broadcast has one parity row per parityDivisor rows of data, so that the slowest
	// fifth of the forwarders delays nobody. See journal/dispersal.md.
	parityDivisor = 4
	// minParityRowCount gives the smallest blocks enough forwarders to survive a few failures.
	minParityRowCount = 4
)

// Plan divides the half-rows of one block among forwarders. A *position* numbers the rows that
// are sent: those with data, and then parity rows. Rows of padding have none.
type Plan struct {
	network  *roster.Network
	geometry square.Geometry
	// share is the number of rows per forwarder with which a quorum of them suffices.
	share int
}

// NewPlan returns the plan that every node derives for a block of geometry.
func NewPlan(network *roster.Network, geometry square.Geometry) Plan {
	return Plan{network: network, geometry: geometry, share: divideRoundingUp(geometry.DataRowCount(), network.Quorum())}
}

func (p Plan) countPositions() int {
	dataRowCount := p.geometry.DataRowCount()
	return dataRowCount + max(minParityRowCount, divideRoundingUp(dataRowCount, parityDivisor))
}

func (p Plan) countFaults() int { return len(p.network.Storage) - p.network.Quorum() }

func (p Plan) countPaddingRows() int { return p.geometry.K - p.geometry.DataRowCount() }

func (p Plan) getRowIndex(position int) int {
	if position < p.geometry.DataRowCount() {
		return position
	}
	return position + p.countPaddingRows()
}

// assignRows returns the forwarder of each position that is sent. A node gets more than a share, and at most half as
// much again, only while half of the parity rows are unassigned: when many nodes are down, silent or slow.
// The rows of data go to confirmed nodes, because one that has paused may not count as silent yet.
func (p Plan) assignRows(candidates []*candidate) (forwarders []roster.NodeID) {
	minCount := (p.geometry.DataRowCount() + p.countPositions()) / 2
	confirmed := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return !c.isConfirmed || c.rank > 0 })
	for len(forwarders) < p.countPositions() {
		eligible := candidates
		if len(forwarders) < p.geometry.DataRowCount() && len(confirmed) >= p.network.Quorum() {
			eligible = confirmed
		}
		best := selectCandidate(eligible, divideRoundingUp(3*p.share, 2))
		if best == nil || best.rowCount >= p.share && len(forwarders) >= minCount {
			break
		}
		best.rowCount++
		forwarders = append(forwarders, best.node)
	}
	return forwarders
}

// CountGuaranteedRows returns the number of half-rows, padding included, that a broadcast over all storage nodes delivers
// even if a third of them fail. A server that holds fewer is late, and repair would only duplicate rows in transit.
func (p Plan) CountGuaranteedRows() int {
	return p.addPaddingRows(p.countPositions() - p.countFaults()*p.share)
}

// countGuaranteedRowsOf is CountGuaranteedRows for the result of assignRows, and never more.
func (p Plan) countGuaranteedRowsOf(forwarders []roster.NodeID) int {
	rowCounts := map[roster.NodeID]int{}
	for _, node := range forwarders {
		rowCounts[node]++
	}
	deliveredCount := 0
	for _, rowCount := range slices.Sorted(maps.Values(rowCounts))[:max(0, len(rowCounts)-p.countFaults())] {
		deliveredCount += rowCount
	}
	return min(p.CountGuaranteedRows(), p.addPaddingRows(deliveredCount))
}

func (p Plan) addPaddingRows(deliveredCount int) int {
	if deliveredCount > 0 {
		return deliveredCount + p.countPaddingRows()
	}
	return 0
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
