package transport

import (
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

const (
	// maxQueuedBytes bounds each of a link's two queues.
	maxQueuedBytes = 64 << 20
	// queuedFrameOverhead is charged per frame, which bounds the frame count.
	queuedFrameOverhead = 512
	// maxRetainedEntries is the largest list capacity that an empty queue keeps.
	maxRetainedEntries = 256
)

// frameList holds frames in order. Each frame's payload is the next
// header.size bytes of parts. No part is empty or spans two frames.
type frameList struct {
	headers []frameHeader
	parts   [][]byte
	// buffers has one element per frame: the buffer that its parts are in, or nil.
	buffers []*bufferpool.Buffer
}

// sendQueue is the byte-bounded queue of one priority. Senders append to
// pending, and the writer swaps pending with active when that is exhausted, so
// it copies payloads without holding the mutex.
type sendQueue struct {
	queuedBytes atomic.Int64

	mutex   sync.Mutex
	pending frameList
	closed  bool

	// The writer goroutine owns the remaining fields.
	active      frameList
	headerIndex int
	partIndex   int
	// sentSize is the number of payload bytes taken from the current frame.
	sentSize int
}

// push appends a frame unless the queue is full or closed.
func (q *sendQueue) push(header frameHeader, parts [][]byte, isCopied bool) bool {
	for _, part := range parts {
		header.size += len(part)
	}
	cost := header.getCost()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.closed || header.size > MaxFrameSize || q.queuedBytes.Load()+cost > maxQueuedBytes {
		return false
	}
	var buffer *bufferpool.Buffer
	if isCopied {
		buffer = bufferpool.Get(header.size)
		payload := buffer.Bytes[:0]
		for _, part := range parts {
			payload = append(payload, part...)
		}
		parts = [][]byte{payload}
	}
	q.pending.buffers = append(q.pending.buffers, buffer)
	q.queuedBytes.Add(cost)
	q.pending.headers = append(q.pending.headers, header)
	for _, part := range parts {
		if len(part) > 0 {
			q.pending.parts = append(q.pending.parts, part)
		}
	}
	return true
}

// peek returns the header of the current frame.
func (q *sendQueue) peek() (frameHeader, bool) {
	if q.headerIndex == len(q.active.headers) {
		recycled := frameList{headers: q.active.headers[:0], parts: q.active.parts[:0], buffers: q.active.buffers[:0]}
		if max(cap(recycled.headers), cap(recycled.parts)) > maxRetainedEntries {
			recycled = frameList{}
		}
		q.mutex.Lock()
		q.active, q.pending = q.pending, recycled
		q.mutex.Unlock()
		q.headerIndex, q.partIndex = 0, 0
		if len(q.active.headers) == 0 {
			return frameHeader{}, false
		}
	}
	return q.active.headers[q.headerIndex], true
}

// appendFragment appends as much of the current frame as keeps len(dst) within
// limit, and reports whether that completed the frame. There must be room for a
// header and one payload byte.
func (q *sendQueue) appendFragment(dst []byte, limit int) (_ []byte, complete bool) {
	header := q.active.headers[q.headerIndex]
	if q.sentSize > 0 {
		header.frameType = frameContinuation
	}
	dst = header.appendTo(dst)
	for q.sentSize < header.size && len(dst) < limit {
		part := &q.active.parts[q.partIndex]
		count := min(len(*part), limit-len(dst))
		dst = append(dst, (*part)[:count]...)
		q.sentSize += count
		if *part = (*part)[count:]; len(*part) == 0 {
			*part = nil
			q.partIndex++
		}
	}
	if q.sentSize < header.size {
		return dst, false
	}
	q.active.buffers[q.headerIndex].Release()
	q.active.buffers[q.headerIndex] = nil
	q.headerIndex++
	q.sentSize = 0
	q.queuedBytes.Add(-header.getCost())
	return dst, true
}

// close discards all frames and refuses new ones. Only the writer calls it.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed, q.pending, q.active = true, frameList{}, frameList{}
	q.queuedBytes.Store(0)
}
