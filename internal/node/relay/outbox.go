package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// maxOutboxSize is the queue size at which a light node is disconnected.
	maxOutboxSize = 8 << 20
	// Once all queues together pass maxTotalOutboxSize, the limit of each is pressuredOutboxSize.
	// Fraud proofs do not count toward the total when all queues share one copy.
	maxTotalOutboxSize  = 256 << 20
	pressuredOutboxSize = 64 << 10
	// targetWriteSize is the size at which the writer stops adding messages to one write.
	targetWriteSize = 256 << 10
	// firstHeartbeatDelay puts the heartbeat that follows a block's samples before the next block.
	firstHeartbeatDelay = 2 * time.Second
)

var repliesPool = sync.Pool{New: func() any { return new(lightproto.Replies) }}

// outbox queues the messages for one light node, so that a node that stops reading blocks nobody else.
type outbox struct {
	totalSize *atomic.Int64
	// onOverflow ends the connection.
	onOverflow       func()
	pending, drained signal

	mutex     sync.Mutex
	queue     []queuedMessage
	size      int
	ownedSize int
	isClosed  bool
}

type queuedMessage struct {
	message         lightproto.Message
	size, ownedSize int
}

func estimateSize(message lightproto.Message) int {
	const overhead = 64
	switch typed := message.(type) {
	case *lightproto.Replies:
		return overhead + cap(typed.Entries)
	case *lightproto.Fraud:
		return overhead + len(typed.Proof)
	case *lightproto.Announcement:
		return 1536
	case *lightproto.Beacons: // Their fraud claims are shared.
		return overhead * (1 + 3*len(typed.Beacons) + len(typed.Renewals))
	}
	return overhead
}

// send queues message and wakes the writer. The outbox takes ownership of a Replies message.
func (o *outbox) send(message lightproto.Message) {
	o.sendLazily(message)
	o.pending.notify()
}

// queueShared is sendLazily for a message that other outboxes hold too.
func (o *outbox) queueShared(message lightproto.Message) {
	o.enqueue(queuedMessage{message: message, size: estimateSize(message), ownedSize: estimateSize(nil)})
}

// sendLazily queues message for the next write, at the latest with the heartbeat.
func (o *outbox) sendLazily(message lightproto.Message) {
	size := estimateSize(message)
	o.enqueue(queuedMessage{message: message, size: size, ownedSize: size})
}

func (o *outbox) enqueue(queued queuedMessage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		return
	}
	if o.size > maxOutboxSize || (o.ownedSize > pressuredOutboxSize && o.totalSize.Load() > maxTotalOutboxSize) {
		o.isClosed = true
		o.onOverflow()
		return
	}
	o.queue = append(o.queue, queued)
	o.adjustSizes(queued.size, queued.ownedSize)
}

// discardAnnouncement removes any unsent announcement of rejected.
func (o *outbox) discardAnnouncement(rejected header.Header) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queue = slices.DeleteFunc(o.queue, func(queued queuedMessage) bool {
		if announcement, isAnnouncement := queued.message.(*lightproto.Announcement); !isAnnouncement || announcement.Header != rejected {
			return false
		}
		o.adjustSizes(-queued.size, -queued.ownedSize)
		return true
	})
}

func (o *outbox) adjustSizes(size, ownedSize int) {
	o.size += size
	o.ownedSize += ownedSize
	o.totalSize.Add(int64(ownedSize))
}

func (o *outbox) getSize() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.size
}

// waitUntilDrained applies backpressure to the answers to a node's own requests. It returns false if ctx ends first.
func (o *outbox) waitUntilDrained(ctx context.Context) bool {
	for {
		if o.getSize() < pressuredOutboxSize/2 {
			return true
		}
		if !o.drained.wait(ctx) {
			return false
		}
	}
}

// writeMessages writes queued messages, followed by any beacons that are due, to conn until a write fails or ctx ends.
func (o *outbox) writeMessages(ctx context.Context, conn lightlink.Conn, audits *auditFeed) {
	defer o.discardQueue()
	heartbeat := time.NewTimer(audits.computeHeartbeatDelay(lightproto.HeartbeatInterval))
	defer heartbeat.Stop()
	for {
		maxDelay := lightproto.HeartbeatInterval
		select {
		case <-o.pending:
			maxDelay = firstHeartbeatDelay
		case <-heartbeat.C:
		case <-ctx.Done():
			return
		}
		if beacons := audits.takeBeacons(); beacons != nil {
			o.sendLazily(beacons)
			heartbeat.Reset(audits.computeHeartbeatDelay(maxDelay))
		}
		buffer := bufferpool.Get(min(o.getSize(), 2*targetWriteSize))
		var err error
		if data := o.appendQueued(buffer.Bytes[:0]); len(data) > 0 {
			err = conn.Write(data)
		}
		buffer.Release()
		if err != nil {
			return
		}
		o.drained.notify()
	}
}

func (o *outbox) appendQueued(dst []byte) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count := 0
	for ; count < len(o.queue) && len(dst) < targetWriteSize; count++ {
		queued := o.queue[count]
		dst = lightproto.Append(dst, queued.message)
		o.adjustSizes(-queued.size, -queued.ownedSize)
		if replies, isReplies := queued.message.(*lightproto.Replies); isReplies {
			repliesPool.Put(replies)
		}
	}
	if o.queue = slices.Delete(o.queue, 0, count); len(o.queue) > 0 {
		o.pending.notify()
	}
	return dst
}

func (o *outbox) discardQueue() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed, o.queue = true, nil
	o.adjustSizes(-o.size, -o.ownedSize)
}
