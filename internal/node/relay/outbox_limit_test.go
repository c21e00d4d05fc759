package relay

import (
	"testing"

	"github.com/baltra/dasnet/internal/base/memorylimit"
)

// FillStandbyOutboxes makes the outbox of each standby own size more bytes.
func (r *Relay) FillStandbyOutboxes(size int) {
	r.entry.mutex.Lock()
	defer r.entry.mutex.Unlock()
	message := queuedMessage{data: make([]byte, maxWriteSize)}
	for c := range r.entry.clients {
		for range size / maxWriteSize {
			if c.subscriber == nil {
				c.outbox.enqueue(message)
			}
		}
		c.outbox.startFlush()
	}
}

// A certificate that follows the replies releases the bundles of all subscribers faster than they can be written.
func TestSubscribersAreNotEvictedBeforeTheirWritesStart(t *testing.T) {
	const subscriberCount, bundleSize = 4 * DefaultClientsPerCore, 18 << 10
	limit, bundle := newTestLimit(), queuedMessage{data: make([]byte, bundleSize)}
	closedCount := 0
	limit.onOverflow = func() { closedCount++ }
	outboxes := make([]*outbox, subscriberCount)
	for index := range outboxes {
		outboxes[index], _ = newTestOutbox(limit)
	}
	for range 2 {
		for _, o := range outboxes {
			o.enqueue(bundle)
		}
		if limit.evictLargest(outboxes); closedCount != 0 {
			t.Fatalf("%d of %d subscribers were closed, expected 0", closedCount, subscriberCount)
		}
	}
}

func TestBacklogsStayWithinTheLimitIfEvictionIsLate(t *testing.T) {
	limit, message := newTestLimit(), queuedMessage{data: make([]byte, 1)}
	o, conn := newBlockedOutbox(limit)
	limit.totalSize.Store(memorylimit.Outboxes)
	if o.enqueue(message); conn.isClosed {
		t.Fatal("a connection without a backlog was closed")
	}
	if o.enqueue(message); !conn.isClosed || limit.totalSize.Load() != memorylimit.Outboxes {
		t.Errorf("isClosed %t and totalSize %d, expected true and %d", conn.isClosed, limit.totalSize.Load(), memorylimit.Outboxes)
	}
}
