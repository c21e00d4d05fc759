package history

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	shardFetcherCount = 16
	blockFetcherCount = 2
	// FetchTimeout bounds the fetch of a block or of a shard.
	FetchTimeout = 10 * time.Second
	// missedBlockDelay after its certificate, a block that has not arrived is fetched.
	missedBlockDelay = 2 * time.Second
)

// serveFromFetchedShards fetches the missing shards of a block concurrently, each once. Jobs that
// arrive meanwhile, such as retries, share the result.
func (s *Server) serveFromFetchedShards(ctx context.Context, queue *jobQueue, block *blockJobs) {
	geometry, isOld := block.header.Commitment.Geometry(), !s.IsRecent(block.header.Height)
	loaders := slices.Repeat([]rowLoader{s.newCacheLoader(block.header)}, square.ShardCount)
	var releaseMemory func()
	for loadedMask := s.getCachedShards(block.header); ; {
		missingMask := queue.readShardMask(block) &^ loadedMask
		if missingMask == 0 {
			break
		}
		if isOld {
			s.oldFetches.chargeBytes(ctx, bits.OnesCount32(missingMask)*geometry.ShardSize())
		}
		if releaseMemory == nil {
			releaseMemory = reserveShardMemory(ctx, s.runtime.Budgets.Get(budget.FetchedShards), geometry)
		}
		var fetches sync.WaitGroup
		for mask := missingMask; mask != 0; mask &= mask - 1 {
			shardIndex := bits.TrailingZeros32(mask)
			fetches.Go(func() { loaders[shardIndex] = s.fetchShard(ctx, block.header, shardIndex) })
		}
		fetches.Wait()
		loadedMask |= missingMask
	}
	queue.removeBlock(block)
	rowsPerShard := geometry.RowsPerShard()
	source := sampleSource{loadRow: func(sampler *square.RowSampler, rowIndex int) error {
		return loaders[rowIndex/rowsPerShard](sampler, rowIndex)
	}}
	s.config.OldShare.RunWork(ctx, func() { s.serveJobs(block, source) })
	if releaseMemory != nil {
		releaseMemory()
	}
	if isOld {
		s.chargeReplies(ctx, block)
	}
}

// reserveShardMemory waits until account has room for all shards of a block, because later jobs may need any of them, or until ctx ends.
func reserveShardMemory(ctx context.Context, account *budget.Account, geometry square.Geometry) (release func()) {
	const pollInterval = 20 * time.Millisecond
	size := square.ShardCount * geometry.ShardSize()
	for !account.TryAcquire(size) {
		if !timing.Sleep(ctx, pollInterval) {
			return func() {}
		}
	}
	return func() { account.Release(size) }
}

// fetchShard caches only an assigned shard, so that requests cannot enlarge the cache.
func (s *Server) fetchShard(ctx context.Context, sampled header.Header, shardIndex int) rowLoader {
	ctx, cancel := context.WithTimeout(ctx, FetchTimeout)
	defer cancel()
	roots, shard, err := s.replica.FetchShard(ctx, sampled, shardIndex)
	if err != nil {
		return func(*square.RowSampler, int) error { return err }
	}
	if slices.Contains(s.assignedShards, shardIndex) {
		s.writer.runWrite(shardstore.NewKey(sampled), len(shard), func() error { return s.shards.PutShard(sampled, roots, shardIndex, shard) })
	}
	geometry := sampled.Commitment.Geometry()
	return func(sampler *square.RowSampler, rowIndex int) error {
		return sampler.LoadRow(roots, rowIndex, shard[rowIndex%geometry.RowsPerShard()*geometry.HalfRowSize():][:geometry.HalfRowSize()])
	}
}

// ExpectBlock fetches a certified block unless its download delivers it, because circuits await its push.
func (s *Server) ExpectBlock(certified header.Header) {
	s.blockFetches.addJob(certified, Job{MiddleIndex: s.runtime.Self.Index})
}

// admitBlockFetch delays the empty job of ExpectBlock.
func admitBlockFetch(_ *blockJobs, job Job) (delay time.Duration, isAdmitted bool) {
	if len(job.Subscriptions) == 0 {
		return missedBlockDelay, true
	}
	return 0, true
}

// fetchBlock verifies a certified block that this relay missed.
func (s *Server) fetchBlock(ctx context.Context, queue *jobQueue, block *blockJobs) {
	queue.removeBlock(block)
	if record, found := s.replica.Ledger().Get(block.header.Hash()); !found || record.Verified || record.Rejected {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, FetchTimeout)
	defer cancel()
	if s.replica.FetchBlock(ctx, block.header) != nil {
		s.runtime.CountDrop("old_block_unavailable")
	}
}
