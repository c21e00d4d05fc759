package recovery

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// Storage nodes could withhold a rebuilt block, and so force further releases, whose few uploaders an entry
// can name. Relays therefore also rebuild a block from the released cells if it does not arrive.
const (
	// rebuilderCount relays rebuild a block, so that one does despite a colluding relay.
	rebuilderCount = 2
	// They start rebuildDelay after the call's deliveryTime, which leaves over half of releaseInterval for the work.
	rebuildDelay = 1500 * time.Millisecond
	// directPushDelay and twice the duration of a dispersal is the time that storage nodes get to forward the block that a relay has rebuilt.
	directPushDelay = 500 * time.Millisecond
	// maxDirectPushSize bounds the bytes that the relay then sends itself, which delay its samples.
	maxDirectPushSize = 128 << 20
	statusTimeout     = 500 * time.Millisecond
)

// statusCursor asks for no cells, but for the cursor after the last batch.
var statusCursor = Cursor{BatchIndex: math.MaxUint32}

// readCall is the reply to another relay, which can neither open nor renew a call.
func (p *Pool) readCall(request CallRequest) CallReply {
	p.lock.Lock()
	defer p.lock.Unlock()
	switch entry := p.calls[request.Header.Hash()]; {
	case entry == nil:
		return CallReply{Status: CallBusy}
	case entry.cells == nil:
		return CallReply{Status: entry.status}
	case request.Cursor == statusCursor:
		return CallReply{Status: entry.status, Next: Cursor{PoolID: entry.cells.id, BatchIndex: uint32(len(entry.cells.batches))}}
	default:
		return entry.readReply(request.Cursor)
	}
}

func (p *Pool) requestBatch(ctx context.Context, relay roster.NodeID, request CallRequest) (CallReply, error) {
	if relay == p.runtime.Self {
		return p.readCall(request), nil
	}
	return sendCallRequest(ctx, p.runtime, relay, request)
}

// requestStatus returns the status of relay's call, or CallBusy if it does not reply, and whether it has released cells.
func (p *Pool) requestStatus(ctx context.Context, relay roster.NodeID, entry *call) (status CallStatus, hasReleased bool) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reply, err := p.requestBatch(ctx, relay, CallRequest{Header: entry.header, Cursor: statusCursor})
	if err != nil {
		return CallBusy, false
	}
	return reply.Status, reply.Next.BatchIndex > 0
}

// inspectRanking reports whether this relay is among the first rebuilderCount of the ranking that have released
// cells, and whether one before it claims to have the block. Storage nodes decide which relays have a call or the block.
func (p *Pool) inspectRanking(ctx context.Context, entry *call) (isRebuilder, hasHolder bool) {
	count := 0
	for _, relay := range ranking.RankRelays(len(p.runtime.Network.Relays), entry.block.HeaderHash) {
		if count == rebuilderCount || relay == p.runtime.Self {
			break
		}
		status, hasReleased := p.requestStatus(ctx, relay, entry)
		if hasHolder = hasHolder || status == CallClosed; hasReleased {
			count++
		}
	}
	return count < rebuilderCount, hasHolder
}

// startRebuild starts rebuildBlock once, after the first release of entry.
func (p *Pool) startRebuild(ctx context.Context, entry *call, rebuilds *sync.WaitGroup) {
	p.lock.Lock()
	defer p.lock.Unlock()
	if entry.cancelRebuild == nil && entry.cells != nil && len(entry.cells.batches) > 0 {
		callContext, cancel := context.WithCancel(ctx)
		entry.cancelRebuild = cancel
		rebuilds.Go(func() { p.rebuildBlock(ctx, callContext, entry) })
	}
}

// rebuildBlock makes attempts until callContext ends with the call. A distribution continues until ctx ends.
func (p *Pool) rebuildBlock(ctx, callContext context.Context, entry *call) {
	size, startTime := int64(entry.header.Commitment.BlockLength), time.Now()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	fetchOnce := sync.OnceFunc(func() {
		fetches.Go(func() { _ = p.fetchBlock(callContext, entry) }) // The claim is unverified, and a success closes the call.
	})
	for timing.Sleep(callContext, max(p.getRebuildDelay(entry), rebuildDelay)) {
		if p.getRebuildDelay(entry) > 0 {
			continue
		}
		isRebuilder, hasHolder := p.inspectRanking(callContext, entry)
		if hasHolder {
			fetchOnce()
		}
		if !isRebuilder || p.rebuildSizes.Acquire(callContext, size) != nil {
			continue
		}
		attempt := newCollector(p.runtime, entry.header, func() {})
		attempt.requestBatch = p.requestBatch
		extended, err := attempt.collectSquare(callContext)
		var fraud *square.FraudError
		if err == nil {
			p.recordRebuild(entry, attempt.countCells(), startTime)
			p.distributeBlock(ctx, entry, extended)
			extended.Release()
		} else if errors.As(err, &fraud) {
			p.replica.PublishFraud(entry.header, fraud.Proof)
		}
		if p.rebuildSizes.Release(size); err == nil || fraud != nil {
			return
		}
	}
}

// getRebuildDelay returns the time until rebuildDelay has passed since the deliveryTime of entry.
func (p *Pool) getRebuildDelay(entry *call) time.Duration {
	p.lock.Lock()
	defer p.lock.Unlock()
	return time.Until(entry.deliveryTime.Add(rebuildDelay))
}

func (p *Pool) recordRebuild(entry *call, cellCount int, startTime time.Time) {
	p.runtime.Logger.Info("rebuilt block from light nodes", "height", entry.header.Height, "header_hash", entry.block.HeaderHash, "cell_count", cellCount)
	p.lock.Lock()
	defer p.lock.Unlock()
	p.rebuilt = appendBounded(p.rebuilt, Status{
		Height: entry.header.Height, HeaderHash: entry.block.HeaderHash, State: StateRebuilt,
		CellCount: cellCount, MinimumCellCount: getMinimumCellCount(entry.header), StartedAt: startTime, FinishedAt: time.Now(),
	}, maxFinishedCount)
}

// listStatuses returns the recent blocks that this relay has rebuilt.
func (p *Pool) listStatuses() []Status {
	p.lock.Lock()
	defer p.lock.Unlock()
	return slices.Clone(p.rebuilt)
}

// distributeBlock disperses a rebuilt block, and then pushes it to the relays whose call is still open.
// The first of the ranking go first, because the others ask them for the block.
func (p *Pool) distributeBlock(ctx context.Context, entry *call, extended *square.Square) {
	blockLength := entry.header.Commitment.BlockLength
	p.replica.PublishBlock(entry.header, extended)
	timing.Sleep(ctx, directPushDelay+2*getDispersalDuration(blockLength))
	relays := ranking.RankRelays(len(p.runtime.Network.Relays), entry.block.HeaderHash)
	isOpen := make([]bool, len(relays))
	var requests sync.WaitGroup
	for _, relay := range relays {
		requests.Go(func() {
			status, _ := p.requestStatus(ctx, relay, entry)
			isOpen[relay.Index] = relay != p.runtime.Self && (status == CallOpen || status == CallGathering)
		})
	}
	requests.Wait()
	relays = slices.DeleteFunc(relays, func(relay roster.NodeID) bool { return !isOpen[relay.Index] })
	p.replica.PushBlock(entry.header, extended, relays[:min(len(relays), maxDirectPushSize/blockLength)])
}
