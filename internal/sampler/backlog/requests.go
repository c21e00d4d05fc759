package backlog

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// RequestLifetime is how long a request stays in force. A caller that still waits repeats it sooner.
	RequestLifetime = time.Minute
	// QueryRate, per second, keeps the queries for requested blocks below half of a relay's quota for one
	// connection. Beyond that quota the entry would also delay the circuits for new blocks.
	QueryRate, queryBurst = 5, 16
)

// requestTable holds the blocks that the user has asked for.
type requestTable struct {
	// isOnDemand makes the node sample only those blocks, and hold no connection without one.
	isOnDemand bool
	requests   []*request
	// connectedUntil lets requests that follow each other share their connections.
	connectedUntil time.Time
	// idleConnectionCount connections remain after that.
	idleConnectionCount int
	queryQuota          *rate.Limiter // nil before the first request.
	// prunedRequests are the heights whose latest request found them pruned. They outlive the connections, because an on-demand node answers
	// a repeated request before it has reconnected. They affect only a verdict's reason.
	prunedRequests []uint64
}

// request names a height, or a header if height is 0.
type request struct {
	query
	slot
	height    uint64
	hash      header.Hash
	expiresAt time.Time
}

// SetOnDemand selects whether the node samples only requested blocks.
func (t *Tracker) SetOnDemand(isOnDemand bool) {
	isSkipImplicit := isOnDemand && !t.isSkipPending()
	t.isOnDemand = isOnDemand
	t.Skip()
	t.isSkipImplicit = isSkipImplicit
}

// IsOnDemand implements verdict.Scope.
func (t *Tracker) IsOnDemand() bool { return t.isOnDemand }

// HasRequests reports whether any request is in force.
func (t *Tracker) HasRequests() bool { return len(t.requests) > 0 }

// IsIdle reports whether the node needs no connection, because it samples on demand and has no recent request.
func (t *Tracker) IsIdle() bool { return t.getConnectionLimit() == 0 }

func (t *Tracker) getConnectionLimit() int {
	if t.isOnDemand && t.HasPassed(t.connectedUntil) {
		return t.idleConnectionCount
	}
	return connections.MaxCount
}

// AddRequest makes the node sample height, or the header with hash if height is 0.
func (t *Tracker) AddRequest(height uint64, hash header.Hash) {
	if t.queryQuota == nil {
		t.queryQuota = rate.NewLimiter(QueryRate, queryBurst)
	}
	if len(t.requests)+len(t.queued) == 0 {
		t.entry.discardGrowth()
	}
	expiresAt := t.Now.Add(RequestLifetime)
	if index := slices.IndexFunc(t.requests, func(r *request) bool { return r.height == height && r.hash == hash }); index >= 0 {
		t.requests[index].expiresAt = expiresAt
	} else {
		t.requests = step.AppendBounded(t.requests, &request{height: height, hash: hash, expiresAt: expiresAt}, verdict.MaxRequestCount)
	}
}

// IsRequested implements verdict.Scope.
func (t *Tracker) IsRequested(height uint64, hash header.Hash) bool {
	return t.IsHeightRequested(height) || slices.ContainsFunc(t.requests, func(r *request) bool { return r.height == 0 && r.hash == hash })
}

// IsHeightRequested reports whether a request names height.
func (t *Tracker) IsHeightRequested(height uint64) bool {
	return slices.ContainsFunc(t.requests, func(r *request) bool { return r.height == height })
}

// BeginStep ends the requests that are decided, pruned or expired, and reports whether the node needs its connections.
func (t *Tracker) BeginStep() (shouldConnect bool) {
	t.requests = slices.DeleteFunc(t.requests, func(r *request) bool {
		t.updatePrunedRequest(r.height)
		b := t.blocks.Find(r.hash)
		isDecided := t.blocks.GetHeightStatus(r.height) != verdict.StatusUnknown || b != nil && b.Status() != verdict.StatusUnknown
		return isDecided || t.HasPassed(r.expiresAt) || t.blocks.IsHeightPruned(r.height)
	})
	if len(t.requests) > 0 {
		t.connectedUntil = t.Now.Add(step.RepairDelay)
	}
	if !t.IsIdle() && t.followedSince.IsZero() {
		t.followedSince = t.Now
	}
	if !t.IsIdle() {
		t.connections.SetLimit(t.getConnectionLimit())
	}
	return !t.IsIdle()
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

// queryRequests sends the queries that are due, the longest overdue first, while the quota lasts.
func (t *Tracker) queryRequests() {
	due := slices.DeleteFunc(slices.Clone(t.requests), func(r *request) bool {
		isSampling := t.isSamplingRequest(r) && !t.blocks.MayBeRenewed(t.getRequestedHeight(r))
		return isSampling || r.height > t.blocks.Head()+header.HeightWindow || !t.HasPassed(r.queryAt)
	})
	if len(due) == 0 {
		return
	}
	slices.SortStableFunc(due, func(a, b *request) int { return a.queryAt.Compare(b.queryAt) })
	entry, freeSlotCount, isWindowFull := t.connections.Entry(), t.countFreeSlots(), false
	for _, r := range due {
		needsSlot := t.isOldRequest(r) && !t.isQueryInFlight(r)
		if needsSlot && freeSlotCount <= 0 {
			isWindowFull = true
			continue
		}
		if !t.queryQuota.AllowN(t.Now, 1) {
			return
		}
		if needsSlot {
			r.slot, freeSlotCount = slot{queriedAt: t.Now}, freeSlotCount-1
		}
		if c, height := t.advanceQuery(&r.query), t.getRequestedHeight(r); r.height == 0 && !t.blocks.MayBeRenewed(height) {
			t.connections.SendMessage(c, &lightproto.GetRecord{HeaderHash: r.hash})
		} else {
			t.queryHeights(c, height)
		}
		// A relay does not answer a query for a block that it lacks, and sends an on-demand node nothing else.
		if t.isOnDemand && t.HasPassed(entry.StatusAt.Add(step.AnswerTimeout)) {
			t.connections.PollOnce(entry)
		}
	}
	if isWindowFull {
		t.waitForSlot()
	}
}

func (t *Tracker) isSamplingRequest(r *request) bool {
	b := t.blocks.Find(r.hash)
	return t.isSampling(r.height) || (b != nil && b.IsAwaitingSamples())
}

// getRequestedHeight returns 0 for the hash of an unknown header.
func (t *Tracker) getRequestedHeight(r *request) uint64 {
	if b := t.blocks.Find(r.hash); r.height == 0 && b != nil {
		return b.Height
	}
	return r.height
}

// recordAbsentHeights counts reporter's claim that it has no block at heights. The first claim about a requested
// height that may be renewed makes the node ask its other relays, and a majority of claims ends the doubt.
func (t *Tracker) recordAbsentHeights(reporter *connections.Connection, heights onion.HeightRange) {
	for _, r := range t.requests {
		height := t.getRequestedHeight(r)
		if !heights.Contains(height) || !t.blocks.MayBeRenewed(height) || slices.Contains(r.unusedReporters, reporter.RelayIndex) {
			continue
		}
		if r.unusedReporters = append(r.unusedReporters, reporter.RelayIndex); 2*len(r.unusedReporters) > t.connections.TargetCount {
			t.blocks.RecordAbsentHeight(height)
			continue
		}
		for _, c := range t.connections.List() {
			if len(r.unusedReporters) == 1 && c != reporter && c.IsOpen() {
				t.queryHeights(c, height)
			}
		}
	}
}

// updatePrunedRequest replaces the record for the requested height with the current reports, if there are enough of them.
func (t *Tracker) updatePrunedRequest(height uint64) {
	if height == 0 || !t.hasConnectionMajority() {
		return
	}
	t.prunedRequests = slices.DeleteFunc(t.prunedRequests, func(other uint64) bool { return other == height })
	if t.isOnDemand && t.blocks.IsHeightPruned(height) {
		t.prunedRequests = step.AppendBounded(t.prunedRequests, height, verdict.MaxRequestCount)
	}
}

func (t *Tracker) hasConnectionMajority() bool {
	return 2*t.connections.CountOpen() > t.connections.TargetCount
}

// IsReportedPruned is IsHeightPruned of the blocks, or its latest result for a request while too few connections are open to repeat it.
func (t *Tracker) IsReportedPruned(height uint64) bool {
	return t.blocks.IsHeightPruned(height) || slices.Contains(t.prunedRequests, height) && !t.hasConnectionMajority()
}
