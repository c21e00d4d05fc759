package sampler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// maxBacklog is the number of missed heights that a node catches up on: 24 h of 4 s blocks, which relays cache.
	maxBacklog = 21600
	// maxActiveHeightCount bounds the heights that are sampled at once during catch-up.
	maxActiveHeightCount = 4 * onion.SpanLength
)

// heightTable tracks the heights up to the head that have no final verdict.
type heightTable struct {
	// head is the highest height with a verified joint certificate.
	head, firstHeight, availableThrough uint64
	headAdvancedAt                      time.Time // From the wall clock.

	// backlog holds the heights that wait to be opened. The last one is next.
	backlog     []uint64
	openHeights map[uint64]*query
	// unusedHeights holds the heights that all connections have reported unused. They may still be certified.
	unusedHeights map[uint64]bool
	unusedQueryAt time.Time
	// shouldSkipBacklog is set until the node has an entry, and thus knows the current head.
	shouldSkipBacklog bool
	// isSkipImplicit is set if only the on-demand mode, which ends with the process, has set shouldSkipBacklog.
	isSkipImplicit bool
	// followedSince is the time of the first step after the start or SkipBacklog, or zero before it.
	followedSince time.Time
}

// isFollowed reports whether the node samples height without being asked to.
func (s *Sampler) isFollowed(height uint64) bool {
	return !s.isOnDemand && !s.shouldSkipBacklog && height >= s.firstHeight
}

// SkipBacklog gives up on the heights that the node has missed. They stay unknown. Call Advance afterwards.
func (s *Sampler) SkipBacklog() {
	s.shouldSkipBacklog, s.isSkipImplicit, s.followedSince = true, false, time.Time{}
	s.dropBacklog()
	if s.isConnected() {
		s.restartQueries()
		s.entry.hasUnconfirmedSkip = true
	} else if s.hasEntry() {
		s.leaveEntry("its head is too stale for a skip of the backlog")
	}
}

// dropBacklog ends the work on every height that the user has not requested.
func (s *Sampler) dropBacklog() {
	s.backlog = nil
	clear(s.openHeights)
	for _, b := range slices.Backward(s.pending) {
		if !s.isDemanded(b.height, b.hash) {
			s.storeBlock(b)
			s.stopSampling(b)
		}
	}
}

// confirmSkip follows the entry's first data after SkipBacklog. After a stall, a new subscription repeats the skip.
func (s *Sampler) confirmSkip() {
	if s.isSilentFor(s.entry.connection, answerTimeout) {
		s.leaveEntry("it was stalled during a skip of the backlog")
	}
	s.entry.hasUnconfirmedSkip = false
}

// restartQueries asks the entry again about every height that has no verdict.
func (s *Sampler) restartQueries() {
	for _, d := range s.demands {
		d.query, d.demandSlot = query{}, demandSlot{}
	}
	if s.isOnDemand {
		return
	}
	if s.shouldSkipBacklog || (s.firstHeight == 0 && s.estimateHead() == s.head) {
		s.raiseFirstHeight(s.findStartHeight())
	}
	s.shouldSkipBacklog, s.catchUpAt = false, cmp.Or(s.catchUpAt, s.now)
	s.backlog = nil
	maps.DeleteFunc(s.openHeights, func(height uint64, _ *query) bool { return !s.hasBlockAwaitingSamples(height) })
	s.queueHeights(s.availableThrough+1, s.head)
	s.openBacklog(s.now)
}

// handleCertificateAges believes at most header.HeightWindow heights, which bounds the work that a false report causes.
func (s *Sampler) handleCertificateAges(ages []lightproto.CertificateAge) {
	delay := s.now.Sub(cmp.Or(s.followedSince, s.now))
	for _, age := range ages {
		if delay > 0 && age.Age <= delay && age.Height < s.head {
			s.entry.missedCount = max(s.entry.missedCount, min(s.head-age.Height, header.HeightWindow))
		}
	}
}

// findStartHeight returns the lowest height that may have been certified while the node waited for an entry. Whatever the entry
// reports, it counts the blocks of the rate limit, and one of a burst per answerTimeout. A prompt node downloads only the head.
func (s *Sampler) findStartHeight() uint64 {
	delay := max(s.now.Sub(cmp.Or(s.followedSince, s.now)), 0)
	missedCount := uint64(delay/s.Network.MinBlockInterval) + min(uint64(delay/answerTimeout), uint64(s.Network.BurstBlockCount))
	missedCount = max(missedCount, s.entry.missedCount)
	return max(s.head, missedCount+1) - missedCount
}

// advanceHead queues the heights that a certified block skips.
func (s *Sampler) advanceHead(height uint64) {
	if height <= s.head {
		return
	}
	if s.firstHeight == 0 && s.hasEntry() && !s.isOnDemand { // The first block of a network that had pruned all others.
		s.raiseFirstHeight(min(height, s.estimateHead()+1))
	}
	if s.firstHeight > 0 && s.isFollowed(height) {
		s.raiseFirstHeight(min(height, s.expiredHeight+1))
		s.queueHeights(s.head+1, height-1)
	}
	s.head = height
	s.headAdvancedAt = s.wallTime
	if s.reopenAt[1].Sub(s.now) > 2*lightproto.OverloadRetryDelay {
		s.reopenAt[1] = s.now // The recovery is over.
	}
	s.scheduleBackground()
}

// lacksDecidedHeader reports whether the node follows height and has neither a certified nor a rejected header for it.
func (s *Sampler) lacksDecidedHeader(height uint64) bool {
	return s.isFollowed(height) && !slices.ContainsFunc(s.blocksByHeight[height], (*block).isDecidedOrSampling)
}

// findAnnouncedHeight returns the height up to which the node needs no announcement of a recent block.
func (s *Sampler) findAnnouncedHeight() uint64 {
	for height := max(s.head, lookahead+2) - lookahead; height <= s.head; height++ {
		if s.lacksDecidedHeader(height) {
			return height - 1
		}
	}
	return s.head
}

func (s *Sampler) queueHeights(first, last uint64) {
	if last >= s.firstHeight+maxBacklog && last >= first+maxBacklog {
		s.raiseFirstHeight(last + 1 - maxBacklog)
	}
	for height := max(first, s.firstHeight); height <= last; height++ {
		if s.openHeights[height] == nil && s.getHeightStatus(height) != StatusAvailable {
			s.backlog = append(s.backlog, height)
		}
	}
}

// raiseFirstHeight gives up on the heights below firstHeight.
func (s *Sampler) raiseFirstHeight(firstHeight uint64) {
	if firstHeight <= s.firstHeight {
		return
	}
	s.firstHeight = firstHeight
	s.backlog = slices.DeleteFunc(s.backlog, func(height uint64) bool { return height < firstHeight })
	maps.DeleteFunc(s.unusedHeights, func(height uint64, _ bool) bool { return height < firstHeight })
	maps.DeleteFunc(s.openHeights, func(height uint64, _ *query) bool { return height < firstHeight })
	s.updateAvailableThrough()
	s.storeProgress()
}

func (s *Sampler) closeHeight(height uint64) {
	status := s.getHeightStatus(height)
	if status != StatusUnknown {
		if s.openHeights[height] != nil && s.isOldHeight(height) {
			s.catchUpAt = s.now
		}
		delete(s.openHeights, height)
	}
	if status != StatusAvailable && height >= s.firstHeight && height <= s.availableThrough {
		s.availableThrough = 0
	}
	s.updateAvailableThrough()
	if len(s.backlog) == 0 && len(s.listActiveHeights()) == 0 {
		s.recordFallbackContacts()
	}
}

// findCatchUpHeight returns the lowest of the newest maxBacklog heights that awaits a verdict. It returns
// math.MaxUint64 if there is none, or if the node has been connected for oldBlockTimeout without progress.
func (s *Sampler) findCatchUpHeight() uint64 {
	lowest := uint64(math.MaxUint64)
	if s.isConnected() && !s.catchUpAt.IsZero() && s.hasPassed(s.catchUpAt.Add(oldBlockTimeout)) {
		return lowest
	}
	for _, height := range slices.AppendSeq(slices.Clone(s.backlog), maps.Keys(s.openHeights)) {
		if s.awaitsVerdict(height) && height+maxBacklog > s.head {
			lowest = min(lowest, height)
		}
	}
	return lowest
}

func (s *Sampler) awaitsVerdict(height uint64) bool {
	return s.getHeightStatus(height) == StatusUnknown && !s.isUnused(height)
}

func (s *Sampler) updateAvailableThrough() {
	for height := max(s.availableThrough+1, s.firstHeight); s.getHeightStatus(height) == StatusAvailable; height++ {
		s.availableThrough = height
	}
}

// listActiveHeights returns the open heights that are not waiting in a backoff, in any order.
func (s *Sampler) listActiveHeights() (heights []uint64) {
	for height, open := range s.openHeights {
		blocks := s.blocksByHeight[height]
		index := slices.IndexFunc(blocks, (*block).isAwaitingSamples)
		if (index >= 0 && blocks[index].retryAt.IsZero()) || (index < 0 && open.queryCount <= 2) {
			heights = append(heights, height)
		}
	}
	return heights
}

func (s *Sampler) openHeight(height uint64, queryAt time.Time) {
	if s.isFollowed(height) && s.openHeights[height] == nil && s.getHeightStatus(height) != StatusAvailable {
		s.openHeights[height] = &query{queryAt: queryAt}
	}
}

// openBacklog opens the newest queued heights, at most a circuit's worth at a time, while they fit in the entry's window.
func (s *Sampler) openBacklog(queryAt time.Time) {
	batchSize := min(s.entry.congestion.getWindowSize(), onion.SpanLength)
	for len(s.backlog) > 0 && s.canOpenHeights(batchSize) {
		remainingCount := max(0, len(s.backlog)-batchSize)
		for _, height := range s.backlog[remainingCount:] {
			s.openHeight(height, queryAt)
		}
		s.backlog = s.backlog[:remainingCount]
	}
}

func (s *Sampler) hasBlockAwaitingSamples(height uint64) bool {
	return slices.ContainsFunc(s.blocksByHeight[height], (*block).isAwaitingSamples)
}

// isOldHeight reports whether relays no longer serve height from memory.
func (s *Sampler) isOldHeight(height uint64) bool { return height+recentHeightCount <= s.head }
