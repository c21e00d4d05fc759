package gateway

import (
	"fmt"
	"time"
)

// A follower is stalled after a quarter of the retention without activity, within these limits.
const minStallTimeout, maxStallTimeout = 10 * time.Second, 5 * time.Minute

func (f *follower) recordActivity() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeAt = time.Now()
}

// reportStall covers the faults that no operation reports: unanswered polls and hung writes.
func (f *follower) reportStall() {
	f.mutex.Lock()
	duration := time.Since(f.activeAt)
	f.mutex.Unlock()
	if duration > min(max(f.retention/4, minStallTimeout), maxStallTimeout) {
		f.reportError(fmt.Errorf("the archive has not followed the head for %v: too few servers answer, or a write hangs", duration.Round(time.Second)))
	}
}
