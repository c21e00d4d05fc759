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
}

func newRequestPool(limits requestLimits) *requestPool {
	return &requestPool{limits: limits, handlerSlots: make(chan struct{}, limits.handlerCount)}
}

// servedRequests is one link's share of a requestPool.
type servedRequests struct {
	pool *requestPool

	mutex         sync.Mutex
	pending       map[uint32]context.CancelFunc
	lastRequestAt time.Time
	// endWait ends the latest call of RequestOptions.Wait.
	endWait context.CancelFunc
	// replySizes mirrors the reply frames in the send queue, oldest first.
	replySizes []int64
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

func (s *servedRequests) releaseOldestReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.replySizes) > 0 {
		s.pool.replyBytes.Add(-s.replySizes[0])
		s.replySizes = s.replySizes[1:]
	}
}

// releaseAllReplies returns the reply bytes of a closed link to the pool.
func (s *servedRequests) releaseAllReplies() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, size := range s.replySizes {
		s.pool.replyBytes.Add(-size)
	}
	s.replySizes = nil
}

func (s *servedRequests) sumReplyBytes() (byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, size := range s.replySizes {
		byteCount += size
	}
	return byteCount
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
	wait, waitCtx := l.endpoint.requestRoutes[request.kind].Load().Wait, ctx
	if wait != nil {
		waitCtx = l.served.replaceWait(ctx)
	}
	l.endpoint.goroutines.Go(func() {
		defer l.served.removeRequest(request.requestID)
		if wait != nil {
			wait(waitCtx, payload)
		}
		select {
		case l.served.pool.handlerSlots <- struct{}{}:
			l.answerRequest(ctx, request, payload)
			<-l.served.pool.handlerSlots
		case <-ctx.Done():
		}
	})
	return nil
}

func (l *link) answerRequest(ctx context.Context, request frameHeader, payload []byte) {
	reply, err := l.endpoint.requestRoutes[request.kind].Load().handler(ctx, l.peer, payload)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		err = l.sendReply(request, reply)
	} else if !errors.Is(err, ErrBusy) {
		l.endpoint.countDrop("request_refused")
	}
	if err != nil {
		l.sendFailure(request, err)
	}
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
	admitted := pool.replyBytes.Add(size) <= pool.limits.replyBytes || (pool.limits.exemptFirstReply && len(l.served.replySizes) == 0)
	if !admitted || !l.isOpen() || !l.enqueueFrame(newResponseHeader(frameReply, request), reply) {
		pool.replyBytes.Add(-size)
		return ErrBusy
	}
	l.served.replySizes = append(l.served.replySizes, size)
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
	header, payload := newResponseHeader(frameError, request), encodeError(err)
	header.priority = PriorityHigh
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

func newResponseHeader(responseType frameType, request frameHeader) frameHeader {
	header := frameHeader{frameType: responseType, priority: PriorityLow, kind: request.kind, requestID: request.requestID}
	if request.frameType == frameDeferredRequest {
		header.priority = PriorityLowDeferred
	}
	return header
}
