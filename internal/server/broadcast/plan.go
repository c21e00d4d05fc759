package broadcast

import (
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
	// Share is the most rows assigned to one storage node at once, such that a quorum of forwarders suffices.
	Share int
}

// NewPlan returns the plan that every node derives for a block of geometry.
func NewPlan(network *roster.Network, geometry square.Geometry) Plan {
	return Plan{network: network, geometry: geometry, Share: divideRoundingUp(geometry.DataRowCount(), network.Quorum())}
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

// CountGuaranteedRows returns the number of half-rows, padding included, that a broadcast over
// forwarderCount storage nodes delivers even if a third of the roster fails.
// A server that holds fewer is late, and repair would only duplicate rows in transit.
func (p Plan) CountGuaranteedRows(forwarderCount int) int {
	if deliveredCount := min(p.countPositions(), forwarderCount*p.Share) - p.countFaults()*p.Share; deliveredCount > 0 {
		return deliveredCount + p.countPaddingRows()
	}
	return 0
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
