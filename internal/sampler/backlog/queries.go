package backlog

import (
	"cmp"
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

const (
	// maxUnusedQueryCount bounds the unused heights for which the node asks per maxQueryDelay.
	maxUnusedQueryCount = 16
	// maxAttachedQueryCount more queries keep one write within a relay's quota, beyond which it would delay circuits and fraud proofs.
	maxAttachedQueryCount = 32
	// maxQueryDelay and the wait for the next keepalive add up to step.RepairDelay.
	maxQueryDelay = step.RepairDelay - connections.PollInterval
	// entryQueryTimeout is how long a query to the entry occupies the window of a catch-up.
	entryQueryTimeout = 3 * step.RetryInterval
)

// query is the schedule on which the node asks for a header that it lacks.
type query struct {
	queryAt    time.Time
	queryCount int
	// unusedReporters holds the indices of the relays that have reported the height unused.
	unusedReporters []int
}

// openHeight is a followed height without a final verdict. Only its first query to the entry has a write of its own.
// The others travel with keepalives, so a withheld block does not raise the node's rate of writes.
type openHeight struct {
	query
	// needsEntryQuery is set until the entry is asked, unless it would announce a block at the height by itself.
	needsEntryQuery bool
	entryQueriedAt  time.Time
	// askedRelays are asked again only from queryAt on.
	askedRelays []int
}

func (t *Tracker) recordQuery(open *openHeight, c *connections.Connection) {
	open.queryAt = t.Now.Add(step.ComputeBackoff(step.RetryInterval, maxQueryDelay, open.queryCount))
	open.queryCount++
	open.askedRelays = append(step.RemoveElement(open.askedRelays, c.RelayIndex), c.RelayIndex)
}

// queryOpenHeights asks the entry for the certified headers that the node lacks, and closes the heights that need no
// further query. The entry is asked even about a rejected height, because another header may have been certified there.
func (t *Tracker) queryOpenHeights() {
	t.openQueuedHeights(len(t.queued) > step.Lookahead || slices.ContainsFunc(t.queued, t.blocks.IsOldHeight))
	var due []uint64
	for height, open := range t.openHeights {
		switch {
		case t.isSampling(height):
		case open.needsEntryQuery:
			open.needsEntryQuery, open.entryQueriedAt, due = false, t.Now, append(due, height)
			t.recordQuery(open, t.connections.Entry())
		case t.blocks.GetHeightStatus(height) == verdict.StatusRejected:
			delete(t.openHeights, height)
		case t.isReportedUnusedByAll(&open.query):
			t.unusedHeights[height] = true
			delete(t.openHeights, height)
		case t.HasPassed(open.queryAt.Add(connections.PollInterval)): // The network is idle, so keepalives are rare.
			t.connections.PollNextStandby()
		}
	}
	t.queryHeights(t.connections.Entry(), due...)
}

// AttachQueries adds the queries that are due to the writes of this step. It must follow the keepalives.
func (t *Tracker) AttachQueries() {
	for _, c := range t.connections.List() {
		if !c.IsWriting() {
			continue
		}
		due := t.selectDueHeights(c)
		for _, height := range due {
			t.recordQuery(t.openHeights[height], c)
		}
		t.queryHeights(c, append(due, t.takeUnusedHeights()...)...)
	}
}

// selectDueHeights prefers the heights for which the node has asked least, so that old withheld blocks do not delay the query for a new one.
func (t *Tracker) selectDueHeights(c *connections.Connection) (due []uint64) {
	for height, open := range t.openHeights {
		if (t.HasPassed(open.queryAt) || !slices.Contains(open.askedRelays, c.RelayIndex)) && t.LacksDecidedHeader(height) {
			due = append(due, height)
		}
	}
	slices.SortFunc(due, func(a, b uint64) int {
		return cmp.Or(t.openHeights[a].queryCount-t.openHeights[b].queryCount, cmp.Compare(b, a))
	})
	due = due[:min(len(due), MaxActiveHeightCount)]
	for len(lightproto.SplitIntoRanges(slices.Sorted(slices.Values(due)))) > maxAttachedQueryCount {
		due = due[:max(len(due)/2, maxAttachedQueryCount)]
	}
	return due
}

// takeUnusedHeights returns, once per maxQueryDelay, the newest unused heights whose certificate the entry would not announce.
// The others wait for the next rebalance.
func (t *Tracker) takeUnusedHeights() []uint64 {
	if len(t.unusedHeights) == 0 || !t.HasPassed(t.unusedQueryAt) {
		return nil
	}
	t.unusedQueryAt = t.Now.Add(maxQueryDelay)
	heights := slices.DeleteFunc(slices.Sorted(maps.Keys(t.unusedHeights)), func(height uint64) bool {
		return !t.isUnused(height) || t.openHeights[height] != nil || height+header.HeightWindow >= t.blocks.Head()
	})
	return heights[max(0, len(heights)-maxUnusedQueryCount):]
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
