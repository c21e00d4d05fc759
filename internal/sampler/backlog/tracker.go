// Package backlog tracks the heights for which a light node owes a verdict: those that it follows, and those that its user requests.
// It asks relays for the headers that the node lacks, paces a catch-up, and prunes expired blocks.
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
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// maxBacklog is the number of missed heights that a node catches up on: 24 h of 4 s blocks, which relays cache.
	maxBacklog = 21600
	// MaxActiveHeightCount bounds the heights that are sampled at once during catch-up.
	MaxActiveHeightCount = 4 * onion.SpanLength
)

// Tracker holds the heights up to the head that have no final verdict. It is the verdict.Scope of the node.
type Tracker struct {
	*step.Environment
	store       *store.Store
	connections *connections.Table
	blocks      *verdict.Table
	failover    *failover.Manager

	firstHeight, availableThrough uint64
	// queued holds the heights that wait to be opened. The last one is next.
	queued      []uint64
	openHeights map[uint64]*openHeight
	// unusedHeights holds the heights that all connections have reported unused. They may still be certified.
	unusedHeights map[uint64]bool
	unusedQueryAt time.Time
	// catchUpAt is when the node last became connected, or got a verdict on an old block after that.
	catchUpAt time.Time
	// lackedHeights holds, by relay, the heights that the node had passed, and that the relay had not reached, at its greeting.
	lackedHeights map[int]onion.HeightRange
	entry         entryState
	startState
	requestTable
	external externalChanges
}

// entryState ends with a subscription.
type entryState struct {
	window
	rollback rollbackSuspicion
	// lostHashes holds the blocks of the entry's latest recovery calls.
	lostHashes []header.Hash
	// missedCount is the number of heights below the head that, by the entry's report, were certified since followedSince.
	missedCount uint64
	// hasUnconfirmedSkip is set from Skip until the entry is heard again. The head of a dead one is stale.
	hasUnconfirmedSkip bool
}

// New returns a Tracker that follows no height yet.
func New(environment *step.Environment, stored *store.Store, table *connections.Table, blocks *verdict.Table, manager *failover.Manager) *Tracker {
	return &Tracker{
		Environment: environment, store: stored, connections: table, blocks: blocks, failover: manager,
		openHeights: map[uint64]*openHeight{}, unusedHeights: map[uint64]bool{}, lackedHeights: map[int]onion.HeightRange{},
	}
}

// FirstHeight implements verdict.Scope.
func (t *Tracker) FirstHeight() uint64 { return t.firstHeight }

// IsFollowed implements verdict.Scope.
func (t *Tracker) IsFollowed(height uint64) bool {
	return !t.isOnDemand && !t.shouldSkip && height >= t.firstHeight
}

// Advance sends the queries that are due.
func (t *Tracker) Advance() {
	t.queryStandbyAges()
	if !t.connections.HasEntry() {
		return
	}
	if t.entry.hasUnconfirmedSkip {
		t.connections.PollOnce(t.connections.Entry())
	}
	t.queryOpenHeights()
	t.queryRequests()
}

// ScheduleTicks registers the tracker's deadlines.
func (t *Tracker) ScheduleTicks() {
	if len(t.blocks.Pending())+len(t.queued)+len(t.openHeights)+len(t.requests) > 0 {
		t.ScheduleTick(t.Now.Add(step.RetryInterval), t.entry.requestRetryAt)
	}
}

// HandleData precedes the processing of a link message from c.
func (t *Tracker) HandleData(c *connections.Connection) {
	if !t.catchUpAt.IsZero() && !t.connections.IsConnected() {
		t.catchUpAt = t.Now
	}
	if c != t.connections.Entry() {
		return
	}
	if t.isSkipUnanswered() { // A new subscription repeats the skip.
		t.failover.Leave("it was stalled during a skip of the backlog")
	}
	t.entry.hasUnconfirmedSkip = false
}

// HandleStatus follows a Status from c, which may be its greeting.
func (t *Tracker) HandleStatus(c *connections.Connection, isGreeting bool) {
	if isGreeting {
		t.recordGreeting(c)
	}
	if c == t.connections.Entry() {
		t.confirmRequestQueries()
	}
	t.confirmRollback()
	t.blocks.UpdatePrunedHeights()
	if _, expiredHeight := t.blocks.PrunedHeights(); t.firstHeight > 0 {
		t.raiseFirstHeight(min(expiredHeight, t.blocks.Head()) + 1)
	}
	t.blocks.DecidePending()
}

// HandleLeave follows the end of a subscription.
func (t *Tracker) HandleLeave() {
	t.shouldSkip, t.entry = t.shouldSkip || t.entry.hasUnconfirmedSkip, entryState{}
}

// HandleOffline follows the end of the last connection.
func (t *Tracker) HandleOffline() { t.catchUpAt = time.Time{} }

// RestartQueries asks the entry again about every height that has no verdict.
func (t *Tracker) RestartQueries() {
	for _, r := range t.requests {
		r.query, r.slot = query{}, slot{}
	}
	missedCount, head := t.entry.missedCount, t.blocks.Head()
	if t.entry.missedCount = 0; t.isOnDemand {
		return
	}
	if t.shouldSkip || (t.firstHeight == 0 && t.blocks.EstimateHead() == head) {
		t.startFollowing(missedCount)
	}
	t.shouldSkip, t.catchUpAt, t.queued = false, cmp.Or(t.catchUpAt, t.Now), nil
	maps.DeleteFunc(t.openHeights, func(height uint64, _ *openHeight) bool { return !t.isSampling(height) })
	t.queueHeights(t.availableThrough+1, head)
	t.openQueuedHeights(true)
}

// HandleHead queues the heights that a certified block skips. It precedes the advance of the head to height.
func (t *Tracker) HandleHead(height uint64) {
	if t.firstHeight == 0 && t.connections.HasEntry() && !t.isOnDemand { // The first block of a network that had pruned all others.
		t.raiseFirstHeight(min(height, t.blocks.EstimateHead()+1))
	}
	if _, expiredHeight := t.blocks.PrunedHeights(); t.firstHeight > 0 && t.IsFollowed(height) {
		t.raiseFirstHeight(min(height, expiredHeight+1))
		t.queueHeights(t.blocks.Head()+1, height-1)
	}
}

// LacksDecidedHeader reports whether the node follows height and has neither a certified nor a rejected header for it.
func (t *Tracker) LacksDecidedHeader(height uint64) bool {
	return t.IsFollowed(height) && !t.blocks.HasBlock(height, (*verdict.Block).IsDecidedOrSampling)
}

// FindAnnouncedHeight returns the height up to which the node needs no announcement of a recent block.
func (t *Tracker) FindAnnouncedHeight() uint64 {
	head := t.blocks.Head()
	for height := max(head, lightproto.MaxRecentHeightCount+2) - lightproto.MaxRecentHeightCount; height <= head; height++ {
		if !t.blocks.IsOldHeight(height) && t.LacksDecidedHeader(height) {
			return height - 1
		}
	}
	return head
}

func (t *Tracker) isAvailable(height uint64) bool {
	return t.blocks.HasBlock(height, (*verdict.Block).IsAvailable)
}

func (t *Tracker) isSampling(height uint64) bool {
	return t.blocks.HasBlock(height, (*verdict.Block).IsAwaitingSamples)
}

func (t *Tracker) awaitsVerdict(height uint64) bool {
	return t.blocks.GetHeightStatus(height) == verdict.StatusUnknown && !t.isUnused(height)
}

func (t *Tracker) queueHeights(first, last uint64) {
	if last >= max(t.firstHeight, first)+maxBacklog {
		t.raiseFirstHeight(last + 1 - maxBacklog)
	}
	for height := max(first, t.firstHeight); height <= last; height++ {
		if t.openHeights[height] == nil && !t.isAvailable(height) {
			t.queued = append(t.queued, height)
		}
	}
}

// raiseFirstHeight gives up on the heights below firstHeight.
func (t *Tracker) raiseFirstHeight(firstHeight uint64) {
	if firstHeight <= t.firstHeight {
		return
	}
	t.firstHeight = firstHeight
	t.queued = slices.DeleteFunc(t.queued, func(height uint64) bool { return height < firstHeight })
	maps.DeleteFunc(t.unusedHeights, func(height uint64, _ bool) bool { return height < firstHeight })
	maps.DeleteFunc(t.openHeights, func(height uint64, _ *openHeight) bool { return height < firstHeight })
	t.updateAvailableThrough()
	t.saveProgress()
}

// OpenHeight makes the node ask about a followed height while it has no block to sample there.
// needsEntryQuery is false if the entry would announce such a block without being asked.
func (t *Tracker) OpenHeight(height uint64, needsEntryQuery bool) {
	if t.IsFollowed(height) && t.openHeights[height] == nil && !t.isAvailable(height) {
		t.openHeights[height] = &openHeight{query: query{queryAt: t.Now}, needsEntryQuery: needsEntryQuery}
	}
}

// CloseHeight follows a final verdict at height.
func (t *Tracker) CloseHeight(height uint64) {
	status := t.blocks.GetHeightStatus(height)
	if status != verdict.StatusUnknown {
		if t.openHeights[height] != nil && t.blocks.IsOldHeight(height) {
			t.catchUpAt = t.Now
		}
		delete(t.openHeights, height)
	}
	if status != verdict.StatusAvailable && height >= t.firstHeight && height <= t.availableThrough {
		t.availableThrough = 0
	}
	t.updateAvailableThrough()
}

// IsCaughtUp reports whether every height without a verdict is waiting in a backoff.
func (t *Tracker) IsCaughtUp() bool { return len(t.queued) == 0 && len(t.listActiveHeights()) == 0 }

func (t *Tracker) updateAvailableThrough() {
	for height := max(t.availableThrough+1, t.firstHeight); t.isAvailable(height); height++ {
		t.availableThrough = height
	}
}

// FindAvailableRun returns the first run of available heights. It starts a new run after
// an unused height instead of including it, because a withheld block has no certificate either.
func (t *Tracker) FindAvailableRun() (first, last uint64) {
	first, last = t.firstHeight, t.availableThrough
	for height := max(first, last+1); ; height++ {
		switch {
		case t.isUnused(height):
			first = height + 1
		case t.isAvailable(height):
			last = height
		default:
			return first, last
		}
	}
}

// CountUndecided omits the rejected and unused heights, which the node queries only in case that a block is certified there.
func (t *Tracker) CountUndecided() int {
	count := step.CountElements(t.queued, func(height uint64) bool { return t.openHeights[height] == nil && t.awaitsVerdict(height) })
	return count + step.CountElements(slices.Collect(maps.Keys(t.openHeights)), t.awaitsVerdict)
}
