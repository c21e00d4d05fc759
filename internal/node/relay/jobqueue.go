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
	// addedAt is the time of the last job.
	addedAt time.Time
}

// jobQueue hands out blocks from the newest down, each to one worker at a time.
// Each middle has a quota of queued replies.
type jobQueue struct {
	replyQuota int
	pending    signal

	mutex       sync.Mutex
	blocks      map[header.Hash]*blockJobs
	waiting     []*blockJobs // Those without a worker, in ascending order of height.
	replyCounts []int        // By middle index.
}

func newJobQueue(relayCount, maxReplyCount int) *jobQueue {
	return &jobQueue{
		replyQuota: maxReplyCount / relayCount, pending: newSignal(),
		blocks: map[header.Hash]*blockJobs{}, replyCounts: make([]int, relayCount),
	}
}

// addJob returns false if the job's middle is over its quota.
func (q *jobQueue) addJob(sampled header.Header, job replyJob) bool {
	hash := sampled.Hash()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.replyCounts[job.middleIndex] >= q.replyQuota {
		return false
	}
	q.replyCounts[job.middleIndex] += len(job.circuits)
	block := q.blocks[hash]
	if block == nil {
		block = &blockJobs{header: sampled}
		q.blocks[hash] = block
		index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].header.Height >= sampled.Height })
		q.waiting = slices.Insert(q.waiting, index, block)
		q.pending.notify()
	}
	block.jobs = append(block.jobs, job)
	block.addedAt = time.Now()
	return true
}

func (q *jobQueue) takeBlock() *blockJobs {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		return nil
	}
	block := q.waiting[len(q.waiting)-1]
	q.waiting = slices.Delete(q.waiting, len(q.waiting)-1, len(q.waiting))
	if len(q.waiting) > 0 {
		q.pending.notify()
	}
	return block
}

// listJobs returns the jobs of a taken block that were added so far.
func (q *jobQueue) listJobs(block *blockJobs) []replyJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(block.jobs)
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
func (q *jobQueue) expireJobs() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(block *blockJobs) bool {
		isExpired := time.Since(block.addedAt) > lightproto.CircuitLinger
		if isExpired {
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
