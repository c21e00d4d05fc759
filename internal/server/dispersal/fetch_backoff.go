package dispersal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
)

const (
	// firstProbesPerRole storage nodes, and as many relays, must lack a block
	// before its first fetch fails. A retry asks retryProbesPerRole of each.
	firstProbesPerRole, retryProbesPerRole = 16, 3

	// The delay after a failed fetch of a block doubles within these limits.
	minFetchDelay = 250 * time.Millisecond
	maxFetchDelay = 30 * time.Second
	// Failed retries of all blocks share this rate, per second.
	failedRetryRate  = 0.5
	failedRetryBurst = 8

	maxFailedBlockCount = 8192
)

type fetchFailure struct {
	time  time.Time
	delay time.Duration
}

// fetchBackoff limits the retries of failed fetches, per block and per process.
type fetchBackoff struct {
	mutex         sync.Mutex
	failures      map[header.Hash]fetchFailure
	failedRetries *rate.Limiter
}

func newFetchBackoff() *fetchBackoff {
	return &fetchBackoff{failures: make(map[header.Hash]fetchFailure), failedRetries: rate.NewLimiter(failedRetryRate, failedRetryBurst)}
}

// getProbeCount returns how many peers of each role a fetch may probe now, or 0.
func (b *fetchBackoff) getProbeCount(hash header.Hash) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch failure, found := b.failures[hash]; {
	case !found:
		return firstProbesPerRole
	case time.Since(failure.time) < failure.delay || b.failedRetries.Tokens() < 1:
		return 0
	}
	return retryProbesPerRole
}

func (b *fetchBackoff) recordFailure(hash header.Hash) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, isRetry := b.failures[hash]
	if isRetry {
		b.failedRetries.Reserve()
	} else if len(b.failures) == maxFailedBlockCount {
		clear(b.failures)
	}
	b.failures[hash] = fetchFailure{time.Now(), min(max(2*previous.delay, minFetchDelay), maxFetchDelay)}
}

// ResetFetchBackoff makes the next fetch of a block ask peers even if earlier ones failed.
func (r *Replica) ResetFetchBackoff(hash header.Hash) {
	backoff := r.fetches.backoff
	backoff.mutex.Lock()
	defer backoff.mutex.Unlock()
	delete(backoff.failures, hash)
}

// fetchWithBackoff calls fetch, which may ask every server. A block that this
// node never verified may be withheld, so one of a sample of peers must claim it first.
func (r *Replica) fetchWithBackoff(ctx context.Context, hash header.Hash, fetch func() error) error {
	if record, _ := r.ledger.Get(hash); record.Verified || r.cache.GetBlock(hash) != nil {
		return fetch()
	}
	probeCount := r.fetches.backoff.getProbeCount(hash)
	if probeCount == 0 {
		return fmt.Errorf("%w: the retry for header %s is not due", retrieval.ErrUnavailable, hash)
	}
	err := r.fetches.fetcher.ProbeNodes(ctx, hash, r.peers.SampleEachRole(probeCount))
	if err == nil {
		err = fetch()
	}
	if err == nil {
		r.ResetFetchBackoff(hash)
	} else if errors.Is(err, retrieval.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		r.fetches.backoff.recordFailure(hash)
	}
	return err
}
