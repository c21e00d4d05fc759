package producer

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// submitBlock reads a block from body and returns its header once it is
// certified. With an error, the header is non-zero if a height was assigned.
func (p *producer) submitBlock(ctx context.Context, body io.Reader, declaredLength int64) (header.Header, error) {
	start := time.Now()
	received, err := p.receiveUpload(body, declaredLength)
	if err != nil {
		return header.Header{}, err
	}
	p.runtime.ObserveStage("submit", time.Since(start))
	ctx, cancel := context.WithTimeout(ctx, p.options.CertifyTimeout)
	defer cancel()
	block, err := p.admitUpload(ctx, received)
	if err != nil {
		return header.Header{}, err
	}
	return block.header, p.pending.waitForBlock(ctx, block)
}

// admitUpload returns the pending block for received, with one waiter added. It
// disperses the block unless the same bytes are already pending.
func (p *producer) admitUpload(ctx context.Context, received *upload) (*pendingBlock, error) {
	defer received.releaseResources()
	weight := int64(getReservationSize(len(received.data)))
	if err := p.extendingBytes.Acquire(ctx, weight); err != nil {
		return nil, errQueued
	}
	defer p.extendingBytes.Release(weight)

	start := time.Now()
	extended, err := square.Extend(received.data)
	if err != nil {
		return nil, err
	}
	defer extended.Release()
	p.runtime.ObserveStage("extend", time.Since(start))
	// A repeated submission must not queue behind those that wait for a height.
	if block := p.pending.joinBlock(extended.Commitment()); block != nil {
		return block, nil
	}
	block, isNew, err := p.assignHeight(ctx, received, extended.Commitment())
	if isNew {
		p.sender.Disperse(block.header, extended, 0)
	}
	return block, err
}

// assignHeight binds received to the next height on disk and then signs it.
func (p *producer) assignHeight(ctx context.Context, received *upload, commitment square.Commitment) (block *pendingBlock, isNew bool, err error) {
	start := time.Now()
	if err := received.waitForSync(); err != nil {
		return nil, false, err
	}
	syncDuration := time.Since(start)

	if err := p.sequencer.Acquire(ctx, 1); err != nil {
		return nil, false, errQueued
	}
	if block = p.pending.joinBlock(commitment); block == nil {
		err = p.waitForNextHeight(ctx)
	}
	if block != nil || err != nil {
		p.sequencer.Release(1)
		return block, false, err
	}

	start = time.Now()
	p.nextHeight = max(p.nextHeight, p.store.lastHeight.Load()+1)
	id := p.computeBlockID(p.nextHeight, commitment)
	if err := p.store.commitUpload(received.path, id); err != nil {
		// The height may be bound on disk, so the sequencer stays locked.
		err = fmt.Errorf("%w: bind height %d: %w", errDisk, id.Height, err)
		p.storeFailures <- err
		return nil, false, err
	}
	defer p.sequencer.Release(1)
	// The stage covers only the part that receiving and extending did not overlap.
	p.runtime.ObserveStage("persist", syncDuration+time.Since(start))
	p.nextHeight++
	block = &pendingBlock{
		id:           id,
		header:       header.Sign(p.runtime.Network, p.runtime.Key, id.Height, commitment),
		reservation:  getReservationSize(commitment.BlockLength),
		submittedAt:  start,
		waiterCount:  1,
		attemptCount: 1,
		retryAt:      time.Now().Add(getRetryDelay(1)),
	}
	p.pending.addBlock(block, received.reservation)
	received.path, received.reservation = "", 0
	return block, true, nil
}

// waitForNextHeight keeps to the limits on height and rate that other nodes enforce.
func (p *producer) waitForNextHeight(ctx context.Context) error {
	if err := p.pending.waitForWindow(ctx, p.nextHeight); err != nil {
		return err
	}
	if p.blockRate.Wait(ctx) != nil {
		return errQueued
	}
	return nil
}

// computeBlockID computes the header hash without signing the header.
func (p *producer) computeBlockID(height uint64, commitment square.Commitment) blockID {
	network := p.runtime.Network
	return blockID{height, header.Header{NetworkID: network.ID, Epoch: network.Epoch, Height: height, Commitment: commitment}.Hash()}
}
