package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// Once no beacons vouch for any entry, maxFastDialCount dials reach an honest one in time for a hidden fraud proof.
	// The pause after the n-th is fastDialInterval / n, 1.8 s in all, so a healthy network needs one or two.
	maxFastDialCount, fastDialInterval = lightproto.WitnessCount, 600 * time.Millisecond
	// dialStepCount is how often a dial waits for the node's own scheduler until it has an answer.
	dialStepCount = 3
	// Between other dials, the interval grows by dialIntervalStep from dialInterval to maxDialInterval.
	dialInterval, dialIntervalStep, maxDialInterval = 800 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second
	// redialDelay, doubled for each dial, shortens that interval if every dial has failed.
	redialDelay = 50 * time.Millisecond
)

// entrySearch paces the dials of a node that needs an entry. When many nodes do,
// relays answer slowly, and every superfluous dial makes them slower still.
type entrySearch struct {
	dialCount, fastDialCount int
	// The next entry is dialed at dialAt, at fastDialAt if beacons have expired, or at redialAt if every dial has failed.
	dialAt, fastDialAt, redialAt time.Time
}

// searchForEntry dials one entry if that is due. candidateCount earlier dials may still succeed.
func (s *Sampler) searchForEntry(candidateCount int) {
	isFast := !s.trustedUntil.IsZero() && s.isDue(s.trustedUntil) && s.search.fastDialCount < maxFastDialCount && !s.isCongested()
	isDue := (isFast && s.isDue(s.search.fastDialAt)) || s.hasTimedOut(s.search.dialAt) || (candidateCount == 0 && s.isDue(s.search.redialAt))
	if !isDue || candidateCount >= maxFastDialCount {
		return
	}
	if s.isCongested() && s.primary != nil {
		if !s.isDue(s.congestedDialAt) {
			return
		}
		s.congestedDialAt = s.addJitter(congestedDialInterval)
	}
	s.Logger.Debug("dialing an entry", "reason", s.describePrimary(), "dial_count", s.search.dialCount, "lag", s.lag)
	s.dialNextEntry(true)
	s.search.redialAt = s.addJitter(computeBackoff(redialDelay, maxDialInterval, s.search.dialCount))
	s.search.dialCount++
	s.search.dialAt = s.addJitter(min(dialInterval+time.Duration(s.search.dialCount)*dialIntervalStep, maxDialInterval))
	if isFast || s.primary == nil { // Without a primary, only a faulty relay's dial has a successor.
		s.search.fastDialCount++
		s.search.fastDialAt = s.now.Add(max(fastDialInterval/time.Duration(s.search.fastDialCount), dialStepCount*s.lag))
		s.isDue(s.search.fastDialAt)
	}
	s.isDue(s.search.dialAt)
}

// endSearch makes the next search start right after the primary, with the relays that the node's circuits avoid.
// A node that needs more clock offsets continues in its order instead.
func (s *Sampler) endSearch() {
	if s.search = (entrySearch{}); !s.needsClockOffsets {
		s.rewindEntryOrder()
		s.nextEntry = (s.nextEntry + 1) % len(s.entryOrder)
	}
}

// describePrimary returns why the node needs another entry.
func (s *Sampler) describePrimary() string {
	switch {
	case s.primary == nil:
		return "disconnected"
	case s.primary.isFaulty:
		return "circuits fail"
	case s.primary.trustedUntil.After(s.now):
		return "silent"
	}
	return "beacons expired"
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
