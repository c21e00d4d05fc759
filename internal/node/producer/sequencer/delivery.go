package sequencer

import (
	"cmp"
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
	// LostBlockTimeout is the time within which the network rebuilds any available block.
	LostBlockTimeout = 30 * time.Second
)

// Delivery is a submission that has a block, and waits for its receipt.
type Delivery struct {
	Block *blocklog.Block
	// Offset is that of the blob, or 0 for a raw block.
	Offset int
	// IsNew means that the submission arrived before the block was signed.
	IsNew bool
	// PrepareReply, if set, runs before the receipt counts as sent. If it fails, a retry joins the block.
	PrepareReply func(ctx context.Context, certified header.Header) error
}

// delivery is the only path to a receipt, for raw blocks and blobs alike.
//
// Invariant: a receipt repeats one that this disk has sent for the same offset, or else a witness quorum has
// confirmed its header since the submission arrived, and within the margin of the block's retention.
type delivery struct {
	*Sequencer
	Delivery
	network *roster.Network
	// epoch is nil if the process does not run the block's epoch, which has then ended.
	epoch *epochSequencer
	// data is the block, or nil. A raw submission has it only if the block was certified when it joined.
	data []byte
}

// deliverReceipt returns nil once the receipt is marked as sent. requestCtx ends when the client disconnects, and ctx also at its timeout.
func (s *Sequencer) deliverReceipt(ctx, requestCtx context.Context, request Delivery, data []byte) error {
	network, _ := s.getEpochFetcher(request.Block.Epoch)
	d := &delivery{Sequencer: s, Delivery: request, network: network, epoch: s.findEpoch(request.Block.Epoch), data: data}
	shared, release := s.confirmations.acquire(d.Block)
	defer release()
	if !d.IsNew {
		s.retries.endBackoff(d.Block)
	}
	confirmedAt, err := d.confirmBlock(ctx, shared)
	if err == nil && d.PrepareReply != nil {
		if err = d.PrepareReply(ctx, s.log.GetSnapshot(d.Block).Header); err == nil && d.isBeyondMargin(confirmedAt) {
			_, err = d.confirmBlock(ctx, shared)
		}
	}
	if err == nil {
		err = d.recordReceipt(ctx, requestCtx)
	}
	if _, abandonErr := s.log.CheckReceipt(d.Block, d.Offset); err != nil && abandonErr != nil {
		return abandonErr
	}
	return s.addTimeoutCause(err)
}

func (d *delivery) isBeyondMargin(confirmedAt time.Time) bool {
	return time.Since(confirmedAt) > witness.GetReceiptMargin(d.network)
}

// isLate reports whether the receipt needs more than witnesses: servers may have lost or may soon prune the block.
func (d *delivery) isLate() bool {
	return !d.IsNew || d.epoch == nil || d.isBeyondMargin(d.Block.SignedAt)
}

// confirmBlock establishes the invariant of delivery. It returns the time from which the margin counts.
func (d *delivery) confirmBlock(ctx context.Context, shared *blockConfirmations) (confirmedAt time.Time, err error) {
	if !d.isLate() {
		if err := shared.prompt.run(ctx, time.Time{}, d.waitForWitnesses); err != nil || !d.isLate() {
			return d.Block.SignedAt, d.explainFailure(err)
		}
	}
	timing.WaitForSignal(ctx, d.Block.Decided())
	isSent, err := d.log.CheckReceipt(d.Block, d.Offset)
	switch {
	case isSent, err != nil:
	case d.log.GetSnapshot(d.Block).Certificate == nil:
		err = ctx.Err()
	default:
		err = shared.late.run(ctx, time.Now(), d.confirmLateReceipt)
	}
	return time.Now(), d.explainFailure(err)
}

// waitForWitnesses returns nil once the block has a certificate and a witness quorum, or a certificate that is late.
func (d *delivery) waitForWitnesses(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	defer cancel()
	var err error
	confirmation.Go(func() { err = d.requestWitnesses(ctx) })
	timing.WaitForSignal(ctx, d.Block.Decided())
	current := d.log.GetSnapshot(d.Block)
	if current.Err != nil || current.Certificate == nil {
		return cmp.Or(current.Err, ctx.Err())
	}
	defer func(start time.Time) { d.host.ObserveStage("confirm", time.Since(start)) }(time.Now())
	if d.isLate() || witness.IsWitnessedBy(d.network, current.Certificate) {
		return nil
	}
	confirmation.Wait()
	return err
}

// requestWitnesses obtains a witness quorum, unless the certificate is one. It starts beside the dispersal, as soon as
// the votes will probably be too few. It skips a queued block, for which servers with its header would search.
func (d *delivery) requestWitnesses(ctx context.Context) error {
	witnesses := d.epoch.witnesses
	for !timing.IsClosed(d.Block.Decided()) &&
		(!witnesses.ExpectsMixedQuorum() || witnesses.CheckLinks() != nil || d.epoch.sender.IsQueued(d.Block.Hash)) {
		if timing.WaitForSignalOrTimeout(ctx, d.Block.Decided(), windowPollInterval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	current := d.log.GetSnapshot(d.Block)
	if current.Err != nil || current.Certificate != nil && witness.IsWitnessedBy(d.network, current.Certificate) {
		return current.Err
	}
	return witnesses.ConfirmAndAnnounce(ctx, current.Header, current.Certificate)
}

// confirmLateReceipt takes a certified block. It abandons it if its height has another certified header, or if it is pruned or lost.
func (d *delivery) confirmLateReceipt(ctx context.Context) error {
	current := d.log.GetSnapshot(d.Block)
	if current.Err != nil {
		return current.Err
	} else if d.epoch == nil {
		return d.confirmWithoutMembership(ctx, current)
	}
	cause, err := d.findConflict(ctx)
	if cause == nil && err == nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		err = d.epoch.renewer.Renew(ctx, current.Header, current.Certificate, func() {
			if cause = d.disperseAgain(ctx, current.Header); cause != nil {
				cancel()
			}
		})
		if errors.Is(err, retrieval.ErrPruned) {
			cause = err
		}
	}
	if cause != nil {
		d.abandonHeight(d.Block, cause)
	}
	return cmp.Or(cause, err)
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
	return d.log.MarkDelivered(d.Block, d.Offset, func() error {
		// Every disk counts as old for the blocks of an ended epoch.
		if !d.Block.HasKeyInHeader() && d.epoch != nil && !d.epoch.hasEnded() {
			if err := d.epoch.candidate.Revise(ctx); err != nil && !d.epoch.hasEnded() {
				return d.explainFailure(err)
			}
		}
		if requestCtx.Err() != nil {
			return fmt.Errorf("the request ended before the receipt of height %d was sent: %w", d.Block.Height, context.Canceled)
		}
		return nil
	})
}

// findConflict waits until the servers have answered whether another header is certified at the block's height.
func (d *delivery) findConflict(ctx context.Context) (conflict, err error) {
	for {
		entry, err := d.epoch.fetcher.FindCertifiedConflict(ctx, d.Block.Height, d.Block.Hash)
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

// disperseAgain returns an error if nobody can supply the block. A raw submission without its bytes leaves that to the next retry.
func (d *delivery) disperseAgain(ctx context.Context, certified header.Header) (err error) {
	data := d.data
	if d.Block.Format == header.PayloadBlobs {
		if data, err = d.epoch.fetcher.FetchBlock(ctx, certified); err != nil && d.epoch.fetcher.IsLost(ctx, d.Block.Hash) && d.log.MarkLost(d.Block) >= LostBlockTimeout {
			return fmt.Errorf("the servers have lost it: %w", err)
		}
	}
	if extended, err := certified.Commitment.Extend(data); err == nil {
		d.epoch.runtime.Logger.Warn("dispersing a certified block again, because storage nodes lack it", "height", certified.Height)
		d.epoch.sender.Disperse(certified, extended, 1)
		extended.Release()
	}
	return nil
}

// explainFailure takes the result of a confirmation.
func (d *delivery) explainFailure(err error) error {
	switch {
	case err == nil:
		return nil
	case d.log.GetSnapshot(d.Block).Certificate == nil:
		return fmt.Errorf("%w: dispersal of height %d continues, and submitting the same bytes again joins it", ErrTimeout, d.Block.Height)
	}
	return fmt.Errorf("%w: %w; submitting the same bytes again joins height %d", ErrUnconfirmed, err, d.Block.Height)
}
