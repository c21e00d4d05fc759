package transport

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
)

const (
	bulkHandlerCount = 2
	// handlerCostPerSecond is the bytes that a second in a handler counts as at least, so bulk requests take at most half a core.
	handlerCostPerSecond = 2 * budget.MaxReaderRate
)

// readerQuota bounds the share of a server that its anonymous readers take. The priorities of frames cannot, because each
// link has its own queues. Readers get what the other traffic leaves of budget.MaxReaderRate, and at least budget.MinReaderRate.
// The repairs of storage nodes have a second one, so that no number of readers can starve them.
type readerQuota struct {
	// countSentBytes returns the bytes that all links have sent, those of readers included.
	countSentBytes func() uint64
	slots          chan struct{}
	// waiterToken is held by the request that waits for balance.
	waiterToken chan struct{}

	mutex sync.Mutex
	// balance is charged after a reply, so a request waits only for the cost of earlier ones.
	balance   float64
	updatedAt time.Time
	sentBytes uint64 // at updatedAt
	// unsentBytes of the charged replies are not yet in sentBytes.
	unsentBytes uint64
}

func newReaderQuota(countSentBytes func() uint64) *readerQuota {
	return &readerQuota{
		countSentBytes: countSentBytes, slots: make(chan struct{}, bulkHandlerCount), waiterToken: make(chan struct{}, 1),
		balance: budget.ReaderBurstSize, updatedAt: time.Now(),
	}
}

// runHandler calls answer, which returns the size of its reply, unless ctx ends first. Only the
// request that holds linkToken waits for a slot, so the links are served in round-robin order.
func (q *readerQuota) runHandler(ctx context.Context, linkToken chan struct{}, answer func() int) {
	runWithSlot(ctx, linkToken, func() {
		runWithSlot(ctx, q.slots, func() {
			if runWithSlot(ctx, q.waiterToken, func() { q.waitForBalance(ctx) }); ctx.Err() == nil {
				start := time.Now()
				q.updateBalance(answer(), time.Since(start))
			}
		})
	})
}

// runWithSlot calls task in order of arrival, unless ctx ends first.
func runWithSlot(ctx context.Context, slots chan struct{}, task func()) {
	select {
	case slots <- struct{}{}:
		task()
		<-slots
	case <-ctx.Done():
	}
}

func (q *readerQuota) waitForBalance(ctx context.Context) {
	for deficit := -q.updateBalance(0, 0); deficit > 0 && ctx.Err() == nil; deficit = -q.updateBalance(0, 0) {
		timing.Sleep(ctx, time.Millisecond+time.Duration(deficit/budget.MaxReaderRate*float64(time.Second)))
	}
}

// updateBalance adds the share since the last call, charges a reply and returns the balance.
func (q *readerQuota) updateBalance(replySize int, handlerDuration time.Duration) float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, sentBytes := time.Now(), q.countSentBytes()
	q.unsentBytes += uint64(replySize)
	readerBytes := min(q.unsentBytes, sentBytes-q.sentBytes)
	seconds, otherBytes := now.Sub(q.updatedAt).Seconds(), float64(sentBytes-q.sentBytes-readerBytes)
	q.balance = min(q.balance+max(seconds*budget.MinReaderRate, seconds*budget.MaxReaderRate-otherBytes), budget.ReaderBurstSize)
	// A handler that was paused, or whose disk stalled, must not stop the reads for as long again.
	q.balance -= max(float64(replySize), min(handlerDuration.Seconds()*handlerCostPerSecond, budget.ReaderBurstSize))
	q.updatedAt, q.sentBytes, q.unsentBytes = now, sentBytes, min(q.unsentBytes-readerBytes, budget.AnonymousReplySize)
	return q.balance
}
