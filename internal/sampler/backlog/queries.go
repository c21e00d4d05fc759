package backlog

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// maxUnusedQueryCount bounds the unused heights for which the node asks per step.RepairDelay.
const maxUnusedQueryCount = 16

// query is the schedule on which the node asks for a header that it lacks.
type query struct {
	queryAt    time.Time
	queryCount int
	// unusedReporters holds the indices of the relays that have reported the height unused.
	unusedReporters []int
}

// advanceQuery returns the connection to ask now: twice the entry, which may hide a header, and then each in turn.
func (t *Tracker) advanceQuery(q *query) *connections.Connection {
	q.queryAt = t.Now.Add(step.ComputeBackoff(step.RetryInterval, step.RepairDelay, q.queryCount))
	q.queryCount++
	if all := t.connections.List(); q.queryCount > 2 && all[q.queryCount%len(all)].IsOpen() {
		return all[q.queryCount%len(all)]
	}
	return t.connections.Entry()
}

// queryOpenHeights asks for the certified headers that the node lacks. A rejected height gets one query, because
// another header may have been certified there. Once every connection has been asked about any other height,
// it is unused, or it waits behind the rest of the backlog for its next queries.
func (t *Tracker) queryOpenHeights() {
	if len(t.queued) > step.Lookahead || slices.ContainsFunc(t.queued, t.blocks.IsOldHeight) {
		t.openQueuedHeights(t.Now)
	} else {
		t.openQueuedHeights(t.Now.Add(step.RetryInterval)) // The entry is about to announce blocks that were certified out of order.
	}
	t.queryUnusedHeights()
	due := map[*connections.Connection][]uint64{}
	var unanswered []uint64
	for height, open := range t.openHeights {
		switch {
		case !t.HasPassed(open.queryAt) || t.isSampling(height):
			continue
		case open.queryCount > 0 && t.blocks.GetHeightStatus(height) == verdict.StatusRejected:
		case open.queryCount < 2+t.connections.TargetCount:
			c := t.advanceQuery(open)
			due[c] = append(due[c], height)
			continue
		case t.isReportedUnusedByAll(open):
			t.unusedHeights[height] = true
		default:
			unanswered = append(unanswered, height)
		}
		delete(t.openHeights, height)
	}
	slices.Sort(unanswered)
	t.queued = slices.Insert(t.queued, 0, unanswered...)
	for _, c := range t.connections.List() {
		t.queryHeights(c, due[c]...)
	}
}

// queryUnusedHeights asks the entry about the newest unused heights whose certificate it would not announce.
// The others wait for the next rebalance.
func (t *Tracker) queryUnusedHeights() {
	if len(t.unusedHeights) == 0 || !t.HasPassed(t.unusedQueryAt) {
		return
	}
	t.unusedQueryAt = t.Now.Add(step.RepairDelay)
	heights := slices.DeleteFunc(slices.Sorted(maps.Keys(t.unusedHeights)), func(height uint64) bool {
		return !t.isUnused(height) || t.openHeights[height] != nil || height+header.HeightWindow >= t.blocks.Head()
	})
	t.queryHeights(t.connections.Entry(), heights[max(0, len(heights)-maxUnusedQueryCount):]...)
}

// queryHeights sends one query for each run of consecutive heights, newest first.
func (t *Tracker) queryHeights(c *connections.Connection, heights ...uint64) {
	slices.Sort(heights)
	for _, run := range lightproto.SplitIntoRanges(heights) {
		t.connections.SendMessage(c, &lightproto.GetHeaders{Heights: run})
	}
}

// HandleUnusedHeights counts the claim of c that heights have no certified block.
func (t *Tracker) HandleUnusedHeights(c *connections.Connection, heights onion.HeightRange) {
	t.recordAbsentHeights(c, heights)
	for height := heights.First; height <= heights.Last; height++ {
		if open := t.openHeights[height]; open != nil && !slices.Contains(open.unusedReporters, c.RelayIndex) {
			open.unusedReporters = append(open.unusedReporters, c.RelayIndex)
		}
	}
}

// isReportedUnusedByAll requires a full table of connections, which includes an honest relay.
// Former connections do not count, because colluders could leave one after another.
func (t *Tracker) isReportedUnusedByAll(q *query) bool {
	hasReported := func(c *connections.Connection) bool { return slices.Contains(q.unusedReporters, c.RelayIndex) }
	return step.CountElements(t.connections.List(), hasReported) >= t.connections.TargetCount
}

func (t *Tracker) isUnused(height uint64) bool {
	return t.unusedHeights[height] && !t.blocks.HasBlock(height, (*verdict.Block).IsDecidedOrSampling)
}
