package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

var errQuota = errors.New("the tenant's quota is exceeded")

// quotaError wraps errQuota.
type quotaError struct {
	error
	retryDelay time.Duration
}

func (e *quotaError) Unwrap() error { return e.error }

// quotaUsage is a leaky bucket. Unlike a rate.Limiter, it admits a blob above the burst when it is empty, and takes refunds.
type quotaUsage struct {
	mutex     sync.Mutex
	byteCount float64
	updatedAt time.Time
}

// getLimits takes a tenant with a quota.
func (t *tenant) getLimits() (bytesPerSecond, burstSize float64) {
	if bytesPerSecond = float64(*t.BytesPerSecond); t.BurstSize != nil {
		return bytesPerSecond, float64(*t.BurstSize)
	}
	return bytesPerSecond, defaultBurstSeconds * bytesPerSecond
}

// chargeBytes adds length, which may be negative, unless the quota admits it only after more than maxDelay. It returns that delay.
func (t *tenant) chargeBytes(length int, maxDelay time.Duration) time.Duration {
	if t == nil || t.BytesPerSecond == nil || length == 0 {
		return 0
	}
	bytesPerSecond, burstSize := t.getLimits()
	u := t.usage
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.byteCount, u.updatedAt = max(0, u.byteCount-time.Since(u.updatedAt).Seconds()*bytesPerSecond), time.Now()
	delay := time.Duration(max(0, u.byteCount+min(float64(length), burstSize)-burstSize) / bytesPerSecond * float64(time.Second))
	if delay <= maxDelay {
		u.byteCount = max(0, u.byteCount+float64(length))
	}
	return delay
}

// quotaCharge is what one request has been charged.
type quotaCharge struct {
	// tenant is nil for the operator.
	tenant *tenant
	// isRetry means that the request repeats a known key, so the quota does not refuse it.
	isRetry bool
	// maxDelay is how long the request may wait for the quota.
	maxDelay time.Duration
	length   int
}

// raiseTo waits until the quota admits length bytes in all, or refuses them.
func (c *quotaCharge) raiseTo(ctx context.Context, length int) error {
	if c.isRetry {
		return nil
	}
	delay := c.tenant.chargeBytes(length-c.length, c.maxDelay)
	if delay > c.maxDelay {
		bytesPerSecond, burstSize := c.tenant.getLimits()
		return &quotaError{fmt.Errorf("%w: tenant %q may submit %.0f bytes per second with a burst of %.0f, which admits %d more in %s",
			errQuota, c.tenant.Name, bytesPerSecond, burstSize, length, delay.Round(time.Millisecond)), delay}
	}
	if c.length = length; delay > 0 && !timing.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// settleAt makes length the final charge.
func (c *quotaCharge) settleAt(length int) { c.tenant.chargeBytes(length-c.length, math.MaxInt64) }
