package liveness

import (
	"cmp"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// A peer that misses a deadline is excluded for firstExclusion. From its second fault, that is minExclusion,
	// which doubles each time up to maxExclusion, until the peer has had no fault for longer than that.
	firstExclusion, minExclusion, maxExclusion = 6 * time.Second, time.Minute, 16 * time.Minute
	// A repeated exclusion also lasts until no push has trailed for returnDelay.
	returnDelay = 16 * time.Second
	// TrailingTimeout after the pushes of half of the relays, a missing push trails.
	TrailingTimeout = 600 * time.Millisecond
	// faultDuration is the time within which several symptoms count as one fault.
	faultDuration = probeTimeout + rounds.CheckInterval
	// trailingLifetime is how long a peer stays rated as trailing without a further block.
	trailingLifetime = 3 * rounds.TickInterval
	// maxLoadAfterExclusion is the load up to which the other relays take over from one that only trails.
	maxLoadAfterExclusion = 70
)

// faultHistory is the part of peerState that outlives a link.
type faultHistory struct {
	// cancelledUntil is the end of an exclusion that the limit has cancelled.
	excludedUntil, cancelledUntil rounds.Time
	// isReplaceable is set if the other relays had the slack for the peer's subscribers when it missed the deadline that excludes it.
	isReplaceable bool
	// nextExclusion is 0 unless the peer has had a fault, most recently at faultAt.
	nextExclusion time.Duration
	faultAt       rounds.Time
	// An incarnation other than lastIncarnation clears the history, but not before nextResetAt.
	lastIncarnation onion.Incarnation
	nextResetAt     rounds.Time
}

// trailingState counts the consecutive blocks on which a peer has trailed, the last of them at height and trailedAt.
type trailingState struct {
	count     int
	height    uint64
	trailedAt rounds.Time
	// lag is 0 until that push has arrived, and then the time by which it followed those of half of the relays.
	lag time.Duration
}

// startLink clears the faults of a restarted peer at most once per maxExclusion, because any peer can claim a restart.
func (h *faultHistory) startLink(now rounds.Time, incarnation onion.Incarnation) {
	if incarnation != h.lastIncarnation && h.nextExclusion != 0 && now >= h.nextResetAt {
		*h = faultHistory{nextResetAt: now + maxExclusion}
	}
	h.lastIncarnation = incarnation
}

func (h *faultHistory) isExcludedAgain() bool {
	return h.excludedUntil != 0 && h.nextExclusion > minExclusion
}

// startExclusion only records the fault if duration is 0.
func (h *faultHistory) startExclusion(now rounds.Time, duration time.Duration) {
	if duration > 0 {
		h.excludedUntil = now + duration
	}
	h.nextExclusion, h.faultAt = min(max(2*duration, minExclusion), maxExclusion), now
}

func (h *faultHistory) expireFaults(now rounds.Time) {
	if now-h.faultAt > h.nextExclusion+minExclusion {
		h.nextExclusion = 0
	}
	if now >= h.cancelledUntil {
		h.cancelledUntil = 0
	}
	if now >= h.excludedUntil {
		h.excludedUntil, h.isReplaceable = 0, false
	}
}

// recordFault has no effect unless the peer is up. A first fault excludes it for firstDuration.
func (p *peerState) recordFault(now rounds.Time, firstDuration time.Duration) {
	if p.isUp() && (p.faultAt == 0 || now-p.faultAt > faultDuration) {
		p.startExclusion(now, cmp.Or(p.nextExclusion, firstDuration))
	}
}

func (p *peerState) getRating(now rounds.Time) relayproto.Rating {
	switch {
	case p.incarnation != 0 && (p.isExcludedAgain() || p.excludedUntil != 0 && p.isReplaceable):
		return relayproto.RatingExcluded
	case p.trailing.count > 1 && now-p.trailing.trailedAt < trailingLifetime:
		return relayproto.RatingTrailing
	}
	return relayproto.RatingTimely
}

// RecordMiss excludes, at the next check, a peer that has missed the stretched deadline of a push.
func (m *Monitor) RecordMiss(relayIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state := &m.relays[relayIndex]; state.isUp() {
		state.isReplaceable = m.canReplace(state)
		state.recordFault(m.now, firstExclusion)
	}
}

// RecordPush notes the arrival of a peer's push.
func (m *Monitor) RecordPush(relayIndex int, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if trailing := &m.relays[relayIndex].trailing; trailing.count > 0 && trailing.lag == 0 && height >= trailing.height {
		trailing.lag = TrailingTimeout + m.now - trailing.trailedAt
	}
}

// RecordTrailing notes which peers have pushed a block in time. One that has pushed the previous block late and
// trails again meets most deadlines, but delays many verdicts. It is excluded if its lag exceeded the stretched
// timeout and the others have the slack to replace it, and otherwise only told. One stall or one burst does not count twice.
func (m *Monitor) RecordTrailing(height uint64, isTimely []bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for relayIndex := range m.relays {
		state := &m.relays[relayIndex]
		previous := state.trailing
		if isTimely[relayIndex] || state.firstHeardAt == 0 {
			state.trailing = trailingState{}
			continue
		}
		if state.isExcludedAgain() {
			state.excludedUntil = max(state.excludedUntil, m.now+returnDelay)
		}
		if previous.count > 0 && m.now-previous.trailedAt <= faultDuration {
			continue
		}
		state.trailing = trailingState{count: previous.count + 1, height: height, trailedAt: m.now}
		if float64(previous.lag) >= float64(TrailingTimeout)*m.GetStretch() && !state.isExcludedAgain() && m.canReplace(state) {
			m.links.Runtime.Logger.Warn("excluding a relay whose pushes trail", "relay", relayIndex, "height", height)
			state.startExclusion(m.now, max(state.nextExclusion, minExclusion))
		}
	}
}

// canReplace assumes that the measured load does not yet include that of any relay that is down.
func (m *Monitor) canReplace(replaced *peerState) bool {
	remainingCount := 0
	for index := range m.relays {
		if state := &m.relays[index]; state.isUp() && state != replaced {
			remainingCount++
		}
	}
	return int(m.networkLoad.Load())*len(m.relays) <= maxLoadAfterExclusion*remainingCount
}

// limitExclusions ends the newest exclusions while over a third of the relays carry no circuits.
// A producer that starves one set of relays after another thus causes no further failover. A cancelled exclusion does not double the next.
func (m *Monitor) limitExclusions() {
	for {
		downCount, newest := 0, (*peerState)(nil)
		for index := range m.relays {
			state := &m.relays[index]
			if !state.isUp() {
				downCount++
			}
			if state.excludedUntil != 0 && state.incarnation != 0 && (newest == nil || state.faultAt >= newest.faultAt) {
				newest = state
			}
		}
		if newest == nil || downCount <= len(m.relays)/3 {
			return
		}
		newest.cancelledUntil = max(newest.cancelledUntil, newest.excludedUntil)
		newest.excludedUntil, newest.nextExclusion = 0, max(newest.nextExclusion/2, minExclusion)
	}
}
