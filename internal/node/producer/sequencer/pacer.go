package sequencer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// pacer keeps signatures within the network file's limits on blocks and bytes, which every server enforces.
type pacer struct {
	network     atomic.Pointer[roster.Network]
	blockTokens *rate.Limiter
	byteTokens  *rate.Limiter

	mutex       sync.Mutex
	queue       []*queuedBlock // the blocks that will take tokens: raw ones in order of arrival, and at most one of blobs
	queuedBytes int
	// lastRetryAt is when the most recently refused submission may return.
	lastRetryAt time.Time
}

// queuedBlock is an element of the pacer's queue. Only the first one may take tokens.
type queuedBlock struct {
	length   int
	delay    time.Duration // estimated, until it has its tokens
	isFirst  chan struct{} // closed once the earlier blocks have left the queue
	hasBlobs bool
}

// waitUntilFirst returns false if ctx ends first.
func (b *queuedBlock) waitUntilFirst(ctx context.Context) bool {
	select {
	case <-b.isFirst:
		return true
	case <-ctx.Done():
		return false
	}
}

// RateLimitError wraps ErrRateLimit. It refuses a submission that would wait too long for its tokens.
type RateLimitError struct {
	error
	// RetryDelay is the time after which the client should return.
	RetryDelay time.Duration
}

func (e *RateLimitError) Unwrap() error { return e.error }

func newPacer(network *roster.Network) *pacer {
	p := &pacer{
		blockTokens: rate.NewLimiter(rate.Every(network.MinBlockInterval), network.BurstBlockCount),
		byteTokens:  rate.NewLimiter(rate.Limit(network.MaxBytesPerSecond), int(network.BurstSize)),
	}
	p.network.Store(network)
	return p
}

// setNetwork applies the limits of another epoch. The buckets keep their tokens.
func (p *pacer) setNetwork(network *roster.Network) {
	if p.network.Swap(network) == network {
		return
	}
	p.blockTokens.SetLimit(rate.Every(network.MinBlockInterval))
	p.blockTokens.SetBurst(network.BurstBlockCount)
	p.byteTokens.SetLimit(rate.Limit(network.MaxBytesPerSecond))
	p.byteTokens.SetBurst(int(network.BurstSize))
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

// enqueueBlock appends a raw block to the queue.
// It refuses a block whose turn is more than maxDelay away. blockLength plays no part in that, or
// smaller blocks would keep the queue too long for a large one. After a nil error the caller must call dequeueBlock.
func (p *pacer) enqueueBlock(blockLength int, maxDelay time.Duration) (*queuedBlock, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	blockCount, byteCount := len(p.queue)+1, p.queuedBytes
	if index := slices.IndexFunc(p.queue, func(queued *queuedBlock) bool { return queued.hasBlobs }); index >= 0 {
		// Another block of blobs may follow each raw one.
		blockCount, byteCount = blockCount+len(p.queue)-1, byteCount+(len(p.queue)-1)*p.queue[index].length
	}
	delay := max(getRefillDelay(p.blockTokens, blockCount), getRefillDelay(p.byteTokens, byteCount))
	if delay > maxDelay {
		err := fmt.Errorf("%w (one block per %s and %d bytes per second): no height was assigned, "+
			"because the block would wait %s behind %d others, and the limit is %s",
			ErrRateLimit, p.network.Load().MinBlockInterval, p.network.Load().MaxBytesPerSecond,
			delay.Round(time.Millisecond), len(p.queue), maxDelay)
		return nil, &RateLimitError{err, p.scheduleRetry(delay-maxDelay, delay)}
	}
	queued := &queuedBlock{length: blockLength, delay: max(delay, getRefillDelay(p.byteTokens, byteCount+blockLength))}
	p.insertLocked(len(p.queue), queued)
	return queued, nil
}

// enqueueBlobBlock puts a block of blobs behind the first block of the queue, so the two kinds take turns. The caller must call dequeueBlock.
func (p *pacer) enqueueBlobBlock(blockLength int) *queuedBlock {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queued := &queuedBlock{length: blockLength, hasBlobs: true}
	p.insertLocked(min(1, len(p.queue)), queued)
	return queued
}

func (p *pacer) insertLocked(index int, queued *queuedBlock) {
	p.queuedBytes, queued.isFirst = p.queuedBytes+queued.length, make(chan struct{})
	if p.queue = slices.Insert(p.queue, index, queued); index == 0 {
		close(queued.isFirst)
	}
}

// scheduleRetry returns a delay in [minDelay, maxDelay] that makes refused submissions return in the order of their
// refusals, instead of racing for one position in the queue. Retry-After has a resolution of a second. The caller holds mutex.
func (p *pacer) scheduleRetry(minDelay, maxDelay time.Duration) time.Duration {
	delay := min(max(minDelay, time.Until(p.lastRetryAt.Add(time.Second))), maxDelay)
	p.lastRetryAt = time.Now().Add(delay)
	return delay
}

// dequeueBlock ignores a block that is not in the queue.
func (p *pacer) dequeueBlock(queued *queuedBlock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.queue, queued)
	if index < 0 {
		return
	}
	p.queuedBytes -= queued.length
	if p.queue = slices.Delete(p.queue, index, index+1); index == 0 && len(p.queue) > 0 {
		close(p.queue[0].isFirst)
	}
}

// getTokenDelay returns the time until both buckets admit a block.
func (p *pacer) getTokenDelay(blockLength int) time.Duration {
	return max(getRefillDelay(p.blockTokens, 1), getRefillDelay(p.byteTokens, blockLength))
}

func getRefillDelay(tokens *rate.Limiter, requiredCount int) time.Duration {
	missingCount := float64(requiredCount) - max(tokens.Tokens(), 0)
	return time.Duration(missingCount / float64(tokens.Limit()) * float64(time.Second))
}

// takeTokens waits until both buckets admit the block. It is not safe for concurrent use.
func (p *pacer) takeTokens(ctx context.Context, blockLength int) error {
	if !timing.Sleep(ctx, p.getTokenDelay(blockLength)) {
		return errQueued
	}
	// Both buckets are charged at the time of the signature, as those of the servers are.
	p.chargeBlock(blockLength)
	return nil
}

// chargeBlock takes the tokens of a block, as far as the buckets have them.
func (p *pacer) chargeBlock(blockLength int) {
	if p.blockTokens.Tokens() > 0 {
		p.blockTokens.Reserve()
	}
	if p.byteTokens.Tokens() > 0 {
		p.byteTokens.ReserveN(time.Now(), blockLength)
	}
}
