package sequencer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/witness"
)

const (
	windowPollInterval  = 20 * time.Millisecond
	lookupRetryInterval = 250 * time.Millisecond
)

// delivery is a submission from the moment at which it has a block until it has the receipt.
type delivery struct {
	*Sequencer
	network *roster.Network
	// epoch is nil if the process does not run the block's epoch, which has then ended.
	epoch *epochSequencer
	block *blocklog.Block
	isNew bool // whether this submission created the block
	// getBytes returns the block, or nil. A raw submission has it only if the block was certified when it joined.
	getBytes func() []byte
}

func (s *Sequencer) newDelivery(block *blocklog.Block, isNew bool, getBytes func() []byte) *delivery {
	network, _ := s.getEpochFetcher(block.Epoch)
	return &delivery{Sequencer: s, network: network, epoch: s.findEpoch(block.Epoch), block: block, isNew: isNew, getBytes: getBytes}
}

// isLate reports whether the receipt needs more than witnesses: servers may have lost or may soon prune the block.
func (d *delivery) isLate() bool {
	return !d.isNew || d.epoch == nil || time.Since(d.block.SignedAt) > witness.GetReceiptMargin(d.network)
}

// prepareReceipt returns nil once the block's receipt may be marked as sent.
func (d *delivery) prepareReceipt(ctx context.Context, prepareReply func(context.Context, header.Header) error) error {
	waitForWitnesses, stopWitnesses := d.startEarlyConfirmation(ctx)
	defer stopWitnesses()
	select {
	case <-d.block.Decided():
	case <-ctx.Done():
	}
	current := d.log.GetSnapshot(d.block)
	if current.Err != nil {
		return current.Err
	} else if current.Certificate == nil {
		return fmt.Errorf("%w: dispersal of height %d continues, and submitting the same bytes again joins it", ErrTimeout, d.block.Height)
	}
	isSent, wasLate, start := current.State >= blocklog.StateDelivered, d.isLate(), time.Now()
	var err error
	switch {
	case isSent:
	case wasLate:
		stopWitnesses()
		err = d.confirmLateReceipt(ctx, current)
	case witness.IsWitnessedBy(d.network, current.Certificate):
	case waitForWitnesses != nil:
		err = d.wrapConfirmationError(waitForWitnesses())
	default:
		err = d.wrapConfirmationError(d.epoch.witnesses.ConfirmAndAnnounce(ctx, current.Header, current.Certificate))
	}
	if err != nil {
		return err
	}
	d.host.ObserveStage("confirm", time.Since(start))
	if prepareReply != nil {
		err = prepareReply(ctx, current.Header)
	}
	if err == nil && !isSent && !wasLate && d.isLate() {
		return d.confirmLateReceipt(ctx, current)
	}
	return err
}

// startEarlyConfirmation runs the two rounds of a mixed witness quorum beside the dispersal,
// if the votes will probably be too few to witness the block. Otherwise wait is nil.
func (d *delivery) startEarlyConfirmation(ctx context.Context) (wait func() error, stop func()) {
	if d.isLate() || !d.epoch.witnesses.ExpectsMixedQuorum() || d.epoch.witnesses.CheckLinks() != nil {
		return nil, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var confirmation sync.WaitGroup
	var err error
	confirmation.Go(func() {
		// A server that has the header long before the rows would search for the block.
		for d.epoch.sender.IsQueued(d.block.Hash) && timing.Sleep(ctx, windowPollInterval) {
		}
		err = d.epoch.witnesses.ConfirmAndAnnounce(ctx, d.log.GetSnapshot(d.block).Header, nil)
	})
	wait = func() error {
		confirmation.Wait()
		return err
	}
	return wait, func() {
		cancel()
		confirmation.Wait()
	}
}

// confirmLateReceipt abandons the block if its height has another certified header, or if it is pruned.
func (d *delivery) confirmLateReceipt(ctx context.Context, current blocklog.Snapshot) error {
	if d.epoch == nil {
		return d.wrapConfirmationError(d.confirmWithoutMembership(ctx, current))
	}
	cause, err := d.findConflict(ctx)
	if cause == nil && err == nil {
		if err = d.epoch.renewer.Renew(ctx, current.Header, current.Certificate, func() { d.disperseAgain(current.Header) }); errors.Is(err, retrieval.ErrPruned) {
			cause = err
		}
	}
	if cause != nil {
		d.abandonHeight(d.block, cause)
		return d.log.GetSnapshot(d.block).Err
	}
	return d.wrapConfirmationError(err)
}

// confirmWithoutMembership cannot ask for witnesses or restart the retention. A joint certificate proves
// the witnesses, and the block's key expires long before its retention ends.
func (d *delivery) confirmWithoutMembership(ctx context.Context, current blocklog.Snapshot) error {
	if witness.IsWitnessedBy(d.network, current.Certificate) {
		return nil
	}
	_, err := d.WaitForJointCertificate(ctx, current.Header)
	return err
}

// recordReceipt marks the receipt as sent. If only the block's bytes identify it, it then raises the revision of the
// allocation. So every backup of the disk either has the mark or counts as old. requestCtx ends when the client disconnects.
func (d *delivery) recordReceipt(ctx, requestCtx context.Context) error {
	return d.log.MarkDelivered(d.block, func() error {
		// Every disk counts as old for the blocks of an ended epoch.
		if !d.block.HasKeyInHeader() && d.epoch != nil && !d.epoch.hasEnded() {
			if err := d.epoch.candidate.Revise(ctx); err != nil && !d.epoch.hasEnded() {
				return d.wrapConfirmationError(err)
			}
		}
		if requestCtx.Err() != nil {
			return fmt.Errorf("the request ended before the receipt of height %d was sent: %w", d.block.Height, context.Canceled)
		}
		return nil
	})
}

// findConflict waits until the servers have answered whether another header is certified at the block's height.
func (d *delivery) findConflict(ctx context.Context) (conflict, err error) {
	for {
		entry, err := d.epoch.fetcher.FindCertifiedConflict(ctx, d.block.Height, d.block.Hash)
		switch {
		case err == nil:
			return fmt.Errorf("header %s is certified at its height", entry.Header.Hash()), nil
		case errors.Is(err, retrieval.ErrPruned), errors.Is(err, retrieval.ErrNotFound), errors.Is(err, retrieval.ErrNotCertified):
			return nil, nil
		case !timing.Sleep(ctx, lookupRetryInterval):
			return nil, errors.Join(d.epoch.witnesses.CheckLinks(), err)
		}
	}
}

// disperseAgain has no effect without the block's bytes. The next retry has them.
func (d *delivery) disperseAgain(certified header.Header) {
	if extended, err := certified.Commitment.Extend(d.getBytes()); err == nil {
		d.epoch.runtime.Logger.Warn("dispersing a certified block again, because storage nodes lack it", "height", certified.Height)
		d.epoch.sender.Disperse(certified, extended, 1)
		extended.Release()
	}
}

func (d *delivery) wrapConfirmationError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; submitting the same bytes again joins height %d", ErrUnconfirmed, err, d.block.Height)
}
