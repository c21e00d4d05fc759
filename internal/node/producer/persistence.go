package producer

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
)

// saveJoinedKey makes key durable, which it must be before a reply names the height of block.
func (p *producer) saveJoinedKey(ctx context.Context, block *pendingBlock, key keyDigest) error {
	if key.isZero() || key == block.file.key {
		return nil
	}
	if !p.pending.isDelivered(block) {
		_ = p.storeReservation(ctx, block.file.blockID, []keyDigest{key}, retryDelayStep) // After a failure, storeDelivery stores the key.
	}
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	current, isKept := p.pending.copyReceipt(block)
	if !isKept {
		return nil
	}
	return p.saveReceiptLocked(block, current)
}

// saveDelivery durably records that the receipt of a certified block is sent to a submission with key.
// After an error it must not be sent. ctx ends when the client disconnects.
func (p *producer) saveDelivery(ctx context.Context, block *pendingBlock, key keyDigest) error {
	// The timeout includes the wait for the lock, or those of concurrent retries would add up.
	serverCtx, cancel := context.WithTimeout(ctx, p.options.CertifyTimeout)
	defer cancel()
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	needsRecord := !p.hasDeliveredRecord(block, key)
	if needsRecord {
		if err := p.fetchDeliveries(serverCtx, block); err != nil {
			return err
		}
	}
	if !p.pending.ownsReceipt(block, key) {
		return fmt.Errorf("%w: another producer process has sent the receipt of height %d, or another receipt for this key", errAbandoned, block.file.Height)
	}
	delivered, _ := p.pending.copyReceipt(block)
	wasDelivered := delivered.isDelivered
	if !wasDelivered {
		// After a crash, a receipt that is marked on disk counts as sent, so a long wait must precede that write.
		if err := p.waitForWritableQuorum(serverCtx, block, delivered.keys); err != nil {
			return err
		}
		delivered.isDelivered, delivered.certifiedAt = true, delivered.getNextDeliveryTime()
	}
	err := p.saveReceiptLocked(block, delivered)
	if err == nil && ctx.Err() == nil && needsRecord {
		if !wasDelivered {
			delivered.ownDeliveryTimes = p.pending.addOwnDeliveryTime(block, delivered.certifiedAt)
		}
		err = p.storeDelivery(serverCtx, block, delivered)
	}
	if err == nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: the request ended before the receipt of height %d was sent", errTimeout, block.file.Height)
	}
	if err != nil {
		if previous, isKept := p.pending.copyReceipt(block); isKept {
			_ = p.saveReceiptLocked(block, previous) // The pruner repeats a failed write.
		}
		p.pending.addFinishedBlocks(block)
		return err
	}
	p.pending.markDelivered(block, delivered)
	return nil
}

// saveReceiptLocked writes current, or only its keys if it has no certificate. The caller holds block.fileMutex.
func (p *producer) saveReceiptLocked(block *pendingBlock, current receipt) error {
	path, content := p.store.getKeyListPath(block.file.blockID), encodeKeyList(current.keys)
	if current.certificate != nil {
		path, content = p.store.getReceiptPath(block.file.blockID), current.encode()
	}
	if bytes.Equal(content, block.savedContent) {
		return nil
	}
	block.savedContent = nil
	if err := atomicfile.Write(path, content, 0o600); err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	block.savedContent = content
	return nil
}

// runPruner replaces the files of finished blocks with receipts, off the critical path.
func (p *producer) runPruner(ctx context.Context) error {
	const pruneInterval = 500 * time.Millisecond
	for isRunning := true; isRunning; {
		isRunning = timing.Sleep(ctx, pruneInterval)
		blocks := p.pending.takeFinishedBlocks()
		for index, block := range blocks {
			if err := p.pruneBlock(block); err != nil {
				p.runtime.Logger.Warn("cannot delete a finished block", "height", block.file.Height, "error", err)
				p.pending.addFinishedBlocks(blocks[index:]...)
				break
			}
		}
	}
	return nil
}

func (p *producer) pruneBlock(block *pendingBlock) error {
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	current, isKept := p.pending.copyReceipt(block)
	if !isKept {
		block.savedContent = nil
		return p.store.removeAllFiles(block.file)
	}
	if err := p.store.lastHeight.raiseHeight(block.file.Height); err != nil {
		return err
	}
	if err := p.saveReceiptLocked(block, current); err != nil {
		return err
	}
	return p.store.removeBlockFile(block.file)
}
