package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	// A link that sent no frame during one keepaliveInterval sends an empty record.
	keepaliveInterval = 20 * time.Second
	// readTimeout bounds the wait for one record.
	readTimeout = 3 * keepaliveInterval
	// writeTimeout bounds a write without progress, and the wait for an acknowledgement.
	writeTimeout = 20 * time.Second
)

// errProtocol marks the errors that a peer caused by sending invalid data.
var errProtocol = errors.New("protocol violation")

type messageRoute struct {
	maxSize int
	handler MessageHandler
}

type requestRoute struct {
	RequestOptions
	handler RequestHandler
}

// endpoint is the state that all links of a Node or Reader share.
type endpoint struct {
	messageRoutes [256]atomic.Pointer[messageRoute]
	requestRoutes [256]atomic.Pointer[requestRoute]
	countDrop     func(reason string)
	sentBytes     atomic.Uint64
	receivedBytes atomic.Uint64
	goroutines    sync.WaitGroup

	relayWriteCount atomic.Uint64
}

// link multiplexes frames over a session, with one goroutine each to read, to
// write, and to handle low-priority messages.
type link struct {
	*session
	endpoint *endpoint
	// ctx ends when the link closes. Its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	queues [priorityCount]sendQueue
	// writeSignal tells the writer that a queue has frames.
	writeSignal chan struct{}
	// probeSignal tells the writer to send a keepalive now.
	probeSignal chan struct{}
	// incoming belongs to the reader goroutine.
	incoming [priorityCount]incomingFrame

	bulk   bulkFlow
	calls  callTable
	served servedRequests
}

// newLink returns a link that runs the peer's requests in pool. pool may be nil
// if endpoint has no request handlers.
func newLink(ctx context.Context, session *session, endpoint *endpoint, pool *requestPool) *link {
	l := &link{session: session, endpoint: endpoint, writeSignal: make(chan struct{}, 1), probeSignal: make(chan struct{}, 1)}
	l.bulk.signal = make(chan struct{}, 1)
	l.served.pool, l.served.lastRequestAt = pool, time.Now()
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	return l
}

// run transfers frames until the link closes, and returns the reason.
func (l *link) run() error {
	stop := context.AfterFunc(l.ctx, func() { _ = l.conn.Close() })
	defer stop()
	var workers sync.WaitGroup
	workers.Go(func() { l.cancel(l.writeFrames()) })
	workers.Go(func() { l.cancel(l.handleBulkMessages()) })
	l.cancel(l.readFrames())
	_ = l.conn.Close()
	close(l.bulk.signal)
	workers.Wait()
	l.served.releaseAllReplies()
	cause := context.Cause(l.ctx)
	if errors.Is(cause, errProtocol) {
		l.endpoint.countDrop("protocol_violation")
	}
	return cause
}

// isOpen reports whether l exists and has not been closed.
func (l *link) isOpen() bool { return l != nil && l.ctx.Err() == nil }

// enqueueFrame queues a frame whose size is the total length of parts.
func (l *link) enqueueFrame(header frameHeader, parts ...[]byte) bool {
	isDeferred := header.priority == PriorityDeferred
	isCopied := header.frameType == frameMessage && header.priority != PriorityLow
	switch header.priority {
	case PriorityHigh, PriorityDeferred:
		header.priority = PriorityHigh
	case PriorityLow, PriorityLowCopied:
		header.priority = PriorityLow
	}
	if !l.queues[header.priority].push(header, parts, isCopied) {
		return false
	}
	if !isDeferred || l.getQueuedBytes() >= maxDeferredSize {
		timing.SendSignal(l.writeSignal)
	}
	return true
}
