package storage

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	// maxRepairTaskCount bounds the queue. Blocks beyond it are only counted,
	// and their heights are scanned again when the queue has drained.
	maxRepairTaskCount = 4096
	// reservedTaskCount of the tasks are for that many heights below the head.
	reservedTaskCount = 256
	// While the queue overflows, a task is dropped after maxOverflowFailureCount
	// failures, so that lost blocks cannot keep repairable ones out.
	maxOverflowFailureCount = 3
	// repairDelay leaves time for a block that is still being dispersed.
	repairDelay = time.Second
)

// heightRange is an inclusive range. The zero value is empty, since heights start at 1.
type heightRange struct{ first, last uint64 }

func (r heightRange) isEmpty() bool { return r.last == 0 }

func (r *heightRange) extendTo(other heightRange) {
	if r.isEmpty() {
		*r = other
	} else if !other.isEmpty() {
		*r = heightRange{min(r.first, other.first), max(r.last, other.last)}
	}
}

type repairTask struct {
	backoff
	isRunning bool
}

// repairQueue holds the blocks with missing custody shards, and the heights
// that must be scanned for more. It is safe for concurrent use.
type repairQueue struct {
	lock          sync.Mutex
	tasks         map[shardstore.Key]*repairTask
	unscanned     heightRange
	overflow      heightRange
	overflowCount int
}

func newRepairQueue() *repairQueue {
	return &repairQueue{tasks: make(map[shardstore.Key]*repairTask)}
}

func (q *repairQueue) markUnscanned(heights heightRange) {
	q.lock.Lock()
	defer q.lock.Unlock()
	q.unscanned.extendTo(heights)
}

// takeUnscanned returns the heights to scan next, and whether other blocks are
// known to be missing without being queued.
func (q *repairQueue) takeUnscanned() (heights heightRange, hasOverflow bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	heights, q.unscanned, hasOverflow = q.unscanned, heightRange{}, q.overflowCount > 0
	if len(q.tasks) < reservedTaskCount {
		heights.extendTo(q.overflow)
		q.overflow, q.overflowCount = heightRange{}, 0
	}
	return heights, hasOverflow
}

// addTask reports whether it queued a new task.
func (q *repairQueue) addTask(key shardstore.Key, head uint64) bool {
	limit := maxRepairTaskCount
	if key.Height+reservedTaskCount <= head {
		limit -= reservedTaskCount
	}
	q.lock.Lock()
	defer q.lock.Unlock()
	if q.tasks[key] != nil {
		return false
	}
	if len(q.tasks) >= limit {
		q.overflow.extendTo(heightRange{key.Height, key.Height})
		q.overflowCount++
		return false
	}
	q.tasks[key] = &repairTask{backoff: backoff{dueTime: time.Now().Add(repairDelay)}}
	return true
}

// startTask returns the newest block that is due at now. The caller must call finishTask.
func (q *repairQueue) startTask(now time.Time) (newest shardstore.Key, found bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	for key, task := range q.tasks {
		if !task.isRunning && task.isDue(now) && key.Height > newest.Height {
			newest, found = key, true
		}
	}
	if found {
		q.tasks[newest].isRunning = true
	}
	return newest, found
}

func (q *repairQueue) finishTask(key shardstore.Key, hasSucceeded bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	task := q.tasks[key]
	task.isRunning = false
	if !hasSucceeded {
		task.recordFailure()
	}
	if hasSucceeded || q.overflowCount > 0 && task.failureCount >= maxOverflowFailureCount {
		delete(q.tasks, key)
	}
}

// resetBackoffs retries every failed task after repairDelay.
func (q *repairQueue) resetBackoffs() {
	q.lock.Lock()
	defer q.lock.Unlock()
	for _, task := range q.tasks {
		if task.failureCount > 0 {
			task.backoff = backoff{dueTime: time.Now().Add(repairDelay)}
		}
	}
}

func (q *repairQueue) countBacklog() int {
	q.lock.Lock()
	defer q.lock.Unlock()
	return len(q.tasks) + q.overflowCount
}
