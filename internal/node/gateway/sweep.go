package gateway

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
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
		for height := uint64(1); height < endHeight && ctx.Err() == nil; {
			height = f.sweepPage(ctx, height, endHeight)
		}
		timing.Sleep(ctx, min(max(f.retention/sweepsPerRetention, retryInterval), maxSweepInterval))
	}
}

// sweepPage checks the lowest retained blocks in [firstHeight, endHeight), and stops at the first failure.
func (f *follower) sweepPage(ctx context.Context, firstHeight, endHeight uint64) (nextHeight uint64) {
	entries, err := f.fetcher.ListRetained(ctx, firstHeight)
	if err != nil {
		timing.Sleep(ctx, retryInterval)
		return firstHeight
	}
	nextHeight = endHeight
	for _, entry := range entries {
		height := entry.Header.Height
		if nextHeight = height + 1; height >= endHeight {
			break
		}
		isArchived, err := f.archive.HasBlock(ctx, entry.Header)
		f.reportError(err)
		if !isArchived && !f.copyBlock(ctx, entry) {
			f.addMissingHeight(height)
			waitAfterFailedCopy(ctx)
			break
		}
	}
	return nextHeight
}
