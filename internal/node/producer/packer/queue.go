package packer

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/blob"
)

// limits are the sizes of blocks, in bytes and with their indexes.
type limits struct {
	// fullLength is what the sustained rate admits per block. A block of that length may spend the burst.
	fullLength int
	maxLength  int
}

// getCapacity returns the length up to which a block is filled. Beyond requiredLength it grows in
// multiples of fullLength, because a square is padded to its next size.
func (l limits) getCapacity(requiredLength, admittedLength int) int {
	return min(l.maxLength, max(requiredLength, admittedLength/l.fullLength*l.fullLength, min(admittedLength, l.fullLength)))
}

// queue holds the waiting blobs of one tenant, in order of arrival.
type queue struct {
	tenant string
	blobs  []*pendingBlob
	// length is the sum of getSoleLength over blobs.
	length int
	// overdueLength is that sum over the blobs that a block has left behind, which are the first ones.
	overdueLength int
	// servedAt is when a block last took one of its blobs.
	servedAt time.Time
	// skippedCount is the number of blocks since then, or since the queue was empty.
	skippedCount int
}

// getSoleLength returns the length of a block that has only this blob.
func getSoleLength(entry blob.Entry) int {
	return blob.PreambleSize + blob.GetGroupSize(entry.Namespace) + blob.EntrySize + entry.Length
}

// getPriorityLength returns the length of the blobs that go first in the next block: all overdue ones
// unless they are a backlog of more than a full block, and then one if the queue was skipped.
func (q *queue) getPriorityLength(l limits) int {
	switch {
	case q.overdueLength <= l.fullLength:
		return q.overdueLength
	case q.skippedCount > 0:
		return getSoleLength(q.blobs[0].entry)
	}
	return 0
}

// queueSet holds the queues that are not empty, by tenant.
type queueSet map[string]*queue

func (s queueSet) addBlob(tenant string, pending *pendingBlob) {
	if s[tenant] == nil {
		s[tenant] = &queue{tenant: tenant}
	}
	pending.queue, pending.isQueued = s[tenant], true
	pending.queue.blobs = append(pending.queue.blobs, pending)
	pending.queue.length += getSoleLength(pending.entry)
}

// removeBlob takes a queued blob.
func (s queueSet) removeBlob(pending *pendingBlob) {
	q := pending.queue
	if position := slices.Index(q.blobs, pending); position == 0 {
		q.blobs[0], q.blobs = nil, q.blobs[1:]
	} else {
		q.blobs = slices.Delete(q.blobs, position, position+1)
	}
	if q.length -= getSoleLength(pending.entry); pending.isOverdue {
		q.overdueLength -= getSoleLength(pending.entry)
	}
	if pending.isQueued = false; len(q.blobs) == 0 {
		delete(s, q.tenant)
	}
}

// measureDemand returns the length that the next block needs, which is 0 without blobs. It has room for a
// full block and for the blobs with priority, so that those take nothing from the others' shares.
func (s queueSet) measureDemand(l limits) (requiredLength int, isFull bool) {
	queuedLength, queuedCount, priorityLength := 0, 0, 0
	for _, q := range s {
		queuedLength, queuedCount, priorityLength = queuedLength+q.length, queuedCount+len(q.blobs), priorityLength+q.getPriorityLength(l)
	}
	return min(queuedLength, priorityLength+l.fullLength, l.maxLength), queuedLength >= l.fullLength || queuedCount >= blob.MaxCount
}

// draft is a block that is being filled.
type draft struct {
	capacity            int
	length, indexLength int
	namespaces          map[string]bool
	blobs               []*pendingBlob
}

// tryAdd returns false if the block or its index has no room for the blob.
func (d *draft) tryAdd(pending *pendingBlob) bool {
	growth := blob.EntrySize
	if !d.namespaces[pending.entry.Namespace] {
		growth += blob.GetGroupSize(pending.entry.Namespace)
	}
	if d.indexLength+growth > blob.MaxIndexSize || d.length+growth+pending.entry.Length > d.capacity {
		return false
	}
	d.indexLength, d.length = d.indexLength+growth, d.length+growth+pending.entry.Length
	d.namespaces[pending.entry.Namespace], d.blobs = true, append(d.blobs, pending)
	return true
}

// takeBlobs removes the blobs of a block of at most capacity bytes. The blobs with priority go first, those of
// the longest skipped queue before others. Then the block is shared max-min fairly: the queue whose share is the smallest with its next blob goes next.
func (s queueSet) takeBlobs(l limits, capacity int, now time.Time) []*pendingBlob {
	block := draft{capacity: capacity, length: blob.PreambleSize, indexLength: blob.PreambleSize, namespaces: map[string]bool{}}
	takeFirstBlob := func(q *queue) bool {
		if !block.tryAdd(q.blobs[0]) {
			return false
		}
		q.servedAt, q.skippedCount = now, 0
		s.removeBlob(q.blobs[0])
		return true
	}
	// A small blob costs its fraction of the index, so that many of them cannot take all entries.
	getCost := func(q *queue) int { return max(q.blobs[0].entry.Length, capacity/blob.MaxCount) }
	var candidates shareHeap
	for rank, q := range slices.SortedFunc(maps.Values(s), func(left, right *queue) int {
		return cmp.Or(cmp.Compare(right.skippedCount, left.skippedCount), cmp.Compare(left.getPriorityLength(l), right.getPriorityLength(l)),
			left.servedAt.Compare(right.servedAt), cmp.Compare(left.tenant, right.tenant))
	}) {
		remainingLength := q.length - q.getPriorityLength(l)
		for q.skippedCount++; q.length > remainingLength && takeFirstBlob(q); {
		}
		if len(q.blobs) > 0 {
			heap.Push(&candidates, share{q, getCost(q), rank})
		}
	}
	for len(candidates) > 0 {
		if next := &candidates[0]; takeFirstBlob(next.queue) && len(next.queue.blobs) > 0 {
			next.cost += getCost(next.queue)
			heap.Fix(&candidates, 0)
		} else {
			heap.Pop(&candidates)
		}
	}
	for _, q := range s {
		q.overdueLength = q.length
		for _, pending := range q.blobs {
			pending.isOverdue = true
		}
	}
	return block.blobs
}

// share is what a queue would have of a block with its next blob.
type share struct {
	queue *queue
	cost  int
	rank  int // breaks ties
}

// shareHeap implements heap.Interface, with the smallest share first.
type shareHeap []share

func (h shareHeap) Len() int      { return len(h) }
func (h shareHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h shareHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].cost, h[j].cost), cmp.Compare(h[i].rank, h[j].rank)) < 0
}
func (h *shareHeap) Push(element any) { *h = append(*h, element.(share)) }
func (h *shareHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
