// Package outbox queues the messages for light nodes, within one memory limit.
package outbox

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

const (
	// maxOutboxSize is the queue size at which a light node is disconnected.
	maxOutboxSize = 8 << 20
	// maxWriteSize bounds a write of several messages, and with it the samples that a control message waits for.
	maxWriteSize = 60 << 10
)

// Outbox queues the messages for one light node, so that a node that stops reading blocks nobody else.
// It has a goroutine only while it writes, because most connections are idle.
type Outbox struct {
	conn  lightlink.Conn
	limit *Limit

	mutex           sync.Mutex
	queue           []Message // In the order of writing.
	size, ownedSize int
	// backlogSize is ownedSize once a write has begun, and otherwise 0, because the queue then waits only for the relay.
	backlogSize         int
	hasBegunWrite       bool
	isWriting, isClosed bool
}

// New returns an empty outbox, which closes conn once it exceeds its own size or is evicted by limit.
func New(conn lightlink.Conn, limit *Limit) *Outbox { return &Outbox{conn: conn, limit: limit} }

// Message is an encoded lightproto.Message.
type Message struct {
	Data []byte
	// SampleHeight is the height of a lightproto.Replies, and 0 for a control message.
	SampleHeight uint64
	// IsShared is set if other outboxes hold Data too.
	IsShared bool
	// Buffer, if set, backs Data. The outbox releases it.
	Buffer *bufferpool.Buffer
	// extraPacedSize is added to len(Data) in the pacer's account, and may be negative.
	extraPacedSize int
	// beginsTurn is set on the first message of EnqueueInOneTurn.
	beginsTurn bool
}

// Encode returns message for one outbox.
func Encode(message lightproto.Message) Message {
	return Message{Data: lightproto.Append(nil, message)}
}

// EncodeShared returns message for any number of outboxes.
func EncodeShared(message lightproto.Message) Message {
	return Message{Data: lightproto.Append(nil, message), IsShared: true}
}

// precedes puts control messages first, in their own order, and then samples from the newest block down.
func (m Message) precedes(queued Message) bool {
	return queued.SampleHeight != 0 && (m.SampleHeight == 0 || m.SampleHeight > queued.SampleHeight)
}

// Enqueue adds message to the next write.
func (o *Outbox) Enqueue(message Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.size > maxOutboxSize || (o.backlogSize > 0 && o.limit.account.IsExceeded()) {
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
	o.countSize(message, len(message.Data))
	o.updateBacklog()
}

// ReplaceShared puts next at the position of previous if that is still queued, and otherwise enqueues it. Both are from EncodeShared.
func (o *Outbox) ReplaceShared(previous, next Message) {
	o.mutex.Lock()
	for index, queued := range slices.Backward(o.queue) {
		if queued.IsShared && &queued.Data[0] == &previous.Data[0] {
			o.queue[index] = next
			o.countSize(next, len(next.Data)-len(previous.Data))
			o.mutex.Unlock()
			return
		}
	}
	o.mutex.Unlock()
	o.Enqueue(next)
}

// EnqueueInOneTurn adds control messages that wait for the pacer once, however large or small they are. Other
// messages wait again for each write, so these outrank them, and the time of a small one still shows the backlog.
// All subscribers request them together, so they are paced as a sustained burst.
func (o *Outbox) EnqueueInOneTurn(messages []Message) (totalSize int) {
	for _, message := range messages {
		totalSize += len(message.Data)
	}
	for index, message := range messages {
		if message.extraPacedSize = -len(message.Data); index == 0 {
			message.extraPacedSize += max(totalSize, pacing.MaxUnpacedSize+1)
			message.beginsTurn = true
		}
		o.Enqueue(message)
	}
	return totalSize
}

func (o *Outbox) countSize(message Message, delta int) {
	o.size += delta
	if !message.IsShared {
		o.ownedSize += delta
	}
}

func (o *Outbox) updateBacklog() {
	previousSize := o.backlogSize
	if o.backlogSize = 0; o.hasBegunWrite {
		o.backlogSize = o.ownedSize
	}
	o.limit.addSize(o.backlogSize - previousSize)
}

func (o *Outbox) getBacklogSize() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.backlogSize
}

// StartFlush writes the queue in the background.
func (o *Outbox) StartFlush() {
	if o.claimWriter() {
		go o.writeQueue()
	}
}

// Flush is StartFlush on the calling goroutine, so that a node's requests are read no faster than it reads the answers.
func (o *Outbox) Flush() {
	if o.claimWriter() {
		o.writeQueue()
	}
}

func (o *Outbox) claimWriter() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isWriting || len(o.queue) == 0 {
		return false
	}
	o.isWriting = true
	return true
}

func (o *Outbox) writeQueue() {
	for {
		batch := o.takeBatch()
		if batch.Data == nil {
			return
		}
		if pacer, pacedSize := o.limit.Pacer, len(batch.Data)+batch.extraPacedSize; pacer != nil && batch.beginsTurn {
			pacer.WaitSustained(pacedSize)
		} else if pacer != nil {
			pacer.Wait(pacedSize)
		}
		err := o.conn.Write(batch.Data)
		batch.Buffer.Release()
		if err != nil {
			o.Close()
		}
	}
}

// takeBatch removes and joins the messages of one write. If there are none, the caller stops being the writer.
func (o *Outbox) takeBatch() (batch Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count, size := 0, 0
	for _, message := range o.queue {
		if count > 0 && size+len(message.Data) > maxWriteSize {
			break
		}
		o.countSize(message, -len(message.Data))
		size += len(message.Data)
		count++
	}
	switch count {
	case 0:
		o.isWriting = false
	case 1:
		batch = o.queue[0]
	default:
		batch.Buffer = bufferpool.Get(size)
		batch.Data = batch.Buffer.Bytes[:0]
		for _, message := range o.queue[:count] {
			batch.Data = append(batch.Data, message.Data...)
			batch.extraPacedSize += message.extraPacedSize
			batch.beginsTurn = batch.beginsTurn || message.beginsTurn
			message.Buffer.Release()
		}
	}
	o.queue, o.hasBegunWrite = slices.Delete(o.queue, 0, count), count > 0
	o.updateBacklog()
	return batch
}

// Close discards the queue and ends the connection.
func (o *Outbox) Close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closeLocked()
}

func (o *Outbox) closeLocked() {
	o.queue, o.size, o.ownedSize = nil, 0, 0
	o.updateBacklog()
	o.isClosed = true
	_ = o.conn.Close()
}
