package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
)

// A follower is stalled after a quarter of the retention without activity, within these limits.
const minStallTimeout, maxStallTimeout = 10 * time.Second, 5 * time.Minute

func (s *archiveSource) getStallTimeout() time.Duration {
	return min(max(s.retention/4, minStallTimeout), maxStallTimeout)
}

// startOperation limits ctx to archiveTimeout. A file system ignores that, so after
// the stall timeout it also reports errors until the caller calls finish.
func (s *archiveSource) startOperation(ctx context.Context, description string) (_ context.Context, finish func()) {
	watchCtx, stopWatching := context.WithCancel(ctx)
	go func() {
		start := time.Now()
		for delay := s.getStallTimeout(); timing.Sleep(watchCtx, delay); delay = minStallTimeout {
			s.reportError(fmt.Errorf("%s has not returned for %v", description, time.Since(start).Round(time.Second)))
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	return ctx, func() {
		cancel()
		stopWatching()
	}
}

func (f *follower) recordActivity() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeAt = time.Now()
}

// reportStall covers the faults that no operation reports: unanswered or stale polls, and hung writes.
func (f *follower) reportStall(ctx context.Context) {
	f.mutex.Lock()
	duration := time.Since(f.activeAt)
	f.mutex.Unlock()
	switch timeout := f.getStallTimeout(); {
	case duration < timeout/2:
	case f.hasReachedHead(ctx):
		f.recordActivity()
	case duration > timeout && ctx.Err() == nil:
		f.reportError(fmt.Errorf("the archive has not followed the head for %v: too few servers answer, or a write hangs", duration.Round(time.Second)))
	}
}

// hasReachedHead asks a storage quorum, because a server that is cut off with the gateway answers polls too.
func (f *follower) hasReachedHead(ctx context.Context) bool {
	latest, err := f.findLatest(ctx)
	return err == nil && latest.Certified.Header.Height < max(f.getProgress().NextHeight, 1)
}

func (f *follower) findLatest(ctx context.Context) (retrieval.Latest, error) {
	ctx, cancel := context.WithTimeout(ctx, minStallTimeout/2)
	defer cancel()
	return f.fetcher.FindLatest(ctx)
}
