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
		if errors.Is(err, shardstore.ErrUnreadable) {
			size = s.replaceFile(ctx, key)
		}
		s.metrics.scrubbedBytes.Add(float64(size))
		if waitForBytes(ctx, s.limiter, max(size, minScrubCost)) != nil {
			return
		}
	}
}

// replaceFile rewrites an unreadable file, but only once peers have supplied every
// custody shard: the error may be transient, and the file the last copy. It returns
// the number of bytes to charge to the scrub rate.
func (s *scrubber) replaceFile(ctx context.Context, key shardstore.Key) int {
	record, found := s.replica.Ledger().Get(key.Hash)
	if !found || !s.health.isDiskHealthy() {
		return 0
	}
	roots, shards, err := s.fetchShards(ctx, record.Header, s.custodyShards)
	if err == nil {
		err = s.writeDurably(record.Header, func() error { return s.shards.ReplaceFile(record.Header, roots, shards) })
	}
	if err == nil {
		s.metrics.repairedBlocks.Inc()
	} else {
		s.metrics.repairFailures.Inc()
	}
	return s.getCustodySize(record.Header)
}
