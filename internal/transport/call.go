package transport

import (
	"bytes"
	"context"
	"fmt"
	"sync"
)

type callResult struct {
	reply []byte
	err   error
}

type call struct {
	maxReplySize   int
	result         chan callResult
	reportProgress func(byteCount int)
}

type replyProgressKey struct{}

// WithReplyProgress returns a context whose requests call report for each received
// fragment of their reply. report runs on the link's reader goroutine and must not block.
func WithReplyProgress(ctx context.Context, report func(byteCount int)) context.Context {
	return context.WithValue(ctx, replyProgressKey{}, report)
}

// GetReplyProgress returns the function given to WithReplyProgress, or one that does nothing.
func GetReplyProgress(ctx context.Context) func(byteCount int) {
	if report, ok := ctx.Value(replyProgressKey{}).(func(int)); ok {
		return report
	}
	return func(int) {}
}

type deferralKey struct{}

// WithDeferral returns a context whose requests and their replies each wait like a PriorityDeferred
// message. Its timeout must allow for twice MaxDeferral.
func WithDeferral(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferralKey{}, true)
}

type silentCancelKey struct{}

// WithSilentCancel returns a context whose requests end without a cancel frame, so their handlers run to completion.
// It saves a packet per abandoned request, and suits handlers that bound their own time and have small replies.
func WithSilentCancel(ctx context.Context) context.Context {
	return context.WithValue(ctx, silentCancelKey{}, true)
}

// callTable holds the local requests that await a reply on one link.
type callTable struct {
	mutex  sync.Mutex
	lastID uint32
	calls  map[uint32]call
}

func (t *callTable) add(maxReplySize int, reportProgress func(int)) (requestID uint32, result <-chan callResult) {
	added := call{maxReplySize: maxReplySize, result: make(chan callResult, 1), reportProgress: reportProgress}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.calls == nil {
		t.calls = make(map[uint32]call)
	}
	t.lastID++
	t.calls[t.lastID] = added
	return t.lastID, added.result
}

// complete removes a call and delivers its result. Unknown IDs are ignored.
func (t *callTable) complete(requestID uint32, result callResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending, ok := t.calls[requestID]; ok {
		delete(t.calls, requestID)
		pending.result <- result
	}
}

func (t *callTable) reportProgress(requestID uint32, byteCount int) {
	t.mutex.Lock()
	pending, ok := t.calls[requestID]
	t.mutex.Unlock()
	if ok {
		pending.reportProgress(byteCount)
	}
}

// admitReply reports whether a caller awaits this reply and accepts its size.
func (t *callTable) admitReply(header frameHeader) bool {
	t.mutex.Lock()
	pending, ok := t.calls[header.requestID]
	t.mutex.Unlock()
	if !ok {
		return false
	}
	if err := header.checkSize(pending.maxReplySize); err != nil {
		t.complete(header.requestID, callResult{err: fmt.Errorf("reply: %w", err)})
		return false
	}
	return true
}

// sendRequest implements Requester.Request on one link.
func (l *link) sendRequest(ctx context.Context, kind Kind, payload []byte, maxReplySize int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	requestID, results := l.calls.add(maxReplySize, GetReplyProgress(ctx))
	defer l.calls.complete(requestID, callResult{})
	header := frameHeader{frameType: frameRequest, kind: kind, requestID: requestID}
	if ctx.Value(deferralKey{}) != nil {
		header.frameType, header.priority = frameDeferredRequest, PriorityDeferred
	}
	// The frame can outlive a cancelled call, so it needs its own payload.
	if !l.enqueueFrame(header, bytes.Clone(payload)) && l.isOpen() {
		l.endpoint.countDrop("queue_full")
		return nil, fmt.Errorf("%w: send queue to %v has no room for %d bytes", ErrBusy, l.peer, len(payload))
	}
	select {
	case result := <-results:
		return result.reply, result.err
	case <-l.ctx.Done():
		// The cause is not wrapped: it must not match the errors of the caller's ctx.
		return nil, fmt.Errorf("%w: link to %v closed: %s", ErrNotConnected, l.peer, context.Cause(l.ctx).Error())
	case <-ctx.Done():
		if ctx.Value(silentCancelKey{}) == nil {
			l.enqueueFrame(frameHeader{frameType: frameCancel, priority: header.priority, kind: kind, requestID: requestID})
		}
		return nil, ctx.Err()
	}
}
