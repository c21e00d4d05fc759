package liveness

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// In each tick the weight falls by weightDecrement while half of the relays rate this one as trailing, and otherwise rises by weightIncrement.
const weightDecrement, weightIncrement = 0.5, 1.0 / 8

// adjustWeights returns the share of this relay's subscribers that it must dismiss in this tick.
// The producer can cause lateness, and must not raise any relay's share above lightproto.MaxShareRatio by it.
func (m *Monitor) adjustWeights() (dismissedShare float64) {
	self, rating := &m.relays[m.links.Runtime.Self.Index], m.findOwnRating()
	upCount, weightSum, previous := 0, 0, self.weight
	for index := range m.relays {
		state := &m.relays[index]
		if state.isUp() {
			upCount, weightSum = upCount+1, weightSum+int(state.weight)
		}
		if state != self || rating == relayproto.RatingTimely {
			state.weight = min(state.weight+weightIncrement, lightproto.FullWeight)
		}
	}
	if rating != relayproto.RatingTimely && float64(weightSum-1)*lightproto.MaxShareRatio >= float64(upCount*lightproto.FullWeight) {
		self.weight = max(self.weight-weightDecrement, relayproto.MinWeight)
	}
	if rating == relayproto.RatingExcluded {
		return 1
	}
	return max(0, 1-self.weight/previous)
}

// findOwnRating returns the worst rating that half of the relays give this one, at least.
func (m *Monitor) findOwnRating() relayproto.Rating {
	ratings := make([]relayproto.Rating, len(m.relays))
	for index := range m.relays {
		ratings[index] = m.relays[index].ratingOfSelf
	}
	slices.Sort(ratings)
	return ratings[len(ratings)-m.links.Runtime.Network.RelayQuorum()]
}
