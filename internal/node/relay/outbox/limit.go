package outbox

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/memorylimit"
	"github.com/baltra/dasnet/internal/base/timing"
)

// Eviction starts at evictionStartSize, which leaves room for the messages that are queued meanwhile.
const evictionStartSize, evictionEndSize = memorylimit.Outboxes * 3 / 4, memorylimit.Outboxes / 2

// Limit bounds the backlogs of all outboxes. It closes the largest
// ones, so connections that do not read cannot displace those that do.
type Limit struct {
	totalSize  atomic.Int64
	isExceeded chan struct{}
	onOverflow func()
}

// NewLimit returns a Limit that calls onOverflow for each connection that it closes.
func NewLimit(onOverflow func()) *Limit {
	return &Limit{isExceeded: make(chan struct{}, 1), onOverflow: onOverflow}
}

// Run evicts from the result of listOutboxes until ctx ends.
func (l *Limit) Run(ctx context.Context, listOutboxes func() []*Outbox) {
	for timing.WaitForSignal(ctx, l.isExceeded) {
		l.evictLargest(listOutboxes())
	}
}

func (l *Limit) addSize(delta int) {
	if l.totalSize.Add(int64(delta)) > evictionStartSize && delta > 0 {
		timing.SendSignal(l.isExceeded)
	}
}

func (l *Limit) evictLargest(outboxes []*Outbox) {
	sizes := make(map[*Outbox]int, len(outboxes))
	for _, o := range outboxes {
		sizes[o] = o.getBacklogSize()
	}
	slices.SortFunc(outboxes, func(a, b *Outbox) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, o := range outboxes {
		if l.totalSize.Load() <= evictionEndSize {
			return
		}
		l.onOverflow()
		o.Close()
	}
}
