package storage

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/node/storage/custodians"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	// maxRepairCount small blocks share the memory of the transfers.
	maxRepairCount = 256
	// maxRepairWriteCount bounds the fsyncs ahead of that of a vote.
	maxRepairWriteCount = 4
	maxDecodingCount    = 2
	// A repair is charged at least minRepairCost bytes, and the decoding of a block
	// minDecodingCost, so that the rate limit also bounds the requests for tiny blocks.
	minRepairCost, minDecodingCost = 32 << 10, 512 << 10
	// A server that connects may hold the missing shards, so it resets the backoffs, at most this often.
	backoffResetInterval = 30 * time.Second
)

// repairer fetches the custody shards that the repair queue names.
type repairer struct {
	*node
	custodians *custodians.Fetcher
	limiter    *rate.Limiter

	memoryLimit                       int
	memory, writeSlots, decodingSlots *semaphore.Weighted
}

// missingBlock is a certified block and the custody shards that this node lacks of it.
type missingBlock struct {
	record       ledger.Record
	shardIndices []int
}

func newRepairer(n *node, bytesPerSecond int) *repairer {
	resetLimit := rate.Sometimes{Interval: backoffResetInterval}
	n.runtime.Mesh.OnLinkChange(func(peer roster.NodeID, isConnected bool) {
		if isConnected && peer.Role != roster.RoleProducer {
			resetLimit.Do(n.repairs.resetBackoffs)
		}
	})
	memoryLimit := budget.Derive(n.runtime.Network, roster.RoleStorage)[budget.RepairedShards]
	return &repairer{
		node: n, custodians: custodians.NewFetcher(n.runtime.Mesh, n.runtime.Network),
		limiter:     rate.NewLimiter(rate.Limit(bytesPerSecond), square.MaxBlockLength),
		memoryLimit: memoryLimit, memory: semaphore.NewWeighted(int64(memoryLimit)),
		writeSlots: semaphore.NewWeighted(maxRepairWriteCount), decodingSlots: semaphore.NewWeighted(maxDecodingCount),
	}
}

func (r *repairer) run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	pollBacklog(ctx, r.repairs.countBacklog, func() {
		for ctx.Err() == nil && r.health.isDiskHealthy() {
			task, found := r.repairs.startTask(time.Now())
			if !found {
				return
			}
			// Only one task waits for its resources, so that the queue decides the order until the last moment.
			blocks, size := r.listMissingBlocks(task.height)
			weight := int64(min(max(size, r.memoryLimit/maxRepairCount), r.memoryLimit))
			if r.memory.Acquire(ctx, weight) != nil || waitForBytes(ctx, r.limiter, size) != nil {
				return
			}
			workers.Go(func() {
				defer r.memory.Release(weight)
				r.runTask(ctx, task, blocks)
			})
		}
	})
	return nil
}

// listMissingBlocks also returns the bytes to charge for the blocks.
func (r *repairer) listMissingBlocks(height uint64) (blocks []missingBlock, size int) {
	for _, summary := range r.listHeight(height) {
		record, found := r.replica.Ledger().Get(summary.Hash)
		if shardIndices := r.findShardsToRepair(summary); found && len(shardIndices) > 0 {
			blocks = append(blocks, missingBlock{record, shardIndices})
			size += max(len(shardIndices)*record.Header.Commitment.Geometry().ShardSize(), minRepairCost)
		}
	}
	return blocks, size
}

func (r *repairer) runTask(ctx context.Context, task repairTask, blocks []missingBlock) {
	hasSucceeded := true
	for _, block := range blocks {
		if err := r.repairBlock(ctx, block, task.failureCount > 0); err != nil && ctx.Err() == nil {
			hasSucceeded = false
			r.metrics.repairFailures.Inc()
			r.runtime.Logger.Debug("custody repair failed", "height", task.height, "error", err)
		}
	}
	r.repairs.finishTask(task, hasSucceeded)
}

// repairBlock returns nil if the block needs no further repair. A custodian that claims a shard without
// supplying it may only be busy, so only a retry then downloads the whole block.
func (r *repairer) repairBlock(ctx context.Context, block missingBlock, isRetry bool) error {
	blockHeader := block.record.Header
	key := shardstore.NewKey(blockHeader)
	isStored := func() bool { return len(r.shards.FindMissingShards(key, r.custodyShards)) == 0 }
	var err error
	if !r.waitForDispersal(ctx, key.Hash) || !isStored() {
		var roots *square.RootList
		var shards map[int][]byte
		if roots, shards, err = r.custodians.FetchShards(ctx, blockHeader, block.shardIndices); err == nil {
			err = r.writeShards(ctx, blockHeader, func() error { return r.shards.PutShards(blockHeader, roots, shards) })
		} else if isRetry || errors.Is(err, custodians.ErrNotHeld) {
			err = r.decodeBlock(ctx, blockHeader)
		}
	}
	switch {
	case isStored():
		r.recoverer.FinishRecovery(key.Hash, recovery.StateAvailable)
		r.runtime.Repairs.RecordRepair()
		return nil
	case errors.Is(err, retrieval.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded):
		r.recoverer.StartRecovery(block.record)
	}
	return cmp.Or(err, errors.New("the fetched block was not stored"))
}

// waitForDispersal reports whether a download of the block was in progress and has succeeded. A late node thus fetches nothing twice.
func (r *repairer) waitForDispersal(ctx context.Context, hash header.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return r.replica.WaitForDownload(ctx, hash)
}

func (r *repairer) writeShards(ctx context.Context, blockHeader header.Header, write func() error) error {
	if err := r.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.writeSlots.Release(1)
	err := write()
	if err != nil {
		r.health.reportWriteFailure(r.getCustodySize(blockHeader), err)
	}
	return err
}

// decodeBlock relies on handleBlock to store the custody shards.
func (r *repairer) decodeBlock(ctx context.Context, blockHeader header.Header) error {
	if err := r.decodingSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.decodingSlots.Release(1)
	if err := waitForBytes(ctx, r.limiter, max(blockHeader.Commitment.BlockLength, minDecodingCost)); err != nil {
		return err
	}
	r.metrics.decodedRepairs.Inc()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return r.replica.FetchBlock(ctx, blockHeader)
}
