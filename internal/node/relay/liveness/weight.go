package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// A push trails if it follows those of half of the relays by minTrailingLag plus a round trip, and by trailingRatio of the time that those took.
	minTrailingLag, trailingRatio = 250 * time.Millisecond, 0.7
	// A block shows slow relays only if at most one push in outlierRatio trails. In a burst, every relay below the median speed trails.
	outlierRatio = 6
	// New circuits add to a backlog, which a block is in if its pushes took over maxQuorumDuration. A peer must then have trailed for lastingDuration.
	maxQuorumDuration, lastingDuration = 1250 * time.Millisecond, 12 * time.Second
	// Any machine stalls now and then. A late push clears a weight only within probationLength blocks of another, in a link's first block, or
	// if the sender says itself that it lacks slack: its load exceeds maxLoadAfterExclusion, and that of the others by minLoadGap.
	probationLength, minLoadGap = 8, 30
	// A cleared weight rises by weightIncrement per tick, but light nodes see only multiples of weightStep: one step every two minutes.
	weightIncrement, weightStep = 1.0 / 8, 8
)

// GetTrailingLag returns the lag from which a push trails, for a block that half of the relays pushed quorumDuration after its header.
func (m *Monitor) GetTrailingLag(quorumDuration time.Duration) time.Duration {
	return max(minTrailingLag+m.GetMaxStallMargin()/stallRoundTripCount, time.Duration(trailingRatio*float64(quorumDuration)))
}

// AreOutliers reports whether trailingCount pushes are few enough to show slow relays.
func (m *Monitor) AreOutliers(trailingCount int) bool {
	return trailingCount <= len(m.relays)/outlierRatio
}

// RatePushes follows a certified block whose missing pushes trail. The next heartbeats report their senders.
func (m *Monitor) RatePushes(hasPushed []bool, quorumDuration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isBacklogged := quorumDuration > maxQuorumDuration || m.meter.isBacklogged.Load()
	trailingCount := 0
	m.undecidedIndices = nil
	for index := range m.relays {
		state := &m.relays[index]
		isRated := !state.isSilent && m.isConnectedForLong(state)
		if hasPushed[index] && isRated {
			state.probationCount = max(state.probationCount-1, 0)
		}
		if hasPushed[index] || !isRated {
			state.trailingSince = 0
			continue
		}
		trailingCount, state.trailingSince = trailingCount+1, cmp.Or(state.trailingSince, m.now)
		if state.isExcludedAgain() {
			state.excludedUntil = max(state.excludedUntil, m.now+returnDelay)
		}
		if !isBacklogged || m.now-state.trailingSince >= lastingDuration {
			m.undecidedIndices = append(m.undecidedIndices, index)
		}
	}
	var reported wire.Bitmap
	if !m.AreOutliers(trailingCount) {
		m.undecidedIndices = nil
	} else if len(m.undecidedIndices) > 0 {
		reported = wire.NewBitmap(len(m.relays), m.undecidedIndices)
	}
	m.trailingRelays.Store(reported)
}

// clearWeights clears those of the peers whose last push trailed here and at over a third of the relays. One link is no evidence, and a
// busy relay reads its links unevenly. The producer can cause lateness, and must not raise any relay's share above lightproto.MaxShareRatio by it.
func (m *Monitor) clearWeights() {
	m.undecidedIndices = slices.DeleteFunc(m.undecidedIndices, func(relayIndex int) bool {
		reportCount, spareWeight := 1, 0.0
		for index := range m.relays {
			if state := &m.relays[index]; state.isUp() {
				spareWeight += float64(state.getWeight()) - lightproto.FullWeight/lightproto.MaxShareRatio
				if state.trailingRelays.Has(relayIndex) {
					reportCount++
				}
			}
		}
		if reportCount <= len(m.relays)/3 {
			return false
		}
		state := &m.relays[relayIndex]
		isSlow := state.probationCount > 0 || state.load >= max(maxLoadAfterExclusion, int(m.networkLoad.Load())+minLoadGap)
		if isSlow && float64(state.getWeight()) <= spareWeight || state.getWeight() == 0 {
			state.weight = 0
		}
		state.probationCount = probationLength
		return true
	})
}

func (p *peerState) getWeight() uint8 {
	weight := uint8(p.weight) / weightStep * weightStep
	if p.cancelledUntil != 0 {
		return min(weight, cancelledWeight)
	}
	return weight
}

// SetDeliveredHeight follows each check of the entry, which has every reply up to height.
func (m *Monitor) SetDeliveredHeight(height uint64) {
	if m.deliveredHeight.Swap(height) != height && m.GetTable().ownRating == relayproto.RatingTrailing {
		m.links.Rounds.WakeUp()
	}
}

// mustDismiss lets a relay without a weight deliver the newest block first, which its subscribers would otherwise request again.
func (m *Monitor) mustDismiss() bool {
	rating := m.findOwnRating()
	return rating == relayproto.RatingExcluded || rating == relayproto.RatingTrailing && m.deliveredHeight.Load() >= m.period.height
}

// raiseWeights runs once per tick.
func (m *Monitor) raiseWeights() {
	for index := range m.relays {
		m.relays[index].weight = min(m.relays[index].weight+weightIncrement, lightproto.FullWeight)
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
