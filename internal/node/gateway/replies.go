package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// replyTable holds the replies that are being loaded or sent. Equal ones have one body, which counts once against the budget.
type replyTable struct {
	budget *service.Budget

	mutex   sync.Mutex
	replies map[header.Hash]*sharedReply
}

type sharedReply struct {
	key         header.Hash
	holderCount int // guarded by replyTable.mutex
	lease       *service.Lease
	// leaseToken is held by the request that sizes lease, which then stays unchanged until the last holder leaves.
	leaseToken chan struct{}
	body       atomic.Pointer[[]byte]
}

func newReplyTable(capacity int) *replyTable {
	return &replyTable{budget: service.NewBudget(capacity), replies: map[header.Hash]*sharedReply{}}
}

// loadReply waits for maxLength bytes of the budget and calls load, unless the reply with key already has them and its body.
// The caller passes the result to releaseReply, unless there is an error.
func (t *replyTable) loadReply(ctx context.Context, key header.Hash, maxLength int, load func() ([]byte, error)) (*sharedReply, error) {
	t.mutex.Lock()
	if t.replies[key] == nil {
		t.replies[key] = &sharedReply{key: key, lease: t.budget.NewLease(), leaseToken: make(chan struct{}, 1)}
	}
	reply := t.replies[key]
	reply.holderCount++
	t.mutex.Unlock()
	err := reply.acquireBytes(ctx, maxLength)
	if err == nil && reply.body.Load() == nil {
		var body []byte
		if body, err = load(); err == nil {
			reply.body.CompareAndSwap(nil, &body)
		}
	}
	if err != nil {
		t.releaseReply(reply)
		return nil, err
	}
	return reply, nil
}

func (r *sharedReply) acquireBytes(ctx context.Context, length int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case r.leaseToken <- struct{}{}:
		if r.lease.Size() != length {
			err = r.lease.Resize(ctx, length)
		}
		<-r.leaseToken
	}
	if err != nil {
		return fmt.Errorf("overloaded: wait for buffer memory: %w", err)
	}
	return nil
}

func (t *replyTable) releaseReply(reply *sharedReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reply.holderCount--; reply.holderCount == 0 {
		reply.lease.Release()
		delete(t.replies, reply.key)
	}
}

// sendReply completes a response with status 200, and releases reply.
func (h *handler) sendReply(ctx context.Context, writer http.ResponseWriter, reply *sharedReply) {
	defer h.replies.releaseReply(reply)
	body := *reply.body.Load()
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	service.LimitUnsentBytes(ctx)
	transfer := reply.lease.StartTransfer(http.NewResponseController(writer).SetWriteDeadline)
	for chunk := range slices.Chunk(body, service.ProgressUnit) {
		if _, err := writer.Write(chunk); err != nil {
			h.countDrop("read_interrupted")
			break
		}
		transfer.RecordProgress(len(chunk))
	}
	_ = transfer.Finish() // The client detects a failed write from Content-Length.
}
