package producer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// pipelineDepth is how far heights run ahead of the highest certified one. A
	// producer that lost its disk skips as many again, and its next height must
	// still lie within the window that other nodes accept.
	pipelineDepth = (header.HeightWindow - 1) / 2
	// minReservation bounds the number of small submissions in progress.
	minReservation = 256 << 10
	// maxUnclaimedCount bounds the certified blocks whose receipt is kept for a
	// repeated submission.
	maxUnclaimedCount = 256
	// maxFinishedCount stops admission while block files cannot be deleted.
	maxFinishedCount = 4096
)

func getReservationSize(blockLength int) int { return max(blockLength, minReservation) }

// pendingBlock is a block that is bound to a height on disk.
type pendingBlock struct {
	id          blockID
	reservation int // bytes
	submittedAt time.Time
	done        chan struct{} // closed when the block is certified or abandoned
	err         error         // why it was abandoned; valid after done

	// Guarded by pendingSet.mutex. The header of a restored block is zero until
	// its file has been checked, and immutable afterwards.
	header      header.Header
	waiterCount int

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
	// maxUnclaimedAge keeps a repeated submission from receiving the receipt of
	// a block whose retention period has largely passed.
	maxUnclaimedAge time.Duration

	mutex         sync.Mutex
	status        pendingStatus
	blocks        map[header.Hash]*pendingBlock
	unclaimed     []*pendingBlock      // certified without a waiter, oldest first
	finished      map[blockID]struct{} // files to delete
	blockFinished chan struct{}        // closed and replaced when a block finishes
}

func newPendingSet(maxBytes int, maxUnclaimedAge time.Duration) *pendingSet {
	return &pendingSet{
		maxBytes:        maxBytes,
		maxUnclaimedAge: maxUnclaimedAge,
		blocks:          map[header.Hash]*pendingBlock{},
		finished:        map[blockID]struct{}{},
		blockFinished:   make(chan struct{}),
	}
}

// reserveBytes admits size more bytes or explains the refusal.
func (s *pendingSet) reserveBytes(size int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.status.reservedBytes+size > s.maxBytes {
		return fmt.Errorf("%w: %d bytes are pending, and %d more would exceed the limit of %d", errOverloaded, s.status.reservedBytes, size, s.maxBytes)
	}
	if len(s.finished) >= maxFinishedCount {
		return fmt.Errorf("%w: %d finished block files await deletion", errDisk, len(s.finished))
	}
	s.status.reservedBytes += size
	return nil
}

func (s *pendingSet) releaseBytes(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.reservedBytes -= size
}

// addBlock registers block, which replaces a reservation of reservedBytes.
func (s *pendingSet) addBlock(block *pendingBlock, reservedBytes int) {
	block.done = make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.reservedBytes += block.reservation - reservedBytes
	s.blocks[block.id.Hash] = block
}

// setHeader makes a restored block joinable.
func (s *pendingSet) setHeader(block *pendingBlock, signed header.Header) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block.header.Height == 0 {
		block.header = signed
	}
}

// joinBlock adds a waiter to the block with this commitment that is pending, or
// that was certified after its submitters had left. It returns nil otherwise.
func (s *pendingSet) joinBlock(commitment square.Commitment) *pendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unclaimed = slices.DeleteFunc(s.unclaimed, func(block *pendingBlock) bool { return time.Since(block.submittedAt) > s.maxUnclaimedAge })
	for _, block := range slices.AppendSeq(slices.Clone(s.unclaimed), maps.Values(s.blocks)) {
		if block.header.Commitment == commitment {
			s.unclaimed = slices.DeleteFunc(s.unclaimed, func(other *pendingBlock) bool { return other == block })
			block.waiterCount++
			return block
		}
	}
	return nil
}

// waitForBlock returns nil once block is certified, and removes one waiter.
func (s *pendingSet) waitForBlock(ctx context.Context, block *pendingBlock) error {
	select {
	case <-block.done:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block.waiterCount--
	if s.blocks[block.id.Hash] == block {
		return fmt.Errorf("%w: dispersal of height %d continues, and submitting the same bytes again joins it", errTimeout, block.id.Height)
	}
	return block.err
}

// finishBlock marks a block as certified, or as abandoned if err is not nil. It
// returns nil if the block is not pending.
func (s *pendingSet) finishBlock(hash header.Hash, err error) *pendingBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.blocks[hash]
	if block == nil {
		return nil
	}
	delete(s.blocks, hash)
	s.finished[block.id] = struct{}{}
	s.status.reservedBytes -= block.reservation
	if err == nil {
		s.status.certifiedCount++
		s.status.certifiedHeight = max(s.status.certifiedHeight, block.id.Height)
		if block.waiterCount == 0 {
			s.unclaimed = append(s.unclaimed[max(0, len(s.unclaimed)+1-maxUnclaimedCount):], block)
		}
	}
	block.err = err
	close(block.done)
	close(s.blockFinished)
	s.blockFinished = make(chan struct{})
	return block
}

func (s *pendingSet) raiseCertifiedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.certifiedHeight = max(s.status.certifiedHeight, height)
}

// waitForWindow returns once height is within pipelineDepth of a certified
// height, or no block is pending, as after skipped heights.
func (s *pendingSet) waitForWindow(ctx context.Context, height uint64) error {
	for {
		s.mutex.Lock()
		blockCount, limit, changed := len(s.blocks), s.status.certifiedHeight+pipelineDepth, s.blockFinished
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
	return slices.SortedFunc(maps.Values(s.blocks), func(a, b *pendingBlock) int { return cmp.Compare(a.id.Height, b.id.Height) })
}

// listFinished returns the files to delete, highest first, so that the last
// height is written once per batch.
func (s *pendingSet) listFinished() []blockID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.finished), func(a, b blockID) int { return cmp.Compare(b.Height, a.Height) })
}

func (s *pendingSet) removeFinished(id blockID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.finished, id)
}

func (s *pendingSet) getStatus() pendingStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.blockCount = len(s.blocks)
	return s.status
}
