package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

// retryInterval is the time between failed retries of missing heights, and between writes of the progress.
const retryInterval = time.Second

// follower copies every certified block into the archive. A height that fails does not delay the
// next one. It is retried until it is pruned, because the producer may have it certified late.
type follower struct {
	*archiveSource
	// scrubPauseCount counts the goroutines whose copies have priority over the scrub.
	scrubPauseCount atomic.Int64

	mutex    sync.Mutex
	progress archive.Progress // MissingHeights is a queue, and its elements are never overwritten
	activeAt time.Time        // when the progress last advanced, or a quorum confirmed that it covers the head
}

// newFollower writes the progress once, so that an unusable store is an error at the start.
func newFollower(ctx context.Context, source *archiveSource, metrics prometheus.Registerer) (*follower, error) {
	progress, err := source.archive.ReadProgress(ctx)
	if err == nil || isAbsentOrCorrupt(err) {
		err = source.archive.WriteProgress(ctx, progress)
	}
	if err != nil {
		return nil, err
	}
	f := &follower{archiveSource: source, progress: progress, activeAt: time.Now()}
	source.scheduleCopy = f.addMissingHeight
	metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dasnet_gateway_archive_next_height", Help: "Lowest height that the gateway has not tried to archive.",
		}, func() float64 { return float64(f.getProgress().NextHeight) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dasnet_gateway_archive_missing_heights", Help: "Lower heights that are uncertified or failed, and are retried.",
		}, func() float64 { return float64(len(f.getProgress().MissingHeights)) }),
	)
	return f, nil
}

func (f *follower) getProgress() archive.Progress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.progress
}

// run returns when ctx ends.
func (f *follower) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { timing.RunPeriodically(ctx, retryInterval, func() { f.retryMissingHeights(ctx) }) })
	group.Go(func() { f.removeInterruptedWrites(ctx) })
	group.Go(func() { f.runSweeps(ctx) })
	group.Go(func() { f.runScrubs(ctx) })
	group.Go(func() { timing.RunPeriodically(ctx, minStallTimeout/2, func() { f.reportStall(ctx) }) })
	group.Go(func() { f.monitorLag(ctx) })
	saved := f.getProgress()
	group.Go(func() { timing.RunPeriodically(ctx, retryInterval, func() { f.saveProgress(ctx, &saved) }) })
	for isAfterPruned := false; ctx.Err() == nil; isAfterPruned = true {
		f.followUntilPruned(ctx, isAfterPruned)
	}
}

// removeInterruptedWrites first waits until the writes that other gateways had started have ended.
func (f *follower) removeInterruptedWrites(ctx context.Context) {
	cutoff := time.Now().Add(archiveTimeout / 2)
	if timing.Sleep(ctx, 2*archiveTimeout) {
		f.reportError(f.archive.RemoveInterruptedWrites(ctx, cutoff))
	}
}

// addMissingHeight has the block at height copied again.
func (f *follower) addMissingHeight(height uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.progress.MissingHeights, height) {
		f.progress.MissingHeights = append(f.progress.MissingHeights, height)
	}
}

func (f *follower) followUntilPruned(ctx context.Context, isAfterPruned bool) {
	for entry, err := range f.fetcher.FollowPastUnavailable(ctx, f.getProgress().NextHeight, isAfterPruned) {
		height := entry.Header.Height
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, retrieval.ErrPruned):
			lastHeight := f.fetcher.FindLastPrunedHeight(ctx, height)
			f.reportError(fmt.Errorf("heights %d to %d were pruned before they were archived", height, lastHeight))
			f.advanceProgress(lastHeight + 1)
			return
		case err != nil:
			f.advanceProgress(height+1, height)
		case f.copyNewBlock(ctx, entry):
			f.advanceProgress(height + 1)
		default:
			f.advanceProgress(height+1, height)
			waitAfterFailedCopy(ctx)
			f.copyNextPageDescending(ctx)
			return // The next blocks may have been pruned since they were listed.
		}
	}
}

func (f *follower) copyNewBlock(ctx context.Context, entry retrieval.Entry) (isArchived bool) {
	pause := scrubPause{count: &f.scrubPauseCount}
	pause.acquire()
	defer pause.release()
	return f.copyBlock(ctx, entry)
}

// copyNextPageDescending overtakes pruning, which can remove the lowest retained block during every attempt to copy it.
// It stops at the first failure, and leaves the heights that it has passed without a copy to retryMissingHeights.
func (f *follower) copyNextPageDescending(ctx context.Context) {
	const maxHeightCount = 1024
	firstHeight := f.getProgress().NextHeight
	entries, _ := f.fetcher.ListRetained(ctx, firstHeight)
	var copiedHeights, missingHeights []uint64
	for _, entry := range slices.Backward(entries) {
		if entry.Header.Height-firstHeight >= maxHeightCount {
			continue
		}
		if !f.copyNewBlock(ctx, entry) {
			break
		}
		copiedHeights = append(copiedHeights, entry.Header.Height)
	}
	if len(copiedHeights) == 0 {
		return
	}
	for height := firstHeight; height < copiedHeights[0]; height++ {
		if !slices.Contains(copiedHeights, height) {
			missingHeights = append(missingHeights, height)
		}
	}
	f.advanceProgress(copiedHeights[0]+1, missingHeights...)
}

// waitAfterFailedCopy adds jitter. Servers prune at whole seconds, so a timeout of whole seconds could start every copy just before that.
func waitAfterFailedCopy(ctx context.Context) { timing.Sleep(ctx, rand.N(retryInterval/2)) }

func (f *follower) advanceProgress(nextHeight uint64, missingHeights ...uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeAt = time.Now()
	f.progress = archive.Progress{NextHeight: nextHeight, MissingHeights: append(f.progress.MissingHeights, missingHeights...)}
}

// retryMissingHeights stops at the first height that still fails, and moves it to the end of the queue.
func (f *follower) retryMissingHeights(ctx context.Context) {
	pause := scrubPause{count: &f.scrubPauseCount}
	defer pause.release()
	for _, height := range f.getProgress().MissingHeights {
		entry, err := f.fetcher.FindByHeight(ctx, height)
		isPruned := errors.Is(err, retrieval.ErrPruned)
		if isPruned {
			f.logger.Warn("a height was pruned before a certified block of it was archived", "height", height)
		}
		isResolved := isPruned || err == nil && f.copyBlock(ctx, entry)
		f.mutex.Lock()
		if f.progress.MissingHeights = f.progress.MissingHeights[1:]; !isResolved {
			f.progress.MissingHeights = append(f.progress.MissingHeights, height)
		}
		f.mutex.Unlock()
		if !isResolved {
			return
		}
		pause.acquire() // Only after a success, or a height that always times out would stop the scrub.
	}
}

// saveProgress writes the progress if it differs from *saved, and then updates *saved.
func (f *follower) saveProgress(ctx context.Context, saved *archive.Progress) {
	current := f.getProgress()
	if current.NextHeight == saved.NextHeight && slices.Equal(current.MissingHeights, saved.MissingHeights) {
		return
	}
	ctx, finish := f.startOperation(ctx, "the write of the progress")
	defer finish()
	err := f.archive.WriteProgress(ctx, current)
	if f.reportError(err); err == nil {
		*saved = current
	}
}
