package outbox

import (
	"cmp"
	"context"
	"slices"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

// Limit bounds the backlogs of all outboxes. It closes the largest
// ones, so connections that do not read cannot displace those that do.
type Limit struct {
	// Pacer, unless nil, delays the large writes of all outboxes.
	Pacer *pacing.Pacer

	account    *budget.Account
	isExceeded chan struct{}
	onOverflow func()
}

// NewLimit returns a Limit that calls onOverflow for each connection that it closes.
func NewLimit(account *budget.Account, onOverflow func()) *Limit {
	return &Limit{account: account, isExceeded: make(chan struct{}, 1), onOverflow: onOverflow}
}

// Run evicts from the result of listOutboxes until ctx ends.
func (l *Limit) Run(ctx context.Context, listOutboxes func() []*Outbox) {
	for timing.WaitForSignal(ctx, l.isExceeded) {
		l.evictLargest(listOutboxes())
	}
}

// addSize starts an eviction at three quarters of the limit, which leaves room for the messages that are queued meanwhile.
func (l *Limit) addSize(delta int) {
	if delta != 0 && l.account.AddUsedSize(delta) > l.account.GetLimit()/4*3 && delta > 0 {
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
		if l.account.GetUsedSize() <= l.account.GetLimit()/2 {
			return
		}
		l.onOverflow()
		o.Close()
	}
}
