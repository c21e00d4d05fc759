package timing

import "time"

// Reading is a simultaneous reading of two clocks.
type Reading struct {
	// Wall is the wall clock. It may be wrong, and may step in either direction.
	Wall time.Time
	// Elapsed is a monotonic clock with an arbitrary origin.
	Elapsed time.Duration
}

// NewClockReader returns a function that reads wallClock and the process's monotonic clock.
func NewClockReader(wallClock func() time.Time) func() Reading {
	origin := time.Now()
	return func() Reading { return Reading{Wall: wallClock(), Elapsed: time.Since(origin)} }
}

// RetentionClock timestamps a store's data and decides when it has expired, such
// that no error of the wall clock expires data early. Its time continues from the
// store's newest timestamp and advances with the monotonic clock only. Downtime
// does not age data, because it is indistinguishable from a clock that is ahead.
//
// A RetentionClock is an immutable value, and reads no clock itself.
type RetentionClock struct {
	retention      time.Duration
	startTimestamp time.Time
	startElapsed   time.Duration
}

// NewRetentionClock returns the clock of a store that is opened at start.
// newestTimestamp is the latest timestamp in the store, or zero if it is empty.
func NewRetentionClock(retention time.Duration, newestTimestamp time.Time, start Reading) RetentionClock {
	if newestTimestamp.IsZero() {
		newestTimestamp = start.Wall
	}
	return RetentionClock{retention: retention, startTimestamp: newestTimestamp.Round(0), startElapsed: start.Elapsed}
}

// GetTimestamp returns the time with which to mark data that is stored at now.
// It is comparable with GetCutoff, but not with the wall clock.
func (c RetentionClock) GetTimestamp(now Reading) time.Time {
	return c.startTimestamp.Add(now.Elapsed - c.startElapsed)
}

// GetCutoff returns the time before which timestamps have expired at now.
func (c RetentionClock) GetCutoff(now Reading) time.Time {
	current := c.GetTimestamp(now)
	// The newest stored timestamp may come from a wall clock that was ahead, so
	// the data of earlier runs expires only when the wall clock agrees.
	if now.Elapsed-c.startElapsed < c.retention && now.Wall.Before(current) {
		current = now.Wall.Round(0)
	}
	return current.Add(-c.retention)
}
