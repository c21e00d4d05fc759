package light

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// writeStallTimeout is the duration of consecutive writes that counts as a failure of the store.
	writeStallTimeout = 12 * time.Second
	// The writes of two steps are consecutive if those of the first took slowWriteDuration, and the gap is shorter.
	slowWriteDuration = time.Second
)

var errWriteStalled = fmt.Errorf("writes have taken over %v; sampling waits for the store", writeStallTimeout)

// stallDetector measures how long consecutive writes have blocked sampling.
type stallDetector struct {
	startedAt, slowWriteEndedAt time.Time
	currentKey                  atomic.Value // A string, which the timer reads.
}

// startStallTimer records errWriteStalled unless stopTimer is called in time. It requires stepMutex.
func (n *Node) startStallTimer() (stopTimer func()) {
	stall, now := &n.stall, time.Now()
	if now.Sub(stall.slowWriteEndedAt) >= slowWriteDuration {
		stall.startedAt = now
	}
	recorded := make(chan struct{})
	timer := time.AfterFunc(writeStallTimeout-now.Sub(stall.startedAt), func() {
		n.recordStoreResult(fmt.Errorf("write store key %q: %w", stall.currentKey.Load(), errWriteStalled))
		close(recorded)
	})
	return func() {
		if !timer.Stop() {
			<-recorded
		}
		if time.Since(now) >= slowWriteDuration {
			stall.slowWriteEndedAt = time.Now()
		}
	}
}
