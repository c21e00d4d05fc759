package timing

import (
	"sync"
	"time"
)

// maxClockStep is the largest forward step of the wall clock that takes effect at once.
const maxClockStep = time.Second

// RetentionClock decides which wall-clock timestamps have expired. It ignores a
// forward step of the wall clock for one retention window, so that a wrong time
// source does not delete data early. It is safe for concurrent use.
type RetentionClock struct {
	now       func() time.Time
	retention time.Duration

	// The wall and the monotonic clock when the wall clock was last accepted.
	lock                    sync.Mutex
	wallTime, monotonicTime time.Time
}

// NewRetentionClock returns a RetentionClock that reads the wall clock now.
func NewRetentionClock(now func() time.Time, retention time.Duration) *RetentionClock {
	return &RetentionClock{now: now, retention: retention, wallTime: now().Round(0), monotonicTime: time.Now()}
}

// GetTimestamp returns the wall-clock time with which to mark new data.
func (c *RetentionClock) GetTimestamp() time.Time {
	wallTime, _ := c.readClocks()
	return wallTime
}

// GetCutoff returns the time before which timestamps have expired. To detect a
// step, it must be called more than once per retention window.
func (c *RetentionClock) GetCutoff() time.Time {
	_, acceptedTime := c.readClocks()
	return acceptedTime.Add(-c.retention)
}

func (c *RetentionClock) readClocks() (wallTime, acceptedTime time.Time) {
	c.lock.Lock()
	defer c.lock.Unlock()
	wallTime, elapsed := c.now().Round(0), time.Since(c.monotonicTime)
	if elapsed < c.retention && wallTime.Sub(c.wallTime) > elapsed+maxClockStep {
		return wallTime, c.wallTime.Add(elapsed)
	}
	c.wallTime, c.monotonicTime = wallTime, time.Now()
	return wallTime, wallTime
}
