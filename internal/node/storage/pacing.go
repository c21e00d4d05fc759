package storage

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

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
