package liveness

import (
	"time"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
)

const (
	// A push trails if it follows those of half of the relays by trailingLag. An exclusion, which rests on one link, allows trailingRoundTripCount round trips more.
	trailingLag, trailingRoundTripCount = 700 * time.Millisecond, 3
	// trailingLifetime is how long a peer stays rated as trailing without a further block.
	trailingLifetime = 3 * rounds.TickInterval
)

// pushTiming holds the lags of a peer's last two pushes, and dates the one that is missing.
type pushTiming struct {
	// lags holds the newer one first. It was measured at measuredAt, during the block whose quorum was at measuredQuorumAt.
	lags                         [2]time.Duration
	measuredAt, measuredQuorumAt time.Time
	// isExclusionDue is set if both lags exceed the stretched trailingLag, until checkFaults has judged that.
	isExclusionDue bool
	// Unless quorumAt is zero, the push of height has been missing since then.
	height   uint64
	quorumAt time.Time
	// isOwed is set once that block is certified. Honest relays omit a mis-encoded or withheld one, which colluders may push.
	isOwed bool
}

func (t *pushTiming) isTrailing() bool {
	return min(t.lags[0], t.lags[1]) >= trailingLag && time.Since(t.measuredAt) < trailingLifetime
}

// measureLag records the lag of the missing push so far, at most once per block.
func (m *Monitor) measureLag(relayIndex int) {
	state := &m.relays[relayIndex]
	t, margin := &state.pushes, trailingRoundTripCount*m.roundTrips[relayIndex].getRoundTrip()
	if t.measuredQuorumAt.Equal(m.pushQuorumAt) {
		return
	}
	t.lags, t.measuredAt, t.measuredQuorumAt = [2]time.Duration{time.Since(t.quorumAt), t.lags[0]}, time.Now(), m.pushQuorumAt
	if state.isExcludedAgain() && t.lags[0] >= trailingLag+margin {
		state.excludedUntil = max(state.excludedUntil, m.now+returnDelay)
	}
	t.isExclusionDue = min(t.lags[0], t.lags[1]) >= m.StretchLag(trailingLag, maxStretch*trailingLag)+margin
	m.links.Rounds.WakeUp()
}

// RecordPush notes the arrival of a peer's push.
func (m *Monitor) RecordPush(relayIndex int, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pushes := &m.relays[relayIndex].pushes; !pushes.quorumAt.IsZero() && height >= pushes.height {
		if height == pushes.height || pushes.isOwed {
			m.measureLag(relayIndex)
		}
		pushes.quorumAt, pushes.isOwed = time.Time{}, false
	}
}

// RecordCertifiedBlock lets the missing pushes of a block count even if they never arrive.
func (m *Monitor) RecordCertifiedBlock(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.relays {
		if pushes := &m.relays[index].pushes; !pushes.quorumAt.IsZero() && pushes.height == height {
			pushes.isOwed = true
		}
	}
}

// RecordPushQuorum starts to time the pushes of a block that half of the relays have sent.
// It ignores a block within faultDuration of the last, so that one stall or one burst does not count twice.
func (m *Monitor) RecordPushQuorum(height uint64, hasPushed []bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.setBlockPeriod(height, maxBlockDuration)
	if now.Sub(m.pushQuorumAt) <= faultDuration {
		return
	}
	m.pushQuorumAt = now
	for index := range m.relays {
		switch state := &m.relays[index]; {
		case hasPushed[index] || state.isSilent || !m.isConnectedForLong(state):
			state.pushes = pushTiming{}
		case !state.pushes.isOwed:
			state.pushes.height, state.pushes.quorumAt = height, now
		default:
			m.measureLag(index)
		}
	}
}
