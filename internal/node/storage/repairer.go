package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	// repairWorkerCount blocks of the largest size leave room for a new one within maxWritingBytes.
	repairWorkerCount = 3
	// minRepairCost is the least that a repair is charged, in bytes, so that the
	// rate limit also bounds the requests for tiny blocks.
	minRepairCost = 512 << 10
	// Above maxFetchedShardCount missing shards, the whole block is fetched once,
	// because each shard that no peer holds costs a whole block by itself.
	maxFetchedShardCount = 3
	// A server that connects may hold the missing shards, so it resets the backoffs, at most this often.
	backoffResetInterval = 30 * time.Second
)

// repairer fetches the custody shards that the repair queue names.
type repairer struct {
	*node
	limiter *rate.Limiter
}

func newRepairer(n *node, bytesPerSecond int) *repairer {
	resetLimit := rate.Sometimes{Interval: backoffResetInterval}
	n.runtime.Mesh.OnLinkChange(func(peer roster.NodeID, isConnected bool) {
		if isConnected && peer.Role != roster.RoleProducer {
			resetLimit.Do(n.repairs.resetBackoffs)
		}
	})
	return &repairer{node: n, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), square.MaxBlockLength)}
}

func (r *repairer) run(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(repairWorkerCount)
	pollBacklog(ctx, r.repairs.countBacklog, func() {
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
// An unreadable file is left to the scrubber.
func (n *node) findShardsToRepair(key shardstore.Key) []int {
	missingShards, err := n.shards.ListMissingShards(key, n.custodyShards)
	if err == nil && len(missingShards) > 0 && recovery.NeedsBlock(n.replica, key.Hash) {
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
	restoreShards, downloadSize := r.restoreShards, r.getCustodySize(record.Header)
	if len(missingShards) > maxFetchedShardCount {
		restoreShards, downloadSize = r.fetchBlock, record.Header.Commitment.BlockLength
	}
	if err := waitForBytes(ctx, r.limiter, max(downloadSize, minRepairCost)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	err := restoreShards(ctx, record.Header, missingShards)
	switch {
	case len(r.shards.FindMissingShards(key, r.custodyShards)) == 0: // also if dispersal delivered the block meanwhile
		r.recoverer.FinishRecovery(key.Hash, recovery.StateAvailable)
		r.metrics.repairedBlocks.Inc()
		return nil
	case errors.Is(err, retrieval.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded):
		r.recoverer.StartRecovery(record)
	}
	return cmp.Or(err, errors.New("the fetched block was not stored"))
}

// fetchBlock relies on handleBlock to store the custody shards.
func (r *repairer) fetchBlock(ctx context.Context, blockHeader header.Header, _ []int) error {
	return r.replica.FetchBlock(ctx, blockHeader)
}

func (r *repairer) restoreShards(ctx context.Context, blockHeader header.Header, shardIndices []int) error {
	roots, shards, err := r.fetchShards(ctx, blockHeader, shardIndices)
	if err != nil {
		return err
	}
	return r.writeDurably(blockHeader, func() error { return r.shards.PutShards(blockHeader, roots, shards) })
}

func (n *node) fetchShards(
	ctx context.Context, blockHeader header.Header, shardIndices []int,
) (*square.RootList, map[int][]byte, error) {
	return loadShards(shardIndices, func(shardIndex int) (*square.RootList, []byte, error) {
		return n.replica.FetchShard(ctx, blockHeader, shardIndex)
	})
}
