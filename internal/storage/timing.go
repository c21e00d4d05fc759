package storage

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// runPeriodically calls task at once, and again interval after each return, until ctx is cancelled.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		waitForSignal(ctx, time.After(interval))
	}
}

// waitForSignal reports whether signal fired before ctx was cancelled.
func waitForSignal[Value any](ctx context.Context, signal <-chan Value) bool {
	select {
	case <-ctx.Done():
		return false
	case <-signal:
		return true
	}
}

// waitForBytes charges byteCount, but at most one burst, to limiter. It fails only if ctx is cancelled.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	return limiter.WaitN(ctx, min(byteCount, limiter.Burst()))
}

// backoff schedules retries after 1 s, doubling up to 512 s. The zero value is due at once.
type backoff struct {
	failureCount int
	dueTime      time.Time
}

func (b *backoff) isDue(now time.Time) bool { return !now.Before(b.dueTime) }

func (b *backoff) recordFailure() {
	b.dueTime = time.Now().Add(time.Second << min(b.failureCount, 9))
	b.failureCount++
}
