package relay

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/memorylimit"
)

// Eviction starts at evictionStartSize, which leaves room for the messages that are queued meanwhile.
const evictionStartSize, evictionEndSize = memorylimit.Outboxes * 3 / 4, memorylimit.Outboxes / 2

// outboxLimit bounds the backlogs of all outboxes. It closes the largest
// ones, so connections that do not read cannot displace those that do.
type outboxLimit struct {
	totalSize  atomic.Int64
	isExceeded signal
	onOverflow func()
}

func (l *outboxLimit) addSize(delta int) {
	if l.totalSize.Add(int64(delta)) > evictionStartSize && delta > 0 {
		l.isExceeded.notify()
	}
}

func (l *outboxLimit) evictLargest(outboxes []*outbox) {
	sizes := make(map[*outbox]int, len(outboxes))
	for _, o := range outboxes {
		sizes[o] = o.getBacklogSize()
	}
	slices.SortFunc(outboxes, func(a, b *outbox) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, o := range outboxes {
		if l.totalSize.Load() <= evictionEndSize {
			return
		}
		l.onOverflow()
		o.close()
	}
}

func (e *entry) evictSlowClients() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	outboxes := make([]*outbox, 0, len(e.clients))
	for c := range e.clients {
		outboxes = append(outboxes, &c.outbox)
	}
	e.outboxLimit.evictLargest(outboxes)
}
