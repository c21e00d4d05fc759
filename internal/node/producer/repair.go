package producer

import (
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

// errUnreadable marks a read error, which may be transient.
var errUnreadable = errors.New("cannot read its file")

// suspendBlock stops counting a block that cannot be dispersed toward the limits on pending bytes and
// heights. The block keeps its height and its keys, because servers may have it and certify it.
func (p *producer) suspendBlock(block *pendingBlock, cause error) {
	select {
	case <-block.done: // The pruner may have deleted its file.
	default:
		if p.pending.swapSuspension(block, cause) == nil {
			p.runtime.Logger.Error("cannot disperse a pending block", "height", block.file.Height, "error", cause)
		}
	}
}

// isBlockLost reports whether to abandon a block because it is suspended, given the error of the lookup of its height.
func (p *producer) isBlockLost(block *pendingBlock, lookupErr error) bool {
	if cause := p.pending.getSuspension(block); cause == nil || errors.Is(cause, errUnreadable) {
		return false
	}
	return errors.Is(lookupErr, retrieval.ErrNotFound) ||
		errors.Is(lookupErr, retrieval.ErrNotCertified) && time.Since(block.submittedAt) > p.pending.maxReceiptAge
}

// repairBlocks makes the pending blocks that consist of data joinable, and rewrites the files of suspended ones.
func (p *producer) repairBlocks(data []byte, commitment square.Commitment) error {
	for _, block := range p.pending.listBlocks() {
		if p.computeBlockID(block.file.Height, commitment) == block.file.blockID {
			if err := p.repairBlock(block, data, commitment); err != nil {
				return fmt.Errorf("%w: %w", errDisk, err)
			}
		}
	}
	return nil
}

func (p *producer) repairBlock(block *pendingBlock, data []byte, commitment square.Commitment) error {
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	p.pending.setHeader(header.Sign(p.runtime.Network, p.runtime.Key, block.file.Height, commitment))
	select {
	case <-block.done:
		return nil
	default:
		if p.pending.getSuspension(block) == nil {
			return nil
		}
	}
	if err := atomicfile.Write(p.store.getBlockPath(block.file), data, 0o600); err != nil {
		return err
	}
	_ = p.pending.swapSuspension(block, nil)
	return nil
}
