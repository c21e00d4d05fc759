package producer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

// maxSquareHoldTime is how long a submission holds its extended square while it waits for the rate limit.
const maxSquareHoldTime = time.Second

// submitBlock receives a block and returns its header once it is certified. With
// an error, the header is non-zero if a height was assigned, and signed if that height is reserved.
func (p *producer) submitBlock(ctx context.Context, request submission) (header.Header, error) {
	start := time.Now()
	received, err := p.receiveUpload(ctx, request)
	if err != nil {
		return header.Header{}, err
	}
	p.runtime.ObserveStage("submit", time.Since(start))
	certifyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(p.options.CertifyTimeout, cancel)
	defer timeout.Stop()
	block, err := p.admitUpload(certifyCtx, received, timeout)
	if err != nil {
		return header.Header{}, p.addTimeoutCause(err)
	}
	if err := p.saveJoinedKey(certifyCtx, block, request.key); err != nil {
		return header.Header{}, err
	}
	err = block.waitForCertificate(certifyCtx)
	if lost, isLost := errors.AsType[*heightLostError](err); isLost {
		request.body = bytes.NewReader(lost.data)
		request.setReadDeadline = func(time.Time) error { return nil }
		return p.submitBlock(certifyCtx, request)
	}
	if err != nil {
		assigned := block.header
		if !block.isReserved.Load() {
			clear(assigned.Signature[:])
		}
		return assigned, p.addTimeoutCause(err)
	}
	if err := p.confirmBlock(certifyCtx, block); err != nil {
		return block.header, err
	}
	if request.prepareReply != nil {
		err = request.prepareReply(certifyCtx, block.header)
	}
	if err == nil {
		err = p.saveDelivery(ctx, block, request.key)
	}
	return block.header, err
}

// confirmBlock returns nil once a certified block may get a receipt, and at once if it has had one.
func (p *producer) confirmBlock(ctx context.Context, block *pendingBlock) error {
	if p.pending.isDelivered(block) {
		return nil
	}
	if err := p.checkRestoredBlock(ctx, block); err != nil {
		return err
	}
	start := time.Now()
	if err := p.sender.ConfirmHeader(ctx, block.header, block.certificate); errors.Is(err, retrieval.ErrPruned) && p.pending.removeUndeliveredReceipt(block) {
		return fmt.Errorf("%w: %w", errAbandoned, err)
	} else if err != nil {
		return newUnconfirmedError(block, err)
	}
	p.runtime.ObserveStage("confirm", time.Since(start))
	return p.checkCustody(ctx, block)
}

func newUnconfirmedError(block *pendingBlock, cause error) error {
	return fmt.Errorf("%w: %w; submitting the same bytes again joins height %d", errUnconfirmed, cause, block.file.Height)
}

// addTimeoutCause adds to a timeout the members that the producer waits for. It returns other errors unchanged.
func (p *producer) addTimeoutCause(err error) error {
	if !errors.Is(err, errTimeout) {
		return err
	}
	if cause := p.runtime.GetUnreadyCause(); cause != nil && !p.isSynchronized.Load() {
		return fmt.Errorf("%w: no height was assigned, because the producer has not learned the highest height since its start: %w", errTimeout, cause)
	}
	network := p.runtime.Network
	if cause := network.CheckWitnessQuorum(p.runtime.Mesh.IsConnected); cause != nil {
		return fmt.Errorf("%w (too few servers are connected: %w)", err, cause)
	}
	return fmt.Errorf("%w (%d of %d storage nodes are connected, and a certificate needs the votes of %d)",
		err, p.countConnectedStorage(), len(network.Storage), network.Quorum())
}

// admitUpload returns the pending block for received. It disperses the block
// unless the submission repeats an earlier one.
func (p *producer) admitUpload(ctx context.Context, received *upload, timeout *time.Timer) (*pendingBlock, error) {
	defer received.releaseResources()
	defer p.releaseSquare(received)
	// Half of the timeout remains for dispersal and votes, however long the block's tokens take.
	maxDelay := p.options.CertifyTimeout / 2
	// The block is queued before its extension, which takes longer for a larger block.
	queued, rateLimitErr := p.pacer.enqueueBlock(len(received.data), maxDelay)
	defer p.pacer.dequeueBlock(queued)
	if err := p.extendUpload(ctx, received); err != nil {
		return nil, err
	}
	// A repeated submission is neither refused nor delayed by those that wait for a height.
	commitment := received.extended.Commitment()
	if err := p.repairBlocks(received.data, commitment); err != nil {
		return nil, err
	}
	p.refreshDeliveries(ctx, commitment)
	if block, err := p.pending.joinBlock(commitment, received.key); err != nil {
		return nil, err
	} else if block != nil {
		p.pacer.dequeueBlock(queued)
		return block, p.restoreCustody(ctx, block, received.extended)
	}
	if rateLimitErr != nil {
		return nil, rateLimitErr
	}
	if queued.delay > maxDelay {
		timeout.Reset(queued.delay + maxDelay)
	}
	if err := p.waitUntilFirst(ctx, received, queued); err != nil {
		return nil, err
	}
	block, isNew, err := p.assignHeight(ctx, received, commitment)
	// The next block waits for this reservation, so blocks are dispersed in order of height.
	isReserved := isNew && p.reserveHeight(ctx, block, p.pending.hasOtherUnreservedBlock(block) || p.hasLostHeight.Load(), retryDelayStep)
	p.pacer.dequeueBlock(queued)
	if isReserved {
		p.sender.Disperse(block.header, received.extended, 0)
	}
	return block, err
}

// waitUntilFirst returns nil once queued is the first in the pacer's queue, with received extended. It releases the
// square during a long wait, or later submissions would hold the memory that the first one needs.
func (p *producer) waitUntilFirst(ctx context.Context, received *upload, queued *queuedBlock) error {
	holdCtx, cancel := context.WithTimeout(ctx, maxSquareHoldTime)
	defer cancel()
	if queued.delay <= maxSquareHoldTime && queued.waitUntilFirst(holdCtx) {
		return nil
	}
	p.releaseSquare(received)
	if !queued.waitUntilFirst(ctx) {
		return errQueued
	}
	timing.Sleep(ctx, p.pacer.getTokenDelay(queued.length)-maxSquareHoldTime)
	return p.extendUpload(ctx, received)
}

// extendUpload sets received.extended, within maxExtendingBytes, until releaseSquare.
func (p *producer) extendUpload(ctx context.Context, received *upload) (err error) {
	weight := int64(getReservationSize(len(received.data)))
	if p.extendingBytes.Acquire(ctx, weight) != nil {
		return errQueued
	}
	start := time.Now()
	if received.extended, err = square.ExtendVersion1(received.data); err != nil {
		p.extendingBytes.Release(weight)
		return err
	}
	p.runtime.ObserveStage("extend", time.Since(start))
	return nil
}

func (p *producer) releaseSquare(received *upload) {
	if received.extended != nil {
		received.extended.Release()
		received.extended = nil
		p.extendingBytes.Release(int64(getReservationSize(len(received.data))))
	}
}

// assignHeight binds received on disk to the height that its key has reserved, or else to the next height, and then signs it.
func (p *producer) assignHeight(ctx context.Context, received *upload, commitment square.Commitment) (block *pendingBlock, isNew bool, err error) {
	start := time.Now()
	if err := received.waitForSync(); err != nil {
		return nil, false, err
	}
	syncDuration := time.Since(start)

	if err := p.sequencer.Acquire(ctx, 1); err != nil {
		return nil, false, errQueued
	}
	block, recovered, err := p.findRepeatedBlock(ctx, commitment, received.key)
	if block == nil && recovered == nil && err == nil {
		// Another process may be detected during this wait.
		if err = p.waitForNextHeight(ctx, commitment.BlockLength); err == nil {
			block, recovered, err = p.findRepeatedBlock(ctx, commitment, received.key)
		}
	}
	if block != nil || err != nil {
		p.sequencer.Release(1)
		return block, false, err
	}

	start = time.Now()
	file := blockFile{key: received.key}
	if recovered != nil {
		file.blockID = recovered.blockID
	} else {
		file.blockID = p.computeBlockID(p.takeNextHeight(), commitment)
	}
	if err := p.store.commitUpload(received.path, file); err != nil {
		// The height may be bound on disk, so the sequencer stays locked.
		err = fmt.Errorf("%w: bind height %d: %w", errDisk, file.Height, err)
		p.storeFailures <- err
		return nil, false, err
	}
	defer p.sequencer.Release(1)
	// The stage covers only the part that receiving and extending did not overlap.
	p.runtime.ObserveStage("persist", syncDuration+time.Since(start))
	signed := header.Sign(p.runtime.Network, p.runtime.Key, file.Height, commitment)
	block = &pendingBlock{
		file:         file,
		lease:        received.lease,
		receipt:      receipt{header: signed},
		submittedAt:  start,
		attemptCount: 1,
		retryAt:      time.Now().Add(getRetryDelay(1)),
	}
	if recovered != nil {
		recovered.restoreInto(block)
	}
	p.pending.addBlock(block)
	received.isCommitted = true
	return block, recovered == nil, nil
}

// findRepeatedBlock returns the local or recovered block that a submission repeats, if any. The caller holds the sequencer.
func (p *producer) findRepeatedBlock(ctx context.Context, commitment square.Commitment, key keyDigest) (*pendingBlock, *recoveredBlock, error) {
	if err := p.resynchronizeState(ctx); err != nil {
		return nil, nil, err
	}
	if block, err := p.pending.joinBlock(commitment, key); block != nil || err != nil {
		return block, nil, err
	}
	recovered, err := p.takeRecoveredBlock(commitment, key)
	return nil, recovered, err
}

// takeNextHeight skips the heights that pollNetworkHeight has found since resynchronizeState. The caller holds the sequencer.
func (p *producer) takeNextHeight() uint64 {
	height := max(p.nextHeight, p.store.lastHeight.getHeight()+1)
	if height > p.nextHeight {
		p.hasLostHeight.Store(true)
	}
	p.nextHeight = height + 1
	return height
}

// waitForNextHeight keeps to the limits on height and rate that other nodes enforce.
func (p *producer) waitForNextHeight(ctx context.Context, blockLength int) error {
	if err := p.pending.waitForWindow(ctx, p.nextHeight); err != nil {
		return err
	}
	return p.pacer.takeTokens(ctx, blockLength)
}

// computeBlockID computes the header hash without signing the header.
func (p *producer) computeBlockID(height uint64, commitment square.Commitment) blockID {
	network := p.runtime.Network
	return blockID{height, header.Header{NetworkID: network.ID, Epoch: network.Epoch, Height: height, Commitment: commitment}.Hash()}
}
