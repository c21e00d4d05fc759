package dispersal

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// cachedBlock is a verified block. It has an extended square only while in use.
type cachedBlock struct {
	header       header.Header
	hash         header.Hash
	roots        *square.RootList
	isHistorical bool
	creationTime time.Time
	expiry       time.Time // guarded by the cache's mutex

	mutex                sync.Mutex
	data                 []byte         // the block; nil before the first square is released, and after recycleData
	extended             *square.Square // nil if userCount is 0
	userCount            int
	parity               []byte // the left halves of rows K and above, from the first sample of one without a square
	samplingExpiry       time.Time
	requestedSampleCount int // Since samplingExpiry last passed.
}

// newCachedBlock takes ownership of extended. The caller is its first user and
// must call releaseSquare.
func newCachedBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) *cachedBlock {
	roots := extended.RootList()
	return &cachedBlock{
		header: blockHeader, hash: blockHeader.Hash(), isHistorical: isHistorical,
		roots:    &square.RootList{Rows: slices.Clone(roots.Rows), Columns: slices.Clone(roots.Columns)},
		extended: extended, userCount: 1,
	}
}

// getSize returns the length of the block with its padding.
func (b *cachedBlock) getSize() int { return b.header.Commitment.Geometry().QuadrantSize() }

// getDataLocked returns the block, which is valid while mutex is held, or nil after recycleData.
func (b *cachedBlock) getDataLocked() []byte {
	if b.extended != nil {
		return b.extended.Block()
	}
	return b.data
}

// recycleData gives up the data of a block that has left the cache.
func (b *cachedBlock) recycleData() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bufferpool.Recycle(b.data)
	bufferpool.Recycle(b.parity)
	b.data, b.parity = nil, nil
}

// appendSystematicRows appends the left halves of rowCount rows below K.
func (b *cachedBlock) appendSystematicRows(dst []byte, firstRow, rowCount int) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data := b.getDataLocked()
	if data == nil {
		return nil, newNotHeldError(b.header)
	}
	rowSize := b.header.Commitment.Geometry().HalfRowSize()
	data = data[min(firstRow*rowSize, len(data)):min((firstRow+rowCount)*rowSize, len(data))]
	return append(append(dst, data...), make([]byte, rowCount*rowSize-len(data))...), nil
}

// acquireSquare returns the square, extending the block again if nobody uses
// it. extensionSlots bounds the concurrent extensions.
func (b *cachedBlock) acquireSquare(extensionSlots chan struct{}) (*square.Square, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.extended == nil {
		if b.data == nil {
			return nil, newNotHeldError(b.header)
		}
		extensionSlots <- struct{}{}
		extended, err := square.Restore(b.header.Commitment.Geometry(), b.data, b.roots)
		<-extensionSlots
		if err != nil {
			return nil, err
		}
		b.extended = extended
	}
	b.userCount++
	return b.extended, nil
}

func (b *cachedBlock) releaseSquare() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.userCount--; b.userCount == 0 {
		if b.data == nil {
			b.data = b.extended.ExtractBlock()
		}
		b.extended.Release()
		b.extended = nil
	}
}
