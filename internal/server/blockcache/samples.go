package blockcache

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// samplingLifetime is how long a block's parity rows or restored square are kept after the last request for samples.
	samplingLifetime = 4 * time.Second
	// maxSampledCount bounds the blocks whose squares are kept for samples.
	maxSampledCount = budget.MaxSampledSquareCount
)

// RecentBlock provides the samples of a block that was verified in the last 60 s.
type RecentBlock struct {
	block   *Block
	sampled *sampledBlocks
}

// GetRecentBlock returns false if the block with hash is not in memory. If these sampleCount samples and the
// preceding ones would load a large part of its rows, as in a failover, it keeps or restores the square.
func (c *Cache) GetRecentBlock(hash header.Hash, sampleCount int) (RecentBlock, bool) {
	block := c.GetBlock(hash)
	if block == nil {
		return RecentBlock{}, false
	}
	block.mutex.Lock()
	if time.Now().After(block.samplingExpiry) {
		block.requestedSampleCount = 0
	}
	block.samplingExpiry = time.Now().Add(samplingLifetime)
	block.requestedSampleCount += sampleCount
	sampleCount = block.requestedSampleCount
	block.mutex.Unlock()
	if sampleCount >= block.Header.Commitment.Geometry().Width() {
		c.sampled.keepSquare(block, c.extensionSlots)
	}
	return RecentBlock{block, &c.sampled}, true
}

// sampledBlocks bounds the memory that requests for samples add to blocks.
type sampledBlocks struct {
	squareAccount, parityAccount *budget.Account

	// squaresMutex is held while a square is restored.
	squaresMutex sync.Mutex
	// withSquares are the blocks in demand, of whose squares this is a user.
	// None is evicted for another, because more blocks than fit would be restored in a loop.
	withSquares []*Block

	parityMutex sync.Mutex
	// withParity are the blocks that may hold parity rows, the least recently used first.
	withParity []*Block
}

func (s *sampledBlocks) keepSquare(added *Block, extensionSlots chan struct{}) {
	s.squaresMutex.Lock()
	defer s.squaresMutex.Unlock()
	if len(s.withSquares) == maxSampledCount || slices.Contains(s.withSquares, added) || !s.squareAccount.TryAcquire(added.getSize()) {
		return
	}
	if _, err := added.acquireSquare(extensionSlots); err != nil {
		s.squareAccount.Release(added.getSize())
		return
	}
	s.withSquares = append(s.withSquares, added)
}

// recordParityUse frees the parity rows of the least recently used blocks until those of used fit.
func (s *sampledBlocks) recordParityUse(used *Block) {
	s.parityMutex.Lock()
	defer s.parityMutex.Unlock()
	if index := slices.Index(s.withParity, used); index >= 0 {
		s.withParity = slices.Delete(s.withParity, index, index+1)
	} else {
		s.parityAccount.AddUsedSize(used.getSize())
	}
	for len(s.withParity) > 0 && s.parityAccount.IsExceeded() {
		s.releaseParity(s.withParity[0])
		s.withParity = slices.Delete(s.withParity, 0, 1)
	}
	s.withParity = append(s.withParity, used)
}

func (s *sampledBlocks) releaseParity(block *Block) {
	s.parityAccount.Release(block.getSize())
	block.mutex.Lock()
	defer block.mutex.Unlock()
	bufferpool.Recycle(block.parity)
	block.parity = nil
}

// expireSamplingData frees the parity rows and the squares that no sample has needed for samplingLifetime.
func (s *sampledBlocks) expireSamplingData(now time.Time) {
	s.parityMutex.Lock()
	s.withParity = releaseExpired(s.withParity, now, s.releaseParity)
	s.parityMutex.Unlock()
	s.squaresMutex.Lock()
	defer s.squaresMutex.Unlock()
	s.withSquares = releaseExpired(s.withSquares, now, func(block *Block) {
		s.squareAccount.Release(block.getSize())
		block.releaseSquare()
	})
}

// releaseExpired calls release for the blocks whose sampling has expired at now, and returns the others.
func releaseExpired(blocks []*Block, now time.Time, release func(*Block)) []*Block {
	return slices.DeleteFunc(blocks, func(block *Block) bool {
		block.mutex.Lock()
		isExpired := now.After(block.samplingExpiry)
		block.mutex.Unlock()
		if isExpired {
			release(block)
		}
		return isExpired
	})
}

// AppendSample returns nil if the block is no longer extended.
func (r RecentBlock) AppendSample(dst []byte, shardIndex, cellIndex int) []byte {
	r.block.mutex.Lock()
	defer r.block.mutex.Unlock()
	if r.block.extended == nil {
		return nil
	}
	return r.block.extended.AppendSample(dst, shardIndex, cellIndex)
}

// LoadRow loads one row of the block into sampler.
func (r RecentBlock) LoadRow(sampler *square.RowSampler, rowIndex int) error {
	geometry := r.block.Header.Commitment.Geometry()
	scratch := bufferpool.GetExact(geometry.HalfRowSize())
	defer scratch.Release()
	appendRows := r.block.AppendSystematicRows
	if rowIndex >= geometry.K {
		defer r.sampled.recordParityUse(r.block)
		appendRows = r.block.appendParityRows
	}
	halfRow, err := appendRows(scratch.Bytes[:0], rowIndex%geometry.K, 1)
	if err != nil {
		return err
	}
	return sampler.LoadRow(r.block.Roots, rowIndex, halfRow)
}

// appendParityRows appends the left halves of rowCount rows from row K + firstRow.
func (b *Block) appendParityRows(dst []byte, firstRow, rowCount int) ([]byte, error) {
	geometry := b.Header.Commitment.Geometry()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.parity == nil {
		data := b.getDataLocked()
		if data == nil {
			return nil, NewNotHeldError(b.Header)
		}
		b.parity = square.ComputeParityRows(geometry, data)
	}
	return append(dst, b.parity[firstRow*geometry.HalfRowSize():][:rowCount*geometry.HalfRowSize()]...), nil
}
