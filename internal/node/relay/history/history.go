// Package history computes the samples of blocks for circuits that arrive after them. It serves a block only if
// this relay verified all of it or it has a joint certificate, and never fetches less than a whole shard.
package history

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	// maxQueuedReplyCount bounds each of the queues over all middles.
	maxQueuedReplyCount = 128 << 10
	expiryInterval      = 8 * time.Second
	// hopCount relays send each reply.
	hopCount = 3
)

// Job asks for the samples of one block, for one batch of a middle's circuits.
type Job struct {
	MiddleIndex   int
	Subscriptions []*onion.Subscription
	// Reply receives the samples of all subscriptions in order, and must not retain them. One that cannot be loaded is zero.
	Reply func(samples []byte)
	// Refuse is called instead if a fetch would exceed the middle's quota.
	Refuse func()
}

// Config holds the limits of a Server.
type Config struct {
	// RecentShare bounds the work on recent heights, and OldShare that on all others.
	RecentShare, OldShare *rounds.Share
	FetchLimit            FetchLimit
	// HasLinkCapacity reports whether the links have sent the replies that precede those for a recent height.
	HasLinkCapacity func(height uint64) bool
}

// Server is safe for concurrent use. Separate queues keep old heights and slow fetches from delaying new blocks.
type Server struct {
	config                 Config
	runtime                *service.Runtime
	replica                *dispersal.Replica
	shards                 *shardstore.Store
	writer                 *cacheWriter
	assignedShards         []int
	fetchQuota             fetchQuota
	oldReplies, oldFetches linkShare

	recent, old, shardFetches, blockFetches *jobQueue

	heightsMutex  sync.Mutex
	recentHeights lightproto.RecentHeights
}

// NewServer returns a Server that caches this relay's assigned shards in shards.
func NewServer(runtime *service.Runtime, replica *dispersal.Replica, shards *shardstore.Store, config Config) *Server {
	relayCount := len(runtime.Network.Relays)
	newQueue := func() *jobQueue { return newJobQueue(relayCount, maxQueuedReplyCount) }
	s := &Server{
		config: config, runtime: runtime, replica: replica, shards: shards,
		assignedShards: custody.GetRelayShards(relayCount, runtime.Self.Index), fetchQuota: newFetchQuota(relayCount, config.FetchLimit),
		recent: newQueue(), old: newQueue(), shardFetches: newQueue(), blockFetches: newQueue(),
	}
	s.recent.isFair, s.recent.hasCapacity = true, config.HasLinkCapacity
	s.oldReplies.bytesPerSecond = config.FetchLimit.LinkRate / hopCount
	s.oldFetches.bytesPerSecond = max(config.FetchLimit.LinkRate, config.FetchLimit.BytesPerSecond)
	s.writer = newCacheWriter(runtime.Budgets.Get(budget.ShardWrites), shards.SyncBlock, s.reportWriteFailure)
	s.shardFetches.admitJob, s.blockFetches.admitJob = s.admitFetch, admitBlockFetch
	return s
}

// Run serves jobs until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.writer.syncBlocks(ctx) })
	startWorkers := func(count int, queue *jobQueue, process jobProcessor) {
		for range count {
			workers.Go(func() { queue.runWorker(ctx, process) })
		}
	}
	startWorkers(1, s.recent, s.newLocalProcessor(s.config.RecentShare))
	startWorkers(1, s.old, s.newLocalProcessor(s.config.OldShare))
	startWorkers(shardFetcherCount, s.shardFetches, s.serveFromFetchedShards)
	startWorkers(blockFetcherCount, s.blockFetches, s.fetchBlock)
	timing.RunPeriodically(ctx, expiryInterval, func() {
		for _, queue := range []*jobQueue{s.recent, s.old, s.shardFetches, s.blockFetches} {
			queue.expireJobs(s.runtime.CountDrop)
		}
	})
}

// CountQueuedBlocks counts the blocks with queued jobs, apart from the newest ones.
func (s *Server) CountQueuedBlocks() int {
	return s.old.countBlocks() + s.shardFetches.countBlocks() + s.blockFetches.countBlocks()
}

// StoreBlock caches the assigned shards of a verified block.
func (s *Server) StoreBlock(verified header.Header, cells *square.Square) {
	s.writer.runWrite(shardstore.NewKey(verified), cells.Geometry().BlockLength, func() error {
		return s.shards.PutSquare(verified, cells, s.assignedShards)
	})
}

func (s *Server) reportWriteFailure(key shardstore.Key, err error) {
	s.runtime.CountDrop("shard_cache_write_failed")
	s.runtime.Logger.Warn("cannot cache shards", "height", key.Height, "error", err)
}

// RecordCertificate follows the joint certificate of a block.
func (s *Server) RecordCertificate(height uint64) {
	s.heightsMutex.Lock()
	defer s.heightsMutex.Unlock()
	s.recentHeights.RecordHead(height, time.Now())
}

// FindLowestRecentHeight returns the lowest height that takes priority over older ones.
func (s *Server) FindLowestRecentHeight() uint64 {
	head := s.replica.Ledger().JointHead()
	s.heightsMutex.Lock()
	defer s.heightsMutex.Unlock()
	return s.recentHeights.FindLowest(head, time.Now())
}

// IsRecent reports whether height is at least FindLowestRecentHeight.
func (s *Server) IsRecent(height uint64) bool { return height >= s.FindLowestRecentHeight() }

// AddJob returns false if the job's middle is over its quota. It ignores a block that is not served.
// A recent block that this relay lacks is fetched and verified instead, and the push that follows answers the job.
func (s *Server) AddJob(record ledger.Record, job Job) (isWithinQuota bool) {
	queue, isRecent := s.old, s.IsRecent(record.Header.Height)
	switch {
	case record.Rejected || (!record.Verified && record.JointCertificate == nil) || !s.replica.IsRetainedByNetwork(record):
		return true
	case isRecent && record.Verified:
		queue = s.recent
	case isRecent:
		queue = s.blockFetches
	}
	return s.queueJob(queue, record.Header, job)
}

func (s *Server) queueJob(queue *jobQueue, sampled header.Header, job Job) (isWithinQuota bool) {
	if isWithinQuota = queue.addJob(sampled, job); !isWithinQuota {
		s.runtime.CountDrop("old_height_quota")
	}
	return isWithinQuota
}

func (s *Server) newLocalProcessor(share *rounds.Share) jobProcessor {
	return func(ctx context.Context, queue *jobQueue, block *blockJobs) {
		queue.removeBlock(block)
		share.RunWork(ctx, func() { s.serveLocally(block) })
		if queue == s.old {
			s.chargeReplies(ctx, block)
		}
	}
}

// chargeReplies pauses after the replies for an old block. Jobs accumulate meanwhile, so
// a backlog is cheaper per reply, and the later replies shrink the light nodes' windows.
func (s *Server) chargeReplies(ctx context.Context, block *blockJobs) {
	s.oldReplies.chargeBytes(ctx, block.countSamples()*block.header.Commitment.Geometry().SampleSize())
}

// serveLocally answers from memory or from the shard cache, and passes the remaining jobs to the shard fetchers.
func (s *Server) serveLocally(block *blockJobs) {
	assignedMask, loadCachedRow := buildShardMask(s.assignedShards), s.newCacheLoader(block.header)
	if recent, found := s.replica.GetRecentBlock(block.header.Hash(), block.countSamples()); found {
		geometry := block.header.Commitment.Geometry()
		s.serveJobs(block, sampleSource{isParallel: s.IsRecent(block.header.Height), appendSample: recent.AppendSample, loadRow: func(sampler *square.RowSampler, rowIndex int) error {
			// From memory, one parity row costs all of them.
			if rowIndex >= geometry.K && assignedMask>>(rowIndex/geometry.RowsPerShard())&1 == 1 && loadCachedRow(sampler, rowIndex) == nil {
				return nil
			}
			return recent.LoadRow(sampler, rowIndex)
		}})
		return
	}
	cachedMask := s.getCachedShards(block.header)
	block.jobs = slices.DeleteFunc(block.jobs, func(job Job) bool {
		needsFetch := job.getShardMask()&^cachedMask != 0
		if needsFetch && !s.queueJob(s.shardFetches, block.header, job) {
			job.Refuse()
		}
		return needsFetch
	})
	s.serveJobs(block, sampleSource{loadRow: loadCachedRow})
}

func (s *Server) getCachedShards(sampled header.Header) (mask uint32) {
	return buildShardMask(s.assignedShards) &^ buildShardMask(s.shards.FindMissingShards(shardstore.NewKey(sampled), s.assignedShards))
}

func buildShardMask(shardIndices []int) (mask uint32) {
	for _, shardIndex := range shardIndices {
		mask |= 1 << shardIndex
	}
	return mask
}

func (j Job) getShardMask() (mask uint32) {
	for _, subscription := range j.Subscriptions {
		mask |= subscription.Class.ShardMask()
	}
	return mask
}

func (s *Server) newCacheLoader(sampled header.Header) rowLoader {
	return func(sampler *square.RowSampler, rowIndex int) error {
		return s.shards.LoadRow(sampler, sampled, rowIndex)
	}
}
