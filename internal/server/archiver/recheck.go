package archiver

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	sweepsPerRetention = 8
	maxSweepInterval   = 6 * time.Hour
	sweepConcurrency   = 8
	// ScrubsPerRetention is also the ratio of a scrub's highest read rate to the network's highest block rate.
	ScrubsPerRetention = 4
	minScrubDelay      = 10 * time.Millisecond
)

// runSweeps finds the absent and truncated objects of heights that count as archived. They follow a restore of
// the archive or of the servers. A sweep reads no block, so it is far faster than a scrub.
func (a *Archiver) runSweeps(ctx context.Context) {
	for ctx.Err() == nil {
		a.Reporter.ReportError(a.runOperation(ctx, "check the links", archive.RetryTimeout, a.Archive.RepairLinks))
		endHeight := a.tracker.getUntriedHeight()
		var checks errgroup.Group
		checks.SetLimit(sweepConcurrency)
		for entry := range a.iterateRetained(ctx, endHeight) {
			if waitWhile(ctx, a.window.hasRefusedWrite); a.hasBacklog() {
				timing.Sleep(ctx, retryInterval/sweepConcurrency)
			}
			checks.Go(func() error {
				a.repairObject(ctx, entry, func(ctx context.Context) error {
					return a.Archive.CheckObjectSize(ctx, entry.Header, entry.Certificate)
				})
				return nil
			})
		}
		_ = checks.Wait()
		a.auditHeights(ctx, endHeight)
		select {
		case <-ctx.Done():
		case <-a.sweepSignal:
		case <-time.After(a.scaleRetention(sweepsPerRetention, retryInterval, maxSweepInterval)):
		}
	}
}

// auditHeights compares the states of the heights below endHeight with a listing, which also covers pruned blocks.
func (a *Archiver) auditHeights(ctx context.Context, endHeight uint64) {
	firstAbsentHeight := uint64(1)
	retryAbsentBelow := func(height uint64) {
		a.tracker.changeState(archive.Gap{First: firstAbsentHeight, Last: height - 1, State: archive.StateSkipped}, archive.StateArchived)
	}
	for listed, err := range a.Archive.ListBlocks(ctx, 1, endHeight-1) {
		if err != nil {
			if ctx.Err() == nil {
				a.Logger.Warn("the archive cannot be listed, so objects that vanish after retention go unnoticed", "error", err)
			}
			return
		}
		retryAbsentBelow(listed.Height)
		firstAbsentHeight = listed.Height + 1
		if a.tracker.getState(listed.Height) == archive.StateLost && a.isListedObjectValid(ctx, listed) {
			a.tracker.changeState(archive.Gap{First: listed.Height, Last: listed.Height}, archive.StateLost)
		}
	}
	retryAbsentBelow(endHeight)
}

// runScrubs verifies the objects of all retained blocks. Each scrub starts at the
// blocks that are pruned next, so a restart needs no stored position.
func (a *Archiver) runScrubs(ctx context.Context) {
	for ctx.Err() == nil {
		nextStart := time.Now().Add(a.getLatestNetwork().Retention / ScrubsPerRetention)
		for entry := range a.iterateRetained(ctx, a.tracker.getUntriedHeight()) {
			waitWhile(ctx, func() bool { return len(a.unreadWrites) > 0 || a.hasBacklog() }) // First reads precede repeated ones.
			a.scrubObject(ctx, entry)
			timing.Sleep(ctx, max(a.getLatestNetwork().MinBlockInterval/ScrubsPerRetention, minScrubDelay))
		}
		timing.Sleep(ctx, max(time.Until(nextStart), retryInterval))
	}
}

func (a *Archiver) readBackWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case entry := <-a.unreadWrites:
			waitWhile(ctx, a.hasBacklog)
			a.scrubObject(ctx, entry)
		}
	}
}

// waitWhile polls, because a notification would start a read between any two copies of a backlog.
func waitWhile(ctx context.Context, condition func() bool) {
	const pollInterval = 100 * time.Millisecond
	for condition() && timing.Sleep(ctx, pollInterval) {
		continue
	}
}

func (a *Archiver) scrubObject(ctx context.Context, entry retrieval.Entry) {
	a.repairObject(ctx, entry, func(ctx context.Context) error { return a.verifyObject(ctx, altda.GetBlockID(entry.Header)) })
}

// repairObject starts a copy unless the object of entry passes check. It waits for the end of an outage of the store.
func (a *Archiver) repairObject(ctx context.Context, entry retrieval.Entry, check func(context.Context) error) {
	for ctx.Err() == nil {
		isIntact, err := a.inspectObject(ctx, entry, check)
		if err == nil {
			if !isIntact {
				a.startCopy(ctx, entry, false)
			}
			return
		}
		a.Reporter.ReportError(err)
		timing.Sleep(ctx, retryInterval)
	}
}

// iterateRetained yields the retained blocks below endHeight in ascending order. It waits while no server answers.
func (a *Archiver) iterateRetained(ctx context.Context, endHeight uint64) iter.Seq[retrieval.Entry] {
	return func(yield func(retrieval.Entry) bool) {
		for entry, err := range a.Fetcher.IterateRetained(ctx, 1, endHeight-1) {
			if ctx.Err() != nil || err == nil && !yield(entry) || err != nil && !timing.Sleep(ctx, retryInterval) {
				return
			}
		}
	}
}
