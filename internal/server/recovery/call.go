package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// checkTimeout bounds a relay's own attempt to get the block.
	checkTimeout = 3 * time.Second
	// minCheckDuration lets the call reach every exit before an entry passes it on.
	minCheckDuration = 300 * time.Millisecond
	// tickInterval is the period at which an open call may release cells.
	tickInterval = 500 * time.Millisecond
	// leaseDuration is how long after a caller's last request light nodes are still asked.
	leaseDuration = 3 * time.Second
	// callLifetime is how long after that request the cells are kept for the next collector.
	callLifetime = 20 * time.Second
	// deliveryDuration is the usual time from the first release to the arrival of the rebuilt block.
	deliveryDuration = 3 * time.Second
	// evictionAge is how long a call without a new cell keeps its slot against a new call.
	evictionAge = emptyTimeout

	// A storage node's new calls are rate limited. A call for a certified block that few servers
	// hold costs the relay a download, and the caller falseCallPenalty more calls.
	callsPerSecond   = 4
	callBurst        = 64
	falseCallPenalty = 16
)

// maxCallCounts is the number of calls that a relay holds, by header class. It exceeds maxSlotCount, because
// nodes that leave jobs waiting, and learn headers in different orders, select different ones.
var maxCallCounts = [recoveredClassCount]int{classCertified: maxFinalSlotCount, classOffered: maxFinalSlotCount}

// call is a relay's state for one header. Pool.lock guards the fields from status on.
type call struct {
	header      header.Header
	block       onion.CalledBlock
	class       headerClass
	callerIndex int  // the storage node that created the call
	wasVerified bool // by this relay, before the call
	createdAt   time.Time

	status       CallStatus
	cells        *cellPool // nil once closed or evicted
	requestTime  time.Time // of the last request from any storage node
	progressTime time.Time // of the last status change or new cell
	gatherTime   time.Time // of the last tick at which cells awaited the first release
	// The first release sets releaseTime and deliveryTime. Before the latter the block is not overdue, so nothing is repeated.
	releaseTime, deliveryTime time.Time
	// cancelRebuild is set from the first release on.
	cancelRebuild context.CancelFunc
}

func (c *call) isLeased() bool { return time.Since(c.requestTime) < leaseDuration }

func (c *call) isEvictable() bool {
	return c.status == CallClosed || c.status == CallOpen && time.Since(c.progressTime) >= evictionAge
}

// closeCall requires p.lock.
func (p *Pool) closeCall(entry *call) {
	if entry.cells != nil {
		p.pooledBytes.Release(entry.cells.countBytes())
	}
	if entry.cancelRebuild != nil {
		entry.cancelRebuild()
	}
	entry.status, entry.cells = CallClosed, nil
}

func (p *Pool) handleCall(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	if from.Role != roster.RoleStorage && from.Role != roster.RoleRelay {
		return nil, fmt.Errorf("recovery call from %s, which is not a storage node or a relay", from)
	}
	request, err := DecodeCallRequest(payload)
	if err != nil {
		return nil, err
	}
	if from.Role == roster.RoleRelay {
		return p.readCall(request).Encode(), nil
	}
	record, err := p.findRecord(request.Header)
	if err != nil {
		return nil, err
	}
	return p.renewCall(from.Index, record, request.Cursor).Encode(), nil
}

// findRecord subjects an unknown header to the ledger's signature and flood checks.
func (p *Pool) findRecord(blockHeader header.Header) (ledger.Record, error) {
	if record, found := p.replica.Ledger().Get(blockHeader.Hash()); found {
		return record, nil
	}
	return ledger.Record{Header: blockHeader}, p.replica.OfferLostHeader(blockHeader)
}

func (p *Pool) renewCall(callerIndex int, record ledger.Record, cursor Cursor) CallReply {
	p.lock.Lock()
	defer p.lock.Unlock()
	entry := p.calls[record.Header.Hash()]
	if entry == nil {
		if entry = p.admitCall(callerIndex, record); entry == nil {
			p.runtime.CountDrop("recovery_call_refused")
			return CallReply{Status: CallBusy, Next: cursor}
		}
	}
	entry.requestTime = time.Now()
	return entry.readReply(cursor)
}

// readReply requires Pool.lock.
func (c *call) readReply(cursor Cursor) CallReply {
	reply := CallReply{Status: c.status, Next: cursor}
	if c.status == CallOpen {
		reply.Cells, reply.Next = c.cells.readBatch(cursor)
		if c.cells.isGathering() {
			reply.Status = CallGathering
		}
	}
	return reply
}

// admitCall creates a call, or returns nil if a limit forbids it. It requires p.lock.
func (p *Pool) admitCall(callerIndex int, record ledger.Record) *call {
	class := classifyHeader(p.replica, record)
	if class == classUncertified {
		return nil
	}
	evicted, hasSlot := p.findSlot(class)
	if !hasSlot || len(p.newCalls) == cap(p.newCalls) || !p.callerLimits[callerIndex].Allow() {
		return nil
	}
	if evicted != nil {
		p.runtime.CountDrop("recovery_call_evicted")
		p.removeCall(evicted)
	}
	entry := &call{
		header:      record.Header,
		block:       onion.NewCalledBlock(record.Header),
		class:       class,
		callerIndex: callerIndex,
		wasVerified: record.Verified,
		createdAt:   time.Now(),
		status:      CallChecking,
		cells:       newCellPool(record.Header.Commitment.Geometry(), len(p.runtime.Network.Relays)),
	}
	p.calls[record.Header.Hash()] = entry
	p.limitHeldCells(entry)
	p.newCalls <- entry
	return entry
}

// findSlot reports whether class can take a call, and which call, if any, must be evicted for it.
func (p *Pool) findSlot(class headerClass) (evicted *call, hasSlot bool) {
	callCount := 0
	for _, entry := range p.calls {
		if entry.class != class {
			continue
		}
		callCount++
		if entry.isEvictable() && (evicted == nil || entry.status == CallClosed) {
			evicted = entry
		}
	}
	if callCount < maxCallCounts[class] {
		return nil, true
	}
	return evicted, evicted != nil
}

// removeCall requires p.lock. The call's goroutine ends at its next step.
func (p *Pool) removeCall(entry *call) {
	p.closeCall(entry)
	if hash := entry.header.Hash(); p.calls[hash] == entry {
		delete(p.calls, hash)
	}
}

// runCall drives one call from its check to its removal.
func (p *Pool) runCall(ctx context.Context, entry *call) {
	var rebuilds sync.WaitGroup
	defer rebuilds.Wait()
	p.checkCall(ctx, entry)
	for ctx.Err() == nil {
		scattered, shouldAnnounce, isRemoved := p.advanceCall(entry)
		if isRemoved {
			return
		}
		p.startRebuild(ctx, entry, &rebuilds)
		for _, batch := range scattered {
			p.scatterCells(entry.block.HeaderHash, batch)
		}
		if shouldAnnounce {
			p.onCall(entry.header)
		}
		timing.Sleep(ctx, tickInterval)
	}
}

// checkCall opens the call only if the block is lost and this relay cannot get it, so that a
// malicious storage node cannot make light nodes reveal cells of available blocks.
func (p *Pool) checkCall(ctx context.Context, entry *call) {
	earliestOpenTime := time.Now().Add(minCheckDuration)
	err := errNotLost
	if isBlockLost(ctx, p.runtime, p.replica, entry.block.HeaderHash) {
		err = p.fetchClaimedBlock(ctx, entry)
	}
	if err == nil && entry.class == classCertified {
		p.callerLimits[entry.callerIndex].ReserveN(time.Now(), falseCallPenalty)
	}
	isMissing := errors.Is(err, retrieval.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
	if isMissing && entry.class == classOffered {
		p.replica.ExemptRecoveredBlock(entry.header)
	}
	timing.Sleep(ctx, time.Until(earliestOpenTime))
	p.lock.Lock()
	defer p.lock.Unlock()
	entry.status, entry.progressTime = CallOpen, time.Now()
	if !isMissing {
		p.closeCall(entry)
	}
}

// fetchClaimedBlock asks all servers at once whether a fetch can succeed. Fetches take turns and probe in several
// rounds, so the calls of a wave would open one after another, and light nodes would upload for each part of it.
func (p *Pool) fetchClaimedBlock(ctx context.Context, entry *call) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if hash := entry.block.HeaderHash; p.replica.UseSquare(hash, func(*square.Square) {}) || areShardsClaimed(ctx, p.runtime, hash) {
		return p.fetchBlock(ctx, entry)
	}
	return retrieval.ErrUnavailable
}

func (p *Pool) fetchBlock(ctx context.Context, entry *call) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	p.replica.ResetFetchBackoff(entry.block.HeaderHash)
	return p.replica.FetchBlock(ctx, entry.header)
}

// advanceCall releases pending cells, closes the call once its block or fraud
// proof has arrived, and removes it when it has expired. A closed call expires
// even while requests continue, so that the next request checks again.
func (p *Pool) advanceCall(entry *call) (scattered []scatterBatch, shouldAnnounce, isRemoved bool) {
	hash, relayCount := entry.block.HeaderHash, len(p.listConnectedRelays())
	p.lock.Lock()
	isOpen := entry.status == CallOpen
	p.lock.Unlock()
	isSettled := isOpen && p.isSettled(entry)

	p.lock.Lock()
	defer p.lock.Unlock()
	if isSettled {
		p.closeCall(entry)
		entry.progressTime = time.Now()
		p.postponeDeliveries(entry)
	}
	if entry.status == CallOpen && time.Since(entry.requestTime) < callLifetime {
		return p.advanceCells(entry, relayCount), entry.isLeased(), false
	}
	if entry.status == CallOpen || time.Since(entry.progressTime) >= leaseDuration {
		p.removeCall(entry)
	}
	return nil, false, p.calls[hash] != entry
}

// advanceCells requires p.lock.
func (p *Pool) advanceCells(entry *call, relayCount int) (scattered []scatterBatch) {
	now := time.Now()
	isDelivering := now.Before(entry.deliveryTime)
	if isDelivering || entry.cells.isGathering() {
		entry.gatherTime = now
	}
	if p.limitHeldCells(entry); !isDelivering {
		scattered = entry.cells.advance(relayCount, int(p.backlogCount.Load()))
	}
	if entry.deliveryTime.IsZero() && len(entry.cells.batches) > 0 {
		totalLength := collectedRatio * entry.header.Commitment.BlockLength
		for _, other := range p.calls {
			if other.status == CallOpen && other.class <= entry.class && other.header.Height < entry.header.Height {
				totalLength += other.header.Commitment.BlockLength
			}
		}
		entry.releaseTime, entry.deliveryTime = now, now.Add(getDispersalDuration(totalLength).Truncate(tickInterval))
	}
	return scattered
}

// postponeDeliveries follows the arrival of the block of delivered, which shows that the dispersal of its wave is only slower than dispersalRate.
// A call that began after another's release does not postpone that, so no series of recoveries can. It requires p.lock.
func (p *Pool) postponeDeliveries(delivered *call) {
	deliveryTime := time.Now().Add(getDispersalDuration(maxSlowdown * delivered.header.Commitment.BlockLength).Truncate(tickInterval))
	for _, other := range p.calls {
		if delivered.createdAt.Before(other.releaseTime) && other.deliveryTime.Before(deliveryTime) {
			other.deliveryTime = deliveryTime
		}
	}
}

// limitHeldCells gives entry its part of the exits' memory, so that a surplus of light nodes leaves room for scattered cells. It requires p.lock.
func (p *Pool) limitHeldCells(entry *call) {
	totalSize := 0
	for _, other := range p.calls {
		if other.cells != nil && other.class == entry.class {
			totalSize += getProvenSquareSize(other.header.Commitment.Geometry())
		}
	}
	width := float64(entry.header.Commitment.Geometry().Width())
	entry.cells.hold.maxKeptCount = int(heldFraction * float64(p.pooledBytes.GetLimit()) / float64(totalSize) * width * width)
}

// isSettled consults the ledger too, because the cache may drop one of many rebuilt blocks within a tick.
func (p *Pool) isSettled(entry *call) bool {
	hash := entry.block.HeaderHash
	record, _ := p.replica.Ledger().Get(hash)
	return record.Verified && !entry.wasVerified || !NeedsBlock(p.replica, hash) || p.replica.UseSquare(hash, func(*square.Square) {})
}
