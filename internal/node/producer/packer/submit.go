package packer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
)

var (
	errKeyReused = fmt.Errorf("%w, which waits for a height", blocklog.ErrKeyReused)
	errNoWaiter  = errors.New("the blob's requests have ended")
)

// Submission is a request to add a received blob.
type Submission struct {
	Namespace string
	// Key is the digest of the idempotency key, or zero.
	Key header.KeyDigest
	// PrepareReply is that of sequencer.Delivery.
	PrepareReply func(ctx context.Context, certified header.Header) error
}

// Receipt locates a blob. Its JSON form is the reply to a submission.
type Receipt struct {
	blocklog.ID
	Offset int `json:"offset,omitzero"`
	Length int `json:"length,omitzero"`
}

// Result is the outcome of a submission, also of one that has failed.
type Result struct {
	// Receipt and Block are zero unless the blob has a height that a retry would join.
	Receipt
	Block *blocklog.Block
	// SealedAt is when Block took its blobs, or zero if an earlier process sealed it.
	SealedAt time.Time
	// IsAdded means that this submission has added bytes that are, or may still get, in a block.
	IsAdded bool
}

// HasKey reports whether a submission with key would repeat an earlier one.
func (p *Packer) HasKey(namespace string, key header.KeyDigest) bool {
	key = blob.ScopeKey(namespace, key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isBound := p.findBindingLocked(key)
	return isBound || p.unboundKeys[key] != nil
}

// Submit takes over upload, and returns nil once the receipt may be sent. ctx ends when the client disconnects.
func (p *Packer) Submit(ctx context.Context, upload *Upload, submission Submission) (Result, error) {
	arrivedAt, length := time.Now(), len(upload.data)
	if maxLength := blob.GetMaxLength(submission.Namespace, p.config.Sequencer.GetNetwork().MaxBlockSize); length > maxLength {
		upload.Release()
		return Result{}, newTooLargeError(int64(length), maxLength)
	}
	id := contentID{submission.Namespace, upload.hash}
	entry := blob.Entry{Namespace: id.namespace, Length: length, Key: blob.ScopeKey(id.namespace, submission.Key), Content: blob.ContentDigest(id.hash[:])}
	pending, isNew, err := p.joinOrEnqueue(upload, entry, id)
	if err != nil {
		return Result{}, err
	}
	var result Result
	delivery := sequencer.Delivery{IsNew: isNew || !timing.IsClosed(pending.done), PrepareReply: submission.PrepareReply}
	if err = p.waitForBlock(ctx, pending, arrivedAt); err == nil {
		// Half of the timeout remains for dispersal and votes, however long the blob was queued.
		result, err = p.deliverReceipt(ctx, pending, delivery, max(p.config.CertifyTimeout-time.Since(arrivedAt), p.config.CertifyTimeout/2))
	}
	isKept := err == nil || p.leaveWithoutReceipt(pending, id)
	result.IsAdded = isNew && isKept && !errors.Is(err, blocklog.ErrAbandoned)
	return result, err
}

// joinOrEnqueue returns the blob that the submission repeats, or else queues a new one.
func (p *Packer) joinOrEnqueue(upload *Upload, entry blob.Entry, id contentID) (pending *pendingBlob, isNew bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pending, err = p.findRepeatedLocked(entry, id); pending != nil || err != nil {
		upload.Release()
	} else {
		pending, isNew = &pendingBlob{entry: entry, upload: upload, done: make(chan struct{})}, true
		p.queues.addBlob(upload.tenant, pending)
		if entry.Key != (header.KeyDigest{}) {
			p.unboundKeys[entry.Key] = pending
		}
		timing.SendSignal(p.arrived)
	}
	if err != nil {
		return nil, false, err
	}
	pending.waiterCount++
	return pending, isNew, nil
}

func (p *Packer) findRepeatedLocked(entry blob.Entry, id contentID) (*pendingBlob, error) {
	if entry.Key == (header.KeyDigest{}) {
		pending := p.unanswered[id]
		delete(p.unanswered, id)
		if pending == nil || pending.err != nil || pending.block != nil && !p.isJoinable(pending.block, pending.entry.Offset) {
			return nil, nil
		}
		return pending, nil
	}
	if pending := p.unboundKeys[entry.Key]; pending != nil {
		if pending.entry.Content != entry.Content || pending.entry.Length != entry.Length {
			return nil, errKeyReused
		}
		return pending, nil
	}
	bound, found := p.findBindingLocked(entry.Key)
	if !found {
		return nil, nil
	}
	entry.Offset = int(bound.offset)
	pending := &pendingBlob{entry: entry, block: bound.block, done: make(chan struct{})}
	close(pending.done)
	return pending, bound.checkContent(entry)
}

// waitForBlock restarts its timeout whenever a block takes a blob of the same queue, so a backlog drains in order and without gaps.
func (p *Packer) waitForBlock(ctx context.Context, pending *pendingBlob, arrivedAt time.Time) error {
	for start := arrivedAt; time.Since(start) < p.config.CertifyTimeout; {
		if timing.WaitForSignalOrTimeout(ctx, pending.done, p.config.CertifyTimeout-time.Since(start)); timing.IsClosed(pending.done) {
			return pending.err
		} else if ctx.Err() != nil {
			break
		}
		p.mutex.Lock()
		if pending.queue.servedAt.After(start) {
			start = pending.queue.servedAt
		}
		p.mutex.Unlock()
	}
	return p.config.Sequencer.ExplainQueueTimeout()
}

// leaveWithoutReceipt withdraws a queued blob that nobody else waits for, and lets a retry without a key find a sealed one.
func (p *Packer) leaveWithoutReceipt(pending *pendingBlob, id contentID) (isKept bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending.waiterCount--
	switch {
	case pending.isQueued && pending.waiterCount == 0:
		p.queues.removeBlob(pending)
		p.finishLocked(pending, nil, errNoWaiter)
	case pending.entry.Key == (header.KeyDigest{}) && pending.err == nil:
		p.unanswered[id] = pending
	}
	return pending.err == nil
}

// deliverReceipt takes a blob that has a block.
func (p *Packer) deliverReceipt(ctx context.Context, pending *pendingBlob, delivery sequencer.Delivery, timeout time.Duration) (Result, error) {
	if delivery.Block, delivery.Offset = p.config.Log.FindByID(pending.block.ID), pending.entry.Offset; delivery.Block == nil {
		return Result{}, fmt.Errorf("%w: height %d has no block", blocklog.ErrAbandoned, pending.block.Height)
	}
	err := p.config.Sequencer.DeliverBlobReceipt(ctx, delivery, timeout)
	if errors.Is(err, blocklog.ErrAbandoned) {
		return Result{}, err
	}
	return Result{Receipt: Receipt{pending.block.ID, pending.entry.Offset, pending.entry.Length}, Block: delivery.Block, SealedAt: pending.block.sealedAt}, err
}
