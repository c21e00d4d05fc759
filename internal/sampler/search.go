package sampler

import (
	"slices"
	"time"
)

const (
	// fastDialCount dials all reach a faulty third of 64 relays with probability 1e-7.
	fastDialCount = 12
	// They are spread over the time until fastDialDuration after the last beacons expire, in time for a hidden fraud proof.
	fastDialDuration = 2400 * time.Millisecond
	minDialInterval  = fastDialDuration / fastDialCount
	// Without such a deadline, the interval between dials grows by dialIntervalStep from dialInterval to maxDialInterval.
	dialInterval, dialIntervalStep, maxDialInterval = 800 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second
	// redialDelay, doubled for each dial, shortens that interval if every dial has failed.
	redialDelay = 50 * time.Millisecond
)

// entrySearch paces the dials of a node that needs an entry. When many nodes do,
// relays answer slowly, and every superfluous dial makes them slower still.
type entrySearch struct {
	dialCount int
	// The next entry is dialed at dialAt, or at redialAt if every dial has failed by then.
	dialAt, redialAt time.Time
}

// searchForEntry dials one entry if that is due. candidateCount earlier dials may still succeed.
func (s *Sampler) searchForEntry(candidateCount int) {
	if candidateCount >= fastDialCount || (!s.hasTimedOut(s.search.dialAt) && (candidateCount > 0 || !s.isDue(s.search.redialAt))) {
		return
	}
	if s.isCongested() && s.primary != nil {
		if !s.isDue(s.congestedDialAt) {
			return
		}
		s.congestedDialAt = s.addJitter(congestedDialInterval)
	}
	s.Logger.Debug("dialing an entry", "reason", s.describePrimary(), "dial_count", s.search.dialCount)
	s.dialNextEntry(true)
	s.search.redialAt = s.addJitter(computeBackoff(redialDelay, maxDialInterval, s.search.dialCount))
	s.search.dialCount++
	s.search.dialAt = s.computeNextDialTime()
	s.isDue(s.search.dialAt)
}

func (s *Sampler) computeNextDialTime() time.Time {
	remainingCount, remainingTime := fastDialCount-s.search.dialCount, s.trustedUntil.Add(fastDialDuration).Sub(s.now)
	switch {
	case s.isCongested():
		return s.addJitter(maxDialInterval)
	case remainingCount > 0 && s.primary != nil && s.primary.hasFailedAudit:
		return s.now.Add(minDialInterval)
	case remainingCount > 0 && remainingTime > 0:
		return s.now.Add(max(remainingTime/time.Duration(remainingCount), minDialInterval))
	}
	return s.addJitter(min(dialInterval+time.Duration(s.search.dialCount)*dialIntervalStep, maxDialInterval))
}

// describePrimary returns why the node needs another entry.
func (s *Sampler) describePrimary() string {
	switch {
	case s.primary == nil:
		return "disconnected"
	case s.primary.isFaulty:
		return "circuits fail"
	case !s.primary.hasFailedAudit:
		return "silent"
	case s.primary.audit != nil:
		return "audit timed out"
	}
	return "audit failed"
}

func (s *Sampler) dialNextEntry(isCandidate bool) {
	if len(s.connections) > s.getMaxContactCount() {
		return
	}
	recentExits := s.listRecentExits()
	for range s.entryOrder {
		relayIndex := s.entryOrder[s.nextEntry]
		s.nextEntry = (s.nextEntry + 1) % len(s.entryOrder)
		if s.connections[relayIndex] == nil && !slices.Contains(recentExits, relayIndex) {
			s.connections[relayIndex] = &connection{relayIndex: relayIndex, isCandidate: isCandidate, dialedAt: s.now, receivedAt: s.now}
			s.output.Dials = append(s.output.Dials, relayIndex)
			return
		}
	}
}

// rewindEntryOrder makes the primary the next entry to be dialed.
func (s *Sampler) rewindEntryOrder() {
	if s.primary != nil {
		s.nextEntry = slices.Index(s.entryOrder, s.primary.relayIndex)
	}
}
