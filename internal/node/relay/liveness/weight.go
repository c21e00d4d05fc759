package liveness

import (
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// In each tick the weight falls by weightDecrement while half of the relays rate this one as trailing, and otherwise rises by weightIncrement.
	weightDecrement, weightIncrement = 0.5, 1.0 / 16
	// maxShareRatio bounds the share of a relay with the full weight, relative to the uniform one. The producer
	// can cause lateness, and must not gain more by it. Light nodes enforce the same bound.
	maxShareRatio = 1.25
)

// adjustWeight returns the share of this relay's subscribers that it must dismiss in this tick.
func (m *Monitor) adjustWeight() (dismissedShare float64) {
	upCount, weightSum := 0, 0
	for index := range m.relays {
		if state := &m.relays[index]; state.isUp() {
			upCount, weightSum = upCount+1, weightSum+int(state.weight)
		}
	}
	previous := m.weight
	switch {
	case !m.isRatedByQuorum(relayproto.RatingTrailing):
		m.weight = min(m.weight+weightIncrement, lightproto.FullWeight)
	case float64(weightSum-1)*maxShareRatio >= float64(upCount*lightproto.FullWeight):
		m.weight = max(m.weight-weightDecrement, relayproto.MinWeight)
	}
	m.relays[m.links.Runtime.Self.Index].weight = uint8(m.weight)
	if m.isRatedByQuorum(relayproto.RatingExcluded) {
		return 1
	}
	return max(0, 1-m.weight/previous)
}

// isRatedByQuorum reports whether half of the relays give this one the rating, or a worse one.
func (m *Monitor) isRatedByQuorum(rating relayproto.Rating) bool {
	count := 0
	for index := range m.relays {
		if m.relays[index].ratingOfSelf >= rating {
			count++
		}
	}
	return count >= m.links.Runtime.Network.RelayQuorum()
}
