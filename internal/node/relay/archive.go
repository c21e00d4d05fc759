package relay

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	// maxQueuedSampleCount bounds each of the archive's queues over all middles.
	maxQueuedSampleCount = 512 << 10
	shardFetcherCount    = 4
	blockFetcherCount    = 2
	fetchTimeout         = 5 * time.Second
)

// archive serves circuits that arrive after their blocks. It serves a block only
// if this relay verified all of it, and never fetches less than a whole shard.
// Separate queues keep old heights and slow fetches from delaying the newest block.
type archive struct {
	*peers
	replica        *dispersal.Replica
	shards         *shardstore.Store
	assignedShards []int
	isCongested    func() bool

	newest, old, shardFetches, blockFetches *jobQueue
}

func newArchive(links *peers, replica *dispersal.Replica, shards *shardstore.Store, isCongested func() bool) *archive {
	newQueue := func() *jobQueue { return newJobQueue(links.relayCount(), maxQueuedSampleCount) }
	a := &archive{
		peers: links, replica: replica, shards: shards, isCongested: isCongested,
		assignedShards: custody.GetRelayShards(links.relayCount(), links.runtime.Self.Index),
		newest:         newQueue(), old: newQueue(), shardFetches: newQueue(), blockFetches: newQueue(),
	}
	links.registerGauge("dasnet_relay_old_heights_queued", "Old blocks with queued sample requests.", func() int {
		return a.old.countBlocks() + a.shardFetches.countBlocks() + a.blockFetches.countBlocks()
	})
	return a
}

func (a *archive) listTasks() []task {
	tasks := []task{a.newest.newWorker(a.serveLocally), a.old.newWorker(limitDutyCycle(3, a.serveLocally))}
	for range shardFetcherCount {
		tasks = append(tasks, a.shardFetches.newWorker(limitDutyCycle(1, a.serveFromFetchedShards)))
	}
	for range blockFetcherCount {
		tasks = append(tasks, a.blockFetches.newWorker(a.fetchBlock))
	}
	return tasks
}

// limitDutyCycle makes a worker idle idleRatio times as long as it works. That leaves a busy
// core free for the newest block, and lets requests for the same rows accumulate.
func limitDutyCycle(idleRatio int, process func(context.Context, *blockJobs)) func(context.Context, *blockJobs) {
	const minPause, maxPause = 5 * time.Millisecond, 100 * time.Millisecond
	var busy time.Duration
	return func(ctx context.Context, block *blockJobs) {
		startedAt := time.Now()
		process(ctx, block)
		if busy += time.Since(startedAt); busy >= minPause {
			timing.Sleep(ctx, time.Duration(idleRatio)*min(busy, maxPause))
			busy = 0
		}
	}
}

func (a *archive) storeBlock(verified header.Header, cells *square.Square) {
	if err := a.shards.PutSquare(verified, cells, a.assignedShards); err != nil {
		a.runtime.CountDrop("shard_cache_write_failed")
		a.runtime.Logger.Warn("cannot cache shards", "height", verified.Height, "error", err)
	}
}

// serveBatch queues the replies that one batch of new circuits is owed for known blocks.
func (a *archive) serveBatch(middleIndex int, batchID uint64, circuits []exitCircuit) {
	head := a.ledger.Head()
	for _, heights := range listCoveredRanges(circuits) {
		for _, record := range a.ledger.List(heights.First, heights.Last, maxListedRecordCount) {
			job := replyJob{middleIndex, batchID, batchID, selectCovering(circuits, record.Header.Height)}
			switch {
			case len(job.circuits) == 0 || record.Rejected:
			case record.Verified && record.Header.Height >= head:
				a.enqueue(a.newest, record.Header, job)
			case record.Verified:
				a.enqueue(a.old, record.Header, job)
			case record.Certificate != nil:
				a.enqueue(a.blockFetches, record.Header, job)
			}
		}
	}
}

// listCoveredRanges returns disjoint ranges that together contain every height of circuits.
func listCoveredRanges(circuits []exitCircuit) map[uint64]onion.HeightRange {
	ranges := map[uint64]onion.HeightRange{}
	for _, circuit := range circuits {
		for group := circuit.heights.First / onion.SpanLength; group <= circuit.heights.Last/onion.SpanLength; group++ {
			part := onion.HeightRange{First: max(circuit.heights.First, group*onion.SpanLength), Last: min(circuit.heights.Last, (group+1)*onion.SpanLength-1)}
			if previous, found := ranges[group]; found {
				part = onion.HeightRange{First: min(part.First, previous.First), Last: max(part.Last, previous.Last)}
			}
			ranges[group] = part
		}
	}
	return ranges
}

func (a *archive) enqueue(queue *jobQueue, sampled header.Header, job replyJob) {
	if !queue.add(sampled, job) {
		a.runtime.CountDrop("old_height_quota")
	}
}

// serveLocally answers from memory or from the shard cache, and passes the remaining jobs to the shard fetchers.
func (a *archive) serveLocally(_ context.Context, block *blockJobs) {
	assignedMask, loadCachedRow := buildShardMask(a.assignedShards), a.newCacheLoader(block.header)
	if recent, found := a.replica.GetRecentBlock(block.header.Hash(), block.countSamples(^assignedMask)); found {
		geometry := block.header.Commitment.Geometry()
		a.serveJobs(block, sampleSource{appendSample: recent.AppendSample, loadRow: func(sampler *square.RowSampler, rowIndex int) error {
			// From memory, one parity row costs all of them.
			if rowIndex >= geometry.K && assignedMask>>(rowIndex/geometry.RowsPerShard())&1 == 1 && loadCachedRow(sampler, rowIndex) == nil {
				return nil
			}
			return recent.LoadRow(sampler, rowIndex)
		}})
		return
	}
	cachedMask := a.getCachedShards(block.header)
	block.jobs = slices.DeleteFunc(block.jobs, func(job replyJob) bool {
		needsFetch := job.getShardMask()&^cachedMask != 0
		if needsFetch && a.isCongested() { // One sample would cost a whole shard's transfer.
			a.runtime.CountDrop("old_height_congested")
		} else if needsFetch {
			a.enqueue(a.shardFetches, block.header, job)
		}
		return needsFetch
	})
	a.serveJobs(block, sampleSource{loadRow: loadCachedRow})
}

func (a *archive) getCachedShards(sampled header.Header) (mask uint32) {
	return buildShardMask(a.assignedShards) &^ buildShardMask(a.shards.FindMissingShards(shardstore.NewKey(sampled), a.assignedShards))
}

func buildShardMask(shardIndices []int) (mask uint32) {
	for _, shardIndex := range shardIndices {
		mask |= 1 << shardIndex
	}
	return mask
}

// countSamples counts the samples requested from the shards in shardMask.
func (b *blockJobs) countSamples(shardMask uint32) (count int) {
	for _, job := range b.jobs {
		for _, circuit := range job.circuits {
			count += int(shardMask >> circuit.ShardIndex & 1)
		}
	}
	return count
}

func (j replyJob) getShardMask() (mask uint32) {
	for _, circuit := range j.circuits {
		mask |= 1 << circuit.ShardIndex
	}
	return mask
}

func (a *archive) newCacheLoader(sampled header.Header) rowLoader {
	return func(sampler *square.RowSampler, rowIndex int) error {
		return a.shards.LoadRow(sampler, sampled, rowIndex)
	}
}

func (a *archive) serveFromFetchedShards(ctx context.Context, block *blockJobs) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var neededMask uint32
	for _, job := range block.jobs {
		neededMask |= job.getShardMask()
	}
	var loaders [square.ShardCount]rowLoader
	cachedMask := a.getCachedShards(block.header)
	for mask := neededMask; mask != 0; mask &= mask - 1 {
		shardIndex := bits.TrailingZeros32(mask)
		if loaders[shardIndex] = a.newCacheLoader(block.header); cachedMask>>shardIndex&1 == 0 {
			loaders[shardIndex] = a.fetchShard(ctx, block.header, shardIndex)
		}
	}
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
	if slices.Contains(a.assignedShards, shardIndex) && a.shards.PutShard(sampled, roots, shardIndex, shard) != nil {
		a.runtime.CountDrop("shard_cache_write_failed")
	}
	geometry := sampled.Commitment.Geometry()
	return func(sampler *square.RowSampler, rowIndex int) error {
		return sampler.LoadRow(roots, rowIndex, shard[rowIndex%geometry.RowsPerShard()*geometry.HalfRowSize():][:geometry.HalfRowSize()])
	}
}

// fetchBlock verifies a certified block that this relay missed. The push that follows answers the jobs.
func (a *archive) fetchBlock(ctx context.Context, block *blockJobs) {
	if record, found := a.ledger.Get(block.header.Hash()); !found || record.Verified || record.Rejected {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if a.replica.FetchBlock(ctx, block.header) != nil {
		a.runtime.CountDrop("old_block_unavailable")
	}
}
