package storage

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	busyPollInterval = 250 * time.Millisecond
	idlePollInterval = time.Second
)

// pollBacklog calls process until ctx is cancelled, less often while countBacklog returns 0.
func pollBacklog(ctx context.Context, countBacklog func() int, process func()) {
	for ctx.Err() == nil {
		process()
		interval := idlePollInterval
		if countBacklog() > 0 {
			interval = busyPollInterval
		}
		timing.WaitForTick(ctx, interval)
	}
}
