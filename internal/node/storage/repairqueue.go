package storage

import (
	"cmp"
	"container/heap"
	"sync"
	"time"
)

const (
	// maxRepairTaskCount holds a week of blocks at the default interval, in 40 MiB. Heights beyond it are
	// only counted, and a full scan finds them again once half of the queue has drained.
	maxRepairTaskCount = 1 << 19
	// While the queue overflows, a task is dropped after maxOverflowFailureCount
	// failures, so that lost blocks cannot keep repairable ones out.
	maxOverflowFailureCount = 3
	// repairDelay leaves time for a block that is still being dispersed.
	repairDelay = time.Second
	// urgentRank is the rank of the tasks that go first, and that a full queue still takes.
	urgentRank = 0
)

// repairTask is a height with missing custody shards. The lowest rank goes first, and then the greatest height.
type repairTask struct {
	height uint64
	rank   int
	backoff
}

// taskHeap implements heap.Interface.
type taskHeap struct {
	tasks   []repairTask
	compare func(left, right *repairTask) int
}

func (h *taskHeap) Len() int                  { return len(h.tasks) }
func (h *taskHeap) Less(left, right int) bool { return h.compare(&h.tasks[left], &h.tasks[right]) < 0 }
func (h *taskHeap) Swap(left, right int) {
	h.tasks[left], h.tasks[right] = h.tasks[right], h.tasks[left]
}
func (h *taskHeap) Push(task any) { h.tasks = append(h.tasks, task.(repairTask)) }

func (h *taskHeap) Pop() any {
	last := h.tasks[len(h.tasks)-1]
	if h.tasks = h.tasks[:len(h.tasks)-1]; len(h.tasks) == 0 {
		h.tasks = nil
	}
	return last
}

// repairQueue orders the heights with missing custody shards. It is safe for concurrent use.
type repairQueue struct {
	capacity int

	lock          sync.Mutex
	heights       map[uint64]struct{} // of the waiting, due and running tasks
	waiting, due  taskHeap
	overflowCount int
}

func newRepairQueue() *repairQueue {
	return &repairQueue{
		capacity: maxRepairTaskCount,
		heights:  map[uint64]struct{}{},
		waiting:  taskHeap{compare: func(left, right *repairTask) int { return left.dueTime.Compare(right.dueTime) }},
		due: taskHeap{compare: func(left, right *repairTask) int {
			return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(right.height, left.height))
		}},
	}
}

func (q *repairQueue) hasTask(height uint64) bool {
	q.lock.Lock()
	defer q.lock.Unlock()
	_, found := q.heights[height]
	return found
}

// addTask reports whether it queued a new task.
func (q *repairQueue) addTask(height uint64, rank int) bool {
	q.lock.Lock()
	defer q.lock.Unlock()
	if _, found := q.heights[height]; found {
		return false
	}
	if len(q.heights) >= q.capacity && rank != urgentRank {
		q.overflowCount++
		return false
	}
	q.heights[height] = struct{}{}
	heap.Push(&q.waiting, repairTask{height, rank, backoff{dueTime: time.Now().Add(repairDelay)}})
	return true
}

// takeOverflow reports whether the queue has refused tasks. If it has room for them now, it forgets their number, and needsScan is set.
func (q *repairQueue) takeOverflow() (hasOverflow, needsScan bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	hasOverflow = q.overflowCount > 0
	if needsScan = hasOverflow && len(q.heights) <= q.capacity/2; needsScan {
		q.overflowCount = 0
	}
	return hasOverflow, needsScan
}

// startTask returns the first task that is due at now. The caller must call finishTask.
func (q *repairQueue) startTask(now time.Time) (_ repairTask, found bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	for q.waiting.Len() > 0 && q.waiting.tasks[0].isDue(now) {
		heap.Push(&q.due, heap.Pop(&q.waiting))
	}
	if q.due.Len() == 0 {
		return repairTask{}, false
	}
	return heap.Pop(&q.due).(repairTask), true
}

func (q *repairQueue) finishTask(task repairTask, hasSucceeded bool) {
	q.lock.Lock()
	defer q.lock.Unlock()
	if task.recordFailure(); !hasSucceeded && (q.overflowCount == 0 || task.failureCount < maxOverflowFailureCount) {
		heap.Push(&q.waiting, task)
	} else if delete(q.heights, task.height); len(q.heights) == 0 {
		q.heights = map[uint64]struct{}{} // A map never shrinks.
	}
}

// resetBackoffs retries every failed task after repairDelay.
func (q *repairQueue) resetBackoffs() {
	q.lock.Lock()
	defer q.lock.Unlock()
	for index, task := range q.waiting.tasks {
		if task.failureCount > 0 {
			q.waiting.tasks[index].backoff = backoff{dueTime: time.Now().Add(repairDelay)}
		}
	}
	heap.Init(&q.waiting)
}

func (q *repairQueue) countBacklog() int {
	q.lock.Lock()
	defer q.lock.Unlock()
	return len(q.heights) + q.overflowCount
}
