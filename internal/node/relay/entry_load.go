package relay

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// busyDelay is how long most circuits must await samples, or requests must pile up, before the relay is busy.
	busyDelay = 2*heartbeatInterval + heartbeatInterval/2
	// A relay at 75% utilization needs drainRatio times as long to clear a backlog as the backlog took to process.
	drainRatio       = 3
	maxDrainDuration = 30 * time.Second
)

// measureLoad finds out whether most circuits await the samples of a recent certified block,
// which shows that the whole network is late.
func (e *entry) measureLoad(hasRequestBacklog bool) {
	head, now := e.getHead(), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	elapsed := min(now.Sub(e.measuredAt), busyDelay) // A stall is not processing time.
	e.measuredAt = now
	for _, announced := range e.announced {
		if announced.isCertified && isRecent(announced.height, head) && e.isAwaitedByMost(announced.height) {
			if e.isBusy() {
				drainDuration := max(e.drainedAt.Load().Sub(now), 0) + drainRatio*elapsed
				e.drainedAt.Store(new(now.Add(min(drainDuration, maxDrainDuration))))
			}
			return
		}
	}
	if !hasRequestBacklog {
		e.promptAt.Store(&now)
	}
}

// isAwaitedByMost requires more than three quarters of the circuits, because a faulty third of the relays
// is the middle or the exit of 56 to 70%. At most onion.ClassCount circuits of each subscriber count.
func (e *entry) isAwaitedByMost(height uint64) bool {
	const sampleSize = 512 // Map iteration makes the sample random.
	coveringCount, awaitingCount := 0, 0
	for s := range e.subscribers {
		if coveringCount >= sampleSize {
			break
		}
		maxCoveringCount := coveringCount + onion.ClassCount
		for _, circuit := range s.circuits {
			if !circuit.heights.Contains(height) || coveringCount == maxCoveringCount {
				continue
			}
			coveringCount++
			if circuit.awaitsReply(height) {
				awaitingCount++
			}
		}
	}
	return 4*awaitingCount > 3*coveringCount
}

// isBusy is also true while measureLoad does not run, because this relay or most others are stalled.
func (e *entry) isBusy() bool { return time.Since(*e.promptAt.Load()) > busyDelay }

// isCongested outlasts isBusy. Otherwise the slowest relays would look faulty while
// they clear their backlog, and the replacements of their circuits would renew it.
func (e *entry) isCongested() bool { return e.isBusy() || time.Now().Before(*e.drainedAt.Load()) }
