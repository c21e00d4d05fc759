package storage

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/recovery"
	"github.com/baltra/dasnet/internal/shardstore"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/timing"
)

const (
	repairWorkerCount  = 8
	repairPollInterval = 250 * time.Millisecond
	// minRepairCost is the least that a repair is charged, in bytes, so that the
	// rate limit also bounds the requests for tiny blocks.
	minRepairCost = 512 << 10
)

// repairer fetches the custody shards that the repair queue names.
type repairer struct {
	*node
	limiter *rate.Limiter
}

func newRepairer(n *node, bytesPerSecond int) *repairer {
	return &repairer{node: n, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), square.MaxBlockLength)}
}

func (r *repairer) run(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(repairWorkerCount)
	timing.RunPeriodically(ctx, repairPollInterval, func() {
		for ctx.Err() == nil && r.health.isDiskHealthy() {
			key, found := r.repairs.startTask(time.Now())
			if !found {
				return
			}
			workers.Go(func() error {
				r.runTask(ctx, key)
				return nil
			})
		}
	})
	return workers.Wait()
}

func (r *repairer) runTask(ctx context.Context, key shardstore.Key) {
	err := r.repairBlock(ctx, key)
	if err != nil && ctx.Err() == nil {
		r.metrics.repairFailures.Inc()
		r.runtime.Logger.Debug("custody repair failed", "height", key.Height, "error", err)
	}
	r.repairs.finishTask(key, err == nil)
}

// findShardsToRepair returns the missing custody shards of a block that is still needed.
func (n *node) findShardsToRepair(key shardstore.Key) []int {
	missingShards := n.shards.FindMissingShards(key, n.custodyShards)
	if len(missingShards) > 0 && recovery.NeedsBlock(n.runtime, n.replica, key.Hash) {
		return missingShards
	}
	return nil
}

// repairBlock returns nil if the block needs no further repair.
func (r *repairer) repairBlock(ctx context.Context, key shardstore.Key) error {
	record, _ := r.replica.Ledger().Get(key.Hash)
	missingShards := r.findShardsToRepair(key)
	if len(missingShards) == 0 {
		return nil
	}
	if err := waitForBytes(ctx, r.limiter, max(r.getCustodySize(record.Header), minRepairCost)); err != nil {
		return err
	}
	roots, shards, err := r.fetchShards(ctx, record.Header, missingShards)
	if err != nil {
		if len(r.findShardsToRepair(key)) == 0 {
			return nil // dispersal delivered the block meanwhile, or it expired
		}
		r.recoverer.StartRecovery(record)
		return err
	}
	r.recoverer.FinishRecovery(key.Hash, recovery.StateAvailable)
	if err := r.shards.PutShards(record.Header, roots, shards); err != nil {
		r.health.reportWriteFailure(r.getCustodySize(record.Header), err)
		return err
	}
	r.metrics.repairedBlocks.Inc()
	return nil
}

func (r *repairer) fetchShards(ctx context.Context, blockHeader header.Header, shardIndices []int) (*square.RootList, map[int][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return loadShards(shardIndices, func(shardIndex int) (*square.RootList, []byte, error) {
		return r.replica.FetchShard(ctx, blockHeader, shardIndex)
	})
}
