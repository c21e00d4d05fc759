// Package timing provides waits that end when a context is cancelled.
package timing

import (
	"context"
	"math/rand/v2"
	"time"
)

// WaitForSignal reports whether signal fired before ctx was cancelled.
func WaitForSignal[Value any](ctx context.Context, signal <-chan Value) bool {
	select {
	case <-ctx.Done():
	case <-signal:
	}
	return ctx.Err() == nil
}

// WaitForSignalOrTimeout waits for signal or timeout, and returns false if ctx was cancelled.
func WaitForSignalOrTimeout(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	if timeout <= 0 { // Expired timers crash the race detector under testing/synctest.
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// IsClosed reports whether channel, on which nothing is sent, is closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// SendSignal sends on signal without blocking. A buffered signal stays pending until it is received.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sleep reports whether duration passed before ctx was cancelled.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForSignal(ctx, time.After(duration))
}

// tickPhase keeps the ticks of different processes apart.
var tickPhase = rand.N(time.Minute)

// WaitForTick sleeps for at most interval, until its next multiple, so that the
// periodic tasks of a process share wakeups. It returns false if ctx was cancelled.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTickDelay(interval))
}

// GetTickDelay returns the time until the next tick of interval; see WaitForTick.
func GetTickDelay(interval time.Duration) time.Duration {
	return AlignDelay(time.Now().Add(tickPhase), interval, interval)
}

// AlignDelay shortens delay so that it ends at a multiple of granularity on the wall clock.
func AlignDelay(now time.Time, delay, granularity time.Duration) time.Duration {
	return now.Add(delay).Truncate(granularity).Sub(now)
}

// RunPeriodically calls task at once, and again at each tick of interval, until ctx is cancelled.
func RunPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		WaitForTick(ctx, interval)
	}
}
