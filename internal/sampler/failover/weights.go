package failover

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// weightTable holds the weights from the last hints of any entry. Its zero value gives each relay the same.
type weightTable struct {
	claimed []uint8
	// added to each claim, and then divided by highest, gives a weight in [0, 1].
	added, highest float64
}

// newWeightTable lets no weight exceed lightproto.MaxShareRatio times the mean of the relays that are up: the producer can cause overload, and an
// entry can lie. It lowers the highest weights first, so that the slowest relays stay idle. If that does not suffice, it adds the same amount to all.
func newWeightTable(claimed []uint8, isDown []bool) weightTable {
	if len(claimed) == 0 {
		return weightTable{}
	}
	for highest := float64(max(slices.Max(claimed), 1)); ; highest-- {
		var count, total float64
		for relayIndex, weight := range claimed {
			if !isDown[relayIndex] {
				count, total = count+1, total+min(float64(weight), highest)
			}
		}
		if added := max(0, (highest-lightproto.MaxShareRatio*total/count)/(lightproto.MaxShareRatio-1)); added == 0 || highest == 1 {
			return weightTable{slices.Clone(claimed), added, highest + added}
		}
	}
}

// GetWeight returns the probability with which the node accepts a relay as a hop.
func (m *Manager) GetWeight(relayIndex int) float64 {
	if m.weights.claimed == nil {
		return 1
	}
	return min((float64(m.weights.claimed[relayIndex])+m.weights.added)/m.weights.highest, 1)
}

// isSlow changes for one connection only with the weights, so the node does not move back and forth.
func (m *Manager) isSlow(c *candidate) bool { return m.GetWeight(c.RelayIndex) <= c.minWeight }
