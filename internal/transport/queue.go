package transport

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

var (
	errQueueFull  = errors.New("the link's send queues are full or closed")
	errBudgetFull = errors.New("the send queues of all links together are full")
)

// queuedFrame is a frame that the writer has not finished.
type queuedFrame struct {
	header frameHeader
	// parts concatenate to the payload. None is empty.
	parts [][]byte
	// buffer backs parts if they are a copy.
	buffer *bufferpool.Buffer
	// dueTime is the end of the frame's wait for another frame's write.
	dueTime time.Time
	// sentSize is the number of payload bytes that the writer has taken.
	sentSize int
}

// newQueuedFrame sets header.size to the total length of parts.
func newQueuedFrame(header frameHeader, parts [][]byte, isCopied bool) *queuedFrame {
	frame := &queuedFrame{header: header}
	for _, part := range parts {
		if len(part) > 0 {
			frame.header.size += len(part)
			frame.parts = append(frame.parts, part)
		}
	}
	if isCopied && frame.header.size > 0 {
		frame.buffer = bufferpool.Get(frame.header.size)
		payload := frame.buffer.Bytes[:0]
		for _, part := range parts {
			payload = append(payload, part...)
		}
		frame.parts = slices.Replace(frame.parts, 0, len(frame.parts), payload)
	}
	return frame
}

// appendFragment appends as much of the unsent payload as keeps len(dst) within limit.
// There must be room for a header and one payload byte.
func (f *queuedFrame) appendFragment(dst []byte, limit int) []byte {
	header, skippedSize := f.header, f.sentSize
	if f.sentSize > 0 {
		header.frameType = frameContinuation
	}
	dst = header.appendTo(dst)
	for _, part := range f.parts {
		unsent := part[min(skippedSize, len(part)):]
		skippedSize -= len(part) - len(unsent)
		count := min(len(unsent), limit-len(dst))
		dst = append(dst, unsent[:count]...)
		f.sentSize += count
	}
	return dst
}

// frameQueue holds the frames of one priority, in the order of writing.
type frameQueue struct {
	frames      []*queuedFrame
	queuedBytes int64
	// dueCount is the number of leading frames that need a write. The others only join one.
	dueCount int
}

// insertFrame lets a ranked frame overtake those of a higher rank, except the first, which the writer may have begun.
func (q *frameQueue) insertFrame(frame *queuedFrame) {
	index := len(q.frames)
	if frame.header.rank != 0 && index > 1 {
		if offset := slices.IndexFunc(q.frames[1:], func(other *queuedFrame) bool { return other.header.rank > frame.header.rank }); offset >= 0 {
			index = 1 + offset
		}
	}
	if index < q.dueCount {
		q.dueCount++
	}
	q.frames = slices.Insert(q.frames, index, frame)
}

// sendQueues holds the frames of a link until its writer has encrypted them.
type sendQueues struct {
	budget *sendBudget
	// reservedSize is that of budget, or 0 for an anonymous reader.
	reservedSize int64
	// writer is triggered when frames are due.
	writer *serialTask

	mutex      sync.Mutex
	byPriority [priorityCount]frameQueue
	isClosed   bool
	// flushTimer calls flush at flushTime. It is nil while every frame is due.
	flushTimer *time.Timer
	flushTime  time.Time
}

// push appends frame, and makes all frames due after maxDelay at the latest.
func (q *sendQueues) push(frame *queuedFrame, maxDelay time.Duration) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue, cost := &q.byPriority[frame.header.priority], frame.header.getCost()
	isReserved := queue.queuedBytes+cost <= q.reservedSize
	if q.isClosed {
		return errQueueFull
	}
	// The flush follows a refusal too, because earlier frames may be waiting for this one.
	frame.dueTime = time.Now().Add(maxDelay)
	defer q.scheduleFlushLocked(frame.dueTime, maxDelay)
	if frame.header.size > MaxFrameSize || !isReserved && q.getQueuedBytesLocked()+cost > maxLinkQueuedBytes {
		return errQueueFull
	}
	if !q.budget.chargeFrame(frame, isReserved) {
		return errBudgetFull
	}
	queue.insertFrame(frame)
	queue.queuedBytes += cost
	return nil
}

func (q *sendQueues) scheduleFlushLocked(flushTime time.Time, maxDelay time.Duration) {
	switch {
	case maxDelay == 0:
		q.flushLocked()
	case q.flushTimer == nil || flushTime.Before(q.flushTime):
		q.stopFlushTimerLocked()
		q.flushTimer, q.flushTime = time.AfterFunc(maxDelay, q.flush), flushTime
	}
}

// flush makes all queued frames due.
func (q *sendQueues) flush() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.flushLocked()
}

func (q *sendQueues) flushIfDueWithin(delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.flushTimer != nil && time.Until(q.flushTime) <= delay {
		q.flushLocked()
	}
}

func (q *sendQueues) flushLocked() {
	q.stopFlushTimerLocked()
	for priority := range q.byPriority {
		q.byPriority[priority].dueCount = len(q.byPriority[priority].frames)
	}
	q.writer.trigger()
}

func (q *sendQueues) stopFlushTimerLocked() {
	if q.flushTimer != nil {
		q.flushTimer.Stop()
		q.flushTimer = nil
	}
}

// peek returns the oldest frame of priority, or nil.
func (q *sendQueues) peek(priority Priority) (frame *queuedFrame, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queue := &q.byPriority[priority]; len(queue.frames) > 0 {
		return queue.frames[0], queue.dueCount > 0
	}
	return nil, false
}

// sumLeadingFrames returns the unsent payload of the fewest oldest frames of priority that have minSize bytes, or of all.
func (q *sendQueues) sumLeadingFrames(priority Priority, minSize int) (size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, frame := range q.byPriority[priority].frames {
		if size += frame.header.size - frame.sentSize; size >= minSize {
			break
		}
	}
	return size
}

func (q *sendQueues) sumRankedFrames(maxRank uint64) (size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, frame := range q.byPriority[PriorityLow].frames {
		if frame.header.rank != 0 && frame.header.rank <= maxRank {
			size += frame.header.size
		}
	}
	return size
}

// pop removes frame, which peek returned, unless close has discarded it.
func (q *sendQueues) pop(frame *queuedFrame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	queue := &q.byPriority[frame.header.priority]
	queue.frames[0], queue.frames = nil, queue.frames[1:]
	queue.queuedBytes -= frame.header.getCost()
	queue.dueCount = max(0, queue.dueCount-1)
	q.budget.releaseFrame(frame)
	frame.buffer.Release()
}

func (q *sendQueues) getQueuedBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int(q.getQueuedBytesLocked())
}

func (q *sendQueues) getQueuedBytesLocked() int64 {
	return q.byPriority[PriorityHigh].queuedBytes + q.byPriority[PriorityLow].queuedBytes
}

func (q *sendQueues) getHighPriorityBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byPriority[PriorityHigh].queuedBytes
}

func (q *sendQueues) hasOverdueFrame() bool {
	for priority := range Priority(priorityCount) {
		if frame, _ := q.peek(priority); frame != nil && time.Since(frame.dueTime) > slowReaderAge {
			return true
		}
	}
	return false
}

// close discards all frames and refuses new ones. It recycles no buffer, because the writer may be reading one.
func (q *sendQueues) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.stopFlushTimerLocked()
	for _, queue := range q.byPriority {
		for _, frame := range queue.frames {
			q.budget.releaseFrame(frame)
		}
	}
	q.isClosed, q.byPriority = true, [priorityCount]frameQueue{}
}
