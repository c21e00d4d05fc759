package storage

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	scrubPassInterval = 10 * time.Second
	// scrubBurst lets a starting node verify its newest files, which a power loss may have torn, at once.
	scrubBurst = 64 << 20
	// minScrubCost is the least that a file is charged, in bytes.
	minScrubCost = 32 << 10
)

// scrubber reads every file, newest first, so that corruption is found before
// the data is needed. The store discards corrupt data and calls handleCorruption.
type scrubber struct {
	*node
	limiter *rate.Limiter
}

func newScrubber(n *node, bytesPerSecond int) *scrubber {
	return &scrubber{node: n, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurst)}
}

func (s *scrubber) run(ctx context.Context) error {
	timing.RunPeriodically(ctx, scrubPassInterval, func() { s.scrubFiles(ctx) })
	return nil
}

func (s *scrubber) scrubFiles(ctx context.Context) {
	for key := range s.shards.ListKeys() {
		size, err := s.shards.VerifyFile(key)
		if errors.Is(err, shardstore.ErrCorrupt) {
			size = 0 // corruption is often correlated, so the next file follows without delay
		} else if err != nil && !errors.Is(err, shardstore.ErrNotFound) {
			s.runtime.Logger.Warn("cannot verify shard file", "height", key.Height, "error", err)
		}
		s.metrics.scrubbedBytes.Add(float64(size))
		if waitForBytes(ctx, s.limiter, max(size, minScrubCost)) != nil {
			return
		}
	}
}
