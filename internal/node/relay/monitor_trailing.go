package relay

import (
	"cmp"
	"time"
)

const (
	// trailingTimeout after the pushes of half of the exits, a missing push trails.
	trailingTimeout = 600 * time.Millisecond
	// For churnTimeout after a link ends or begins, a failover or a catch-up may explain a trailing push.
	// Dismissing subscribers then would overload the other relays.
	churnTimeout = time.Minute
)

// checkTrailing reports the exits whose push trails, once for each certified block. It reports none in a grace period.
func (m *middle) checkTrailing(pool *replyPool, now roundTime) (hasDeadline bool) {
	if pool.expectedPushes == nil || pool.trailsAt == never {
		return false
	}
	pool.trailsAt = cmp.Or(pool.trailsAt, now+trailingTimeout)
	if now < pool.trailsAt {
		return true
	}
	if pool.trailsAt = never; !m.rounds.grace.isActive(now) {
		m.monitor.recordTrailing(pool.height, pool.hasPushed)
	}
	return true // The monitor applies an exclusion at the next check.
}

// recordTrailing excludes, as after a repeated fault, each peer that has pushed one block late and trails on the next.
// Such a peer meets most deadlines, but delays every verdict of its subscribers. One stall or one burst does not count twice.
func (m *monitor) recordTrailing(height uint64, hasPushed []bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for relayIndex := range m.relays {
		state := &m.relays[relayIndex]
		state.hasBeenTimely = state.hasBeenTimely || hasPushed[relayIndex]
		isCatchingUp := state.firstHeardAt == 0 || (!state.hasBeenTimely && m.now-state.firstHeardAt < churnTimeout)
		if hasPushed[relayIndex] || isCatchingUp || m.now < m.churnEndsAt {
			state.trailedHeight = 0
			continue
		}
		if state.trailedHeight != 0 && m.now-state.trailedAt <= probeTimeout {
			continue
		}
		if state.trailedHeight != 0 && state.pushedHeight >= state.trailedHeight && !state.isExcludedAgain() {
			m.runtime.Logger.Warn("excluding a relay whose pushes trail", "relay", relayIndex, "height", height)
			state.startExclusion(m.now, max(state.nextExclusion, minExclusion))
		}
		state.trailedHeight, state.trailedAt = height, m.now
	}
}
