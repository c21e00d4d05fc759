package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

// maxControlReplySize is the size in bytes of the largest reply that has high priority.
const maxControlReplySize = 4 << 10

// requestLimits bounds the requests of one class of peers.
type requestLimits struct {
	// handlerCount is the number of handlers that run concurrently.
	handlerCount int
	// pendingCount and linkPendingCount bound running plus waiting requests, in
	// total and per link.
	pendingCount, linkPendingCount int
	// replyBytes bounds the queued replies of all links together.
	replyBytes int64
	// exemptFirstReply admits one reply per link beyond replyBytes, so that
	// paused members cannot block the others.
	exemptFirstReply bool
}

var (
	memberRequestLimits = requestLimits{handlerCount: 32, pendingCount: 4096, linkPendingCount: 64, replyBytes: budget.MemberReplySize, exemptFirstReply: true}
	// Every link may have one request in RequestOptions.Wait.
	anonymousRequestLimits = requestLimits{handlerCount: 4, pendingCount: 512 + maxAnonymousLinks, linkPendingCount: 64, replyBytes: budget.AnonymousReplySize}
)

// requestPool is the capacity that the links of one class of peers share.
type requestPool struct {
	limits       requestLimits
	handlerSlots chan struct{}
	pendingCount atomic.Int64
	replyBytes   atomic.Int64
	// reclaimReplyBytes, if set, is called when a reply would exceed the limit.
	reclaimReplyBytes func()
	// quota, if set, runs the requests with RequestOptions.IsBulk in place of handlerSlots.
	quota *readerQuota
}

func newRequestPool(limits requestLimits) *requestPool {
	return &requestPool{limits: limits, handlerSlots: make(chan struct{}, limits.handlerCount)}
}

// servedRequests is one link's share of a requestPool.
type servedRequests struct {
	pool *requestPool
	// quotaToken is held by the link's one request that waits or runs in pool.quota. It is nil if the peer is exempt.
	quotaToken chan struct{}

	mutex         sync.Mutex
	pending       map[uint32]context.CancelFunc
	lastRequestAt time.Time
	// endWait ends the latest call of RequestOptions.Wait.
	endWait context.CancelFunc
	// replyCount and replyBytes total the reply frames in the send queues.
	replyCount int
	replyBytes int64
}

// addRequest registers a request, or returns ErrBusy.
func (s *servedRequests) addRequest(ctx context.Context, requestID uint32) (context.Context, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending[requestID] != nil {
		return nil, fmt.Errorf("request ID %d is already in use", requestID)
	}
	if s.pool.pendingCount.Add(1) > int64(s.pool.limits.pendingCount) || len(s.pending) >= s.pool.limits.linkPendingCount {
		s.pool.pendingCount.Add(-1)
		return nil, ErrBusy
	}
	if s.pending == nil {
		s.pending = make(map[uint32]context.CancelFunc)
	}
	ctx, s.pending[requestID] = context.WithCancel(ctx)
	s.lastRequestAt = time.Now()
	return ctx, nil
}

// replaceWait returns the context of the link's only waiting request.
func (s *servedRequests) replaceWait(ctx context.Context) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endWait != nil {
		s.endWait()
	}
	ctx, s.endWait = context.WithCancel(ctx)
	return ctx
}

func (s *servedRequests) cancelRequest(requestID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cancel := s.pending[requestID]; cancel != nil {
		cancel()
	}
}

func (s *servedRequests) removeRequest(requestID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending[requestID]()
	delete(s.pending, requestID)
	s.pool.pendingCount.Add(-1)
}

func (s *servedRequests) releaseReply(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pool.replyBytes.Add(-int64(size))
	s.replyCount, s.replyBytes = s.replyCount-1, s.replyBytes-int64(size)
}

// releaseAllReplies returns the reply bytes of a closed link to the pool. Its writer must have stopped.
func (s *servedRequests) releaseAllReplies() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.replyCount > 0 {
		s.pool.replyBytes.Add(-s.replyBytes)
		s.replyCount, s.replyBytes = 0, 0
	}
}

func (s *servedRequests) sumReplyBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replyBytes
}

func (s *servedRequests) getLastRequestTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastRequestAt
}

// admitRequest is admitFrame for requests.
func (l *link) admitRequest(header frameHeader) (bool, error) {
	route := l.endpoint.requestRoutes[header.kind].Load()
	switch {
	case header.kind == kindProbe && l.endpoint.isYielding.Load():
		l.sendFailure(header, ErrBusy)
		return false, nil
	case route == nil:
		l.endpoint.countDrop("unknown_kind")
		l.sendFailure(header, fmt.Errorf("unknown request kind %d", header.kind))
		return false, nil
	case l.isAnonymous() && !route.Public:
		l.endpoint.countDrop("request_not_public")
		l.sendFailure(header, fmt.Errorf("request kind %d is restricted to roster members", header.kind))
		return false, nil
	}
	return true, header.checkSize(route.MaxSize)
}

// startRequest answers a complete request on a new goroutine.
func (l *link) startRequest(request frameHeader, payload []byte) error {
	ctx, err := l.served.addRequest(l.ctx, request.requestID)
	if errors.Is(err, ErrBusy) {
		l.sendFailure(request, err)
		return nil
	}
	if err != nil {
		return err
	}
	route := l.endpoint.requestRoutes[request.kind].Load()
	wait, waitCtx := route.Wait, ctx
	if wait != nil {
		waitCtx = l.served.replaceWait(ctx)
	}
	l.endpoint.goroutines.Go(func() {
		defer l.served.removeRequest(request.requestID)
		if wait != nil {
			wait(waitCtx, payload)
		}
		if quota := l.served.pool.quota; quota != nil && route.IsBulk && l.served.quotaToken != nil {
			quota.runHandler(ctx, l.served.quotaToken, func() int { return l.answerRequest(ctx, request, payload) })
			return
		}
		runWithSlot(ctx, l.served.pool.handlerSlots, func() { l.answerRequest(ctx, request, payload) })
	})
	return nil
}

func (l *link) answerRequest(ctx context.Context, request frameHeader, payload []byte) (replySize int) {
	reply, err := l.endpoint.requestRoutes[request.kind].Load().handler(ctx, l.peer, payload)
	if ctx.Err() != nil {
		return 0
	}
	if err == nil {
		err = l.sendReply(request, reply)
	} else if !errors.Is(err, ErrBusy) {
		l.endpoint.countDrop("request_refused")
	}
	if err != nil {
		l.sendFailure(request, err)
		return 0
	}
	return len(reply)
}

// sendReply queues reply and charges it to the pool until it is sent.
func (l *link) sendReply(request frameHeader, reply []byte) error {
	if len(reply) > MaxFrameSize {
		return fmt.Errorf("reply of %d bytes exceeds the limit of %d", len(reply), MaxFrameSize)
	}
	pool, size := l.served.pool, int64(len(reply))
	if pool.reclaimReplyBytes != nil && pool.replyBytes.Load()+size > pool.limits.replyBytes {
		pool.reclaimReplyBytes()
	}
	l.served.mutex.Lock()
	defer l.served.mutex.Unlock()
	admitted := pool.replyBytes.Add(size) <= pool.limits.replyBytes || (pool.limits.exemptFirstReply && l.served.replyCount == 0)
	if !admitted || !l.isOpen() || !l.enqueueFrame(l.newReplyHeader(request, len(reply)), reply) {
		pool.replyBytes.Add(-size)
		return ErrBusy
	}
	l.served.replyCount, l.served.replyBytes = l.served.replyCount+1, l.served.replyBytes+size
	return nil
}

// maxAnonymousFailureBytes bounds the queued failure responses of an anonymous
// link, which the pool does not account for.
const maxAnonymousFailureBytes = 1 << 20

// sendFailure answers request with err. Failures use PriorityHigh so that the
// caller can try another peer without waiting for queued replies. An anonymous
// reader that keeps requesting without reading loses its link. A member whose
// queue is full loses only the response.
func (l *link) sendFailure(request frameHeader, err error) {
	header, payload := frameHeader{frameType: frameError, priority: PriorityHigh, kind: request.kind, requestID: request.requestID}, encodeError(err)
	if errors.Is(err, ErrBusy) {
		l.endpoint.countDrop("request_busy")
		header.frameType, payload = frameBusy, nil
	}
	if backlogSize := l.queues.getHighPriorityBytes(); l.isAnonymous() && backlogSize > maxAnonymousFailureBytes {
		l.cancel(fmt.Errorf("%w: request with %d bytes of responses unread", errProtocol, backlogSize))
	} else if !l.enqueueFrame(header, payload) {
		l.endpoint.countDrop("queue_full")
	}
}

// newReplyHeader lets a small reply to a member, such as a witness's, overtake queued rows, if the queue's reserved bytes have room for it.
func (l *link) newReplyHeader(request frameHeader, size int) frameHeader {
	header := frameHeader{frameType: frameReply, priority: PriorityLow, kind: request.kind, requestID: request.requestID}
	if request.frameType == frameDeferredRequest {
		header.priority = PriorityLowDeferred
	} else if size <= maxControlReplySize && l.queues.getHighPriorityBytes()+int64(size+queuedFrameOverhead) <= l.queues.reservedSize {
		header.priority = PriorityHigh
	}
	return header
}
