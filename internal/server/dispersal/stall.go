package dispersal

import (
	"sync"
	"time"
)

const (
	initialBroadcastDuration = 500 * time.Millisecond
	minStallTimeout          = 60 * time.Millisecond
	stallTimeoutPerMiB       = 8 * time.Millisecond // added to the minimum
	maxStallTimeout          = 1500 * time.Millisecond
	// shortTimeoutDivisor applies after a stall has begun.
	shortTimeoutDivisor = 4
)

// stallEstimator derives the stall timeout from the duration of recent
// broadcasts. A loaded machine or a slow network therefore waits longer.
type stallEstimator struct {
	mutex     sync.Mutex
	duration  time.Duration
	hasSample bool
}

func newStallEstimator() *stallEstimator { return &stallEstimator{duration: initialBroadcastDuration} }

// recordBroadcast adds the time from a header to the last useful row of its
// first broadcast. Repair is excluded, so a real stall does not raise the
// estimate, and a spurious one does. The estimate rises at once and decays slowly.
func (e *stallEstimator) recordBroadcast(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasSample {
		e.duration, e.hasSample = duration, true
	}
	e.duration = min(maxStallTimeout, max(duration, (3*e.duration+duration)/4))
}

func (e *stallEstimator) getDuration() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.duration
}

// getTimeout returns the time without a new row after which a broadcast has stalled.
func (e *stallEstimator) getTimeout(blockLength int) time.Duration {
	return max(e.getDuration()*5/4, minStallTimeout+scaleByMiB(stallTimeoutPerMiB, blockLength))
}

func scaleByMiB(durationPerMiB time.Duration, byteCount int) time.Duration {
	return durationPerMiB * time.Duration(byteCount) >> 20
}
