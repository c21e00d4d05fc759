package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/memorylimit"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// maxOutboxSize is the queue size at which a light node is disconnected.
	maxOutboxSize = 8 << 20
	// maxWriteSize bounds a write of several messages, and with it the samples that a control message waits for.
	maxWriteSize = 60 << 10
)

// outbox queues the messages for one light node, so that a node that stops reading blocks nobody else.
// It has a goroutine only while it writes, because most connections are idle.
type outbox struct {
	conn  lightlink.Conn
	limit *outboxLimit
	// isFlushScheduled is set while a broadcast of evidence has yet to flush a standby's outbox.
	isFlushScheduled atomic.Bool

	mutex           sync.Mutex
	queue           []queuedMessage // In the order of writing.
	size, ownedSize int
	// backlogSize is ownedSize once a write has begun, and otherwise 0, because the queue then waits only for the relay.
	backlogSize         int
	hasBegunWrite       bool
	isWriting, isClosed bool
}

// queuedMessage is an encoded lightproto.Message.
type queuedMessage struct {
	data []byte
	// sampleHeight is the height of a lightproto.Replies, and 0 for a control message.
	sampleHeight uint64
	// isShared is set if other outboxes hold data too.
	isShared bool
	// buffer, if set, backs data.
	buffer *bufferpool.Buffer
}

func encodeMessage(message lightproto.Message) queuedMessage {
	return queuedMessage{data: lightproto.Append(nil, message)}
}

func encodeSharedMessage(message lightproto.Message) queuedMessage {
	return queuedMessage{data: lightproto.Append(nil, message), isShared: true}
}

// precedes puts control messages first, in their own order, and then samples from the newest block down.
func (m queuedMessage) precedes(queued queuedMessage) bool {
	return queued.sampleHeight != 0 && (m.sampleHeight == 0 || m.sampleHeight > queued.sampleHeight)
}

// enqueue adds message to the next write.
func (o *outbox) enqueue(message queuedMessage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.size > maxOutboxSize || (o.backlogSize > 0 && o.limit.totalSize.Load() > memorylimit.Outboxes) {
		o.limit.onOverflow()
		o.closeLocked()
	}
	if o.isClosed {
		return
	}
	index := slices.IndexFunc(o.queue, message.precedes)
	if index < 0 {
		index = len(o.queue)
	}
	o.queue = slices.Insert(o.queue, index, message)
	o.countSize(message, len(message.data))
	o.updateBacklog()
}

func (o *outbox) countSize(message queuedMessage, delta int) {
	o.size += delta
	if !message.isShared {
		o.ownedSize += delta
	}
}

func (o *outbox) updateBacklog() {
	previousSize := o.backlogSize
	if o.backlogSize = 0; o.hasBegunWrite {
		o.backlogSize = o.ownedSize
	}
	o.limit.addSize(o.backlogSize - previousSize)
}

func (o *outbox) getBacklogSize() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.backlogSize
}

// startFlush writes the queue in the background.
func (o *outbox) startFlush() {
	if o.claimWriter() {
		go o.writeQueue()
	}
}

// flush is startFlush on the calling goroutine, so that a node's requests are read no faster than it reads the answers.
func (o *outbox) flush() {
	if o.claimWriter() {
		o.writeQueue()
	}
}

func (o *outbox) claimWriter() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isWriting || len(o.queue) == 0 {
		return false
	}
	o.isWriting = true
	return true
}

func (o *outbox) writeQueue() {
	for {
		batch := o.takeBatch()
		if batch.data == nil {
			return
		}
		err := o.conn.Write(batch.data)
		batch.buffer.Release()
		if err != nil {
			o.close()
		}
	}
}

// takeBatch removes and joins the messages of one write. If there are none, the caller stops being the writer.
func (o *outbox) takeBatch() (batch queuedMessage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count, size := 0, 0
	for _, message := range o.queue {
		if count > 0 && size+len(message.data) > maxWriteSize {
			break
		}
		o.countSize(message, -len(message.data))
		size += len(message.data)
		count++
	}
	switch count {
	case 0:
		o.isWriting = false
	case 1:
		batch = o.queue[0]
	default:
		batch.buffer = bufferpool.Get(size)
		batch.data = batch.buffer.Bytes[:0]
		for _, message := range o.queue[:count] {
			batch.data = append(batch.data, message.data...)
			message.buffer.Release()
		}
	}
	o.queue, o.hasBegunWrite = slices.Delete(o.queue, 0, count), count > 0
	o.updateBacklog()
	return batch
}

// close discards the queue and ends the connection.
func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closeLocked()
}

func (o *outbox) closeLocked() {
	o.queue, o.size, o.ownedSize = nil, 0, 0
	o.updateBacklog()
	o.isClosed = true
	_ = o.conn.Close()
}
