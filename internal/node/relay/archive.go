package relay

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// maxQueuedReplyCount bounds each of the archive's queues over all middles.
const maxQueuedReplyCount = 128 << 10

// archive serves circuits that arrive after their blocks. It serves a block only if this relay verified
// all of it or it has a joint certificate, and never fetches less than a whole shard.
// Separate queues keep old heights and slow fetches from delaying recent blocks.
type archive struct {
	*peers
	replica        *dispersal.Replica
	shards         *shardstore.Store
	writer         *cacheWriter
	assignedShards []int
	fetchQuota     fetchQuota

	recent, old, shardFetches, blockFetches *jobQueue
}

func newArchive(links *peers, replica *dispersal.Replica, shards *shardstore.Store) *archive {
	newQueue := func() *jobQueue { return newJobQueue(links.relayCount(), maxQueuedReplyCount) }
	a := &archive{
		peers: links, replica: replica, shards: shards,
		assignedShards: custody.GetRelayShards(links.relayCount(), links.runtime.Self.Index),
		recent:         newQueue(), old: newQueue(), shardFetches: newQueue(), blockFetches: newQueue(),
		fetchQuota: newFetchQuota(links.relayCount(), networkFetchRate/links.relayCount(), exitFetchBurst),
	}
	a.writer = newCacheWriter(shards.SyncBlock, a.reportWriteFailure)
	a.shardFetches.admitJob = a.admitFetch
	links.registerGauge("dasnet_relay_old_heights_queued", "Old blocks with queued sample requests.", func() int {
		return a.old.countBlocks() + a.shardFetches.countBlocks() + a.blockFetches.countBlocks()
	})
	return a
}

func (a *archive) listTasks() []task {
	tasks := []task{a.writer.syncBlocks, a.recent.newWorker(a.serveLocally), a.old.newWorker(limitDutyCycle(a.serveLocally))}
	for range shardFetcherCount {
		tasks = append(tasks, a.shardFetches.newWorker(a.serveFromFetchedShards))
	}
	for range blockFetcherCount {
		tasks = append(tasks, a.blockFetches.newWorker(a.fetchBlock))
	}
	for _, queue := range []*jobQueue{a.recent, a.old, a.shardFetches, a.blockFetches} {
		tasks = append(tasks, repeatTask(expiryInterval, func() { queue.expireJobs(a.runtime.CountDrop) }))
	}
	return tasks
}

// limitDutyCycle makes a worker idle for as long as it works. That leaves half of a busy
// core to recent blocks, and lets requests for the same rows accumulate.
func limitDutyCycle(process jobProcessor) jobProcessor {
	const minPause, maxPause = 5 * time.Millisecond, 100 * time.Millisecond
	var busy time.Duration
	return func(ctx context.Context, queue *jobQueue, block *blockJobs) {
		startedAt := time.Now()
		process(ctx, queue, block)
		busy += time.Since(startedAt)
		if busy >= minPause {
			timing.Sleep(ctx, min(busy, maxPause))
			busy = 0
		}
	}
}

func (a *archive) storeBlock(verified header.Header, cells *square.Square) {
	a.writer.runWrite(shardstore.NewKey(verified), cells.Geometry().BlockLength, func() error {
		return a.shards.PutSquare(verified, cells, a.assignedShards)
	})
}

func (a *archive) reportWriteFailure(key shardstore.Key, err error) {
	a.runtime.CountDrop("shard_cache_write_failed")
	a.runtime.Logger.Warn("cannot cache shards", "height", key.Height, "error", err)
}

// serveBatch queues the replies that one batch of new circuits is owed for known blocks.
// It returns false if the middle is over a quota.
func (a *archive) serveBatch(middleIndex int, batchID uint64, circuits []*exitCircuit, pushes *window) bool {
	head := a.getHead()
	for _, heights := range listCoveredRanges(circuits) {
		for _, record := range a.ledger.List(heights.First, heights.Last, maxListedRecordCount) {
			job := replyJob{middleIndex, batchID, batchID, selectCovering(circuits, record.Header.Height)}
			queue := a.selectQueue(record, head)
			if queue != nil && len(job.circuits) > 0 && !pushes.isWaiting(record.Header.Hash()) && !queue.addJob(record.Header, job) {
				a.runtime.CountDrop("old_height_quota")
				return false
			}
		}
	}
	return true
}

// selectQueue returns nil for a block that is not served.
func (a *archive) selectQueue(record ledger.Record, head uint64) *jobQueue {
	switch {
	case record.Rejected || (!record.Verified && record.JointCertificate == nil) || !a.isRetained(record):
		return nil
	case !isRecent(record.Header.Height, head), record.Verified && record.Header.Height+urgentHeightCount <= head:
		return a.old
	case record.Verified:
		return a.recent
	}
	return a.blockFetches
}

// listCoveredRanges returns disjoint ranges that together contain every height of circuits.
func listCoveredRanges(circuits []*exitCircuit) map[uint64]onion.HeightRange {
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

// serveLocally answers from memory or from the shard cache, and passes the remaining jobs to the shard fetchers.
func (a *archive) serveLocally(_ context.Context, queue *jobQueue, block *blockJobs) {
	queue.removeBlock(block)
	assignedMask, loadCachedRow := buildShardMask(a.assignedShards), a.newCacheLoader(block.header)
	if recent, found := a.replica.GetRecentBlock(block.header.Hash(), block.countSamples()); found {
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
		needsFetch := getShardMask(job)&^cachedMask != 0
		if needsFetch && !a.shardFetches.addJob(block.header, job) {
			a.runtime.CountDrop("old_height_quota")
			a.refuseBatch(job.middleIndex, job.firstBatchID)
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

func (b *blockJobs) countSamples() (count int) {
	for _, job := range b.jobs {
		count += len(job.circuits) * onion.ShardsPerClass
	}
	return count
}

func getShardMask(job replyJob) (mask uint32) {
	for _, circuit := range job.circuits {
		mask |= circuit.Class.ShardMask()
	}
	return mask
}

func (a *archive) newCacheLoader(sampled header.Header) rowLoader {
	return func(sampler *square.RowSampler, rowIndex int) error {
		return a.shards.LoadRow(sampler, sampled, rowIndex)
	}
}
