package sampler

import (
	"cmp"
	"time"
)

const (
	// A dial that takes overloadedDialExcess longer than the node's fastest one shows that relays are overloaded.
	overloadedDialExcess = 400 * time.Millisecond
	// firstStandbyDelay, and up to a second more, is how long one relay that feigns a loss and overload can conceal a fraud.
	firstStandbyDelay = 8 * time.Second
)

// yieldState postpones circuits and standbys after an outage in which the servers lost their blocks. Every node
// reconnects at that moment, and P1 depends on their uploads. Relays that answer dials promptly have time for both.
type yieldState struct {
	fastestDialDuration time.Duration // Zero before the first greeting.
	// yieldEndsAt is when the node dials its standbys even if relays are overloaded.
	yieldEndsAt time.Time
}

// measureOverload returns 0 for a prompt greeting of c, and up to 1 for a slow one. The square discounts the relays' distances.
func (s *Sampler) measureOverload(c *connection) float64 {
	duration := max(s.now.Sub(c.dialedAt), time.Nanosecond)
	s.fastestDialDuration = min(cmp.Or(s.fastestDialDuration, duration), duration)
	ratio := min(1, float64(duration-s.fastestDialDuration)/float64(overloadedDialExcess))
	return ratio * ratio
}

// yieldToRecovery is called for each greeting.
func (s *Sampler) yieldToRecovery(c *connection) {
	overload := s.measureOverload(c)
	scaleDelay := func(delay time.Duration) time.Duration { return time.Duration(overload * float64(delay)) }
	if s.hasLostAll && c.head == 0 && s.head > 0 {
		s.reopenAt[1] = s.now.Add(scaleDelay(repairDelay/2 + s.drawDuration(repairDelay/4)))
		s.yieldEndsAt = s.now.Add(repairDelay + s.drawDuration(2*repairDelay))
		s.prepareAt = s.addJitter(rebalanceInterval)
	}
	if s.hasPassed(s.yieldEndsAt) || c.head > 0 {
		s.yieldEndsAt = time.Time{}
		return
	}
	delay := scaleDelay(s.yieldEndsAt.Sub(s.now))
	if s.countOpenConnections() == 1 {
		delay = min(delay, firstStandbyDelay+s.drawDuration(time.Second))
	}
	s.dialAt = s.now.Add(max(delay, s.dialAt.Sub(s.now)))
}
