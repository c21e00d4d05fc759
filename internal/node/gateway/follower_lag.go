package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// headSample is a head, and when the follower first saw it.
type headSample struct {
	height uint64
	seenAt time.Time
}

// monitorLag reports errors while the progress is below a head that is older than the stall timeout.
// reportStall misses a follower that advances, but more slowly than the head.
func (f *follower) monitorLag(ctx context.Context) {
	const samplesPerTimeout = 4
	var samples []headSample // ascending
	timing.RunPeriodically(ctx, f.getStallTimeout()/samplesPerTimeout, func() {
		if latest, err := f.findLatest(ctx); err == nil {
			head := max(latest.Certified.Header.Height, latest.ReportedHead)
			samples = slices.DeleteFunc(samples, func(sample headSample) bool { return sample.height > head }) // The servers were restored.
			if len(samples) == 0 || samples[len(samples)-1].height < head {
				samples = append(samples, headSample{head, time.Now()})
			}
		}
		nextHeight := max(f.getProgress().NextHeight, 1)
		samples = slices.DeleteFunc(samples, func(sample headSample) bool { return sample.height < nextHeight })
		if len(samples) > 0 && time.Since(samples[0].seenAt) >= f.getStallTimeout() && ctx.Err() == nil {
			f.reportError(fmt.Errorf("the archive is at height %d, but the head was %d already %v ago: copies are too slow, or those blocks were pruned",
				nextHeight, samples[0].height, time.Since(samples[0].seenAt).Round(time.Second)))
		}
	})
}
