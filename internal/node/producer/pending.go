package producer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// pipelineDepth is how far heights run ahead of the highest certified one. If a
	// producer loses that many blocks with its disk, twice, its next height still
	// lies within the window that other nodes accept.
	pipelineDepth = (header.HeightWindow - 1) / 2
	// minReservation bounds the number of small submissions in progress.
	minReservation = 256 << 10
	// maxReceiptCount bounds the certified blocks that a repeated submission can join.
	maxReceiptCount = 4096
	// receiptAgeDivisor is the ratio of the retention period to maxReceiptAge.
	receiptAgeDivisor = 4
	// maxPendingKeyCount bounds the keys that join a block before its certificate.
	maxPendingKeyCount = 1024
	// reservationTimeout bounds the wait for bytes that other uploads hold.
	reservationTimeout = 5 * time.Second
	// maxFinishedCount stops admission while block files cannot be deleted.
	maxFinishedCount = 2 * maxReceiptCount
)

func getReservationSize(blockLength int) int { return max(blockLength, minReservation) }

// pendingBlock is a block that is bound to a height on disk.
type pendingBlock struct {
	file        blockFile
	lease       *service.Lease
	done        chan struct{} // closed when the block is certified or abandoned
	err         error         // why it was abandoned; valid after done
	isRestored  bool          // by this process, from the disk or from a recoveredBlock
	isRecovered bool          // from a recoveredBlock
	isReserved  atomic.Bool   // see reserveHeight

	submittedAt time.Time

	// fileMutex serializes the updates of the block's files. It is acquired before pendingSet.mutex.
	fileMutex    channelMutex
	savedContent []byte // of its receipt or key list; nil if unknown

	// Guarded by pendingSet.mutex. The header of a restored
	// block is zero until its file has been checked, and immutable afterwards.
	receipt
	retriedAt  time.Time // see renewReceiptLocked
	suspension error     // why the block cannot be dispersed, or nil; see suspendBlock

	isDeliveredElsewhere bool        // by another process, after the state of this block was read or created
	supersededKeys       []keyDigest // see removeSupersededKeysLocked

	// Owned by runRetries after addBlock.
	attemptCount int
	retryAt      time.Time
}

// pendingStatus is a snapshot for metrics.
type pendingStatus struct {
	blockCount, reservedBytes int
	certifiedCount            uint64
	certifiedHeight           uint64
}

// pendingSet tracks pending blocks, their waiters and the admission limits.
type pendingSet struct {
	maxBytes int
	budget   *service.Budget
	// maxReceiptAge keeps a repeated submission from receiving the receipt of
	// a block whose retention period has largely passed.
	maxReceiptAge time.Duration

	mutex         sync.Mutex
	status        pendingStatus
	blocks        map[header.Hash]*pendingBlock
	blockBytes    int                        // leased by blocks
	certified     []*pendingBlock            // whose receipt is kept, in ascending order of height
	finished      map[*pendingBlock]struct{} // whose files are out of date
	blockFinished chan struct{}              // closed and replaced when a block finishes or is suspended
	// oldDiskHeight is the highest height that only a known key joins. It is unknown, and so maximal, during the start.
	oldDiskHeight uint64
	recovered     map[keyDigest]*recoveredBlock
	abandoned     map[header.Hash]bool // by this process, so their reservations are void
}

func newPendingSet(maxBytes int, maxReceiptAge time.Duration) *pendingSet {
	return &pendingSet{
		maxBytes:      maxBytes,
		budget:        service.NewBudget(maxBytes),
		maxReceiptAge: maxReceiptAge,
		blocks:        map[header.Hash]*pendingBlock{},
		finished:      map[*pendingBlock]struct{}{},
		blockFinished: make(chan struct{}),
		oldDiskHeight: math.MaxUint64,
		recovered:     map[keyDigest]*recoveredBlock{},
		abandoned:     map[header.Hash]bool{},
	}
}

func compareHeights(left, right *pendingBlock) int {
	return cmp.Compare(left.file.Height, right.file.Height)
}

// reserveBytes grows lease to size bytes or explains the refusal.
func (s *pendingSet) reserveBytes(ctx context.Context, lease *service.Lease, size int) error {
	s.mutex.Lock()
	blockBytes, finishedCount := s.blockBytes, len(s.finished)
	s.mutex.Unlock()
	if finishedCount >= maxFinishedCount {
		return fmt.Errorf("%w: %d finished block files await deletion", errDisk, finishedCount)
	}
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	if blockBytes+size <= s.maxBytes {
		if err := lease.Resize(ctx, size); err == nil {
			return nil
		} else if ctx.Err() == nil {
			return fmt.Errorf("%w: %w", errOverloaded, err)
		}
	}
	return fmt.Errorf("%w: %d bytes are pending, and a block of %d would exceed the limit of %d",
		errOverloaded, s.budget.CountLeasedBytes(), size, s.maxBytes)
}

// addBlock registers block and takes over its lease.
func (s *pendingSet) addBlock(block *pendingBlock) {
	block.done, block.fileMutex = make(chan struct{}), newChannelMutex()
	block.addKey(block.file.key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockBytes += block.lease.Size()
	s.blocks[block.file.Hash] = block
}

// addReceipt registers a block that an earlier process certified. Call it in ascending order of height.
func (s *pendingSet) addReceipt(restored receipt) {
	block := &pendingBlock{file: blockFile{blockID: getBlockID(restored.header)}, receipt: restored, isRestored: true}
	block.savedContent = restored.encode()
	block.done, block.fileMutex = make(chan struct{}), newChannelMutex()
	close(block.done)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.renewReceiptLocked(block) // The time of its latest retry is not on disk.
	s.certified = append(s.certified, block)
}

// setHeader makes a restored block joinable.
func (s *pendingSet) setHeader(signed header.Header) {
	hash := signed.Hash()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block := s.blocks[hash]; block != nil && block.header.Height == 0 {
		block.header = signed
	}
}

func (s *pendingSet) setOldDiskHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.oldDiskHeight = height
}

// joinBlock returns the block that a submission repeats, or nil: the one with its key, or else one
// with its commitment whose receipt was not delivered. Call repairBlocks first.
func (s *pendingSet) joinBlock(commitment square.Commitment, key keyDigest) (*pendingBlock, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := s.listJoinableLocked()
	// A key names its newest block: a restart may have renewed an expired receipt with the same key.
	for _, block := range slices.Backward(candidates) {
		switch {
		case !slices.Contains(block.keys, key):
		case block.header.Commitment == commitment:
			s.renewReceiptLocked(block)
			return block, nil
		default:
			return nil, fmt.Errorf("%w, at height %d", errKeyReused, block.file.Height)
		}
	}
	if s.recovered[key] != nil {
		return nil, nil // takeRecoveredBlock decides.
	}
	for _, block := range candidates {
		if block.header.Commitment == commitment && !block.isDelivered && block.file.Height > s.oldDiskHeight &&
			!slices.Contains(block.supersededKeys, key) {
			if !key.isZero() && block.certificate == nil && len(block.keys) >= maxPendingKeyCount {
				return nil, fmt.Errorf("%w: the same bytes are pending under %d other keys", errOverloaded, len(block.keys))
			}
			block.addKey(key)
			s.renewReceiptLocked(block)
			return block, nil
		}
	}
	return nil, nil
}

// renewReceiptLocked keeps an undelivered receipt from expiring between retries. confirmBlock restarts the block's retention.
func (s *pendingSet) renewReceiptLocked(block *pendingBlock) {
	if block.certificate != nil && !block.isDelivered {
		block.retriedAt = time.Now()
	}
}

func (s *pendingSet) listJoinableLocked() []*pendingBlock {
	return slices.AppendSeq(slices.DeleteFunc(slices.Clone(s.certified), s.newExpiryPredicate()), maps.Values(s.blocks))
}

func (s *pendingSet) hasKey(key keyDigest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.listJoinableLocked(), func(block *pendingBlock) bool { return slices.Contains(block.keys, key) })
}

func (s *pendingSet) newExpiryPredicate() func(*pendingBlock) bool {
	cutoff := time.Now().Add(-s.maxReceiptAge)
	// Retries must not keep the receipt of a block that the servers have pruned.
	pruneCutoff := time.Now().Add(-receiptAgeDivisor * s.maxReceiptAge)
	return func(block *pendingBlock) bool {
		return block.certifiedAt.Before(cutoff) && (block.retriedAt.Before(cutoff) || block.certifiedAt.Before(pruneCutoff))
	}
}

// waitForCertificate returns nil once the block is certified.
func (b *pendingBlock) waitForCertificate(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return fmt.Errorf("%w: dispersal of height %d continues, and submitting the same bytes again joins it",
			errTimeout, b.file.Height)
	}
}

// markDelivered makes the bytes of a certified block a new block for submissions without one of its keys.
func (s *pendingSet) markDelivered(block *pendingBlock, delivered receipt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block.isDelivered, block.certifiedAt = true, delivered.certifiedAt
	for _, key := range delivered.keys {
		block.addKey(key) // A concurrent merge of records may have removed it.
	}
	s.finished[block] = struct{}{}
}

func (s *pendingSet) isDelivered(block *pendingBlock) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return block.isDelivered
}

func (s *pendingSet) isAbandoned(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.abandoned[hash]
}

// hasOtherUnreservedBlock reports whether a block other than excluded awaits its reservation, as after a disconnection.
func (s *pendingSet) hasOtherUnreservedBlock(excluded *pendingBlock) bool {
	return slices.ContainsFunc(s.listBlocks(), func(block *pendingBlock) bool {
		return block != excluded && !block.isReserved.Load() && s.getSuspension(block) == nil
	})
}

// removeUndeliveredReceipt makes the bytes and the keys of a certified block new for every submission.
// It returns false, without any effect, if the receipt was delivered.
func (s *pendingSet) removeUndeliveredReceipt(block *pendingBlock) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block.isDelivered {
		return false
	}
	s.certified = slices.DeleteFunc(s.certified, func(other *pendingBlock) bool { return other == block })
	s.abandoned[block.file.Hash] = true
	s.finished[block] = struct{}{}
	return true
}

// finishBlock marks a block as certified, or as abandoned if err is not nil. It
// returns nil if the block is not pending.
func (s *pendingSet) finishBlock(hash header.Hash, certificate header.Certificate, err error) *pendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.blocks[hash]
	if block == nil {
		return nil
	}
	delete(s.blocks, hash)
	s.finished[block] = struct{}{}
	s.releaseBlockLocked(block)
	if err == nil {
		s.status.certifiedCount++
		s.status.certifiedHeight = max(s.status.certifiedHeight, block.file.Height)
		block.certificate, block.certifiedAt = slices.Clone(certificate), cmp.Or(block.certifiedAt, time.Now())
		index, _ := slices.BinarySearchFunc(s.certified, block, compareHeights)
		s.certified = slices.Insert(s.certified, index, block)
	} else {
		s.abandoned[hash] = true
	}
	block.err = err
	close(block.done)
	return block
}

// releaseBlockLocked frees the bytes of block, and wakes the callers of waitForWindow.
func (s *pendingSet) releaseBlockLocked(block *pendingBlock) {
	s.blockBytes -= block.lease.Size()
	block.lease.Release()
	close(s.blockFinished)
	s.blockFinished = make(chan struct{})
}

// swapSuspension sets why a pending block cannot be dispersed, and returns the previous cause.
func (s *pendingSet) swapSuspension(block *pendingBlock, cause error) (previous error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous, block.suspension = block.suspension, cause; cause != nil {
		s.releaseBlockLocked(block)
	}
	return previous
}

func (s *pendingSet) getSuspension(block *pendingBlock) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return block.suspension
}

func (s *pendingSet) raiseCertifiedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.certifiedHeight = max(s.status.certifiedHeight, height)
}

// waitForWindow returns once height is within pipelineDepth of a certified
// height, or no block is being dispersed.
func (s *pendingSet) waitForWindow(ctx context.Context, height uint64) error {
	for {
		s.mutex.Lock()
		blockCount, limit, changed := 0, s.status.certifiedHeight+pipelineDepth, s.blockFinished
		for _, block := range s.blocks {
			if block.suspension == nil {
				blockCount++
			}
		}
		s.mutex.Unlock()
		if height <= limit || blockCount == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: no height was assigned because %d earlier blocks await a certificate", errTimeout, blockCount)
		}
	}
}

// listBlocks returns the pending blocks in ascending order of height.
func (s *pendingSet) listBlocks() []*pendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.blocks), compareHeights)
}

// copyReceipt returns the receipt of block. isKept is false if the block is neither pending nor among the kept receipts.
func (s *pendingSet) copyReceipt(block *pendingBlock) (copied receipt, isKept bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copied = block.receipt
	copied.keys = slices.Clone(block.keys)
	return copied, s.blocks[block.file.Hash] == block || slices.Contains(s.certified, block)
}

// takeFinishedBlocks expires receipts and returns the blocks whose files are out of date, highest first,
// so that the last height is written once per batch. Pass those whose update fails to addFinishedBlocks.
func (s *pendingSet) takeFinishedBlocks() []*pendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expireReceiptsLocked()
	blocks := slices.SortedFunc(maps.Keys(s.finished), compareHeights)
	slices.Reverse(blocks)
	clear(s.finished)
	return blocks
}

func (s *pendingSet) addFinishedBlocks(blocks ...*pendingBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		s.finished[block] = struct{}{}
	}
}

// expireReceiptsLocked always keeps the highest receipt, whose certificate the next process needs.
func (s *pendingSet) expireReceiptsLocked() {
	isExpired := s.newExpiryPredicate()
	var kept []*pendingBlock
	for _, block := range slices.Backward(s.certified) {
		isJoinable := !isExpired(block) && (!block.isDelivered || len(block.keys) > 0)
		if len(kept) == 0 || isJoinable && len(kept) < maxReceiptCount {
			kept = append(kept, block)
		} else {
			s.finished[block] = struct{}{}
		}
	}
	slices.Reverse(kept)
	s.certified = kept
}

func (s *pendingSet) getStatus() pendingStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.blockCount = len(s.blocks)
	s.status.reservedBytes = s.budget.CountLeasedBytes()
	return s.status
}
