package dispersal

import (
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/square/buffer"
)

// parityLifetime is how long a block's parity rows are kept after their last use.
const parityLifetime = 3 * time.Second

// RecentBlock provides the samples of a block that was verified in the last 60 s.
type RecentBlock struct{ block *cachedBlock }

// GetRecentBlock returns false if the block with hash is not in memory.
func (r *Replica) GetRecentBlock(hash header.Hash) (RecentBlock, bool) {
	block := r.cache.getBlock(hash)
	return RecentBlock{block}, block != nil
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
	geometry := r.block.header.Commitment.Geometry()
	scratch := buffer.GetScratch(geometry.HalfRowSize())
	defer scratch.Release()
	appendRows := r.block.appendSystematicRows
	if rowIndex >= geometry.K {
		appendRows = r.block.appendParityRows
	}
	halfRow, err := appendRows(scratch.Bytes[:0], rowIndex%geometry.K, 1)
	if err != nil {
		return err
	}
	return sampler.LoadRow(r.block.roots, rowIndex, halfRow)
}

// appendParityRows appends the left halves of rowCount rows from row K + firstRow.
func (b *cachedBlock) appendParityRows(dst []byte, firstRow, rowCount int) ([]byte, error) {
	geometry := b.header.Commitment.Geometry()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.parity == nil {
		data := b.getDataLocked()
		if data == nil {
			return nil, newNotHeldError(b.header)
		}
		b.parity = square.ComputeParityRows(geometry, data)
	}
	b.parityExpiry = time.Now().Add(parityLifetime)
	return append(dst, b.parity[firstRow*geometry.HalfRowSize():][:rowCount*geometry.HalfRowSize()]...), nil
}

func (b *cachedBlock) expireParity(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.parityExpiry) {
		buffer.Recycle(b.parity)
		b.parity = nil
	}
}
