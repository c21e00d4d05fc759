package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	scrubPassInterval = 10 * time.Second
	// scrubBurst lets a starting node verify its newest files, which a power loss may have torn, at once.
	scrubBurst = 64 << 20
	// minScrubCost is the least that a file is charged, in bytes.
	minScrubCost = 32 << 10
	// By default a pass reads defaultScrubRatePerShard bytes per second, or more if it would otherwise exceed maxScrubDuration.
	defaultScrubRatePerShard = 512 << 10
	maxScrubDuration         = 48 * time.Hour
)

// scrubber reads every file, newest first, so that corruption is found before
// the data is needed. The store discards corrupt data and calls handleCorruption.
type scrubber struct {
	*node
	limiter       *rate.Limiter
	isRateDefault bool
}

// newScrubber selects the default rate if bytesPerSecond is 0.
func newScrubber(n *node, bytesPerSecond int) *scrubber {
	limit := rate.Limit(cmp.Or(bytesPerSecond, defaultScrubRatePerShard*len(n.custodyShards)))
	return &scrubber{node: n, limiter: rate.NewLimiter(limit, scrubBurst), isRateDefault: bytesPerSecond == 0}
}

// getCost returns the bytes to charge for a file of size bytes, which is one of about fileCount.
func (s *scrubber) getCost(size int, fileCount int) int {
	cost := max(size, minScrubCost)
	if s.isRateDefault {
		return int(min(float64(cost), float64(s.limiter.Limit())*maxScrubDuration.Seconds()/float64(fileCount)))
	}
	return cost
}

func (s *scrubber) run(ctx context.Context) error {
	timing.RunPeriodically(ctx, scrubPassInterval, func() { s.scrubFiles(ctx) })
	return nil
}

func (s *scrubber) scrubFiles(ctx context.Context) {
	fileCount := s.shards.EstimateFileCount()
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
		if waitForBytes(ctx, s.limiter, s.getCost(size, fileCount)) != nil {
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
	roots, shards, err := loadShards(s.custodyShards, func(shardIndex int) (*square.RootList, []byte, error) {
		return s.replica.FetchShard(ctx, record.Header, shardIndex)
	})
	if err == nil {
		err = s.writeDurably(record.Header, func() error { return s.shards.ReplaceFile(record.Header, roots, shards) })
	}
	if err == nil {
		s.runtime.Repairs.RecordRepair()
	} else {
		s.metrics.repairFailures.Inc()
	}
	return s.getCustodySize(record.Header)
}
