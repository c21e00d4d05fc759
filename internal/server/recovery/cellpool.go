package recovery

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/square"
)

// An entry knows when its clients uploaded, so each release that storage nodes can tell apart adds up to
// 1 x chance to its success at naming an uploader. The first release therefore waits for nearly all uploaders.
const (
	// Arrivals have subsided over a period in which at most one in subsidedRatio of the cells came.
	subsidedRatio = 16
	// That period is shortWindowTickCount if the pool has its share of a decodable
	// set. Otherwise it is longWindowTickCount, which exceeds a light node's dial interval.
	shortWindowTickCount = int(2 * time.Second / tickInterval)
	longWindowTickCount  = int(5 * time.Second / tickInterval)
	// gatherTimeout bounds the time from the first cell to the first release.
	gatherTimeout = 10 * time.Second
	// releaseInterval is the least time between releases. A recovery normally ends before the second.
	releaseInterval = 4 * time.Second
)

// cellPool holds one relay's verified uploads for one block and releases them
// in an order that is independent of their arrival. It is not safe for
// concurrent use.
type cellPool struct {
	id       uint64
	cellSize int
	// minReleaseCount is the fewest cells released together. A smaller
	// remainder is never released: it could be linked to a late joiner.
	minReleaseCount int
	// decodableCount is this relay's share of the uploads that rebuild a block: 0.6 per cell of the square.
	decodableCount int
	// gatheredCounts holds the number of cells at each tick from the first cell to the first release.
	gatheredCounts []int
	// holdTickCount is the number of ticks until another release is allowed.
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
		decodableCount:  geometry.Width() * geometry.Width() * 3 / (5 * relayCount),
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

// isGathering reports whether the pool has cells, and its first release waits for more.
func (p *cellPool) isGathering() bool {
	tickCount, cellCount := len(p.gatheredCounts), len(p.pending)
	if cellCount == 0 || len(p.batches) > 0 || tickCount >= int(gatherTimeout/tickInterval) {
		return false
	}
	windowTickCount := longWindowTickCount
	if cellCount >= p.decodableCount {
		windowTickCount = shortWindowTickCount
	}
	return tickCount < windowTickCount || (cellCount-p.gatheredCounts[tickCount-windowTickCount])*subsidedRatio > cellCount
}

// releasePending turns the pending cells into sorted batches if a release is due. It runs once per tickInterval.
func (p *cellPool) releasePending() {
	if p.isGathering() {
		p.gatheredCounts = append(p.gatheredCounts, len(p.pending))
		return
	}
	if p.holdTickCount--; p.holdTickCount > 0 || len(p.pending) < p.minReleaseCount {
		return
	}
	p.holdTickCount = int(releaseInterval / tickInterval)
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
