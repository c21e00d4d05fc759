package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

const (
	pollInterval   = 200 * time.Millisecond
	requestTimeout = 10 * time.Second
	// emptyTimeout ends an attempt in which no relay with an open call has a cell.
	emptyTimeout = 4 * time.Second
	// idleTimeout ends an attempt without progress.
	idleTimeout = releaseInterval + time.Second
	// Unless hasPeerFailed, an attempt with cells lasts minOpenDuration from the opening of the call.
	// That exceeds the interval at which entries ask a light node again, so lost uploads get a second try.
	minOpenDuration = 13 * time.Second
	// openTimeout ends an attempt whose call too few relays open.
	openTimeout = 12 * time.Second
	// attemptTimeout stops a relay from prolonging an attempt with single cells.
	attemptTimeout = 45 * time.Second
)

// errCallNotOpened means that light nodes were not asked, so the attempt says nothing about their cells.
var errCallNotOpened = errors.New("fewer than a third of the relays opened the recovery call")

// collector is one attempt to gather a block's cells from all relays and decode them.
type collector struct {
	runtime *service.Runtime
	header  header.Header
	decoder *square.Decoder
	// requestBatch sends a KindCall request.
	requestBatch func(context.Context, roster.NodeID, CallRequest) (CallReply, error)
	// onClosed is called when a relay claims to have the block or its fraud proof.
	onClosed func()
	// readDelay is the time that earlier collectors get for a relay's first release. Until then this one only renews the call.
	readDelay time.Duration
	// hasPeerFailed means that earlier collectors have waited for minOpenDuration already.
	hasPeerFailed atomic.Bool

	lock           sync.Mutex
	received       cellSet
	openRelayCount int
	openTime       time.Time // of the opening of the call, and of the start before that
	progressTime   time.Time // of the last new cell or CallGathering reply, if any
}

func newCollector(runtime *service.Runtime, blockHeader header.Header, onClosed func()) *collector {
	return &collector{
		runtime:  runtime,
		header:   blockHeader,
		onClosed: onClosed,
		received: newCellSet(blockHeader.Commitment.Geometry()),
		openTime: time.Now(),
		requestBatch: func(ctx context.Context, relay roster.NodeID, request CallRequest) (CallReply, error) {
			return sendCallRequest(ctx, runtime, relay, request)
		},
	}
}

// collectSquare returns the verified square, which the caller owns, or
// *square.FraudError, square.ErrNotEnoughCells, errCallNotOpened or ctx's error.
func (c *collector) collectSquare(ctx context.Context) (*square.Square, error) {
	decoder, err := square.NewDecoder(c.header.Commitment)
	if err != nil {
		return nil, err
	}
	c.decoder = decoder
	pollContext, cancel := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	defer func() {
		cancel()
		pollers.Wait()
		c.decoder.Release()
		c.decoder = nil
	}()
	for _, relay := range c.runtime.Network.ListNodes(roster.RoleRelay) {
		pollers.Go(func() { c.pollRelay(pollContext, relay) })
	}
	return c.decodeUntilTimeout(ctx)
}

func (c *collector) decodeUntilTimeout(ctx context.Context) (*square.Square, error) {
	deadline := time.Now().Add(attemptTimeout)
	nextDecodeCount := getMinimumCellCount(c.header)
	for ctx.Err() == nil {
		timeoutError := c.checkTimeouts(deadline) // First, so that the last cells are decoded.
		if cellCount := c.countCells(); cellCount >= nextDecodeCount {
			if extended, err := c.decoder.Decode(); !errors.Is(err, square.ErrNotEnoughCells) {
				return extended, err
			}
			nextDecodeCount = cellCount + 1
		}
		if timeoutError != nil {
			return nil, timeoutError
		}
		timing.Sleep(ctx, pollInterval/2)
	}
	return nil, ctx.Err()
}

// getMinimumCellCount returns K*K; no smaller set of cells determines the block.
func getMinimumCellCount(blockHeader header.Header) int {
	geometry := blockHeader.Commitment.Geometry()
	return geometry.K * geometry.K
}

// checkTimeouts returns the error with which the attempt must end now, if any.
func (c *collector) checkTimeouts(deadline time.Time) error {
	c.lock.Lock()
	defer c.lock.Unlock()
	openDuration := time.Since(c.openTime)
	isIdle := time.Since(c.progressTime) >= idleTimeout && (openDuration >= minOpenDuration || c.hasPeerFailed.Load())
	if c.progressTime.IsZero() {
		isIdle = openDuration >= emptyTimeout
	}
	switch isOpen := c.openRelayCount >= c.getOpenThreshold(); {
	case !isOpen && openDuration >= openTimeout:
		return errCallNotOpened
	case isOpen && (isIdle || time.Now().After(deadline)):
		return square.ErrNotEnoughCells
	}
	return nil
}

func (c *collector) countCells() int {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.received.count
}

func (c *collector) recordProgress() {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.progressTime = time.Now()
}

func (c *collector) copyBitmap() []byte {
	c.lock.Lock()
	defer c.lock.Unlock()
	return slices.Clone(c.received.bitmap)
}

// getOpenThreshold is more than a third of the relays, so that malicious relays
// alone cannot start emptyTimeout.
func (c *collector) getOpenThreshold() int { return len(c.runtime.Network.Relays)/3 + 1 }

func (c *collector) recordOpenRelay() {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.openRelayCount++; c.openRelayCount == c.getOpenThreshold() {
		c.openTime = time.Now()
	}
}

// pollRelay renews the call at relay and reads its batches until ctx is
// cancelled or the relay sends an invalid cell. A relay that is down or has
// restarted needs no special case: the next request opens the call again.
func (c *collector) pollRelay(ctx context.Context, relay roster.NodeID) {
	request := CallRequest{Header: c.header}
	recordOpen, recordClosed := sync.OnceFunc(c.recordOpenRelay), sync.OnceFunc(c.onClosed)
	getGatherStartTime := sync.OnceValue(time.Now)
	var cursor Cursor
	var readTime time.Time
	for ctx.Err() == nil {
		newCellCount := 0
		if request.Cursor = cursor; time.Now().Before(readTime) {
			request.Cursor.BatchIndex = statusCursor.BatchIndex
			c.recordProgress()
		}
		if reply, err := c.requestBatch(ctx, relay, request); err == nil {
			switch reply.Status {
			case CallOpen:
				recordOpen()
			case CallGathering:
				if recordOpen(); time.Since(getGatherStartTime()) < gatherTimeout+releaseInterval {
					c.recordProgress()
					readTime = time.Now().Add(c.readDelay)
				}
			case CallClosed:
				recordClosed()
			}
			if reply.Next.BatchIndex != statusCursor.BatchIndex {
				cursor = reply.Next
			}
			if newCellCount, err = c.addCells(reply.Cells); err != nil {
				c.runtime.CountDrop("invalid_recovery_batch")
				c.runtime.Logger.Warn("relay sent an invalid recovery batch", "relay", relay.Index, "height", c.header.Height, "error", err)
				return
			}
		}
		if newCellCount == 0 {
			timing.Sleep(ctx, pollInterval)
		}
	}
}

func sendCallRequest(ctx context.Context, runtime *service.Runtime, relay roster.NodeID, request CallRequest) (CallReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	payload, err := runtime.Mesh.Request(ctx, relay, KindCall, request.Encode(), MaxCallReplySize)
	if err != nil {
		return CallReply{}, err
	}
	return DecodeCallReply(payload)
}

// addCells verifies the cells of a batch that are not yet known, up to the first invalid one.
func (c *collector) addCells(batch []byte) (newCellCount int, err error) {
	geometry := c.header.Commitment.Geometry()
	for encoded := range slices.Chunk(batch, geometry.ProvenCellSize()) {
		cell, err := square.DecodeProvenCell(geometry, encoded)
		if err != nil {
			return newCellCount, err
		}
		c.lock.Lock()
		isKnown := c.received.hasCell(cell)
		c.lock.Unlock()
		if isKnown {
			continue
		}
		if err := c.decoder.AddCell(cell); err != nil {
			return newCellCount, err
		}
		c.lock.Lock()
		c.received.addCell(cell)
		c.progressTime = time.Now()
		c.lock.Unlock()
		newCellCount++
	}
	return newCellCount, nil
}
