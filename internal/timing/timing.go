// Package timing provides waits that end when a context is cancelled.
package timing

import (
	"context"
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

// Sleep reports whether duration passed before ctx was cancelled.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForSignal(ctx, time.After(duration))
}

// RunPeriodically calls task at once, and again interval after each return, until ctx is cancelled.
func RunPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		Sleep(ctx, interval)
	}
}
