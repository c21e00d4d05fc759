package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	sweepsPerRetention = 8
	maxSweepInterval   = 6 * time.Hour
)

// runSweeps copies the retained blocks that the archive lacks although the progress covers them. That
// follows a restore of the archive from a backup, and one of the servers, which then reuse heights.
func (f *follower) runSweeps(ctx context.Context) {
	for ctx.Err() == nil {
		endHeight := f.getProgress().NextHeight
		for height, isDescending := uint64(1), false; height < endHeight && ctx.Err() == nil; {
			var isComplete bool
			height, isComplete = f.sweepPage(ctx, height, endHeight, isDescending)
			// While a list waits for a silent server, its lowest block can be pruned every time.
			isDescending = !isComplete && !isDescending
		}
		timing.Sleep(ctx, min(max(f.retention/sweepsPerRetention, retryInterval), maxSweepInterval))
	}
}

// sweepPage checks the lowest retained blocks in [firstHeight, endHeight), and stops at the first failure.
func (f *follower) sweepPage(ctx context.Context, firstHeight, endHeight uint64, isDescending bool) (nextHeight uint64, isComplete bool) {
	entries, err := f.fetcher.ListRetained(ctx, firstHeight)
	if err != nil {
		timing.Sleep(ctx, retryInterval)
		return firstHeight, false
	}
	if len(entries) == 0 {
		return endHeight, true
	}
	nextHeight = entries[len(entries)-1].Header.Height + 1
	entries = slices.DeleteFunc(entries, func(entry retrieval.Entry) bool { return entry.Header.Height >= endHeight })
	if isDescending {
		slices.Reverse(entries)
	}
	pause := scrubPause{count: &f.scrubPauseCount}
	defer pause.release()
	for _, entry := range entries {
		isArchived, err := f.hasBlock(ctx, entry)
		f.reportError(err)
		if errors.Is(err, archive.ErrUnavailable) { // The block may be archived, so it is not missing.
			timing.Sleep(ctx, retryInterval)
			return firstHeight, false
		}
		if isArchived {
			continue
		}
		if f.copyBlock(ctx, entry) {
			pause.acquire()
			continue
		}
		f.addMissingHeight(entry.Header.Height)
		waitAfterFailedCopy(ctx)
		if isDescending {
			return firstHeight, false
		}
		return entry.Header.Height + 1, false
	}
	return nextHeight, true
}

func (f *follower) hasBlock(ctx context.Context, entry retrieval.Entry) (bool, error) {
	ctx, finish := f.startOperation(ctx, fmt.Sprint("the size check of height ", entry.Header.Height))
	defer finish()
	return f.archive.HasBlock(ctx, entry.Header, entry.Certificate)
}
