package relay

import "time"

const (
	// The time between two calls to all clients triples from minCallInterval to maxCallInterval.
	// Exits keep their cells meanwhile, so a repeat only replaces lost uploads.
	minCallInterval, maxCallInterval = 10 * time.Second, 90 * time.Second
	// After callLapseTimeout without an open call, exits are about to discard their cells, so the next call starts anew.
	callLapseTimeout = 15 * time.Second
)

// recoveryCall is the schedule on which an entry asks its clients for one block.
type recoveryCall struct {
	interval            time.Duration
	repeatAt, updatedAt time.Time
}

// advance returns the time before which a client must have connected to need no call now.
func (c *recoveryCall) advance(now time.Time) (calledBefore time.Time) {
	calledBefore, c.updatedAt = c.updatedAt, now
	if now.Before(c.repeatAt) {
		return calledBefore
	}
	c.interval = min(max(3*c.interval, minCallInterval), maxCallInterval)
	c.repeatAt = now.Add(c.interval)
	return time.Time{}
}

func (c *recoveryCall) isExpired(now time.Time) bool { return now.Sub(c.updatedAt) > callLapseTimeout }
