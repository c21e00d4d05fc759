package blockcache

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

// Block is a verified block. It has an extended square only while in use.
type Block struct {
	Header header.Header
	Hash   header.Hash
	Roots  *square.RootList
	// IsHistorical means that the block was fetched for an old height.
	IsHistorical bool

	expiry time.Time // guarded by the cache's mutex

	mutex                sync.Mutex
	data                 []byte         // the block; nil before the first square is released, and after recycleData
	extended             *square.Square // nil if userCount is 0
	userCount            int
	isRemoved            bool   // recycleData was called.
	parity               []byte // the left halves of rows K and above, from the first sample of one without a square
	samplingExpiry       time.Time
	requestedSampleCount int // Since samplingExpiry last passed.
}

// newBlock takes ownership of extended. The caller is its first user and
// must call releaseSquare.
func newBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) *Block {
	roots := extended.RootList()
	return &Block{
		Header: blockHeader, Hash: blockHeader.Hash(), IsHistorical: isHistorical,
		Roots:    &square.RootList{Rows: slices.Clone(roots.Rows), Columns: slices.Clone(roots.Columns)},
		extended: extended, userCount: 1,
	}
}

// Square returns the extended square. Only the caller of Cache.AddBlock may use it, until Cache.RetainSquare.
func (b *Block) Square() *square.Square { return b.extended }

// NewNotHeldError returns the error of a read for which this node has no data.
func NewNotHeldError(blockHeader header.Header) error {
	return fmt.Errorf("height %d: %w", blockHeader.Height, retrieval.ErrNotHeld)
}

// getSize returns the length of the block with its padding.
func (b *Block) getSize() int { return b.Header.Commitment.Geometry().QuadrantSize() }

// getDataLocked returns the block, which is valid while mutex is held, or nil after recycleData.
func (b *Block) getDataLocked() []byte {
	if b.extended != nil {
		return b.extended.Block()
	}
	return b.data
}

// recycleData gives up the data of a block that has left the cache.
func (b *Block) recycleData() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bufferpool.Recycle(b.data)
	bufferpool.Recycle(b.parity)
	b.data, b.parity, b.isRemoved = nil, nil, true
}

// AppendSystematicRows appends the left halves of rowCount rows below K.
func (b *Block) AppendSystematicRows(dst []byte, firstRow, rowCount int) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data := b.getDataLocked()
	if data == nil {
		return nil, NewNotHeldError(b.Header)
	}
	rowSize := b.Header.Commitment.Geometry().HalfRowSize()
	data = data[min(firstRow*rowSize, len(data)):min((firstRow+rowCount)*rowSize, len(data))]
	return append(append(dst, data...), make([]byte, rowCount*rowSize-len(data))...), nil
}

// acquireSquare returns the square, extending the block again if nobody uses
// it. extensionSlots bounds the concurrent extensions.
func (b *Block) acquireSquare(extensionSlots chan struct{}) (*square.Square, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.extended == nil {
		if b.data == nil {
			return nil, NewNotHeldError(b.Header)
		}
		extensionSlots <- struct{}{}
		extended, err := square.Restore(b.Header.Commitment.Geometry(), b.data, b.Roots)
		<-extensionSlots
		if err != nil {
			return nil, err
		}
		b.extended = extended
	}
	b.userCount++
	return b.extended, nil
}

func (b *Block) releaseSquare() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.userCount--; b.userCount == 0 {
		if b.data == nil && !b.isRemoved {
			b.data = b.extended.ExtractBlock()
		}
		b.extended.Release()
		b.extended = nil
	}
}
