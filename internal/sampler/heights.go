package sampler

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// maxBacklog is the number of missed heights that a node catches up on: 24 h of 4 s blocks, which relays cache.
	maxBacklog = 21600
	// maxActiveHeightCount is the number of heights that are sampled at once during catch-up.
	maxActiveHeightCount = 4 * onion.SpanLength
	// maxHeaderlessQueryCount is the number of queries after which a height without a header counts as skipped.
	maxHeaderlessQueryCount = 8
	// secondEntryQueryCount is the query at which another entry is asked too.
	secondEntryQueryCount = 2
	// overdueQueryCount is the number of queries, about 30 s, after which that includes heights far below the head.
	overdueQueryCount = 5

	queryTimeout, maxQueryTimeout = time.Second, time.Minute
)

// heightTable tracks the heights up to the head that have no final verdict.
type heightTable struct {
	head, firstHeight, availableThrough uint64
	headFirstSeen                       time.Time // From the wall clock.

	// backlog holds, in ascending order, the heights that wait to be opened.
	backlog     []uint64
	openHeights map[uint64]*openHeight
	// hasSkippedHeights is set if a height was closed without a header. The next entry may have it.
	hasSkippedHeights bool
	// needsClaims asks for an audit, because the entry has no certificate for a height.
	needsClaims bool
}

// openHeight is a height about which the node queries its entry.
type openHeight struct {
	queryAt    time.Time
	queryCount int
	// wasRejected limits the height to one query, because each answer repeats the fraud proof.
	wasRejected bool
	// isClaimed is set once a beacon claims a verified block at the height.
	isClaimed bool
}

// advanceHead opens the height of a certified block, and queues the heights that it skips.
func (s *Sampler) advanceHead(b *block) {
	if s.openHeights[b.height] == nil && s.GetVerdict(b.height).Status != StatusAvailable {
		s.openHeights[b.height] = &openHeight{queryAt: s.addJitter(8 * queryTimeout), queryCount: secondEntryQueryCount + 1}
	}
	if b.height <= s.head {
		return
	}
	if s.firstHeight > 0 {
		s.queueHeights(s.head+1, b.height-1)
	}
	s.head, s.headFirstSeen, s.stalledAt = b.height, b.firstSeen, s.now.Add(stallTimeout)
	s.scheduleRenewal(maxRenewalDelay)
}

// isHeadContradicted reports whether a relay's head is far below the node's, which no available block supports.
// A new node accepts any certified height, and colluding storage nodes can certify a huge one.
func (s *Sampler) isHeadContradicted(relayHead uint64) bool {
	if relayHead < s.availableThrough || min(relayHead, header.MaxHeight)+header.HeightWindow >= max(s.head, s.firstHeight) {
		return false
	}
	for _, b := range s.blocks {
		if b.status == StatusAvailable {
			return false
		}
	}
	return true
}

// rewindHead starts again at head, and forgets the heights far above it.
func (s *Sampler) rewindHead(head uint64) {
	for _, b := range s.blocks {
		if b.height > head+header.HeightWindow && b.status == StatusUnknown {
			s.removeBlock(b)
		}
	}
	s.head, s.firstHeight, s.headFirstSeen = head, min(s.firstHeight, head), s.WallClock().Round(0)
	s.backlog = nil
	clear(s.openHeights)
	s.queueHeights(s.firstHeight, head)
	s.storeProgress()
}

func (s *Sampler) queueHeights(first, last uint64) {
	if last >= s.firstHeight+maxBacklog && last >= first+maxBacklog {
		s.raiseFirstHeight(last + 1 - maxBacklog)
	}
	for height := max(first, s.firstHeight); height <= last; height++ {
		if s.GetVerdict(height).Status != StatusAvailable {
			s.backlog = append(s.backlog, height)
		}
	}
}

func (s *Sampler) requeueSkippedHeights() {
	if s.hasSkippedHeights {
		s.hasSkippedHeights, s.backlog = false, nil
		s.queueHeights(s.firstHeight, s.head)
	}
}

// raiseFirstHeight gives up on the heights below firstHeight.
func (s *Sampler) raiseFirstHeight(firstHeight uint64) {
	if firstHeight <= s.firstHeight {
		return
	}
	s.firstHeight = firstHeight
	index, _ := slices.BinarySearch(s.backlog, firstHeight)
	s.backlog = s.backlog[index:]
	maps.DeleteFunc(s.openHeights, func(height uint64, _ *openHeight) bool { return height < firstHeight })
	s.updateAvailableThrough()
	s.storeProgress()
}

func (s *Sampler) closeHeight(height uint64) {
	status := s.GetVerdict(height).Status
	if status != StatusUnknown {
		delete(s.openHeights, height)
	}
	if status != StatusAvailable && height >= s.firstHeight && height <= s.availableThrough {
		s.availableThrough = 0
	}
	s.updateAvailableThrough()
}

func (s *Sampler) updateAvailableThrough() {
	for height := max(s.availableThrough+1, s.firstHeight); s.GetVerdict(height).Status == StatusAvailable; height++ {
		s.availableThrough = height
	}
}

// countActiveHeights counts the open heights that are not waiting in a long backoff.
func (s *Sampler) countActiveHeights() (count int) {
	for height, open := range s.openHeights {
		blocks := s.blocksByHeight[height]
		if index := slices.IndexFunc(blocks, (*block).isAwaitingSamples); index >= 0 {
			if blocks[index].roundCount < stalledRoundCount {
				count++
			}
		} else if open.queryCount <= secondEntryQueryCount {
			count++
		}
	}
	return count
}

// openBacklog opens the newest queued heights while few are active.
func (s *Sampler) openBacklog() {
	queryAt := s.now
	isCatchingUp := !s.now.After(s.primary.adoptedAt) || len(s.backlog) > subscriptionLookahead
	if !isCatchingUp {
		queryAt = s.addJitter(queryTimeout) // Concurrent blocks are certified in any order.
	}
	for len(s.backlog) > 0 && s.countActiveHeights()+onion.SpanLength <= maxActiveHeightCount {
		remainingCount := max(0, len(s.backlog)-onion.SpanLength)
		for _, height := range s.backlog[remainingCount:] {
			// While the node was away, another header may have been certified at a rejected height.
			status := s.GetVerdict(height).Status
			if s.openHeights[height] == nil && (status == StatusUnknown || (status == StatusRejected && isCatchingUp)) {
				s.openHeights[height] = &openHeight{queryAt: queryAt, wasRejected: status == StatusRejected}
			}
		}
		s.backlog = s.backlog[:remainingCount]
	}
}

func (s *Sampler) queryOpenHeights() {
	s.openBacklog()
	var due []uint64
	for height, open := range s.openHeights {
		if !s.isDue(open.queryAt) || (open.queryCount > 0 && !s.hasTimedOut(open.queryAt)) {
			continue
		}
		blocks := s.blocksByHeight[height]
		isCertified := s.hasBlockAwaitingSamples(height)
		open.queryCount++
		open.queryAt = s.now.Add(computeBackoff(queryTimeout, maxQueryTimeout, open.queryCount))
		if open.queryCount == maxHeaderlessQueryCount-1 {
			open.queryAt = s.addJitter(maxQueryTimeout) // Spreads the dials of all nodes' last queries.
		}
		switch {
		case len(blocks) == 0 && open.queryCount > maxHeaderlessQueryCount:
			s.hasSkippedHeights = true
			delete(s.openHeights, height)
		case open.queryCount > 1 && open.wasRejected && s.GetVerdict(height).Status == StatusRejected:
			delete(s.openHeights, height)
		case !isCertified || open.queryCount != secondEntryQueryCount:
			if !isCertified && open.queryCount >= secondEntryQueryCount && open.queryCount <= maxHeaderlessQueryCount {
				s.checkMissingHeight(height, open)
			}
			due = append(due, height)
		}
	}
	s.queryHeights(s.primary, due)
}

func (s *Sampler) hasBlockAwaitingSamples(height uint64) bool {
	return slices.ContainsFunc(s.blocksByHeight[height], (*block).isAwaitingSamples)
}

// checkMissingHeight checks the entry's failure to supply a height. Where beacons suffice it dials
// no other entry, because one uncertified header would cost every node several dials.
// The last query always dials one, because an entry can alter the claims that escape the spot checks.
func (s *Sampler) checkMissingHeight(height uint64, open *openHeight) {
	if open.isClaimed || open.queryCount == maxHeaderlessQueryCount || height <= s.unauditedHeight || height+lightproto.HintedHeightCount <= s.head {
		s.needsSecondEntry = true
	} else {
		s.needsClaims = true
	}
}

func (s *Sampler) markClaimedHeights(beacons []*lightproto.Beacon) {
	s.needsClaims = false
	for height, open := range s.openHeights {
		if !open.isClaimed && isClaimed(beacons, height) {
			open.isClaimed = true
			s.needsSecondEntry = s.needsSecondEntry || (open.queryCount >= secondEntryQueryCount && !s.hasBlockAwaitingSamples(height))
		}
	}
}

// queryRecentHeights asks an additional entry about the open heights near the head, and about older ones whose certificate is overdue.
func (s *Sampler) queryRecentHeights(c *connection) {
	s.queryHeights(c, slices.DeleteFunc(slices.Collect(maps.Keys(s.openHeights)), func(height uint64) bool {
		isOverdue := s.openHeights[height].queryCount >= overdueQueryCount && !s.hasBlockAwaitingSamples(height)
		return height+maxActiveHeightCount < s.head && !isOverdue
	}))
}

// queryHeights sends one query for each run of consecutive heights, newest first.
func (s *Sampler) queryHeights(c *connection, heights []uint64) {
	slices.Sort(heights)
	for end := len(heights); end > 0; {
		start := end - 1
		for start > 0 && heights[start-1]+1 == heights[start] && end-start < onion.SpanLength {
			start--
		}
		s.sendMessage(c, &lightproto.GetHeaders{Heights: onion.HeightRange{First: heights[start], Last: heights[end-1]}})
		end = start
	}
}

// findDecidedHeight returns the end of the run of rejected heights that follows the head, or the head. The next block is expected after it.
func (s *Sampler) findDecidedHeight() uint64 {
	height := s.head
	for height < s.head+header.HeightWindow && slices.ContainsFunc(s.blocksByHeight[height+1], func(b *block) bool { return b.status == StatusRejected }) {
		height++
	}
	return height
}
