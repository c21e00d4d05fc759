package relay

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	shardFetcherCount = 16
	blockFetcherCount = 2
	fetchTimeout      = 10 * time.Second
)

// serveFromFetchedShards fetches the missing shards of a block concurrently, each once. Jobs that
// arrive meanwhile, such as retries, share the result.
func (a *archive) serveFromFetchedShards(ctx context.Context, queue *jobQueue, block *blockJobs) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	loaders := slices.Repeat([]rowLoader{a.newCacheLoader(block.header)}, square.ShardCount)
	for loadedMask := a.getCachedShards(block.header); ; {
		missingMask := queue.readShardMask(block) &^ loadedMask
		if missingMask == 0 {
			break
		}
		var fetches sync.WaitGroup
		for mask := missingMask; mask != 0; mask &= mask - 1 {
			shardIndex := bits.TrailingZeros32(mask)
			fetches.Go(func() { loaders[shardIndex] = a.fetchShard(ctx, block.header, shardIndex) })
		}
		fetches.Wait()
		loadedMask |= missingMask
	}
	queue.removeBlock(block)
	rowsPerShard := block.header.Commitment.Geometry().RowsPerShard()
	a.serveJobs(block, sampleSource{loadRow: func(sampler *square.RowSampler, rowIndex int) error {
		return loaders[rowIndex/rowsPerShard](sampler, rowIndex)
	}})
}

// fetchShard caches only an assigned shard, so that requests cannot enlarge the cache.
func (a *archive) fetchShard(ctx context.Context, sampled header.Header, shardIndex int) rowLoader {
	roots, shard, err := a.replica.FetchShard(ctx, sampled, shardIndex)
	if err != nil {
		return func(*square.RowSampler, int) error { return err }
	}
	if slices.Contains(a.assignedShards, shardIndex) {
		a.writer.runWrite(shardstore.NewKey(sampled), len(shard), func() error { return a.shards.PutShard(sampled, roots, shardIndex, shard) })
	}
	geometry := sampled.Commitment.Geometry()
	return func(sampler *square.RowSampler, rowIndex int) error {
		return sampler.LoadRow(roots, rowIndex, shard[rowIndex%geometry.RowsPerShard()*geometry.HalfRowSize():][:geometry.HalfRowSize()])
	}
}

// fetchBlock verifies a certified block that this relay missed. The push that follows answers the jobs.
func (a *archive) fetchBlock(ctx context.Context, queue *jobQueue, block *blockJobs) {
	queue.removeBlock(block)
	if record, found := a.ledger.Get(block.header.Hash()); !found || record.Verified || record.Rejected {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if a.replica.FetchBlock(ctx, block.header) != nil {
		a.runtime.CountDrop("old_block_unavailable")
	}
}
