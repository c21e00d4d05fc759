package transport

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

const (
	// keepaliveInterval is the longest time between two writes of a link.
	keepaliveInterval = 20 * time.Second
	// writeTimeout bounds a write without progress, and the wait for an acknowledgement.
	writeTimeout = 20 * time.Second
	// readTimeout bounds the wait for one record.
	readTimeout = keepaliveInterval + writeTimeout
)

// One write and one read carry a forwarder's rows of one block, or a relay's replies for another relay.
const (
	defaultBatchSize, defaultRecordsPerRead = 160 << 10, 3
	relayBatchSize, relayRecordsPerRead     = 320 << 10, 4
)

var errEvicted = errors.New("evicted by a quota")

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
	role          roster.Role
	countDrop     func(reason string)
	isYielding    atomic.Bool // see Mesh.SetYielding
	budget        *sendBudget
	*counters
	goroutines sync.WaitGroup
	// Writers have their own pool, so that a control frame waits for no handler.
	writers, bulkHandlers workerPool
}

// counters are the totals that the endpoints of a Port share, and their pacer.
type counters struct {
	traffic         traffic.Counter
	relayWriteCount atomic.Uint64
	pacer           pacing.Pacer
}

// initialize prepares e for the links of a node with role to peerCount members, until ctx ends.
func (e *endpoint) initialize(ctx context.Context, peerCount int, role roster.Role, totals *counters, countDrop func(reason string)) {
	e.role, e.counters, e.countDrop, e.budget = role, totals, countDrop, newSendBudget(peerCount)
	for _, pool := range []*workerPool{&e.writers, &e.bulkHandlers} {
		pool.goroutines, pool.done, pool.wakeSignal = &e.goroutines, ctx.Done(), make(chan struct{})
	}
	e.bulkHandlers.backlogLimit = bulkBacklogLimit
}

// link multiplexes frames over a session. It reads on a goroutine of its own. The endpoint's
// workers write, and handle low-priority messages.
type link struct {
	*session
	endpoint *endpoint
	// ctx ends when the link closes. Its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	queues sendQueues
	// maxBatchSize bounds one write, and with it the PriorityLow bytes that are
	// encrypted ahead of a newly queued PriorityHigh frame.
	maxBatchSize int
	// writer runs writeFrames.
	writer serialTask
	// keepaliveTimer calls sendKeepalive, which sets isKeepaliveDue until the next write.
	keepaliveTimer *time.Timer
	isKeepaliveDue atomic.Bool
	// incoming belongs to the reader goroutine.
	incoming [priorityCount]incomingFrame

	// progressTimes holds when the writer last took bytes of each queue, as a time.Duration from createdAt.
	progressTimes [priorityCount]atomic.Int64
	reservation   reservation
	bulk          bulkFlow
	calls         callTable
	served        servedRequests
}

// newLink returns a link that runs the peer's requests in pool. pool may be nil
// if endpoint has no request handlers.
func newLink(ctx context.Context, session *session, endpoint *endpoint, pool *requestPool) *link {
	l := &link{session: session, endpoint: endpoint}
	l.queues.budget, l.queues.writer = endpoint.budget, &l.writer
	if !session.isAnonymous() {
		l.queues.reservedSize = endpoint.budget.reservedSize
	}
	l.maxBatchSize, l.records.recordsPerRead = defaultBatchSize, defaultRecordsPerRead
	if endpoint.role == roster.RoleRelay && session.peer.Role == roster.RoleRelay {
		l.maxBatchSize, l.records.recordsPerRead = relayBatchSize, relayRecordsPerRead
	}
	if session.isAnonymous() {
		l.records.recordsPerRead = 1
	}
	if session.isAnonymous() || session.peer.Role == roster.RoleStorage {
		l.served.quotaToken = make(chan struct{}, 1)
	}
	l.writer = serialTask{pool: &endpoint.writers, run: l.writeFrames}
	l.bulk.handler = serialTask{pool: &endpoint.bulkHandlers, run: l.handleBulkMessages}
	l.served.pool, l.served.lastRequestAt = pool, time.Now()
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	l.keepaliveTimer = time.AfterFunc(math.MaxInt64, l.sendKeepalive) // It must not fire before the field is set.
	l.keepaliveTimer.Reset(getKeepaliveDelay())
	return l
}

// run transfers frames until the link closes, and returns the reason.
func (l *link) run() error {
	release := func() {
		_ = l.conn.Close()
		l.queues.close()
	}
	defer context.AfterFunc(l.ctx, release)()
	defer l.endpoint.budget.addLink(l)()
	defer l.monitorSocket()()
	configureSocket(l.conn, l.maxBatchSize/2)
	l.cancel(l.readFrames())
	release()
	l.writer.stop()
	l.keepaliveTimer.Stop()
	l.bulk.handler.stop()
	l.served.releaseAllReplies()
	cause := context.Cause(l.ctx)
	if errors.Is(cause, errProtocol) {
		l.endpoint.countDrop("protocol_violation")
	}
	return cause
}

// isOpen reports whether l exists and has not been closed.
func (l *link) isOpen() bool { return l != nil && l.ctx.Err() == nil }

// evict closes l and frees its queued bytes at once.
func (l *link) evict(reason string) {
	l.endpoint.countDrop(reason)
	l.cancel(errEvicted)
	l.queues.close()
}

// enqueueFrame queues a frame whose size is the total length of parts.
func (l *link) enqueueFrame(header frameHeader, parts ...[]byte) bool {
	policy, isMessage := sendPolicies[header.priority], header.frameType == frameMessage
	header.priority = policy.queue
	frame := newQueuedFrame(header, parts, isMessage && policy.isCopied)
	err := l.queues.push(frame, policy.maxDelay)
	for errors.Is(err, errBudgetFull) && !l.isAnonymous() && l.endpoint.budget.evictLink(l, isMessage) {
		err = l.queues.push(frame, policy.maxDelay)
	}
	if err != nil {
		frame.buffer.Release()
		return false
	}
	header.countMessage(&l.endpoint.traffic.Sent)
	return true
}
