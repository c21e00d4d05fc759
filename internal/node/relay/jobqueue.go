package relay

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// blockJobs is all the queued work on one block, so that the block is loaded once.
type blockJobs struct {
	header header.Header
	jobs   []replyJob
	// Bit i of shardMask is set if a job needs shard i.
	shardMask uint32
	// addedAt is the time of the last job. No worker takes the block before readyAt.
	addedAt, readyAt time.Time
}

// jobQueue hands out blocks from the newest down, each to one worker at a time.
// Each middle has a quota of queued replies.
type jobQueue struct {
	replyQuota int
	pending    signal
	// admitJob is called with mutex held, before job joins block. It returns how long the job must wait.
	admitJob func(block *blockJobs, job replyJob) (delay time.Duration, isAdmitted bool)

	mutex       sync.Mutex
	blocks      map[header.Hash]*blockJobs
	waiting     []*blockJobs // Those without a worker, in ascending order of height.
	replyCounts []int        // By middle index.
}

func newJobQueue(relayCount, maxReplyCount int) *jobQueue {
	return &jobQueue{
		replyQuota: maxReplyCount / relayCount, pending: newSignal(),
		blocks: map[header.Hash]*blockJobs{}, replyCounts: make([]int, relayCount),
		admitJob: func(*blockJobs, replyJob) (time.Duration, bool) { return 0, true },
	}
}

// addJob returns false if the job's middle is over its quota, or admitJob refuses the job.
// A block waits for the shortest delay of its jobs, so that no middle delays another's.
func (q *jobQueue) addJob(sampled header.Header, job replyJob) bool {
	hash := sampled.Hash()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.replyCounts[job.middleIndex] >= q.replyQuota {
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
	q.replyCounts[job.middleIndex] += len(job.circuits)
	block.jobs = append(block.jobs, job)
	block.shardMask |= getShardMask(job)
	block.addedAt = time.Now()
	if !isQueued {
		q.blocks[hash] = block
		index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].header.Height >= sampled.Height })
		q.waiting = slices.Insert(q.waiting, index, block)
	}
	if readyAt := block.addedAt.Add(delay); !isQueued || readyAt.Before(block.readyAt) {
		block.readyAt = readyAt
		q.notifyAfter(delay)
	}
	return true
}

func (q *jobQueue) notifyAfter(delay time.Duration) {
	if delay == 0 {
		q.pending.notify()
	} else {
		time.AfterFunc(delay, q.pending.notify)
	}
}

func (q *jobQueue) takeBlock() *blockJobs {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for index, block := range slices.Backward(q.waiting) {
		if block.readyAt.After(now) {
			continue
		}
		if q.waiting = slices.Delete(q.waiting, index, index+1); index > 0 {
			q.pending.notify()
		}
		return block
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
		q.replyCounts[job.middleIndex] -= len(job.circuits)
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

// newWorker returns a task that passes queued blocks to process. Several may share a queue.
func (q *jobQueue) newWorker(process jobProcessor) task {
	return func(ctx context.Context) error {
		for q.pending.wait(ctx) {
			if block := q.takeBlock(); block != nil {
				process(ctx, q, block)
			}
		}
		return nil
	}
}
