package blockcache

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// samplingLifetime is how long a block's parity rows or restored square are kept after the last request for samples.
	samplingLifetime = 4 * time.Second
	// maxSampledCount and maxSampledBytes bound the blocks whose squares, six times as large, are kept for samples.
	maxSampledCount, maxSampledBytes = 4, 48 << 20
)

// RecentBlock provides the samples of a block that was verified in the last 60 s.
type RecentBlock struct{ block *Block }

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
		c.sampled.addBlock(block, c.extensionSlots)
	}
	return RecentBlock{block}, true
}

// sampledSquares is a user of the squares of the blocks that are in demand.
// It evicts none for another, because more blocks than fit would be restored in a loop.
type sampledSquares struct {
	mutex  sync.Mutex
	blocks []*Block
}

func (s *sampledSquares) addBlock(added *Block, extensionSlots chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := added.getSize()
	for _, block := range s.blocks {
		size += block.getSize()
	}
	if len(s.blocks) == maxSampledCount || size > maxSampledBytes || slices.Contains(s.blocks, added) {
		return
	}
	if _, err := added.acquireSquare(extensionSlots); err == nil {
		s.blocks = append(s.blocks, added)
	}
}

// expireSamplingData frees the parity rows of blocks, and the squares, that no sample has needed for samplingLifetime.
func (s *sampledSquares) expireSamplingData(blocks []*Block, now time.Time) {
	for _, block := range blocks {
		block.expireParity(now)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blocks = slices.DeleteFunc(s.blocks, func(block *Block) bool {
		isExpired := block.expireParity(now)
		if isExpired {
			block.releaseSquare()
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

func (b *Block) expireParity(now time.Time) (isExpired bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isExpired = now.After(b.samplingExpiry); isExpired {
		bufferpool.Recycle(b.parity)
		b.parity = nil
	}
	return isExpired
}
