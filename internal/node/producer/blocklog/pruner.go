package blocklog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const pruneInterval = 500 * time.Millisecond

// Run expires receipts and replaces the files of certified blocks with receipts, off the critical path, until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	for isRunning := true; isRunning; {
		isRunning = timing.Sleep(ctx, pruneInterval)
		blocks := l.takeOutdatedBlocks()
		for index, block := range blocks {
			if !block.fileMutex.TryLock() { // MarkDelivered holds it while it waits for servers.
				l.markOutdated(blocks[index : index+1])
				continue
			}
			err := l.updateFiles(block)
			block.fileMutex.Unlock()
			if err != nil {
				l.host.Logger.Warn("cannot delete a finished block", "height", block.Height, "error", err)
				l.markOutdated(blocks[index:])
				break
			}
		}
	}
	return nil
}

// takeOutdatedBlocks returns the highest block first, so that the last height is written once per batch.
func (l *Log) takeOutdatedBlocks() []*Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireBlocksLocked()
	blocks := slices.SortedFunc(maps.Keys(l.outdated), func(left, right *Block) int { return cmp.Compare(right.Height, left.Height) })
	clear(l.outdated)
	return blocks
}

func (l *Log) markOutdated(blocks []*Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range blocks {
		l.outdated[block] = struct{}{}
	}
}

// expireBlocksLocked always keeps the highest receipt, whose certificate the next process needs.
func (l *Log) expireBlocksLocked() {
	var expired []*Block
	receiptCount := 0
	for _, block := range slices.Backward(l.blocks) {
		isJoinable := !l.isExpired(block) && (block.state != StateDelivered || len(block.keys) > 0)
		switch {
		case block.state >= StateCertified && (receiptCount == 0 || isJoinable && receiptCount < maxReceiptCount):
			receiptCount++
		case block.state >= StateCertified || !isJoinable:
			expired = append(expired, block)
		}
	}
	for _, block := range expired {
		block.err = fmt.Errorf("%w: height %d has expired", ErrAbandoned, block.Height)
		l.setStateLocked(block, StateRemoved)
	}
}

// updateFiles makes the files of a decided block match its state. The caller holds block.fileMutex.
func (l *Log) updateFiles(block *Block) error {
	l.mutex.Lock()
	state, current := block.state, block.receipt
	l.mutex.Unlock()
	if state != StateRemoved {
		if err := l.files.saveReceipt(block, current); err != nil {
			return err
		}
	}
	if err := l.files.lastHeight.raiseHeight(block.Height); err != nil {
		return err
	}
	if state == StateRemoved {
		return l.files.removeAllFiles(block)
	}
	return l.files.removeBlockFile(block)
}
