package relay

import (
	"context"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// blockJobs is all the queued work on one block, so that the block is loaded once.
type blockJobs struct {
	header header.Header
	jobs   []replyJob
}

// jobQueue is a FIFO queue of blocks, with a quota of queued samples for each middle.
type jobQueue struct {
	sampleQuota int
	pending     signal

	mutex        sync.Mutex
	order        []header.Hash
	blocks       map[header.Hash]*blockJobs
	sampleCounts []int // By middle index.
}

func newJobQueue(relayCount, maxSampleCount int) *jobQueue {
	return &jobQueue{
		sampleQuota: maxSampleCount / relayCount, pending: newSignal(),
		blocks: map[header.Hash]*blockJobs{}, sampleCounts: make([]int, relayCount),
	}
}

// add returns false if the job's middle is over its quota.
func (q *jobQueue) add(sampled header.Header, job replyJob) bool {
	hash := sampled.Hash()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sampleCounts[job.middleIndex] >= q.sampleQuota {
		return false
	}
	q.sampleCounts[job.middleIndex] += len(job.circuits)
	if q.blocks[hash] == nil {
		q.blocks[hash] = &blockJobs{header: sampled}
		q.order = append(q.order, hash)
	}
	q.blocks[hash].jobs = append(q.blocks[hash].jobs, job)
	q.pending.notify()
	return true
}

func (q *jobQueue) takeBlock() *blockJobs {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.order) == 0 {
		return nil
	}
	block := q.blocks[q.order[0]]
	delete(q.blocks, q.order[0])
	if q.order = q.order[1:]; len(q.order) > 0 {
		q.pending.notify()
	}
	for _, job := range block.jobs {
		q.sampleCounts[job.middleIndex] -= len(job.circuits)
	}
	return block
}

func (q *jobQueue) countBlocks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.order)
}

// newWorker returns a task that passes queued blocks to process. Several may share a queue.
func (q *jobQueue) newWorker(process func(context.Context, *blockJobs)) task {
	return func(ctx context.Context) error {
		for q.pending.wait(ctx) {
			if block := q.takeBlock(); block != nil {
				process(ctx, block)
			}
		}
		return nil
	}
}
