package download

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

const (
	initialBroadcastDuration = 500 * time.Millisecond
	maxBroadcastDuration     = 1500 * time.Millisecond

	// maxTimeoutExtensions bounds how often arriving rows extend a timeout, so a
	// peer cannot delay a block by sending rows slowly.
	maxTimeoutExtensions = 4
	// The rows of other blocks postpone a block's first pull by at most maxBacklogDelay,
	// or by maxOverloadDelay if the block has no data and this node is overloaded.
	maxBacklogDelay, maxOverloadDelay = 8 * time.Second, 15 * time.Second
)

// stallEstimator derives the stall timeout from the duration of recent broadcasts.
// A loaded machine or a slow network therefore waits longer. It is safe for concurrent use.
type stallEstimator struct {
	mutex     sync.Mutex
	duration  time.Duration // from a forwarder's assignment to the last useful row
	hop       time.Duration // the part of it before the first forwarded row, which only a forwarder can measure
	hasSample bool
}

// recordBroadcast adds the first broadcast of a decoded block. Repair is excluded, so a real stall
// does not raise the estimate, and a spurious one does. The estimate rises at once and decays slowly.
func (e *stallEstimator) recordBroadcast(p *progress) {
	if p.lastBroadcast.IsZero() {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var spread time.Duration // A forwarder of a small block needs no other row.
	if !p.firstForwarded.IsZero() {
		if spread = p.lastBroadcast.Sub(p.firstForwarded); !p.firstAssigned.IsZero() {
			e.hop = max(0, p.firstForwarded.Sub(p.firstAssigned))
		}
	}
	duration := e.hop + spread
	if !e.hasSample {
		e.duration, e.hasSample = duration, true
	}
	e.duration = min(maxBroadcastDuration, max(duration, (3*e.duration+duration)/4))
}

// getTimeout returns the time without a new row after which a broadcast has stalled.
func (e *stallEstimator) getTimeout(blockLength int) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	duration := initialBroadcastDuration
	if e.hasSample {
		duration = e.duration
	}
	return max(duration*5/4, budget.GetMinStallTimeout(blockLength))
}

// activity describes the broadcasts that this node has received since a download started.
type activity struct {
	// lastLowerRow is the latest new row up to the download's height.
	lastLowerRow time.Time
	// lastBlocked is when rows last waited for decoder memory.
	lastBlocked time.Time
	// hasReleasedWindow means that the blocks which have released their decoders fill a dispersal window.
	hasReleasedWindow bool
}

// getStallTime returns when the broadcast counts as stalled. That depends on the
// time without any new row, not on the block's age, so a backlog causes no repair.
func (p *progress) getStallTime(others activity, timeout time.Duration) time.Time {
	if p.guaranteedTime.IsZero() {
		// The rows may need one more hop than the header, and follow those of lower heights.
		lastData, maxDelay := selectLaterTime(others.lastLowerRow, p.lastData), maxBacklogDelay
		if !p.hasData() && (others.lastBlocked.After(p.start) || others.hasReleasedWindow) {
			lastData, maxDelay = selectLaterTime(lastData, others.lastBlocked), maxOverloadDelay
		}
		return p.start.Add(min(lastData.Sub(p.start)+2*timeout, maxDelay))
	}
	// Faulty forwarders may hold the remaining rows. Rows of later blocks do not count, because forwarders send the oldest block first.
	maxWait := max(maxTimeoutExtensions*timeout, p.guaranteedTime.Sub(p.start))
	wait := selectLaterTime(others.lastLowerRow, p.lastData).Sub(p.guaranteedTime) + timeout
	return selectLaterTime(p.guaranteedTime.Add(min(wait, maxWait)), p.start.Add(timeout))
}

// getResumedStallTime returns when a broadcast that has resumed after this block's first round counts as stalled again,
// or zero. The block's rows follow those of lower heights, so pulls before that time would duplicate them.
func (p *progress) getResumedStallTime(others activity, timeout time.Duration) time.Time {
	if !p.guaranteedTime.IsZero() || p.rounds.first.IsZero() || !others.lastLowerRow.After(p.rounds.first) {
		return time.Time{}
	}
	return p.start.Add(min(others.lastLowerRow.Sub(p.start)+2*timeout, maxBacklogDelay))
}
