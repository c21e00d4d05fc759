package producer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

const (
	retryPollInterval = 100 * time.Millisecond
	retryDelayStep    = 2 * time.Second
	maxRetryDelay     = 8 * time.Second
	// retryLookupTimeout bounds how long a lookup delays a retry.
	retryLookupTimeout = 2 * time.Second
	// maxContestedAttemptCount is how often a block is dispersed at a height that has another
	// header. Storage nodes may have split their votes, and then neither can be certified.
	maxContestedAttemptCount = 3
	// votableHeightCount is the size of a storage node's signing record. It votes at no height that far below one it has signed.
	votableHeightCount = 4096
)

// heightLostError reports that a block was abandoned only because of its height.
type heightLostError struct {
	error
	data []byte // the block, for its waiting submissions to admit again
}

func (e *heightLostError) Unwrap() error { return e.error }

// getRetryDelay returns the time to wait after attemptCount dispersals.
func getRetryDelay(attemptCount int) time.Duration {
	return min(time.Duration(attemptCount)*retryDelayStep, maxRetryDelay)
}

// runRetries disperses pending blocks again until they are certified. It reads
// them from disk, so waiting blocks hold no memory. It pauses while fewer than
// a quorum of storage nodes are connected.
func (p *producer) runRetries(ctx context.Context) {
	for timing.Sleep(ctx, retryPollInterval) {
		var due []*pendingBlock
		for _, block := range p.pending.listBlocks() {
			if p.sender.IsWaiting(block.file.Hash) {
				block.retryAt = time.Now().Add(getRetryDelay(1))
			} else if time.Now().After(block.retryAt) {
				due = append(due, block)
			}
		}
		if len(due) == 0 || p.countConnectedStorage() < p.runtime.Network.Quorum() {
			continue
		}
		p.resolveBlocks(ctx, due)
		for _, block := range due {
			select {
			case <-ctx.Done():
			case <-block.done:
			default:
				p.retryBlock(ctx, block)
			}
		}
	}
}

func (p *producer) countConnectedStorage() int {
	return p.runtime.Network.CountNodes(roster.RoleStorage, p.runtime.Mesh.IsConnected)
}

func (p *producer) resolveBlocks(ctx context.Context, blocks []*pendingBlock) {
	var lookups sync.WaitGroup
	for _, block := range blocks {
		lookups.Go(func() { p.resolveFromNetwork(ctx, block) })
	}
	lookups.Wait()
}

// resolveFromNetwork finishes a block whose outcome the network already knows:
// the producer may have missed the certificate, or run from an old disk.
func (p *producer) resolveFromNetwork(ctx context.Context, block *pendingBlock) {
	lookupCtx, cancel := context.WithTimeout(ctx, retryLookupTimeout)
	defer cancel()
	entry, err := p.fetcher.FindByHeight(lookupCtx, block.file.Height)
	switch {
	case err == nil && entry.Header.Hash() == block.file.Hash:
		p.sender.SetLatestCertificate(entry.Header, entry.Certificate)
		if p.reserveRestoredKeys(ctx, block) {
			p.handleCertificate(entry.Header, entry.Certificate)
		}
	case err == nil:
		p.abandonHeight(block, fmt.Errorf("header %s is certified at its height", entry.Header.Hash()))
	case errors.Is(err, retrieval.ErrPruned):
		p.abandonHeight(block, err)
	case p.isBlockLost(block, err):
		p.abandonBlock(block, fmt.Errorf("it cannot be dispersed: %w", p.pending.getSuspension(block)))
	case p.isRecoveredBlockTooOld(lookupCtx, block, err):
		p.abandonHeight(block, errors.New("storage nodes do not certify its height, which is far below the head"))
	case errors.Is(err, retrieval.ErrNotCertified) && block.attemptCount >= maxContestedAttemptCount:
		if other, err := p.fetcher.FindConflict(ctx, block.file.Height, block.file.Hash); err == nil {
			p.abandonHeight(block, fmt.Errorf("header %s contests its height", other.Hash()))
		}
	}
}

// isRecoveredBlockTooOld reports whether a recovered block is so far below the head that servers do not admit it, or that
// storage nodes no longer vote. Otherwise their votes may still combine. lookupErr is the error of the lookup of its height.
func (p *producer) isRecoveredBlockTooOld(ctx context.Context, block *pendingBlock, lookupErr error) bool {
	head := p.pending.getStatus().certifiedHeight
	if !block.isRecovered || block.attemptCount < maxContestedAttemptCount || block.file.Height+header.HeightWindow >= head {
		return false
	}
	if !errors.Is(lookupErr, retrieval.ErrNotCertified) {
		return errors.Is(lookupErr, retrieval.ErrNotFound)
	}
	_, err := p.fetcher.FindConflict(ctx, block.file.Height, block.file.Hash)
	return errors.Is(err, retrieval.ErrPruned) || block.file.Height+votableHeightCount <= head
}

// abandonHeight abandons block, and lets the submissions that wait for it continue at a new height.
func (p *producer) abandonHeight(block *pendingBlock, cause error) {
	p.hasLostHeight.Store(true)
	if extended := p.loadSquare(block); extended != nil {
		cause = &heightLostError{cause, extended.AppendBlock(nil)}
		extended.Release()
	}
	p.abandonBlock(block, cause)
}

func (p *producer) retryBlock(ctx context.Context, block *pendingBlock) {
	if extended := p.loadSquare(block); extended != nil {
		if p.reserveHeight(ctx, block, true, reserveHeightTimeout) {
			p.runtime.Logger.Warn("dispersing an uncertified block again",
				"height", block.file.Height, "attempt", block.attemptCount)
			p.sender.Disperse(block.header, extended, block.attemptCount)
		}
		extended.Release()
	}
	block.attemptCount++
	block.retryAt = time.Now().Add(getRetryDelay(block.attemptCount))
}

// loadSquare extends the block's file and signs its header. It suspends the block and returns nil if
// that fails, or if the file is corrupt, because other bytes must never be signed at its height.
func (p *producer) loadSquare(block *pendingBlock) *square.Square {
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	extended, err := p.extendBlockFile(block.file)
	if err != nil {
		p.suspendBlock(block, err)
		return nil
	}
	p.pending.setHeader(header.Sign(p.runtime.Network, p.runtime.Key, block.file.Height, extended.Commitment()))
	_ = p.pending.swapSuspension(block, nil)
	return extended
}

func (p *producer) extendBlockFile(file blockFile) (*square.Square, error) {
	data, err := os.ReadFile(p.store.getBlockPath(file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	if maxLength := p.runtime.Network.MaxBlockSize; len(data) > maxLength {
		return nil, fmt.Errorf("its %d bytes exceed the network's maximum of %d", len(data), maxLength)
	}
	extended, err := square.ExtendVersion1(data)
	if err == nil && p.computeBlockID(file.Height, extended.Commitment()) != file.blockID {
		extended.Release()
		return nil, errors.New("its file does not match its header hash")
	}
	return extended, err
}

func (p *producer) abandonBlock(block *pendingBlock, cause error) {
	if p.pending.finishBlock(block.file.Hash, nil, fmt.Errorf("%w: %w", errAbandoned, cause)) != nil {
		p.runtime.CountDrop("block_abandoned")
		p.runtime.Logger.Error("abandoned a pending block",
			"height", block.file.Height, "header_hash", block.file.Hash, "error", cause)
	}
}
