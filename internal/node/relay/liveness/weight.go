package liveness

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// The rating of a push rises from 0 to the full weight between these multiples of the time that half
	// of the relays took for theirs. That time counts as at least minPushDuration, below which it is mostly noise.
	fullWeightRatio, zeroWeightRatio, minPushDuration = 1.1, 1.55, 250 * time.Millisecond
	// WeightStep is the least decrease of a weight, because each costs every light node hints, and many of them a write.
	WeightStep = 4
	// weightIncrement per block is so slow that a relay's circuits end before it can shed them again.
	weightIncrement = 1.0 / 8
)

// pushTiming holds the ratings of a peer's last two pushes, and dates the one that is missing.
type pushTiming struct {
	ratings [2]relayproto.Rating
	// trailingCount counts the consecutive pushes with the stretched trailingLag. trailedAt dates the second, until checkFaults has judged it.
	trailingCount int
	trailedAt     time.Time
	// Unless quorumAt is zero, the push of height has been missing since then, when half of the relays had taken quorumDuration.
	height         uint64
	quorumAt       time.Time
	quorumDuration time.Duration
	ratedQuorumAt  time.Time
	// isOwed is set once that block is certified. Honest relays omit a mis-encoded or withheld one, which colluders may push.
	isOwed bool
}

// ratePush rates the missing push by its lag so far, at most once per block.
func (m *Monitor) ratePush(state *peerState) {
	t := &state.pushes
	if t.ratedQuorumAt.Equal(m.pushQuorumAt) {
		return
	}
	t.ratedQuorumAt = m.pushQuorumAt
	lag := time.Since(t.quorumAt)
	ratio := float64(t.quorumDuration+lag) / float64(max(t.quorumDuration, minPushDuration))
	share := min(max(ratio-fullWeightRatio, 0)/(zeroWeightRatio-fullWeightRatio), 1)
	t.ratings = [2]relayproto.Rating{relayproto.Rating(share * lightproto.FullWeight), t.ratings[0]}
	if t.trailingCount++; float64(lag) < float64(trailingLag)*m.GetStretch() {
		t.trailingCount = 0
	}
	if state.isExcludedAgain() && lag >= trailingLag {
		state.excludedUntil = max(state.excludedUntil, m.now+returnDelay)
	} else if t.trailingCount > 1 {
		t.trailedAt = time.Now()
	}
	m.links.Rounds.WakeUp()
}

// RecordPush notes the arrival of a peer's push.
func (m *Monitor) RecordPush(relayIndex int, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pushes := &m.relays[relayIndex].pushes; !pushes.quorumAt.IsZero() && height >= pushes.height {
		if height == pushes.height || pushes.isOwed {
			m.ratePush(&m.relays[relayIndex])
		}
		pushes.quorumAt, pushes.isOwed = time.Time{}, false
	}
}

// RecordCertifiedBlock lets the missing pushes of a block lower ratings even if they never arrive.
func (m *Monitor) RecordCertifiedBlock(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.relays {
		if pushes := &m.relays[index].pushes; !pushes.quorumAt.IsZero() && pushes.height == height {
			pushes.isOwed = true
		}
	}
}

// RecordPushQuorum starts to time the pushes of a block that half of the relays have sent, quorumDuration after its header.
// It ignores a block within faultDuration of the last, so that one stall or one burst does not count twice.
func (m *Monitor) RecordPushQuorum(height uint64, quorumDuration time.Duration, hasPushed []bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.setBlockPeriod(height, maxBlockDuration)
	for index := range m.relays {
		m.relays[index].weight = min(m.relays[index].weight+weightIncrement, lightproto.FullWeight)
	}
	if now.Sub(m.pushQuorumAt) <= faultDuration {
		return
	}
	m.pushQuorumAt = now
	for index := range m.relays {
		switch state := &m.relays[index]; {
		case hasPushed[index] || state.isSilent || !m.isConnectedForLong(state):
			state.pushes = pushTiming{}
		case !state.pushes.isOwed:
			state.pushes.height, state.pushes.quorumAt, state.pushes.quorumDuration = height, now, quorumDuration
		default:
			m.ratePush(state)
		}
	}
}

// adjustWeight follows the rating of half of the relays, within a budget for the sum of all relays' reductions. The producer can
// cause lateness, and must not raise any relay's share above lightproto.MaxShareRatio by it. A relay uses the budget
// only up to the proportion of its rating, so that many slightly slow relays leave room for one that is very slow.
func (m *Monitor) adjustWeight() {
	self, rating := &m.relays[m.links.Runtime.Self.Index], m.findOwnRating()
	if rating == relayproto.RatingExcluded {
		return
	}
	var budget, othersReduction float64
	for index := range m.relays {
		if state := &m.relays[index]; state.isUp() {
			budget += float64(rating) * (1 - 1/lightproto.MaxShareRatio)
			if state != self {
				othersReduction += lightproto.FullWeight - math.Floor(state.weight)
			}
		}
	}
	if weight := lightproto.FullWeight - min(float64(rating), math.Floor(budget-othersReduction)); weight+WeightStep <= self.weight {
		self.weight = weight
	}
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
