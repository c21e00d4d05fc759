package history

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// capacityInterval separates the calls of jobQueue.hasCapacity for a block that waits.
const capacityInterval = 20 * time.Millisecond

// blockJobs is all the queued work on one block, so that the block is loaded once.
type blockJobs struct {
	header header.Header
	jobs   []Job
	// Bit i of shardMask is set if a job needs shard i.
	shardMask uint32
	// addedAt is the time of the last job. No worker takes the block before readyAt.
	addedAt, readyAt time.Time
}

func (b *blockJobs) countSamples() (count int) {
	for _, job := range b.jobs {
		count += len(job.Subscriptions) * onion.ShardsPerClass
	}
	return count
}

// jobQueue hands out blocks from the newest down, each to one worker at a time.
// Each middle has a quota of queued replies.
type jobQueue struct {
	replyQuota int
	// isFair hands out blocks in the order of their first jobs instead, so that a stream of jobs for one starves no other.
	isFair  bool
	pending chan struct{}
	// hasCapacity holds back the blocks whose replies would only wait in the send queues, and could overflow them.
	hasCapacity func(height uint64) bool
	// admitJob is called with mutex held, before job joins block. It returns how long the job must wait.
	admitJob func(block *blockJobs, job Job) (delay time.Duration, isAdmitted bool)

	mutex       sync.Mutex
	blocks      map[header.Hash]*blockJobs
	waiting     []*blockJobs // Those without a worker. The last one is next.
	replyCounts []int        // By middle index.
}

func newJobQueue(relayCount, maxReplyCount int) *jobQueue {
	return &jobQueue{
		replyQuota: maxReplyCount / relayCount, pending: make(chan struct{}, 1),
		blocks: map[header.Hash]*blockJobs{}, replyCounts: make([]int, relayCount),
		hasCapacity: func(uint64) bool { return true },
		admitJob:    func(*blockJobs, Job) (time.Duration, bool) { return 0, true },
	}
}

// addJob returns false if the job's middle is over its quota, or admitJob refuses the job.
// A block waits for the shortest delay of its jobs, so that no middle delays another's.
func (q *jobQueue) addJob(sampled header.Header, job Job) bool {
	hash := sampled.Hash()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.replyCounts[job.MiddleIndex] >= q.replyQuota {
		return false
	}
	block, isQueued := q.blocks[hash]
	if !isQueued {
		block = &blockJobs{header: sampled}
	}
	delay, isAdmitted := q.admitJob(block, job)
	if !isAdmitted {
		return false
	}
	q.replyCounts[job.MiddleIndex] += len(job.Subscriptions)
	block.jobs = append(block.jobs, job)
	block.shardMask |= job.getShardMask()
	block.addedAt = time.Now()
	if !isQueued {
		q.blocks[hash] = block
		index := sort.Search(len(q.waiting), func(index int) bool { return q.isFair || q.waiting[index].header.Height >= sampled.Height })
		q.waiting = slices.Insert(q.waiting, index, block)
	}
	if readyAt := block.addedAt.Add(delay); !isQueued || readyAt.Before(block.readyAt) {
		block.readyAt = readyAt
		q.notifyAfter(delay)
	}
	return true
}

func (q *jobQueue) notifyWorker() { timing.SendSignal(q.pending) }

func (q *jobQueue) notifyAfter(delay time.Duration) {
	if delay == 0 {
		q.notifyWorker()
	} else {
		time.AfterFunc(delay, q.notifyWorker)
	}
}

func (q *jobQueue) takeBlock() *blockJobs {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, lacksCapacity := time.Now(), false
	for index, block := range slices.Backward(q.waiting) {
		if block.readyAt.After(now) {
			continue
		}
		if !q.hasCapacity(block.header.Height) {
			lacksCapacity = true
			continue
		}
		if q.waiting = slices.Delete(q.waiting, index, index+1); len(q.waiting) > 0 {
			q.notifyWorker()
		}
		return block
	}
	if lacksCapacity {
		q.notifyAfter(capacityInterval)
	}
	return nil
}

// readShardMask returns the shards that the jobs of a taken block need so far.
func (q *jobQueue) readShardMask(block *blockJobs) uint32 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return block.shardMask
}

// removeBlock makes a taken block's jobs final. Later jobs for its header are queued anew.
func (q *jobQueue) removeBlock(block *blockJobs) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeBlockLocked(block)
}

func (q *jobQueue) removeBlockLocked(block *blockJobs) {
	delete(q.blocks, block.header.Hash())
	for _, job := range block.jobs {
		q.replyCounts[job.MiddleIndex] -= len(job.Subscriptions)
	}
}

// expireJobs drops the blocks whose circuits have all expired while newer blocks were served.
func (q *jobQueue) expireJobs(countDrop func(reason string)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(block *blockJobs) bool {
		isExpired := time.Since(block.addedAt) > lightproto.CircuitLinger
		if isExpired {
			countDrop("old_height_expired")
			q.removeBlockLocked(block)
		}
		return isExpired
	})
}

func (q *jobQueue) countBlocks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.blocks)
}

// jobProcessor serves a block that was taken from queue. It must call removeBlock.
type jobProcessor func(ctx context.Context, queue *jobQueue, block *blockJobs)

// runWorker passes queued blocks to process until ctx ends. Several workers may share a queue.
func (q *jobQueue) runWorker(ctx context.Context, process jobProcessor) {
	for timing.WaitForSignal(ctx, q.pending) {
		if block := q.takeBlock(); block != nil {
			process(ctx, q, block)
		}
	}
}
