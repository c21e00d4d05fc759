package custodians

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxRequestCount leaves most of a link's quota of pending requests to witnesses and anti-entropy.
	maxRequestCount = 24
	// A request fails once its custodian has sent no part of any reply for idleTimeout. That exceeds
	// the wait for its share of the custodian's link while a third of the storage nodes repair.
	idleTimeout = 5 * time.Second
	// A measured duration counts for estimateLifetimeFactor times itself, and at least for minEstimateLifetime.
	// A slow or failing custodian is thus tried again, but holds a request for only a twentieth of the time.
	estimateLifetimeFactor = 20
	minEstimateLifetime    = 10 * time.Second
)

// custodian measures the requests to one storage node. It is safe for concurrent use.
type custodian struct {
	node  roster.NodeID
	slots chan struct{}

	mutex        sync.Mutex
	pendingCount int           // includes the requests that wait for a slot
	duration     time.Duration // of a request, as a moving average
	// completionTime is the latest end of a request, or the start of the only pending one.
	completionTime time.Time
	// progressTime is the latest arrival of bytes of a reply.
	progressTime time.Time
}

func newCustodian(node roster.NodeID) *custodian {
	return &custodian{node: node, slots: make(chan struct{}, maxRequestCount)}
}

// estimateDelay returns the time until a further request ends. A random part spreads the nodes that repair at once.
func (c *custodian) estimateDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	duration, elapsed := c.duration, time.Since(c.completionTime)
	if c.pendingCount > 0 {
		duration = max(duration, elapsed)
	} else if elapsed > max(minEstimateLifetime, estimateLifetimeFactor*duration) {
		duration, c.duration = 0, 0
	}
	return time.Duration(c.pendingCount+1) * (duration + time.Millisecond + rand.N(time.Millisecond))
}

// recordFailure counts like a request that has timed out.
func (c *custodian) recordFailure() {
	c.updateState(func() { c.duration = max(c.duration, idleTimeout) })
}

func (c *custodian) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

// sendRequest calls request, which sends one request to the custodian with the context that it receives.
func (c *custodian) sendRequest(ctx context.Context, request func(context.Context) error) error {
	c.updateState(func() {
		if c.pendingCount++; c.pendingCount == 1 {
			c.completionTime = time.Now()
		}
	})
	defer c.updateState(func() { c.pendingCount, c.completionTime = c.pendingCount-1, time.Now() })
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	recordProgress := func(int) { c.updateState(func() { c.progressTime = time.Now() }) }
	ctx, cancel := context.WithCancel(transport.WithReplyProgress(ctx, recordProgress))
	defer cancel()
	go func() {
		for delay := idleTimeout; delay > 0 && timing.Sleep(ctx, delay); {
			c.updateState(func() { delay = idleTimeout - time.Since(c.progressTime) })
		}
		cancel()
	}()
	startTime := time.Now()
	err := request(ctx)
	if err == nil {
		c.updateState(func() { c.duration += (time.Since(startTime) - c.duration) / 4 })
	}
	return err
}
