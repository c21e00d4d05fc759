package sampler

import "time"

const (
	// If maxFastDialCount consecutive dials get no greeting within greetingTimeout or no valid beacons, all relays are overloaded, and fast dials and
	// changes of entry would keep them so. For congestionDuration, a node with a primary then dials once per congestedDialInterval.
	greetingTimeout                           = 1200 * time.Millisecond
	congestionDuration, congestedDialInterval = 2 * time.Minute, 12 * time.Second
	// promptBeaconCount consecutive messages of beacons younger than greetingTimeout show that the overload has ended.
	promptBeaconCount = 3
	// With backlogBlockCount incomplete blocks and no newer available one, a node requests old samples
	// only for the newest of them, and its retry quota refills at backlogRetryRate per second.
	backlogBlockCount, backlogRetryRate = 3, 0.25
)

// congestionState detects that all relays are overloaded, which a third of them cannot simulate.
type congestionState struct {
	slowDialCount                   int
	slowRelays                      []int // The distinct relays of those dials.
	slowDialAt                      time.Time
	congestedUntil, congestedDialAt time.Time
}

// observeDial takes a connection when beacons first vouch for it, or at its end if none did.
func (s *Sampler) observeDial(c *connection) {
	if !c.vouchedAt.IsZero() && c.greetedAt.Sub(c.dialedAt) < greetingTimeout {
		if c.beaconAge < greetingTimeout {
			s.observePromptAnswer()
		}
		return
	}
	// The producer alone can cause empty answers at every entry, with a flood of fraud proofs.
	if s.now.Sub(c.dialedAt) < greetingTimeout || !c.isCandidate || c.hasEmptyAnswer {
		return
	}
	if s.now.Sub(s.slowDialAt) > congestionDuration/2 {
		s.slowDialCount, s.slowRelays = 0, nil
	}
	s.slowDialCount, s.slowDialAt, s.slowRelays = s.slowDialCount+1, s.now, append(removeElement(s.slowRelays, c.relayIndex), c.relayIndex)
	if s.slowDialCount >= maxFastDialCount && len(s.slowRelays) >= s.getHonestSampleSize() {
		s.congestedUntil = s.now.Add(congestionDuration)
	}
}

func (s *Sampler) isCongested() bool { return s.now.Before(s.congestedUntil) }

// observePromptAnswer ends the congestion, unless blocks are still incomplete: dials that resume then restart the overload.
func (s *Sampler) observePromptAnswer() {
	if s.slowDialCount, s.slowRelays = 0, nil; s.findBacklogHeight() == 0 {
		s.congestedUntil = time.Time{}
	}
}

// findBacklogHeight returns the newest of at least backlogBlockCount blocks that have timed out
// above the highest available one. It returns 0 if there are fewer.
func (s *Sampler) findBacklogHeight() (height uint64) {
	count := 0
	for _, b := range s.pending[s.findPending(s.highestAvailable+1):] {
		if b.hasTimedOut && !s.isUnverified(b) {
			if count++; count >= backlogBlockCount {
				height = b.height
			}
		}
	}
	return height
}

// raiseHighestAvailable resumes the retries that a backlog suspended, if height ends it.
func (s *Sampler) raiseHighestAvailable(height uint64) {
	backlog, hadBacklog := s.pending[s.findPending(s.highestAvailable+1):], s.findBacklogHeight() > 0
	if s.highestAvailable = max(s.highestAvailable, height); !hadBacklog || s.findBacklogHeight() > 0 {
		return
	}
	for _, b := range backlog {
		if b.hasTimedOut && !s.isUnverified(b) {
			b.roundCount, b.retryAt = min(b.roundCount, stalledRoundCount), s.now
		}
	}
}
