// Package blocklog holds the producer's blocks, in memory and on disk: their heights, their idempotency keys and their
// receipts. A block is durably bound to its height before it is signed, and a receipt is marked as sent before it is sent.
// The package makes no request to any server.
package blocklog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// minLeaseSize bounds the number of small submissions in progress.
	minLeaseSize = 256 << 10
	// leaseTimeout bounds the wait for bytes that other uploads hold.
	leaseTimeout = 5 * time.Second
	// maxReceiptCount bounds the certified blocks that a repeated submission can join.
	maxReceiptCount = 4096
	// maxOutdatedCount stops admission while block files cannot be deleted.
	maxOutdatedCount = 2 * maxReceiptCount
	// receiptAgeDivisor is the ratio of the retention period to the age at which a receipt expires.
	// It keeps a repeated submission from receiving the receipt of a block whose retention has largely passed.
	receiptAgeDivisor = 4
)

// The classes of refusal.
var (
	ErrEmpty      = errors.New("block is empty")
	ErrBody       = errors.New("request body ended")
	ErrTooLarge   = errors.New("block is too large")
	ErrKeyReused  = errors.New("Idempotency-Key names another block")
	ErrOverloaded = errors.New("producer is overloaded")
	ErrDisk       = errors.New("cannot persist the block")
	ErrAbandoned  = errors.New("block was abandoned and must be submitted again")
)

// GetLeaseSize returns the bytes that a block counts toward the limit on pending bytes.
func GetLeaseSize(blockLength int) int { return max(blockLength, minLeaseSize) }

// Status is a snapshot for metrics and for the window of heights.
type Status struct {
	PendingCount, LeasedBytes int
	// CertifiedCount is the number of certificates since the start of the process.
	CertifiedCount  uint64
	CertifiedHeight uint64
}

// Log is safe for concurrent use.
type Log struct {
	host     *service.Host
	files    *files
	maxBytes int
	budget   *service.Budget
	// maxBlockSize is the limit of the epoch that gets the next block.
	maxBlockSize atomic.Int64

	mutex sync.Mutex
	// blocks are in ascending order of height. None is in StateRemoved.
	blocks       []*Block
	lastHeight   uint64 // the highest height that is known to be used
	status       Status
	pendingBytes int                 // leased by blocks
	outdated     map[*Block]struct{} // the blocks whose files do not match their state
	changed      chan struct{}       // closed and replaced when a block leaves StatePending
}

// Open loads the blocks in the data directory of host. maxPendingBytes bounds the total
// length of the uploads and the pending blocks. The caller must call Run.
func Open(host *service.Host, maxPendingBytes int) (*Log, error) {
	opened, err := openFiles(host.DataDirectory, host.Network.Epoch, host.Logger)
	if err != nil {
		return nil, err
	}
	l := &Log{
		host: host, files: opened, maxBytes: maxPendingBytes, budget: service.NewBudget(maxPendingBytes),
		lastHeight: opened.lastHeight.getHeight(), outdated: map[*Block]struct{}{}, changed: make(chan struct{}),
	}
	l.maxBlockSize.Store(int64(host.Network.MaxBlockSize))
	certified, err := opened.loadReceipts()
	if err != nil {
		return nil, err
	}
	pending, err := opened.loadPendingBlocks()
	if err != nil {
		return nil, err
	}
	for _, block := range certified {
		block.IsRestored, block.SignedAt, block.expiresAt = true, block.certifiedAt, block.certifiedAt.Add(l.getMaxReceiptAge(block))
		l.insertLocked(block)
		l.renewLocked(block) // The time of its latest retry is not on disk.
	}
	for _, block := range pending {
		if err := l.restorePendingBlock(block); err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *Log) restorePendingBlock(block *Block) error {
	if l.findLocked(block.ID) != nil {
		return l.files.removeBlockFile(block)
	}
	info, err := os.Stat(l.files.getBlockPath(block))
	if err != nil {
		return err
	}
	block.IsRestored, block.SignedAt, block.lease = true, info.ModTime(), l.budget.NewLease()
	// The blocks on disk exceed the limit if the operator has lowered it.
	err = block.lease.Resize(context.Background(), min(GetLeaseSize(int(info.Size())), l.maxBytes-l.budget.CountLeasedBytes()))
	l.insertLocked(block)
	return err
}

// insertLocked takes over the lease of a pending block.
func (l *Log) insertLocked(block *Block) {
	block.decided = make(chan struct{})
	block.addKey(block.key)
	if block.state == StatePending {
		l.pendingBytes += block.lease.Size()
		l.status.PendingCount++
	} else if block.state > StatePending {
		close(block.decided)
	}
	l.blocks = slices.Insert(l.blocks, l.searchLocked(block.Height+1), block)
	l.lastHeight = max(l.lastHeight, block.Height)
}

func (b *Block) addKey(key header.KeyDigest) {
	if key != (header.KeyDigest{}) && !slices.Contains(b.keys, key) {
		b.keys = append(slices.Clip(b.keys), key)
	}
}

// searchLocked returns the index of the first block from height on.
func (l *Log) searchLocked(height uint64) int {
	index, _ := slices.BinarySearchFunc(l.blocks, height, func(block *Block, height uint64) int { return cmp.Compare(block.Height, height) })
	return index
}

func (l *Log) findLocked(id ID) *Block {
	for _, block := range l.blocks[l.searchLocked(id.Height):l.searchLocked(id.Height+1)] {
		if block.ID == id {
			return block
		}
	}
	return nil
}

// setStateLocked makes every transition after insertLocked. To enter StatePending, block.lease must be set.
func (l *Log) setStateLocked(block *Block, state State) {
	previous := block.state
	block.state = state
	if previous == StatePending {
		l.pendingBytes -= block.lease.Size()
		l.status.PendingCount--
		block.lease.Release()
		close(l.changed)
		l.changed = make(chan struct{})
	}
	if state == StatePending {
		l.pendingBytes += block.lease.Size()
		l.status.PendingCount++
	}
	if previous <= StatePending && state > StatePending {
		close(block.decided)
	}
	if state > StatePending && (previous != StateMissing || state != StateRemoved || block.hasFile) {
		l.outdated[block] = struct{}{}
	}
	if state == StateRemoved {
		l.blocks = slices.DeleteFunc(l.blocks, func(other *Block) bool { return other == block })
	}
}

// leaseBytes grows lease to size bytes or explains the refusal.
func (l *Log) leaseBytes(ctx context.Context, lease *service.Lease, size int) error {
	l.mutex.Lock()
	pendingBytes, outdatedCount := l.pendingBytes, len(l.outdated)
	l.mutex.Unlock()
	if outdatedCount >= maxOutdatedCount {
		return fmt.Errorf("%w: %d finished block files await deletion", ErrDisk, outdatedCount)
	}
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	if pendingBytes+size <= l.maxBytes {
		if err := lease.Resize(ctx, size); err == nil {
			return nil
		} else if ctx.Err() == nil {
			return fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
	}
	return fmt.Errorf("%w: %d bytes are pending, and a block of %d would exceed the limit of %d",
		ErrOverloaded, l.budget.CountLeasedBytes(), size, l.maxBytes)
}

// Append binds a synced upload to the next height, and then signs it. After an error it is unknown whether the height
// is bound on disk, so the process must stop. Calls must not be concurrent.
func (l *Log) Append(upload *Upload, epoch uint32, term uint64, key header.KeyDigest) (*Block, error) {
	l.mutex.Lock()
	l.lastHeight++
	block := &Block{ID: ID{Height: l.lastHeight}, Epoch: epoch, Term: term, Format: upload.format, SignedAt: time.Now(), key: key, state: StatePending, lease: upload.lease, hasFile: true}
	l.mutex.Unlock()
	unsigned := l.buildHeader(block, upload.Commitment)
	block.Hash = unsigned.Hash()
	if err := l.files.commitUpload(upload, block); err != nil {
		return nil, fmt.Errorf("%w: bind height %d: %w", ErrDisk, block.Height, err)
	}
	block.header, upload.isCommitted = l.signHeader(block, unsigned), true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.insertLocked(block)
	return block, nil
}

// MarkCertified takes a verified certificate. It returns nil unless the header's block awaited one.
func (l *Log) MarkCertified(certified header.Header, certificate header.Certificate) *Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	block := l.findLocked(GetID(certified))
	if block == nil || block.state > StatePending {
		return nil
	}
	block.header, block.certificate = certified, slices.Clone(certificate)
	block.certifiedAt, block.expiresAt = time.Now(), time.Now().Add(l.getMaxReceiptAge(block))
	l.status.CertifiedCount++
	l.status.CertifiedHeight = max(l.status.CertifiedHeight, block.Height)
	l.setStateLocked(block, StateCertified)
	return block
}

// CheckReceipt reports whether this disk has sent the receipt of the blob at offset, or of the raw block if that is 0.
// An error wraps ErrAbandoned, and means that it has not and never will.
func (l *Log) CheckReceipt(block *Block, offset int) (isSent bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block.isSent(offset) {
		return true, nil
	}
	return false, block.err
}

// MarkDelivered durably records that the receipt at offset of a certified block is sent. After an error it must not be sent.
// It calls commit after the write, and undoes the write if commit fails. Concurrent calls for one block share a write.
func (l *Log) MarkDelivered(block *Block, offset int, commit func() error) (err error) {
	l.mutex.Lock()
	block.sendingOffsets = append(block.sendingOffsets, offset)
	l.mutex.Unlock()
	block.fileMutex.Lock()
	defer block.fileMutex.Unlock()
	l.mutex.Lock()
	delivered, index := block.receipt, slices.Index(block.sendingOffsets, offset)
	needsWrite, err := !block.savedReceipt.isSent(offset), block.err
	if needsWrite {
		delivered.addSentOffsets(block.sendingOffsets...)
	}
	block.sendingOffsets = slices.Delete(block.sendingOffsets, index, index+1)
	isSent := block.isSent(offset)
	l.mutex.Unlock()
	if isSent {
		return nil
	}
	if delivered.certifiedAt = time.Now(); err == nil && needsWrite {
		err = l.files.saveReceipt(block, delivered)
	}
	if err == nil {
		err = commit()
	}
	l.mutex.Lock()
	if err = cmp.Or(err, block.err); err == nil {
		block.addSentOffsets(offset)
		block.certifiedAt = block.savedReceipt.certifiedAt
		block.expiresAt = block.certifiedAt.Add(l.getMaxReceiptAge(block))
		l.setStateLocked(block, StateDelivered)
	}
	l.outdated[block] = struct{}{}
	needsUndo := len(block.sendingOffsets) == 0 && (err != nil || len(block.savedReceipt.sentOffsets) > len(block.sentOffsets))
	l.mutex.Unlock()
	if needsUndo {
		_ = l.updateFiles(block) // Run repeats a failed write.
	}
	return err
}

// Abandon refuses the unsent receipts of a block with an error that wraps ErrAbandoned and cause. It removes the block unless one was sent.
func (l *Log) Abandon(block *Block, cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block.err != nil || block.isSent(0) {
		return
	}
	l.host.CountDrop("block_abandoned")
	l.host.Logger.Error("abandoned a block", "height", block.Height, "header_hash", block.Hash, "error", cause)
	if block.err = fmt.Errorf("%w: %w", ErrAbandoned, cause); block.state != StateDelivered {
		l.setStateLocked(block, StateRemoved)
	}
}

// GetSnapshot returns the current state of block.
func (l *Log) GetSnapshot(block *Block) Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Snapshot{block.state, block.header, block.certificate, block.err}
}

// ListBlocks returns the blocks from firstState to lastState, in ascending order of height.
func (l *Log) ListBlocks(firstState, lastState State) (blocks []*Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range l.blocks {
		if firstState <= block.state && block.state <= lastState {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// GetStatus returns the current values, and a channel that is closed when a block next leaves StatePending.
func (l *Log) GetStatus() (Status, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.status.LeasedBytes = l.budget.CountLeasedBytes()
	return l.status, l.changed
}

// GetLastHeight returns the highest height that is known to be used. Append continues above it.
func (l *Log) GetLastHeight() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastHeight
}

// RaiseHeights records heights that are used, and certified, according to the network.
// It has its effect in memory even if it fails, and the next call repeats the write.
func (l *Log) RaiseHeights(lastHeight, certifiedHeight uint64) error {
	l.mutex.Lock()
	l.lastHeight, l.status.CertifiedHeight = max(l.lastHeight, lastHeight), max(l.status.CertifiedHeight, certifiedHeight)
	l.mutex.Unlock()
	return errors.Join(l.files.lastHeight.raiseHeight(lastHeight), l.files.oldDiskHeight.raiseHeight(0))
}

// MarkDiskOld records that another disk may have sent the receipts of the blocks up to height. Only their keys join them from now on.
// It has its effect in memory even if it fails.
func (l *Log) MarkDiskOld(height uint64) error { return l.files.oldDiskHeight.raiseHeight(height) }
