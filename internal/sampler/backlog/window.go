package backlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// InitialWindowSize is the number of old heights for which a node first asks an entry.
	InitialWindowSize = 4
	// A block's worth of replies within a round trip and promptReplyDelay of their request adds one height to the window,
	// and one after lateReplyDelay removes one. That keeps about 4 s of data queued before a new block.
	promptReplyDelay, lateReplyDelay = 1500 * time.Millisecond, step.EntryTimeout
	// minCongestedHeightCount exceeds the number of heights that a single failover leaves without a verdict.
	minCongestedHeightCount = 3
	// maxExtraQueryCount sustains QueryRate at a round trip of 1 s. Each extra query may find a block, which a slow link must carry.
	maxExtraQueryCount = 4
)

// window adapts the download of old blocks to the bandwidth of the link to one entry.
type window struct {
	// growth is the number of prompt replies minus that of late ones, within the limits of the window.
	growth int
	// requestRetryAt is when requested blocks that found no slot are queried again.
	requestRetryAt time.Time
	// extraQueryCount and minQueryDelay are set by recordIgnoredQuery.
	extraQueryCount int
	minQueryDelay   time.Duration
}

// slot describes the last query for a requested block that took a slot in the window.
type slot struct {
	queriedAt                    time.Time
	hasLaterPoll, hasLaterStatus bool
}

// WindowSize returns the number of old heights that may be active, from 1 to MaxActiveHeightCount.
func (t *Tracker) WindowSize() int { return InitialWindowSize + t.entry.growth/onion.ClassCount }

// discardGrowth limits the window to InitialWindowSize, because the link may be slower than when it grew.
func (w *window) discardGrowth() { w.growth, w.extraQueryCount = min(w.growth, 0), 0 }

// RecordReply follows a valid reply for b that took delay, and reports whether that shows a congested link.
func (t *Tracker) RecordReply(b *verdict.Block, delay time.Duration) (isCongested bool) {
	w, delay := &t.entry.window, delay-t.failover.RoundTrip()
	if delay < promptReplyDelay {
		w.growth = min(w.growth+1, (MaxActiveHeightCount-InitialWindowSize)*onion.ClassCount)
	}
	if delay <= lateReplyDelay || len(t.queued)+len(t.openHeights)+step.CountElements(t.requests, t.isOldRequest) < minCongestedHeightCount {
		return false
	}
	if t.IsRequested(b.Height, b.Hash) {
		w.discardGrowth()
	}
	w.growth = max(w.growth-1, (1-InitialWindowSize)*onion.ClassCount)
	return true
}

// isActive reports whether the entry owes the samples or the header of an open height, which is not waiting in a backoff.
func (t *Tracker) isActive(height uint64, open *openHeight) bool {
	if t.isSampling(height) {
		return t.blocks.HasBlock(height, func(b *verdict.Block) bool { return b.IsAwaitingSamples() && b.RetryAt.IsZero() })
	}
	return open.needsEntryQuery || !t.HasPassed(open.entryQueriedAt.Add(entryQueryTimeout))
}

// listActiveHeights returns the open heights for which isActive is true, in any order.
func (t *Tracker) listActiveHeights() (heights []uint64) {
	for height, open := range t.openHeights {
		if t.isActive(height, open) {
			heights = append(heights, height)
		}
	}
	return heights
}

// openQueuedHeights opens the newest queued heights, at most a circuit's worth at a time, while they fit in the window.
func (t *Tracker) openQueuedHeights(needsEntryQuery bool) {
	for batchSize := min(t.WindowSize(), onion.SpanLength); len(t.queued) > 0; {
		active := t.listActiveHeights()
		oldCount := step.CountElements(active, func(height uint64) bool { // One that is reported unused takes no bandwidth.
			return t.blocks.IsOldHeight(height) && (len(t.openHeights[height].unusedReporters) == 0 || t.isSampling(height))
		})
		if len(active)+batchSize > MaxActiveHeightCount || oldCount+batchSize > t.WindowSize() {
			return
		}
		remainingCount := max(0, len(t.queued)-batchSize)
		for _, height := range t.queued[remainingCount:] {
			t.OpenHeight(height, needsEntryQuery)
		}
		t.queued = t.queued[:remainingCount]
	}
}

// isOldDownload reports whether the pending block b counts against a window. The retry budget paces the blocks that had a fault.
func (t *Tracker) isOldDownload(b *verdict.Block) bool {
	return t.blocks.IsOldHeight(b.Height) && b.IsAwaitingSamples() && b.FaultScore == 0 && !b.HasAllSamples() && !t.blocks.IsPruned(b)
}

// IsDeferrable reports whether the pending block b is part of a catch-up.
func (t *Tracker) IsDeferrable(b *verdict.Block) bool {
	return t.isOldDownload(b) && !t.IsRequested(b.Height, b.Hash)
}

// FindWindowStart returns the height below which deferrable blocks wait for their circuits.
// They exceed the window after it has shrunk, or if a former entry has left them.
func (t *Tracker) FindWindowStart(hasCircuit func(*verdict.Block) bool) uint64 {
	if step.CountElements(t.blocks.Pending(), t.IsDeferrable) <= t.WindowSize() {
		return 0
	}
	blocks := slices.DeleteFunc(slices.Clone(t.blocks.Pending()), func(b *verdict.Block) bool { return !t.IsDeferrable(b) })
	if index := slices.IndexFunc(blocks, hasCircuit); index >= 0 {
		return blocks[index].Height
	}
	return blocks[len(blocks)-t.WindowSize()].Height
}

// isOldRequest reports whether r names an old height, or a header, which may be at one.
func (t *Tracker) isOldRequest(r *request) bool { return t.blocks.IsOldHeight(r.height) }

// isQueryInFlight reports whether the answer to the query for r may be queued on the link. A relay does not
// answer a query for a block that it lacks, so only a later status shows that no answer is queued.
func (t *Tracker) isQueryInFlight(r *request) bool {
	isIgnored := t.HasPassed(r.queriedAt.Add(step.AnswerTimeout)) && r.hasLaterStatus
	return !isIgnored && !t.HasPassed(r.queriedAt.Add(step.ResponseTimeout)) && !t.isSamplingRequest(r)
}

// countFreeSlots returns the number of old blocks that the node may query now for its user.
// These have a window of their own, of half the size, so that they do not wait for a catch-up.
func (t *Tracker) countFreeSlots() int {
	windowSize, samplingCount := t.WindowSize(), 0
	for _, b := range t.blocks.Pending() {
		if !t.isOldDownload(b) || !t.IsRequested(b.Height, b.Hash) {
			continue
		}
		samplingCount, t.entry.extraQueryCount = samplingCount+1, 0
		if t.HasPassed(b.StartedAt.Add(t.failover.RoundTrip() + lateReplyDelay)) {
			windowSize = min(windowSize, InitialWindowSize) // The window may have grown while the link was faster.
		}
	}
	return min((windowSize+1)/2-samplingCount, InitialWindowSize) + t.entry.extraQueryCount - step.CountElements(t.requests, t.isQueryInFlight)
}

// waitForSlot polls the entry for the queries that hold a slot without an answer, at most once per step.AnswerTimeout.
func (t *Tracker) waitForSlot() {
	if !t.HasPassed(t.entry.requestRetryAt) {
		return
	}
	t.entry.requestRetryAt = t.Now.Add(step.AnswerTimeout)
	needsPoll := false
	for _, r := range t.requests {
		if !r.hasLaterPoll && t.isQueryInFlight(r) {
			r.hasLaterPoll, needsPoll = true, true
		}
	}
	if needsPoll {
		t.connections.Poll(t.connections.Entry())
	}
}

// confirmRequestQueries follows a status of the entry.
func (t *Tracker) confirmRequestQueries() {
	for _, r := range t.requests {
		if r.hasLaterPoll && !r.hasLaterStatus && !t.isSamplingRequest(r) {
			t.entry.recordIgnoredQuery(max(t.Now.Sub(r.queriedAt), step.AnswerTimeout))
		}
		r.hasLaterStatus = r.hasLaterPoll
	}
}

// recordIgnoredQuery follows a query for an absent block that held its slot for delay. It allows one more query
// beyond the window if even the shortest such delay, which includes no queue, keeps the node below QueryRate.
func (w *window) recordIgnoredQuery(delay time.Duration) {
	w.minQueryDelay = min(cmp.Or(w.minQueryDelay, delay), delay)
	w.extraQueryCount = min(w.extraQueryCount+1, int(w.minQueryDelay*QueryRate/time.Second), maxExtraQueryCount)
	if w.minQueryDelay == step.AnswerTimeout {
		w.extraQueryCount = 0
	}
}
