package service

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/netsource"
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
	// contendedTransferDuration sets the minimum rate of the transfers beyond the first half of the budget: their lease per this duration.
	contendedTransferDuration = 8 * time.Second
	// evictionRoundDuration suffices to detect and evict the slow transfers of half of the budget.
	evictionRoundDuration = 2 * stallAge
	// maxWaiterCountPerSource bounds the requests of one public address that wait for bytes.
	maxWaiterCountPerSource = 4
)

// ErrEvicted reports that a transfer was aborted in favor of another request.
var ErrEvicted = fmt.Errorf("the transfer was slower than %d bytes per %s, or than its length per %s, while other requests waited for memory",
	ProgressUnit, stallAge, contendedTransferDuration)

var errTooManyWaiters = fmt.Errorf("%d requests of this address already wait for memory", maxWaiterCountPerSource)

// Budget bounds the bytes that HTTP requests hold together. A request that waits for bytes aborts
// the transfers of stalled clients. Shortly before its deadline, it also aborts those of slow clients
// that hold more than half of the budget together.
type Budget struct {
	capacity     int
	freeBytes    *semaphore.Weighted
	leasedBytes  atomic.Int64
	waitingBytes atomic.Int64

	mutex     sync.Mutex
	transfers []*Transfer // neither finished nor evicted, oldest first
	waiters   sourceCounts
}

// NewBudget returns a Budget of capacity bytes.
func NewBudget(capacity int) *Budget {
	return &Budget{capacity: capacity, freeBytes: semaphore.NewWeighted(int64(capacity)), waiters: sourceCounts{}}
}

// CountLeasedBytes returns the total size of all leases.
func (b *Budget) CountLeasedBytes() int { return int(b.leasedBytes.Load()) }

// NewLease returns a lease of 0 bytes.
func (b *Budget) NewLease() *Lease { return &Lease{budget: b} }

func (b *Budget) acquireBytes(ctx context.Context, byteCount int) error {
	if b.freeBytes.TryAcquire(int64(byteCount)) {
		return nil
	}
	if conn, isRequest := ctx.Value(connKey{}).(net.Conn); isRequest {
		source := netsource.FromAddress(conn.RemoteAddr())
		if !b.addWaiter(source) {
			return errTooManyWaiters
		}
		defer b.removeWaiter(source)
	}
	roundCount := (2*b.waitingBytes.Add(int64(byteCount))-1)/int64(max(b.capacity, 1)) + 1
	defer b.waitingBytes.Add(-int64(byteCount))
	slowEvictionTime := time.Now()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		slowEvictionTime = deadline.Add(-time.Duration(roundCount) * evictionRoundDuration)
	}
	var evictor sync.WaitGroup
	defer evictor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	evictor.Go(func() {
		for timing.Sleep(ctx, evictionInterval) {
			b.evictTransfers(byteCount, time.Now().After(slowEvictionTime))
		}
	})
	return b.freeBytes.Acquire(ctx, int64(byteCount))
}

// addWaiter returns false if source is at its quota.
func (b *Budget) addWaiter(source netsource.Source) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters.isAtQuota(source, maxWaiterCountPerSource) {
		return false
	}
	b.waiters[source]++
	return true
}

func (b *Budget) removeWaiter(source netsource.Source) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiters.decrementCount(source)
}

// evictTransfers aborts transfers until their leases total byteCount.
func (b *Budget) evictTransfers(byteCount int, includesSlow bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, transfer := range b.listEvictableLocked(includesSlow) {
		if byteCount <= 0 {
			break
		}
		transfer.isEvicted = true
		_ = transfer.setDeadline(time.Now())
		byteCount -= transfer.leaseSize
	}
	b.transfers = slices.DeleteFunc(b.transfers, func(transfer *Transfer) bool { return transfer.isEvicted })
}

// listEvictableLocked returns the stalled transfers, longest stalled first, and with includesSlow the slow ones, newest first.
// The oldest transfers may be slow until they hold half of the budget, or slow clients that retry would never finish.
func (b *Budget) listEvictableLocked(includesSlow bool) []*Transfer {
	var stalled, slow []*Transfer
	now, olderBytes := time.Now(), 0
	for _, transfer := range b.transfers {
		if now.Sub(transfer.unitStart) >= stallAge {
			stalled = append(stalled, transfer)
			continue
		}
		dueFraction := float64(now.Sub(transfer.startedAt)-stallAge) / float64(contendedTransferDuration)
		if includesSlow && olderBytes >= b.capacity/2 && float64(transfer.totalBytes) < dueFraction*float64(transfer.leaseSize) {
			slow = append(slow, transfer)
		}
		olderBytes += transfer.leaseSize
	}
	slices.SortFunc(stalled, func(left, right *Transfer) int { return left.unitStart.Compare(right.unitStart) })
	slices.Reverse(slow)
	return append(stalled, slow...)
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
	startedAt   time.Time

	// The remaining fields are guarded by budget.mutex.
	isEvicted  bool
	totalBytes int
	// The ProgressUnit being transferred.
	unitStart time.Time
	unitBytes int
}

// StartTransfer takes the function that sets the connection's read or write deadline, through
// which the transfer is aborted. The caller must call Finish.
func (l *Lease) StartTransfer(setDeadline func(time.Time) error) *Transfer {
	started := &Transfer{budget: l.budget, leaseSize: l.size, setDeadline: setDeadline, startedAt: time.Now(), unitStart: time.Now()}
	_ = setDeadline(time.Now().Add(TransferTimeout))
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.budget.transfers = append(l.budget.transfers, started)
	return started
}

// RecordProgress extends the deadline after byteCount more bytes were transferred.
func (t *Transfer) RecordProgress(byteCount int) {
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	if t.isEvicted {
		return
	}
	now := time.Now()
	_ = t.setDeadline(now.Add(TransferTimeout))
	t.totalBytes += byteCount
	t.unitBytes += byteCount
	if t.unitBytes >= ProgressUnit {
		t.unitStart, t.unitBytes = now, 0
	}
}

// Finish returns ErrEvicted if the transfer was evicted. It leaves the last deadline in place.
func (t *Transfer) Finish() error {
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	if t.isEvicted {
		return ErrEvicted
	}
	t.budget.transfers = slices.DeleteFunc(t.budget.transfers, func(other *Transfer) bool { return other == t })
	return nil
}
