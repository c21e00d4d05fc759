package sequencer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// pipelineDepth is how far heights run ahead of the highest certified one. If a
	// producer loses that many blocks with its disk, twice, its next height still
	// lies within the window that other nodes accept.
	pipelineDepth = (header.HeightWindow - 1) / 2
	// maxSquareHoldTime is how long a submission holds its extended square while it waits for the rate limit.
	maxSquareHoldTime = time.Second
)

// Submission is a request to add a block.
type Submission struct {
	blocklog.Source
	// Key is zero for a submission without one.
	Key header.KeyDigest
	// PrepareReply is that of Delivery.
	PrepareReply func(ctx context.Context, certified header.Header) error
}

// admission is a submission from the end of its upload until it has a block.
type admission struct {
	*Sequencer
	upload   *blocklog.Upload
	key      header.KeyDigest
	extended *square.Square // see extendUpload
	// extendedBytes is the share of Sequencer.extendingBytes that extended holds.
	extendedBytes int64
	hasTokens     bool
}

// Submit receives a block and returns nil once its receipt may be sent. ctx ends when the client disconnects.
// With an error, the block is nil unless the submission has a height that a retry would join.
func (s *Sequencer) Submit(ctx context.Context, submission Submission) (*blocklog.Block, error) {
	if err := s.CheckStandby(); err != nil {
		return nil, err
	}
	start := time.Now()
	upload, err := s.log.ReceiveUpload(ctx, submission.Source)
	if err != nil {
		return nil, err
	}
	defer upload.Release()
	s.host.ObserveStage("submit", time.Since(start))
	certifyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(s.certifyTimeout, cancel)
	defer timeout.Stop()
	block, isNew, err := (&admission{Sequencer: s, upload: upload, key: submission.Key}).admitUpload(certifyCtx, timeout)
	if err != nil {
		return nil, s.addTimeoutCause(err)
	}
	defer s.log.AddWaiter(block)()
	if s.log.GetSnapshot(block).State != blocklog.StateCertified || isNew { // Otherwise the servers may need its bytes again.
		upload.Release()
	}
	err = s.deliverReceipt(certifyCtx, ctx, Delivery{Block: block, IsNew: isNew, PrepareReply: submission.PrepareReply}, upload.Data())
	if lost, isLost := errors.AsType[*heightLostError](err); isLost {
		submission.Body, submission.SetReadDeadline = bytes.NewReader(lost.data), func(time.Time) error { return nil }
		return s.Submit(certifyCtx, submission)
	}
	if errors.Is(err, blocklog.ErrAbandoned) {
		return nil, err
	}
	return block, err
}

// addTimeoutCause adds to a timeout the members that the producer waits for. It returns other errors unchanged.
func (s *Sequencer) addTimeoutCause(err error) error {
	if !errors.Is(err, ErrTimeout) {
		return err
	}
	next := s.findNextEpoch()
	if next == nil {
		return err
	}
	if cause := next.runtime.GetUnreadyCause(); s.getTenure() == nil && errors.Is(err, errQueued) && cause != nil {
		return fmt.Errorf("%w: no height was assigned, because the producer holds no term: %w", ErrTimeout, cause)
	}
	network := next.runtime.Network
	if cause := next.witnesses.CheckLinks(); cause != nil {
		return fmt.Errorf("%w (too few servers are connected: %w)", err, cause)
	}
	return fmt.Errorf("%w (%d of %d storage nodes are connected, and a certificate needs the votes of %d)",
		err, network.CountNodes(roster.RoleStorage, next.runtime.Mesh.IsConnected), len(network.Storage), network.Quorum())
}

// admitUpload returns the block of the submission. It disperses the block if the producer lacked its bytes.
func (a *admission) admitUpload(ctx context.Context, timeout *time.Timer) (block *blocklog.Block, isNew bool, err error) {
	defer a.releaseSquare()
	// Half of the timeout remains for dispersal and votes, however long the block's tokens take.
	maxDelay := a.certifyTimeout / 2
	// The block is queued before its extension, which takes longer for a larger block.
	queued, rateLimitErr := a.pacer.enqueueBlock(len(a.upload.Data()), maxDelay)
	defer a.pacer.dequeueBlock(queued)
	if err := a.extendUpload(ctx); err != nil {
		return nil, false, err
	}
	// A repeated submission is neither refused nor delayed by those that wait for a height. A sent receipt needs no term.
	if known := a.log.FindByKey(a.key); known == nil || a.log.GetSnapshot(known).State != blocklog.StateDelivered {
		if _, err := a.waitForTenure(ctx); err != nil {
			return nil, false, err
		}
	}
	if block, err := a.log.Join(a.upload, a.key); block != nil || err != nil {
		// This retry has supplied a block that an earlier term left in flight. Its lookup would only delay it.
		if block != nil && a.upload.IsCommitted() && !block.WasCertified && block.Term > 0 && a.log.GetSnapshot(block).Header.Height > 0 && a.extendUpload(ctx) == nil {
			a.disperseNewBlock(block)
		}
		return block, false, err
	}
	if rateLimitErr != nil {
		return nil, false, rateLimitErr
	}
	if queued.delay > maxDelay {
		timeout.Reset(queued.delay + maxDelay)
	}
	if err := a.waitUntilFirst(ctx, queued); err != nil {
		return nil, false, err
	}
	for {
		current, err := a.waitForTenure(ctx)
		if err != nil {
			return nil, false, err
		}
		// An earlier submission or a later term may have given it a height meanwhile.
		if block, err := a.log.Join(a.upload, a.key); block != nil || err != nil {
			return block, false, err
		}
		if block, err := a.startBlock(ctx, current); block != nil || err != nil {
			return block, err == nil, err
		}
	}
}

// disperseNewBlock leaves the block to runRetries while no witness quorum is connected.
func (a *admission) disperseNewBlock(block *blocklog.Block) {
	running := a.findEpoch(block.Epoch)
	if running == nil || running.witnesses.CheckLinks() != nil {
		a.retries.scheduleRetry(block, 0, 0)
		return
	}
	a.retries.scheduleRetry(block, 1, 1)
	running.sender.Disperse(a.log.GetSnapshot(block).Header, a.extended, 0)
}

// waitForTenure releases the square if it must wait.
func (a *admission) waitForTenure(ctx context.Context) (*tenure, error) {
	for {
		started := *a.tenureStarted.Load()
		if current := a.getTenure(); current != nil {
			return current, nil
		}
		if err := a.CheckStandby(); err != nil {
			return nil, err
		}
		a.releaseSquare()
		if timing.WaitForSignalOrTimeout(ctx, started, retryPollInterval); ctx.Err() != nil {
			return nil, errQueued
		}
	}
}

// waitUntilFirst returns nil once queued is the first in the pacer's queue. It releases the square during
// a long wait, or later submissions would hold the memory that the first one needs.
func (a *admission) waitUntilFirst(ctx context.Context, queued *queuedBlock) error {
	holdCtx, cancel := context.WithTimeout(ctx, maxSquareHoldTime)
	defer cancel()
	if queued.delay <= maxSquareHoldTime && queued.waitUntilFirst(holdCtx) {
		return nil
	}
	a.releaseSquare()
	if !queued.waitUntilFirst(ctx) {
		return errQueued
	}
	timing.Sleep(ctx, a.pacer.getTokenDelay(queued.length)-maxSquareHoldTime)
	return nil
}

// extendUpload sets extended, within maxExtendingBytes, until releaseSquare.
func (a *admission) extendUpload(ctx context.Context) (err error) {
	if a.extended != nil {
		return nil
	}
	a.extendedBytes = int64(blocklog.GetLeaseSize(len(a.upload.Data())))
	if a.extendingBytes.Acquire(ctx, a.extendedBytes) != nil {
		return errQueued
	}
	if a.extensionSlot.Acquire(ctx, 1) != nil {
		a.extendingBytes.Release(a.extendedBytes)
		return errQueued
	}
	defer a.extensionSlot.Release(1)
	start := time.Now()
	if a.extended, err = square.Extend(a.upload.Data()); err != nil {
		a.extendingBytes.Release(a.extendedBytes)
		return err
	}
	a.upload.Commitment = a.extended.Commitment()
	a.host.ObserveStage("extend", time.Since(start))
	return nil
}

func (a *admission) releaseSquare() {
	if a.extended != nil {
		a.extended.Release()
		a.extended = nil
		a.extendingBytes.Release(a.extendedBytes)
	}
}

// startBlock gives the upload the next height and disperses it. It returns neither a block nor an error if the tenure has ended.
// Only the first block of the pacer's queue calls it, so blocks are dispersed in order of height.
func (a *admission) startBlock(ctx context.Context, current *tenure) (*blocklog.Block, error) {
	if err := a.extendUpload(ctx); err != nil {
		return nil, err
	}
	start := time.Now()
	err := a.upload.WaitForSync()
	syncDuration := time.Since(start)
	if err == nil {
		err = a.waitForWindow(ctx)
	}
	if err == nil && !a.hasTokens {
		err, a.hasTokens = a.pacer.takeTokens(ctx, len(a.upload.Data())), true
	}
	if err != nil {
		return nil, err
	}
	start = time.Now()
	block, err := a.appendBlock(current)
	if block != nil {
		// The stage covers only the part that receiving and extending did not overlap.
		a.host.ObserveStage("persist", syncDuration+time.Since(start))
		a.disperseNewBlock(block)
	}
	return block, err
}

// appendBlock returns neither a block nor an error if the tenure has ended.
func (a *admission) appendBlock(current *tenure) (*blocklog.Block, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !current.epoch.hasFreeHeight() {
		current.end()
	}
	if current.ctx.Err() != nil {
		return nil, nil
	}
	if err := current.epoch.limits.checkLength(len(a.upload.Data())); err != nil {
		return nil, err
	}
	block, err := a.log.Append(a.upload, current.epoch.runtime.Network.Epoch, current.term, a.key)
	if !current.epoch.hasFreeHeight() {
		current.end()
	}
	if err != nil {
		current.end()
		select {
		case a.appendFailures <- err:
		default:
		}
	}
	return block, err
}

// waitForWindow returns once the next height is within pipelineDepth of a certified one, or no block is being dispersed.
func (a *admission) waitForWindow(ctx context.Context) error {
	for {
		status, changed := a.log.GetStatus()
		if a.log.GetLastHeight() < status.CertifiedHeight+pipelineDepth || status.PendingCount == 0 {
			return nil
		}
		if !timing.WaitForSignal(ctx, changed) {
			return fmt.Errorf("%w: no height was assigned because %d earlier blocks await a certificate", ErrTimeout, status.PendingCount)
		}
	}
}
