package recovery

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/square"
)

// maxHoldTickCount is the number of release intervals after a release during which only a full pool is released.
const maxHoldTickCount = 4

// cellPool holds one relay's verified uploads for one block and releases them
// in an order that is independent of their arrival. It is not safe for
// concurrent use.
type cellPool struct {
	id       uint64
	cellSize int
	// minReleaseCount is the fewest cells released together. A smaller
	// remainder is never released: it could be linked to a late joiner.
	minReleaseCount int
	// fullCount is this relay's share of a quarter of the square. Each release divides the uploaders
	// into those before and those after it, which an entry can tell apart, so releases are few.
	fullCount     int
	holdTickCount int
	received      cellSet
	pending       map[int][]byte // encoded cells by row-major index
	batches       [][]byte       // immutable once appended
}

func newCellPool(geometry square.Geometry, relayCount int) *cellPool {
	// All relays together hold back at most 1/32 of the square, except that a
	// release always exceeds the 7 cells of one light node.
	minReleaseCount := min(max(geometry.Width()*geometry.Width()/(32*relayCount), 8), 128)
	return &cellPool{
		id:              rand.Uint64(),
		cellSize:        geometry.ProvenCellSize(),
		minReleaseCount: minReleaseCount,
		fullCount:       geometry.K * geometry.K / relayCount,
		received:        newCellSet(geometry),
		pending:         make(map[int][]byte),
	}
}

// countBytes returns the size of all pending and released cells.
func (p *cellPool) countBytes() int { return p.received.count * p.cellSize }

// addCell copies the encoding of a verified cell and reports whether the cell was new.
func (p *cellPool) addCell(cell square.ProvenCell, encoded []byte) bool {
	isNew := p.received.addCell(cell)
	if isNew {
		p.pending[p.received.getIndex(cell)] = bytes.Clone(encoded)
	}
	return isNew
}

// releasePending turns the pending cells into sorted batches if there are enough.
// It runs once per releaseInterval.
func (p *cellPool) releasePending() {
	p.holdTickCount = max(p.holdTickCount-1, 0)
	if len(p.pending) < p.minReleaseCount || (p.holdTickCount > 0 && len(p.pending) < p.fullCount) {
		return
	}
	p.holdTickCount = maxHoldTickCount
	for indices := range slices.Chunk(slices.Sorted(maps.Keys(p.pending)), maxBatchSize/p.cellSize) {
		batch := make([]byte, 0, len(indices)*p.cellSize)
		for _, index := range indices {
			batch = append(batch, p.pending[index]...)
		}
		p.batches = append(p.batches, batch)
	}
	p.pending = make(map[int][]byte)
}

// readBatch returns the released batch at cursor, if any, and the next cursor.
func (p *cellPool) readBatch(cursor Cursor) ([]byte, Cursor) {
	if cursor.PoolID != p.id {
		cursor = Cursor{PoolID: p.id}
	}
	if cursor.BatchIndex >= uint32(len(p.batches)) {
		return nil, cursor
	}
	return p.batches[cursor.BatchIndex], Cursor{PoolID: p.id, BatchIndex: cursor.BatchIndex + 1}
}
