package sampler

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// initialWindowSize is the number of old heights for which a node first asks an entry.
	initialWindowSize = 4
	// A block's worth of replies within a round trip and promptReplyDelay of their request adds one height to the window,
	// and one after lateReplyDelay removes one. That keeps about 4 s of data queued before a new block.
	promptReplyDelay, lateReplyDelay = 1500 * time.Millisecond, entryTimeout
	// drainTimePerReply is the time in which a link with a quarter of spare capacity makes up for one queued reply.
	drainTimePerReply = 4 * minBlockGap / onion.ClassCount
	// minCongestedHeightCount exceeds the number of heights that a single failover leaves without a verdict.
	minCongestedHeightCount = 3
)

// congestionState adapts a catch-up to the bandwidth of the link to one entry.
type congestionState struct {
	// windowGrowth is the number of prompt replies minus that of late ones, within the limits of the window.
	windowGrowth int
	// roundTrip is the time from subscribedAt to the first hints. It is part of every delay, even on an idle link.
	subscribedAt time.Time
	roundTrip    time.Duration
	// repliedAt is the time of the last valid reply. New blocks may be queued behind other replies until congestedUntil.
	repliedAt, congestedUntil time.Time
	// probeAt is the earliest time for the next of probes.
	probeAt time.Time
	probes  []bandwidthProbe
	// demandRetryAt is when requested blocks that found no slot in their window are queried again.
	demandRetryAt time.Time
	// extraQueryCount and minQueryDelay are set by recordIgnoredQuery.
	extraQueryCount int
	minQueryDelay   time.Duration
}

// getWindowSize returns the number of old heights that may be active, from 1 to maxActiveHeightCount.
func (c *congestionState) getWindowSize() int {
	return initialWindowSize + c.windowGrowth/onion.ClassCount
}

// discardGrowth limits the window to initialWindowSize, because the link may be slower than when it grew.
func (c *congestionState) discardGrowth() {
	c.windowGrowth, c.extraQueryCount = min(c.windowGrowth, 0), 0
}

// canOpenHeights reports whether count more heights fit in the window. One that is reported unused takes no bandwidth.
func (s *Sampler) canOpenHeights(count int) bool {
	active := s.listActiveHeights()
	oldCount := countElements(active, func(height uint64) bool {
		return s.isOldHeight(height) && (len(s.openHeights[height].unusedReporters) == 0 || s.hasBlockAwaitingSamples(height))
	})
	return len(active)+count <= maxActiveHeightCount && oldCount+count <= s.entry.congestion.getWindowSize()
}

// recordReplyDelay follows a valid reply of c for b. Its delay is known only if b was certified when c opened.
func (s *Sampler) recordReplyDelay(c *circuit, b *block) {
	state := &s.entry.congestion
	state.repliedAt = s.now
	if !b.isCertified || c.openedAt.Before(b.startedAt) {
		return
	}
	switch delay := s.now.Sub(c.openedAt) - state.roundTrip; {
	case delay < promptReplyDelay:
		state.windowGrowth = min(state.windowGrowth+1, (maxActiveHeightCount-initialWindowSize)*onion.ClassCount)
	case delay > lateReplyDelay && len(s.backlog)+len(s.openHeights)+countElements(s.demands, s.isOldDemand) >= minCongestedHeightCount:
		if s.isDemanded(b.height, b.hash) {
			state.discardGrowth()
		}
		state.windowGrowth = max(state.windowGrowth-1, (1-initialWindowSize)*onion.ClassCount)
		remaining := max(state.congestedUntil.Sub(s.now), 0)
		state.congestedUntil = s.now.Add(min(remaining+drainTimePerReply, oldBlockTimeout))
	}
}

// isEntryCongested reports whether replies that the node asked for explain the entry's delay. A failover would discard them
// and request them again over the same link. An entry can feign that, so downloads from standbys bound the excused delay.
func (s *Sampler) isEntryCongested() bool {
	state := &s.entry.congestion
	awaitedCount, requestedCount, requestedAt := 0, 0, s.now
	for _, b := range s.pending {
		if c := s.findAwaitedCircuit(b); c != nil {
			if awaitedCount++; !c.openedAt.Before(b.startedAt) && b.faultScore == 0 {
				requestedCount, requestedAt = requestedCount+1, selectEarlierTime(requestedAt, c.openedAt)
			}
		}
	}
	// A relay joins queued replies into one message, so the first late one may arrive with the last.
	isUnmeasured := requestedCount >= recentHeightCount && state.getWindowSize() < requestedCount
	silenceTimeout := min(time.Duration(awaitedCount+1)*minBlockGap, oldBlockTimeout/2)
	return (isUnmeasured || !s.hasPassed(state.congestedUntil)) &&
		!s.hasPassed(cmp.Or(state.repliedAt, requestedAt).Add(silenceTimeout)) &&
		!s.hasPassed(s.entry.delay.deliveredAt.Add(state.getMaxQueueDelay())) && !s.isReportedDown(s.entry.connection)
}

// findAwaitedCircuit returns a circuit that owes samples of b, or nil.
func (s *Sampler) findAwaitedCircuit(b *block) *circuit {
	if index := slices.IndexFunc(s.circuits, func(c *circuit) bool { return s.awaitsSamples(c, b) }); index >= 0 {
		return s.circuits[index]
	}
	return nil
}

// isOldDownload reports whether b counts against a window. The retry budget paces the blocks that had a fault.
func (s *Sampler) isOldDownload(b *block) bool {
	return s.isOldHeight(b.height) && b.isCertified && b.faultScore == 0 && b.verifiedShards != allShards && !s.isPruned(b)
}

// isDeferrable reports whether b is part of a catch-up.
func (s *Sampler) isDeferrable(b *block) bool {
	return s.isOldDownload(b) && !s.isDemanded(b.height, b.hash)
}

// findWindowStart returns the height below which deferrable blocks wait for their circuits.
// They exceed the window after it has shrunk, or if a former entry has left them.
func (s *Sampler) findWindowStart() uint64 {
	windowSize := s.entry.congestion.getWindowSize()
	if countElements(s.pending, s.isDeferrable) <= windowSize {
		return 0
	}
	blocks := slices.DeleteFunc(slices.Clone(s.pending), func(b *block) bool { return !s.isDeferrable(b) })
	if index := slices.IndexFunc(blocks, func(b *block) bool { return s.findAwaitedCircuit(b) != nil }); index >= 0 {
		return blocks[index].height
	}
	return blocks[len(blocks)-windowSize].height
}
