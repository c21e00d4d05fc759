package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	// TransferTimeout ends a transfer that moves no byte for that long. Nothing bounds its total duration.
	TransferTimeout = time.Minute
	// ProgressUnit is the number of bytes that a transfer must move per stallAge to keep its
	// lease while another request waits for the budget.
	ProgressUnit = 32 << 10

	stallAge         = time.Second
	evictionInterval = 100 * time.Millisecond
)

// ErrEvicted reports that a transfer was aborted in favor of another request.
var ErrEvicted = fmt.Errorf("fewer than %d bytes were transferred in %s while other requests waited for memory",
	ProgressUnit, stallAge)

// Budget bounds the bytes that HTTP requests hold together. A request that waits for bytes aborts
// the transfers of stalled clients, so a client holds the budget only while it makes progress.
type Budget struct {
	freeBytes   *semaphore.Weighted
	leasedBytes atomic.Int64

	mutex     sync.Mutex
	transfers map[*Transfer]struct{} // neither finished nor evicted
}

// NewBudget returns a Budget of capacity bytes.
func NewBudget(capacity int) *Budget {
	return &Budget{freeBytes: semaphore.NewWeighted(int64(capacity)), transfers: map[*Transfer]struct{}{}}
}

// CountLeasedBytes returns the total size of all leases.
func (b *Budget) CountLeasedBytes() int { return int(b.leasedBytes.Load()) }

// NewLease returns a lease of 0 bytes.
func (b *Budget) NewLease() *Lease { return &Lease{budget: b} }

func (b *Budget) acquireBytes(ctx context.Context, byteCount int) error {
	if b.freeBytes.TryAcquire(int64(byteCount)) {
		return nil
	}
	var evictor sync.WaitGroup
	defer evictor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	evictor.Go(func() {
		for timing.Sleep(ctx, evictionInterval) {
			b.evictStalledTransfers(byteCount)
		}
	})
	return b.freeBytes.Acquire(ctx, int64(byteCount))
}

// evictStalledTransfers aborts the longest stalled transfers until their leases total byteCount.
func (b *Budget) evictStalledTransfers(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	compareProgress := func(left, right *Transfer) int { return left.unitStart.Compare(right.unitStart) }
	for _, transfer := range slices.SortedFunc(maps.Keys(b.transfers), compareProgress) {
		if byteCount <= 0 || time.Since(transfer.unitStart) < stallAge {
			return
		}
		delete(b.transfers, transfer)
		_ = transfer.setDeadline(time.Now())
		byteCount -= transfer.leaseSize
	}
}

// Lease is a share of a Budget. It is not safe for concurrent use.
type Lease struct {
	budget *Budget
	size   int
}

// Size returns the number of leased bytes.
func (l *Lease) Size() int { return l.size }

// Resize sets the lease to size bytes. To grow, it waits in order of arrival until ctx ends.
func (l *Lease) Resize(ctx context.Context, size int) error {
	growth := size - l.size
	if growth <= 0 {
		l.budget.freeBytes.Release(int64(-growth))
	} else if err := l.budget.acquireBytes(ctx, growth); err != nil {
		return err
	}
	l.budget.leasedBytes.Add(int64(growth))
	l.size = size
	return nil
}

// Release returns all bytes to the budget. It is idempotent.
func (l *Lease) Release() { _ = l.Resize(context.Background(), 0) }

// Transfer is the period in which a lease's holder waits for its client.
type Transfer struct {
	budget      *Budget
	leaseSize   int
	setDeadline func(time.Time) error

	// The ProgressUnit being transferred. Guarded by budget.mutex.
	unitStart time.Time
	unitBytes int
}

// StartTransfer takes the function that sets the connection's read or write deadline, through
// which the transfer is aborted. The caller must call Finish.
func (l *Lease) StartTransfer(setDeadline func(time.Time) error) *Transfer {
	started := &Transfer{budget: l.budget, leaseSize: l.size, setDeadline: setDeadline, unitStart: time.Now()}
	_ = setDeadline(time.Now().Add(TransferTimeout))
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.budget.transfers[started] = struct{}{}
	return started
}

// RecordProgress extends the deadline after byteCount more bytes were transferred.
func (t *Transfer) RecordProgress(byteCount int) {
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	if _, isActive := t.budget.transfers[t]; !isActive {
		return
	}
	now := time.Now()
	_ = t.setDeadline(now.Add(TransferTimeout))
	t.unitBytes += byteCount
	if t.unitBytes >= ProgressUnit {
		t.unitStart, t.unitBytes = now, 0
	}
}

// Finish returns ErrEvicted if the transfer was evicted. It leaves the last deadline in place.
func (t *Transfer) Finish() error {
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	if _, isActive := t.budget.transfers[t]; !isActive {
		return ErrEvicted
	}
	delete(t.budget.transfers, t)
	return nil
}
