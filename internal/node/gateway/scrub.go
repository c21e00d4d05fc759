package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	// scrubsPerRetention is also the ratio of a scrub's highest read rate to the network's highest block rate.
	scrubsPerRetention = 4
	minScrubDelay      = 10 * time.Millisecond
)

// scrubPause is one goroutine's share of follower.scrubPauseCount. Its methods are idempotent.
type scrubPause struct {
	count  *atomic.Int64
	isHeld bool
}

func (p *scrubPause) acquire() {
	if !p.isHeld {
		p.isHeld = true
		p.count.Add(1)
	}
}

func (p *scrubPause) release() {
	if p.isHeld {
		p.isHeld = false
		p.count.Add(-1)
	}
}

// waitForCopies polls, because a notification would start a read between any two copies of a backlog.
func (f *follower) waitForCopies(ctx context.Context) {
	for f.scrubPauseCount.Load() > 0 && ctx.Err() == nil {
		timing.Sleep(ctx, minScrubDelay)
	}
}

// runScrubs verifies the objects of all retained blocks, and replaces the damaged ones. Each scrub
// starts at the blocks that are pruned next, so a restart needs no stored position.
func (f *follower) runScrubs(ctx context.Context) {
	for ctx.Err() == nil {
		nextStart := time.Now().Add(f.retention / scrubsPerRetention)
		f.scrubBlocks(ctx, f.getProgress().NextHeight)
		timing.Sleep(ctx, max(time.Until(nextStart), retryInterval))
	}
}

// scrubBlocks covers the retained blocks below endHeight.
func (f *follower) scrubBlocks(ctx context.Context, endHeight uint64) {
	for height := uint64(1); height < endHeight && ctx.Err() == nil; {
		entries, err := f.fetcher.ListRetained(ctx, height)
		if err != nil {
			timing.Sleep(ctx, retryInterval)
			continue
		}
		if len(entries) == 0 {
			return
		}
		for _, entry := range entries {
			if entry.Header.Height >= endHeight || ctx.Err() != nil {
				return
			}
			if f.isObjectDamaged(ctx, entry) && !f.copyBlock(ctx, entry) {
				f.addMissingHeight(entry.Header.Height)
			}
			height = entry.Header.Height + 1
			timing.Sleep(ctx, f.scrubDelay)
		}
	}
}

// isObjectDamaged waits for the end of an outage of the store. It leaves an absent object to the sweeps.
func (f *follower) isObjectDamaged(ctx context.Context, entry retrieval.Entry) bool {
	for wasStoreAvailable := false; ; {
		f.waitForCopies(ctx)
		err := f.verifyObject(ctx, entry)
		if err == nil || ctx.Err() != nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrAbsentOrForbidden) {
			return false
		}
		f.reportError(err)
		// An S3 server that detects the damage itself fails the read as it does in an outage.
		if !errors.Is(err, archive.ErrUnavailable) || wasStoreAvailable {
			return true
		}
		timing.Sleep(ctx, retryInterval)
		wasStoreAvailable = f.isStoreAvailable(ctx)
	}
}

// verifyObject avoids readWithTimeout, through which one hung object would keep clients from all others.
func (f *follower) verifyObject(ctx context.Context, entry retrieval.Entry) error {
	ctx, finish := f.startOperation(ctx, fmt.Sprint("the read of height ", entry.Header.Height))
	defer finish()
	return f.archive.VerifyObject(ctx, entry.Header)
}

func (f *follower) isStoreAvailable(ctx context.Context) bool {
	ctx, finish := f.startOperation(ctx, "the read of the progress")
	defer finish()
	_, err := f.archive.ReadProgress(ctx)
	return !errors.Is(err, archive.ErrUnavailable)
}
