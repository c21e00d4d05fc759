package blocklog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// FindByKey returns the unexpired block that key names, or nil. A key has several blocks only if the earlier ones expired
// or were abandoned, which a restored disk may not know. So a sent receipt counts first, and then the greatest height.
func (l *Log) FindByKey(key header.KeyDigest) (found *Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range l.blocks {
		if slices.Contains(block.keys, key) && !l.isExpired(block) && (found == nil || found.state != StateDelivered || block.state == StateDelivered) {
			found = block
		}
	}
	return found
}

// HasKeyInHeader reports whether the block's header has the digest of an idempotency key.
func (b *Block) HasKeyInHeader() bool { return b.Term > 0 && b.key != (header.KeyDigest{}) }

// isExpired requires l.mutex.
func (l *Log) isExpired(block *Block) bool {
	isAwaited := block.state == StateCertified && block.waiterCount > 0 && time.Since(block.certifiedAt) <= receiptAgeDivisor*l.getMaxReceiptAge(block)
	return block.state != StatePending && !isAwaited && time.Now().After(block.expiresAt)
}

// AddWaiter renews the unsent receipt of block, and keeps it from expiring until removeWaiter is called, but not beyond the retention of the block.
func (l *Log) AddWaiter(block *Block) (removeWaiter func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	block.waiterCount++
	l.renewLocked(block)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		block.waiterCount--
	}
}

// Join returns the block that a submission repeats, or nil. With a key, that is the key's block. Without one, it is a
// block with the same bytes whose receipt was never sent. A missing block takes over the upload, and becomes pending.
func (l *Log) Join(upload *Upload, key header.KeyDigest) (*Block, error) {
	var block *Block
	if key == (header.KeyDigest{}) {
		candidates := l.listUndelivered()
		if index := slices.IndexFunc(candidates, func(block *Block) bool { return l.hasBytes(block, upload) }); index >= 0 {
			block = candidates[index]
		}
	} else if block = l.FindByKey(key); block != nil && !l.hasBytes(block, upload) {
		return nil, fmt.Errorf("%w, at height %d", ErrKeyReused, block.Height)
	}
	if block == nil {
		return nil, nil
	}
	if err := l.supplyBytes(block, upload); err != nil {
		return nil, err
	}
	return block, nil
}

func (l *Log) listUndelivered() (blocks []*Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range l.blocks[l.searchLocked(l.files.oldDiskHeight.getHeight()+1):] {
		// The receipt of a block with a key raises no revision, so a disk cannot tell whether it was sent after a backup.
		requiresKey := block.requiresKey || block.IsRestored && block.HasKeyInHeader()
		if block.state < StateDelivered && !requiresKey && !l.isExpired(block) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// renewLocked keeps an unsent receipt from expiring between retries, but not beyond the retention of its block.
func (l *Log) renewLocked(block *Block) {
	if block.state != StateCertified {
		return
	}
	if block.expiresAt = time.Now().Add(l.getMaxReceiptAge(block)); time.Since(block.certifiedAt) > (receiptAgeDivisor-1)*l.getMaxReceiptAge(block) {
		block.expiresAt = block.certifiedAt.Add(receiptAgeDivisor * l.getMaxReceiptAge(block))
	}
}

func (l *Log) hasBytes(block *Block, upload *Upload) bool {
	if length := l.GetSnapshot(block).Header.Commitment.BlockLength; length != 0 && length != len(upload.data) || block.Format != upload.format {
		return false
	}
	return l.hasCommitment(block, upload.getCommitment(block.Term))
}

func (l *Log) hasCommitment(block *Block, commitment square.Commitment) bool {
	if signed := l.GetSnapshot(block).Header; signed.Height > 0 {
		return signed.Commitment == commitment
	}
	return l.buildHeader(block, commitment).Hash() == block.Hash
}

// supplyBytes makes a missing block pending. upload has its bytes.
func (l *Log) supplyBytes(block *Block, upload *Upload) error {
	if l.GetSnapshot(block).State != StateMissing {
		return nil
	}
	if err := upload.WaitForSync(); err != nil {
		return err
	}
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	l.mutex.Lock()
	isMissing := block.state == StateMissing
	block.hasFile = block.hasFile || isMissing
	l.mutex.Unlock()
	if !isMissing {
		return nil
	}
	if err := l.files.commitUpload(upload, block); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block.state == StateMissing {
		block.lease, upload.isCommitted = upload.lease, true
		l.setStateLocked(block, StatePending)
	}
	return nil
}

// LoadSquare extends the file of an uncertified block, and signs its header if that is unknown. If the file is unusable, the
// block becomes missing and the result is nil, because other bytes must never be signed at its height.
func (l *Log) LoadSquare(block *Block) (*square.Square, header.Header) {
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	extended, err := l.extendFile(block)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		// A read error may be transient, so it postpones the expiry.
		if _, isReadError := errors.AsType[*fs.PathError](err); block.state == StatePending || block.state == StateMissing && isReadError && !errors.Is(err, fs.ErrNotExist) {
			block.expiresAt = time.Now().Add(l.getMaxReceiptAge(block))
		}
		if block.state == StatePending {
			l.host.Logger.Error("cannot disperse a pending block", "height", block.Height, "error", err)
			l.setStateLocked(block, StateMissing)
		}
		return nil, header.Header{}
	}
	if block.header.Height == 0 {
		block.header = l.signHeader(block, l.buildHeader(block, extended.Commitment()))
	}
	if block.state == StateMissing {
		block.lease = l.budget.NewLease()
		l.setStateLocked(block, StatePending)
	}
	return extended, block.header
}

// ListDispersible returns the pending blocks, and the missing ones whose files may become readable again.
func (l *Log) ListDispersible() (blocks []*Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range l.blocks {
		if block.state <= StatePending && block.hasFile {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

func (l *Log) extendFile(block *Block) (*square.Square, error) {
	data, err := os.ReadFile(l.files.getBlockPath(block))
	if err != nil {
		return nil, err
	}
	if maxLength := l.getNetwork(block).MaxBlockSize; len(data) > maxLength {
		return nil, fmt.Errorf("its %d bytes exceed the network's maximum of %d", len(data), maxLength)
	}
	extendBlock := square.Extend
	if block.Term == 0 {
		extendBlock = square.ExtendVersion1
	}
	extended, err := extendBlock(data)
	if err == nil && !l.hasCommitment(block, extended.Commitment()) {
		extended.Release()
		return nil, errors.New("its file does not match its header hash")
	}
	return extended, err
}
