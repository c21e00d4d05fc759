// Package archiver copies every certified block into an archive before the servers prune it.
//
// It keeps four invariants:
//
//   - Every height that it has passed has one archive.HeightState. A height becomes archived only when its object was
//     written or verified, and lost only when a quorum has pruned it. Loss is stored, and ends only with a valid object.
//   - No height waits for another. The follower, the retries, the sweep and the scrub only find blocks that may lack an
//     object, and pass them to startCopy, which is idempotent and runs within one window of memory.
//   - Every write is read back: at once, or after the backlog if reading would delay other writes.
//   - A block is a height and a hash. When the servers no longer have the last block, all retained ones are checked again.
package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	// OperationTimeout bounds the transfer of one object.
	OperationTimeout = 2 * time.Minute
	// retryInterval is the least time between two attempts at a failed task.
	retryInterval = time.Second
)

// Config holds the inputs of Open.
type Config struct {
	// Fetcher and Archive share one epoch.Tracker.
	Fetcher *retrieval.ChainFetcher
	Archive *archive.Archive
	// FetchBlock downloads and verifies a block. The archiver does not modify the result.
	FetchBlock func(context.Context, retrieval.Entry) ([]byte, error)
	Logger     *slog.Logger
	Reporter   *Reporter
	Metrics    prometheus.Registerer
	// IgnoreLostBelow excludes lower heights from the metrics and errors about lost heights.
	IgnoreLostBelow uint64
}

// Archiver fills one archive.
type Archiver struct {
	Config
	tasks    sync.WaitGroup
	tracker  *tracker
	window   *window
	lag      *lagMeter
	requests *requestTable
	// fetchingBytes has the size maxFetchingBytes.
	fetchingBytes *semaphore.Weighted
	// fetchFailures has a token per failed fetch. Retries wait while it is in debt.
	fetchFailures *rate.Limiter
	// unreadWrites holds the blocks whose write has not been read back.
	unreadWrites chan retrieval.Entry
	writeCount   atomic.Uint64
	sweepSignal  chan struct{}
	metrics      metrics
}

// Open writes the progress and reads it back, so that an unusable store is an error at the start.
func Open(ctx context.Context, config Config) (*Archiver, error) {
	progress, err := config.Archive.ReadProgress(ctx)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrCorrupt) {
		return nil, err
	}
	if err := config.Archive.WriteProgress(ctx, progress); err != nil {
		return nil, err
	}
	if _, err := config.Archive.ReadProgress(ctx); err != nil {
		return nil, describeReadBackError(err)
	}
	a := &Archiver{
		Config: config, tracker: newTracker(progress), window: newWindow(), lag: &lagMeter{coveredAt: time.Now()},
		requests: newRequestTable(), fetchingBytes: semaphore.NewWeighted(maxFetchingBytes),
		fetchFailures: rate.NewLimiter(maxFetchFailureRate, maxJobCount),
		unreadWrites:  make(chan retrieval.Entry, maxUnreadWriteCount), sweepSignal: make(chan struct{}, 1),
	}
	a.registerMetrics()
	return a, nil
}

// GetProgress returns a copy of the current progress.
func (a *Archiver) GetProgress() archive.Progress { return a.tracker.getProgress() }

// Run returns after ctx has ended and the progress is saved. Call it once.
func (a *Archiver) Run(ctx context.Context) {
	saved := a.GetProgress()
	for _, task := range []func(context.Context){
		a.followHead, a.runRetries, a.copyRequestedBlocks, a.readBackWrites, a.runSweeps, a.runScrubs, a.monitorLag, a.removeInterruptedWrites,
	} {
		a.tasks.Go(func() { task(ctx) })
	}
	// Stores limit the writes to one key, and a versioned bucket keeps each of them. A crash only repeats the checks of one interval.
	for timing.Sleep(ctx, a.scaleRetention(8, 5*time.Second, 5*time.Minute)) {
		a.saveProgress(ctx, &saved)
		a.Reporter.ReportError(a.runOperation(ctx, "write the links", archive.RetryTimeout, a.Archive.SaveLinks))
	}
	const shutdownTimeout = 3 * time.Second
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	a.saveProgress(shutdownCtx, &saved)
	a.tasks.Wait()
}

func (a *Archiver) getLatestNetwork() *roster.Network { return a.Fetcher.Chain.Get().Latest() }

// scaleRetention returns the retention period divided by divisor, within the given limits.
func (a *Archiver) scaleRetention(divisor int, minimum, maximum time.Duration) time.Duration {
	return min(max(a.getLatestNetwork().Retention/time.Duration(divisor), minimum), maximum)
}

// saveProgress writes the progress if it differs from *saved, and then updates *saved.
func (a *Archiver) saveProgress(ctx context.Context, saved *archive.Progress) {
	current := a.GetProgress()
	if current.NextHeight == saved.NextHeight && slices.Equal(current.Gaps, saved.Gaps) {
		return
	}
	err := a.runOperation(ctx, "write the progress", archive.RetryTimeout, func(ctx context.Context) error {
		return a.Archive.WriteProgress(ctx, current)
	})
	if a.Reporter.ReportError(err); err == nil {
		*saved = current
	}
}

// removeInterruptedWrites first waits until the writes that other gateways had started have ended.
func (a *Archiver) removeInterruptedWrites(ctx context.Context) {
	cutoff := time.Now().Add(OperationTimeout / 2)
	if timing.Sleep(ctx, 2*OperationTimeout) {
		a.Reporter.ReportError(a.Archive.RemoveInterruptedWrites(ctx, cutoff))
	}
}

// runOperation retries operation for retryTimeout, and limits each attempt to OperationTimeout.
// A file system ignores that limit, so errors are also reported for as long as operation hangs.
func (a *Archiver) runOperation(ctx context.Context, description string, retryTimeout time.Duration, operation func(context.Context) error) error {
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		start := time.Now()
		for delay := a.getMaxLag(); timing.Sleep(watchCtx, delay); delay = minMaxLag {
			a.Reporter.ReportError(fmt.Errorf("%s: %w: no result after %v", description, archive.ErrUnavailable, time.Since(start).Round(time.Second)))
		}
	}()
	err := archive.Retry(ctx, retryTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, OperationTimeout)
		defer cancel()
		return operation(ctx)
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = ctx.Err()
	}
	return fmt.Errorf("%s: %w", description, err)
}
