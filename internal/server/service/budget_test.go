package service

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	testLeaseSize    = 32 << 20
	slowUnitInterval = stallAge * 9 / 10
)

func newRequestContext(t *testing.T, address string) context.Context {
	return context.WithValue(t.Context(), connKey{}, addressedConn{address: address})
}

// runClient leases testLeaseSize bytes, and transfers one ProgressUnit of them per unitInterval.
func runClient(ctx context.Context, budget *Budget, unitInterval time.Duration) error {
	lease := budget.NewLease()
	defer lease.Release()
	if err := lease.Resize(ctx, testLeaseSize); err != nil {
		return err
	}
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	transfer := lease.StartTransfer(func(deadline time.Time) error {
		if !deadline.After(time.Now()) {
			abort()
		}
		return nil
	})
	for offset := 0; offset < testLeaseSize && timing.Sleep(ctx, unitInterval); offset += ProgressUnit {
		transfer.RecordProgress(ProgressUnit)
	}
	return transfer.Finish()
}

// startClient returns a channel for the result of runClient. No two clients have the same start time.
func startClient(ctx context.Context, budget *Budget, unitInterval time.Duration) <-chan error {
	result := make(chan error, 1)
	go func() { result <- runClient(ctx, budget, unitInterval) }()
	time.Sleep(time.Millisecond)
	return result
}

func acquireWithin(ctx context.Context, budget *Budget, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lease := budget.NewLease()
	defer lease.Release()
	if err := lease.Resize(ctx, 1<<20); err != nil {
		return fmt.Errorf("a request for 1 MiB got no memory within %v: %w", timeout, err)
	}
	return nil
}

func TestRequestGetsMemoryWhileEightClientsTransferSlowly(t *testing.T) {
	for requestCount, timeout := range map[int]time.Duration{8: 2 * time.Second, 256: 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(8 * testLeaseSize)
			for index := range requestCount {
				startClient(newRequestContext(t, formatPublicAddress(index%8)), budget, slowUnitInterval)
			}
			if err := acquireWithin(newRequestContext(t, formatPublicAddress(8)), budget, timeout); err != nil {
				t.Errorf("behind %d requests: %v", requestCount, err)
			}
			if err := acquireWithin(newRequestContext(t, formatPublicAddress(0)), budget, timeout); err != nil {
				t.Errorf("after %d requests: %v", requestCount, err)
			}
		})
	}
}

func TestSlowClientsThatRetryAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, duration = 12, 100 * time.Second
		budget, results := NewBudget(8*testLeaseSize), make(chan error, clientCount)
		ctx, cancel := context.WithTimeout(newRequestContext(t, formatPublicAddress(0)), 3*duration+time.Minute)
		defer cancel()
		for range clientCount {
			go func() {
				for runClient(ctx, budget, duration/(testLeaseSize/ProgressUnit)) != nil && ctx.Err() == nil {
					timing.Sleep(ctx, time.Second)
				}
				results <- ctx.Err()
			}()
		}
		for range clientCount {
			if err := <-results; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOldestAndFastTransfersAreNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastUnitInterval = 5 * time.Millisecond
		budget, proxy := NewBudget(8*testLeaseSize), newRequestContext(t, "10.0.0.1")
		var results []<-chan error
		for index := range 20 {
			unitInterval := fastUnitInterval
			if index <= 4 {
				unitInterval = slowUnitInterval
			}
			results = append(results, startClient(proxy, budget, unitInterval))
		}
		for index, result := range results {
			if err, expected := <-result, map[int]error{4: ErrEvicted}[index]; !errors.Is(err, expected) {
				t.Errorf("transfer %d returned %v, expected %v", index, err, expected)
			}
		}
	})
}

// newQueueContext has the timeout of a gateway's wait for memory.
func newQueueContext(t *testing.T, address string) context.Context {
	ctx, cancel := context.WithTimeout(newRequestContext(t, address), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// runTwelveTransfers returns the errors of the eight transfers that fit the budget, while four more wait.
func runTwelveTransfers(t *testing.T, duration time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(8 * testLeaseSize)
		var results []<-chan error
		for index := range 12 {
			results = append(results, startClient(newQueueContext(t, formatPublicAddress(index)), budget, duration/(testLeaseSize/ProgressUnit)))
		}
		for _, result := range results[:8] {
			err = errors.Join(err, <-result)
		}
	})
	return err
}

func TestTransfersThatEndWithinTheQueueTimeoutAreNotEvicted(t *testing.T) {
	if err := runTwelveTransfers(t, 25*time.Second); err != nil {
		t.Error(err)
	}
}

func TestTransfersThatEndJustBeforeTheQueueTimeoutAreNotEvicted(t *testing.T) {
	knownissuetest.ExpectFailure(t, runTwelveTransfers(t, 29*time.Second))
}

func TestRequestGetsMemoryBehindSlowClientsWithTheSameTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(8 * testLeaseSize)
		for index := range 256 {
			startClient(newQueueContext(t, formatPublicAddress(index%8)), budget, slowUnitInterval)
		}
		start := time.Now() // The slow clients' contexts end after 30 s, so a later success would prove nothing.
		if err := acquireWithin(t.Context(), budget, 30*time.Second); err != nil || time.Since(start) > 27*time.Second {
			t.Errorf("the request returned %v after %v, expected nil within 27 s", err, time.Since(start))
		}
	})
}

func TestSteadyReaderWhoseWindowOpensInLargeStepsIsNotEvicted(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(testLeaseSize)
		lease := budget.NewLease()
		defer lease.Release()
		if err := lease.Resize(t.Context(), testLeaseSize); err != nil {
			t.Fatal(err)
		}
		transfer := lease.StartTransfer(func(time.Time) error { return nil })
		go func() { _ = acquireWithin(t.Context(), budget, 30*time.Second) }()
		for range 3 {
			time.Sleep(2 * stallAge)
			transfer.RecordProgress(3 * ProgressUnit)
		}
		violation = transfer.Finish()
	})
	knownissuetest.ExpectFailure(t, violation)
}
