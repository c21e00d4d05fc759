package sampler

import "time"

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
	return min((windowSize+1)/2-samplingCount, initialWindowSize) - countElements(s.demands, s.isQueryInFlight)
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
		d.hasLaterStatus = d.hasLaterPoll
	}
}
