package outbox

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

// A certificate that follows the replies releases the bundles of all subscribers faster than they can be written.
func TestSubscribersAreNotEvictedBeforeTheirWritesStart(t *testing.T) {
	const subscriberCount, bundleSize = 8000, 18 << 10
	limit, bundle := newTestLimit(), Message{Data: make([]byte, bundleSize)}
	closedCount := 0
	limit.onOverflow = func() { closedCount++ }
	outboxes := make([]*Outbox, subscriberCount)
	for index := range outboxes {
		outboxes[index], _ = newTestOutbox(limit)
	}
	for range 2 {
		for _, o := range outboxes {
			o.Enqueue(bundle)
		}
		if limit.evictLargest(outboxes); closedCount != 0 {
			t.Fatalf("%d of %d subscribers were closed, expected 0", closedCount, subscriberCount)
		}
	}
}

func TestBacklogsStayWithinTheLimitIfEvictionIsLate(t *testing.T) {
	limit, message := newTestLimit(), Message{Data: make([]byte, 1)}
	o, conn := newBlockedOutbox(limit)
	limit.account.SetUsedSize(budget.OutboxSize)
	if o.Enqueue(message); conn.isClosed {
		t.Fatal("a connection without a backlog was closed")
	}
	if o.Enqueue(message); !conn.isClosed || limit.account.GetUsedSize() != budget.OutboxSize {
		t.Errorf("isClosed %t and totalSize %d, expected true and %d", conn.isClosed, limit.account.GetUsedSize(), budget.OutboxSize)
	}
}
