package frontend

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// joinRate, per second and core, bounds the circuits that joining nodes add; see journal/join-shares.md.
	joinRate, joinBurst = 100, 200
	// A Subscribe on a connection older than joinPeriod is a failover, which replaces load instead of adding it.
	joinPeriod = 10 * time.Second
	// minJoinDelay keeps the retries of deferred nodes rare.
	minJoinDelay = 250 * time.Millisecond
)

// joinSchedule bounds the rate at which new nodes subscribe. It gives each node beyond
// that rate a time to return, and a node that leaves meanwhile delays no later one.
type joinSchedule struct {
	tokens      *rate.Limiter
	returnTimes map[*client]time.Time
}

func newJoinSchedule(coreCount int) joinSchedule {
	return joinSchedule{rate.NewLimiter(rate.Limit(joinRate*coreCount), joinBurst*coreCount), map[*client]time.Time{}}
}

// admit returns 0 if c may subscribe now, and otherwise the delay after which it may.
func (s *joinSchedule) admit(c *client, now time.Time) time.Duration {
	returnAt, isDeferred := s.returnTimes[c]
	switch {
	case isDeferred && now.Before(returnAt):
		return max(returnAt.Sub(now), minJoinDelay)
	case isDeferred:
		delete(s.returnTimes, c)
		if s.tokens.TokensAt(now) > 0 {
			s.tokens.ReserveN(now, 1)
		}
		return 0
	case now.Sub(c.connectedAt) > joinPeriod || s.tokens.AllowN(now, 1):
		return 0
	}
	queueDuration := time.Duration(float64(len(s.returnTimes)) / float64(s.tokens.Limit()) * float64(time.Second))
	delay := min(minJoinDelay+queueDuration, lightproto.MaxRetryDelay).Truncate(time.Millisecond)
	s.returnTimes[c] = now.Add(delay)
	return delay
}

func (s *joinSchedule) cancel(c *client) { delete(s.returnTimes, c) }
