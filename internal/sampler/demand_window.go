package sampler

import (
	"cmp"
	"time"
)

// maxExtraQueryCount sustains demandQueryRate at a round trip of 1 s. Each extra query may find a block, which a slow link must carry.
const maxExtraQueryCount = 4

// demandSlot describes the last query for a requested block that took a slot in the window.
type demandSlot struct {
	queriedAt                    time.Time
	hasLaterPoll, hasLaterStatus bool
}

// isOldDemand reports whether d names an old height, or a header, which may be at one.
func (s *Sampler) isOldDemand(d *demand) bool { return s.isOldHeight(d.height) }

// isQueryInFlight reports whether the answer to the query for d may be queued on the link. A relay does not
// answer a query for a block that it lacks, so only a later status shows that no answer is queued.
func (s *Sampler) isQueryInFlight(d *demand) bool {
	isIgnored := s.hasPassed(d.queriedAt.Add(answerTimeout)) && d.hasLaterStatus
	return !isIgnored && !s.hasPassed(d.queriedAt.Add(responseTimeout)) && !s.isSamplingDemand(d)
}

// countFreeDemandSlots returns the number of old blocks that the node may query now for its user.
// These have a window of their own, of half the size, so that they do not wait for a catch-up.
func (s *Sampler) countFreeDemandSlots() int {
	state := &s.entry.congestion
	windowSize, samplingCount := state.getWindowSize(), 0
	for _, b := range s.pending {
		if !s.isOldDownload(b) || !s.isDemanded(b.height, b.hash) {
			continue
		}
		if samplingCount++; s.hasPassed(b.startedAt.Add(state.roundTrip + lateReplyDelay)) {
			windowSize = min(windowSize, initialWindowSize) // The window may have grown while the link was faster.
		}
	}
	if samplingCount > 0 {
		state.extraQueryCount = 0
	}
	return min((windowSize+1)/2-samplingCount, initialWindowSize) + state.extraQueryCount - countElements(s.demands, s.isQueryInFlight)
}

// waitForDemandSlot polls the entry for the queries that hold a slot without an answer, at most once per answerTimeout.
func (s *Sampler) waitForDemandSlot() {
	if !s.hasPassed(s.entry.congestion.demandRetryAt) {
		return
	}
	s.entry.congestion.demandRetryAt = s.now.Add(answerTimeout)
	needsPoll := false
	for _, d := range s.demands {
		if !d.hasLaterPoll && s.isQueryInFlight(d) {
			d.hasLaterPoll, needsPoll = true, true
		}
	}
	if needsPoll {
		s.pollConnection(s.entry.connection)
	}
}

// confirmDemandQueries follows a status of the entry.
func (s *Sampler) confirmDemandQueries() {
	for _, d := range s.demands {
		if d.hasLaterPoll && !d.hasLaterStatus && !s.isSamplingDemand(d) {
			s.entry.congestion.recordIgnoredQuery(s.now.Sub(d.queriedAt))
		}
		d.hasLaterStatus = d.hasLaterPoll
	}
}

// recordIgnoredQuery follows a query for an absent block that held its slot for delay. It allows one more query
// beyond the window if even the shortest such delay, which includes no queue, keeps the node below demandQueryRate.
func (c *congestionState) recordIgnoredQuery(delay time.Duration) {
	delay = max(delay, answerTimeout)
	c.minQueryDelay = min(cmp.Or(c.minQueryDelay, delay), delay)
	if c.minQueryDelay > answerTimeout {
		c.extraQueryCount = min(c.extraQueryCount+1, int(c.minQueryDelay*demandQueryRate/time.Second), maxExtraQueryCount)
	} else {
		c.extraQueryCount = 0
	}
}
