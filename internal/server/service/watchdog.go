package service

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	watchdogInterval = time.Second
	// A blocked probe fails /readyz after readinessTimeout, and /healthz after livenessTimeout.
	readinessTimeout = 10 * time.Second
	livenessTimeout  = time.Minute
)

// watchdog detects a server whose tasks are blocked, and therefore cannot update its readiness.
type watchdog struct {
	probeStart atomic.Pointer[time.Time] // nil between probes
}

func (w *watchdog) checkProbe(timeout time.Duration) error {
	if start := w.probeStart.Load(); start != nil && time.Since(*start) > timeout {
		return fmt.Errorf("the server has been blocked for %v", time.Since(*start).Round(time.Second))
	}
	return nil
}

// RunWatchdog calls probe every second until ctx ends, and fails the health routes while a call is blocked.
// Call it at most once.
func (r *Runtime) RunWatchdog(ctx context.Context, probe func()) {
	for timing.WaitForTick(ctx, watchdogInterval) {
		r.health.watchdog.probeStart.Store(new(time.Now()))
		probe()
		r.health.watchdog.probeStart.Store(nil)
	}
}
