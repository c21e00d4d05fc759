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
	// faultDuration is the time within which several symptoms count as one fault.
	faultDuration = 1550 * time.Millisecond
	// maxLoadAfterExclusion is the load up to which the other relays take over the subscribers of a slow one.
	maxLoadAfterExclusion = 70
	// cancelledWeight is the highest weight of a peer whose exclusion the limit has cancelled.
	cancelledWeight = 4
)

// faultHistory is the part of peerState that outlives a link.
type faultHistory struct {
	// cancelledUntil is the end of an exclusion that the limit has cancelled. The peer has cancelledWeight instead.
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

// getRating asks for the subscribers of a peer without a weight only while the others have the slack for them.
func (m *Monitor) getRating(p *peerState) relayproto.Rating {
	if p.incarnation != 0 && (p.isExcludedAgain() || p.excludedUntil != 0 && p.isReplaceable) {
		return relayproto.RatingExcluded
	}
	if p.incarnation != 0 && p.getWeight() == 0 && m.canReplace(p) {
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
		if state.recordFault(m.now, firstExclusion); !state.isUp() {
			m.links.Runtime.Logger.Warn("excluding a relay whose replies are overdue", "relay", relayIndex, "load", m.peakLoad.Load())
		}
		if state.probe.deadline != 0 && m.now >= state.probe.overdueAt { // The limit on exclusions must not keep a dead peer.
			state.probe.deadline = m.now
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
	return int(m.peakLoad.Load())*len(m.relays) <= maxLoadAfterExclusion*remainingCount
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
