package sequencer

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
)

var errTermEnded = fmt.Errorf("%w: no height was assigned, because the producer has lost its term", ErrTimeout)

// Term is the period in which the process may assign heights. During a Term, the log has every
// block of an earlier one that has or may get a certificate.
type Term struct{ tenure *tenure }

// Context ends with the term.
func (t Term) Context() context.Context { return t.tenure.ctx }

// WaitForTerm returns the current term, or the next one.
func (s *Sequencer) WaitForTerm(ctx context.Context) (Term, error) {
	current, err := (&admission{Sequencer: s}).waitForTenure(ctx)
	return Term{current}, s.addTimeoutCause(err)
}

// ExplainQueueTimeout returns the error of a submission that has timed out without a height.
func (s *Sequencer) ExplainQueueTimeout() error { return s.addTimeoutCause(errQueued) }

// GetBurstRefillDelay returns the time until at most one block of the burst is spent.
func (s *Sequencer) GetBurstRefillDelay() time.Duration {
	return getRefillDelay(s.pacer.blockTokens, s.pacer.blockTokens.Burst()-1)
}

// AppendBlobBlock adds a block of blobs in term, and starts its dispersal. It waits behind at most one raw block, until the rate limits
// admit a block of requiredLength bytes, and only then calls seal with the length that they admit. seal returns the
// parts of the block, or none, in which case both results are nil. After an error the block has no height.
func (s *Sequencer) AppendBlobBlock(term Term, requiredLength int, seal func(admittedLength int) [][]byte) (*blocklog.Block, error) {
	ctx, a := term.Context(), &admission{Sequencer: s}
	queued := s.pacer.enqueueBlobBlock(requiredLength)
	defer s.pacer.dequeueBlock(queued)
	if !queued.waitUntilFirst(ctx) || a.waitForWindow(ctx) != nil || !timing.Sleep(ctx, s.pacer.getTokenDelay(requiredLength)) {
		return nil, errTermEnded
	}
	parts := seal(max(requiredLength, int(s.pacer.byteTokens.Tokens())))
	if len(parts) == 0 {
		return nil, nil
	}
	var err error
	if a.upload, err = s.log.ReceiveBlobBlock(ctx, parts...); err != nil {
		return nil, err
	}
	defer a.upload.Release()
	defer a.releaseSquare()
	// A key makes every later term adopt the block. It is random, so no raw submission can name it.
	a.key = header.HashKey(rand.Text())
	if block, err := a.startBlock(ctx, term.tenure); block != nil || err != nil {
		return block, err
	}
	return nil, errTermEnded
}

// DeliverBlobReceipt returns nil once a blob's receipt is marked as sent. requestCtx ends when the client disconnects.
// An abandoned block does not move to a new height, because its blobs would then follow later ones of their namespaces.
func (s *Sequencer) DeliverBlobReceipt(requestCtx context.Context, request Delivery, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(requestCtx, timeout)
	defer cancel()
	block := request.Block
	defer s.log.AddWaiter(block)()
	request.IsNew = request.IsNew && !block.IsRestored
	// Only a term shows whether a later allocation has left the block out.
	if isSent, _ := s.log.CheckReceipt(block, request.Offset); !isSent && !request.IsNew {
		if _, err := s.WaitForTerm(ctx); err != nil {
			return err
		}
	}
	// runRetries resolves only the blocks that have a file.
	for delay := time.Duration(0); s.log.GetSnapshot(block).State == blocklog.StateMissing && timing.Sleep(ctx, delay); delay = lookupRetryInterval {
		s.resolveBlock(ctx, block)
	}
	return s.deliverReceipt(ctx, requestCtx, request, nil)
}
