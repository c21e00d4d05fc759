package sampler

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// maxUnusedQueryCount bounds the unused heights for which the node asks per repairDelay.
const maxUnusedQueryCount = 16

// query is the schedule on which the node asks for a header that it lacks.
type query struct {
	queryAt    time.Time
	queryCount int
	// unusedReporters holds the indices of the relays that have reported the height unused.
	unusedReporters []int
}

// advanceQuery returns the connection to ask now: twice the entry, which may hide a header, and then each in turn.
func (s *Sampler) advanceQuery(q *query) *connection {
	q.queryAt = s.now.Add(computeBackoff(retryInterval, repairDelay, q.queryCount))
	q.queryCount++
	if c := s.connections[q.queryCount%len(s.connections)]; q.queryCount > 2 && c.isOpen() {
		return c
	}
	return s.entry.connection
}

// queryOpenHeights asks for the certified headers that the node lacks. A rejected height gets one query, because
// another header may have been certified there. Once every connection has been asked about any other height,
// it is unused, or it waits behind the rest of the backlog for its next queries.
func (s *Sampler) queryOpenHeights() {
	if len(s.backlog) > lookahead || slices.ContainsFunc(s.backlog, s.isOldHeight) {
		s.openBacklog(s.now)
	} else {
		s.openBacklog(s.now.Add(retryInterval)) // The entry is about to announce blocks that were certified out of order.
	}
	s.queryUnusedHeights()
	if len(s.openHeights) == 0 {
		return
	}
	due := map[*connection][]uint64{}
	var unanswered []uint64
	for height, open := range s.openHeights {
		switch {
		case !s.hasPassed(open.queryAt) || s.hasBlockAwaitingSamples(height):
		case open.queryCount > 0 && s.getHeightStatus(height) == StatusRejected:
			delete(s.openHeights, height)
		case open.queryCount < 2+s.targetCount:
			c := s.advanceQuery(open)
			due[c] = append(due[c], height)
		case s.isReportedUnusedByAll(open):
			delete(s.openHeights, height)
			s.unusedHeights[height] = true
		default:
			delete(s.openHeights, height)
			unanswered = append(unanswered, height)
		}
	}
	slices.Sort(unanswered)
	s.backlog = slices.Insert(s.backlog, 0, unanswered...)
	for _, c := range s.connections {
		s.queryHeights(c, due[c])
	}
}

// queryUnusedHeights asks the entry about the newest unused heights whose certificate it would not announce.
// The others wait for the next rebalance.
func (s *Sampler) queryUnusedHeights() {
	if len(s.unusedHeights) == 0 || !s.hasPassed(s.unusedQueryAt) {
		return
	}
	s.unusedQueryAt = s.now.Add(repairDelay)
	heights := slices.DeleteFunc(slices.Sorted(maps.Keys(s.unusedHeights)), func(height uint64) bool {
		return !s.isUnused(height) || s.openHeights[height] != nil || height+header.HeightWindow >= s.head
	})
	s.queryHeights(s.entry.connection, heights[max(0, len(heights)-maxUnusedQueryCount):])
}

// queryHeights sends one query for each run of consecutive heights, newest first.
func (s *Sampler) queryHeights(c *connection, heights []uint64) {
	c.proofs.exemptions.addNotices(s.now, noticesPerQueriedHeight*len(heights))
	slices.Sort(heights)
	for _, run := range lightproto.SplitIntoRanges(heights) {
		s.sendMessage(c, &lightproto.GetHeaders{Heights: run})
	}
}

func (s *Sampler) handleUnusedHeights(c *connection, heights onion.HeightRange) {
	s.recordAbsentHeights(c, heights)
	for height := heights.First; height <= heights.Last; height++ {
		if open := s.openHeights[height]; open != nil && !slices.Contains(open.unusedReporters, c.relayIndex) {
			open.unusedReporters = append(open.unusedReporters, c.relayIndex)
		}
	}
}

// isReportedUnusedByAll requires a full table of connections, which includes an honest relay.
// Former connections do not count, because colluders could leave one after another.
func (s *Sampler) isReportedUnusedByAll(q *query) bool {
	return countElements(s.connections, func(c *connection) bool { return slices.Contains(q.unusedReporters, c.relayIndex) }) >= s.targetCount
}

func (s *Sampler) isUnused(height uint64) bool {
	return s.unusedHeights[height] && !slices.ContainsFunc(s.blocksByHeight[height], (*block).isDecidedOrSampling)
}
