package producer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// pacer keeps signatures within the network file's limits on blocks and bytes, which every server enforces.
type pacer struct {
	network     *roster.Network
	blockTokens *rate.Limiter
	byteTokens  *rate.Limiter

	// The submissions that will take tokens.
	mutex       sync.Mutex
	queuedCount int
	queuedBytes int
	// lastRetryAt is when the most recently refused submission may return.
	lastRetryAt time.Time
}

// rateLimitError refuses a submission that would wait too long for its tokens.
type rateLimitError struct {
	error
	retryDelay time.Duration
}

func (e *rateLimitError) Unwrap() error { return e.error }

func newPacer(network *roster.Network) *pacer {
	return &pacer{
		network:     network,
		blockTokens: rate.NewLimiter(rate.Every(network.MinBlockInterval), network.BurstBlockCount),
		byteTokens:  rate.NewLimiter(rate.Limit(network.MaxBytesPerSecond), int(network.BurstSize)),
	}
}

// drainTokens assumes that the previous process had used its whole burst at lastSignedAt, because
// its restart does not refill the buckets of the servers.
func (p *pacer) drainTokens(lastSignedAt time.Time) {
	if lastSignedAt.After(time.Now()) {
		lastSignedAt = time.Now()
	}
	p.blockTokens.AllowN(lastSignedAt, p.blockTokens.Burst())
	p.byteTokens.AllowN(lastSignedAt, p.byteTokens.Burst())
}

// enqueueBlock returns the time until a block has its tokens, after the queued blocks have taken theirs.
// It refuses a block whose turn is more than maxDelay away. blockLength plays no part in that, or
// smaller blocks would keep the queue too long for a large one. After a nil error the caller must call dequeueBlock.
func (p *pacer) enqueueBlock(blockLength int, maxDelay time.Duration) (time.Duration, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := max(getRefillDelay(p.blockTokens, p.queuedCount+1), getRefillDelay(p.byteTokens, p.queuedBytes))
	if delay > maxDelay {
		err := fmt.Errorf("%w (one block per %s and %d bytes per second): no height was assigned, "+
			"because the block would wait %s behind %d others, and the limit is %s",
			errRateLimit, p.network.MinBlockInterval, p.network.MaxBytesPerSecond,
			delay.Round(time.Millisecond), p.queuedCount, maxDelay)
		return 0, &rateLimitError{err, p.scheduleRetry(delay-maxDelay, delay)}
	}
	p.queuedCount++
	p.queuedBytes += blockLength
	return max(delay, getRefillDelay(p.byteTokens, p.queuedBytes)), nil
}

// scheduleRetry returns a delay in [minDelay, maxDelay] that makes refused submissions return in the order of their
// refusals, instead of racing for one position in the queue. Retry-After has a resolution of a second. The caller holds mutex.
func (p *pacer) scheduleRetry(minDelay, maxDelay time.Duration) time.Duration {
	delay := min(max(minDelay, time.Until(p.lastRetryAt.Add(time.Second))), maxDelay)
	p.lastRetryAt = time.Now().Add(delay)
	return delay
}

func (p *pacer) dequeueBlock(blockLength int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedCount--
	p.queuedBytes -= blockLength
}

func getRefillDelay(tokens *rate.Limiter, requiredCount int) time.Duration {
	missingCount := float64(requiredCount) - max(tokens.Tokens(), 0)
	return time.Duration(missingCount / float64(tokens.Limit()) * float64(time.Second))
}

// takeTokens waits until both buckets admit the block. It is not safe for concurrent use.
func (p *pacer) takeTokens(ctx context.Context, blockLength int) error {
	delay := max(getRefillDelay(p.blockTokens, 1), getRefillDelay(p.byteTokens, blockLength))
	if !timing.Sleep(ctx, delay) {
		return errQueued
	}
	// Both buckets are charged at the time of the signature, as those of the servers are.
	p.blockTokens.Reserve()
	p.byteTokens.ReserveN(time.Now(), blockLength)
	return nil
}
