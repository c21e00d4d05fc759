package recovery

import (
	"bytes"
	"math"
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
	// The period is at least 1/windowDivisor of the time since the first cell, because slow arrivals have longer gaps.
	windowDivisor = 4
	// gatherTimeout bounds the time from the first cell to the first release. The producer can upload
	// valid cells without end, so the bound must leave time for the call and for decoding within P1's 30 s.
	gatherTimeout = 18 * time.Second
	// releaseInterval is the least time between releases. A recovery normally ends before the second.
	releaseInterval  = 4 * time.Second
	releaseTickCount = int(releaseInterval / tickInterval)
	// stragglerTickCount is how long a mixer that has the cells of two thirds of the exits waits for another exit.
	stragglerTickCount = int(time.Second / tickInterval)
	// After rescatterTickCount, an exit scatters its first cells to other relays, because faulty relays may have dropped some.
	rescatterTickCount = 2 * releaseTickCount
	// In rosters of these sizes, exits also scatter the first cells of the only called block. Smaller rosters
	// exceed P5's bound on pairs anyway, and in larger ones too few pairs of cells share an exit to approach it.
	minScatterRelayCount, maxScatterRelayCount = 14, 31
)

// cellSource is the way in which a cell reached a relay.
type cellSource uint8

const (
	sourceUpload      cellSource = iota // an upload for the only called block
	sourceBatchUpload                   // an upload while several blocks are called
	sourceScatter                       // another exit
)

// cellBuffer deduplicates verified cells and holds them until they are taken.
type cellBuffer struct {
	received cellSet
	pending  []pendingCell
	// arrivalCount is the number of distinct cells since the last takeSorted, whether or not they are pending.
	arrivalCount int
	// keptCount is the number of cells that are pending or were taken. From maxKeptCount on, a new cell can only replace a pending one.
	keptCount, maxKeptCount int
}

type pendingCell struct {
	index   int // row-major
	encoded []byte
}

func newCellBuffer(geometry square.Geometry) cellBuffer {
	return cellBuffer{received: newCellSet(geometry), maxKeptCount: math.MaxInt}
}

// addCell copies the encoding of a verified cell and reports whether the cell was new. A full buffer holds a
// uniform sample of its arrivals: if it kept the earliest, their entries could name the uploaders.
func (b *cellBuffer) addCell(cell square.ProvenCell, encoded []byte) bool {
	if !b.received.addCell(cell) {
		return false
	}
	if b.arrivalCount++; b.keptCount < b.maxKeptCount {
		b.keptCount++
		b.pending = append(b.pending, pendingCell{b.received.getIndex(cell), bytes.Clone(encoded)})
	} else if position := rand.IntN(b.arrivalCount); position < len(b.pending) {
		b.pending[position] = pendingCell{b.received.getIndex(cell), bytes.Clone(encoded)}
	}
	return true
}

// takeSorted returns the pending cells in row-major order, which is independent of their arrival.
func (b *cellBuffer) takeSorted() [][]byte {
	slices.SortFunc(b.pending, func(left, right pendingCell) int { return left.index - right.index })
	cells := make([][]byte, len(b.pending))
	for position, cell := range b.pending {
		cells[position] = cell.encoded
	}
	b.pending, b.arrivalCount = nil, 0
	return cells
}

// joinCells concatenates cells of equal size into batches of at most maxBatchSize bytes.
func joinCells(cells [][]byte) (batches [][]byte) {
	if len(cells) > 0 {
		for batch := range slices.Chunk(cells, maxBatchSize/len(cells[0])) {
			batches = append(batches, slices.Concat(batch...))
		}
	}
	return batches
}

// exitHold holds the cells that light nodes uploaded to this exit until their arrivals subside.
type exitHold struct {
	cellBuffer
	// minReleaseCount is the fewest cells released together. A smaller
	// remainder is never released: it could be linked to a late joiner.
	minReleaseCount int
	// decodableCount is this relay's share of the uploads that rebuild a block: 0.6 per cell of the square.
	decodableCount int
	// gatheredCounts holds the number of cells, less the relay's backlog of uploads, at each tick from the first cell
	// to the first release. A backlog thus counts as arrivals, and a relay does not mistake its own lateness for their end.
	gatheredCounts []int
	// holdTickCount is the number of ticks until another release is allowed.
	holdTickCount int
	// hasGathered is set by the first release, or once most other exits have made theirs.
	hasGathered bool
}

// isGathering reports whether the exit has cells, and its first release waits for more.
func (h *exitHold) isGathering() bool {
	tickCount, cellCount := len(h.gatheredCounts), h.arrivalCount
	if cellCount == 0 || h.hasGathered || tickCount >= int(gatherTimeout/tickInterval) {
		return false
	}
	windowTickCount := longWindowTickCount
	if cellCount >= h.decodableCount {
		windowTickCount = shortWindowTickCount
	}
	windowTickCount = max(windowTickCount, tickCount/windowDivisor)
	return tickCount < windowTickCount || (cellCount-slices.Min(h.gatheredCounts[tickCount-windowTickCount:]))*subsidedRatio > cellCount
}

// takeDue runs once per tickInterval, and returns the cells that may leave the exit now.
func (h *exitHold) takeDue(backlogCount int) [][]byte {
	if h.isGathering() {
		h.gatheredCounts = append(h.gatheredCounts, h.arrivalCount-backlogCount)
		return nil
	}
	if h.holdTickCount--; h.holdTickCount > 0 || len(h.pending) < h.minReleaseCount {
		return nil
	}
	h.holdTickCount, h.hasGathered = releaseTickCount, true
	return h.takeSorted()
}

// cellPool holds one relay's verified cells of one block. It is not safe for concurrent use.
type cellPool struct {
	id       uint64
	cellSize int
	hold     exitHold
	mixer    mixer
	// mustScatter is set by the first cell from sourceBatchUpload.
	mustScatter bool
	// shouldScatterOnce is set until the exit has scattered the first cells of the only called block.
	shouldScatterOnce bool
	// firstScattered holds the first scattered cells for rescatterTickCount, which scatterTickCount counts.
	firstScattered   [][]byte
	scatterTickCount int
	batches          [][]byte // released to storage nodes, and immutable
}

func newCellPool(geometry square.Geometry, relayCount int) *cellPool {
	cellCount := geometry.Width() * geometry.Width()
	return &cellPool{
		id:       rand.Uint64(),
		cellSize: geometry.ProvenCellSize(),
		hold: exitHold{
			cellBuffer: newCellBuffer(geometry),
			// All relays together hold back at most 1/32 of the square, except that a
			// release always exceeds the 7 cells of one light node.
			minReleaseCount: min(max(cellCount/(32*relayCount), 8), 128),
			decodableCount:  cellCount * 3 / (5 * relayCount),
		},
		mixer:             mixer{cellBuffer: newCellBuffer(geometry), senders: make(map[int]struct{})},
		shouldScatterOnce: relayCount >= minScatterRelayCount && relayCount <= maxScatterRelayCount,
	}
}

// countBytes bounds the size of all pending and released cells.
func (p *cellPool) countBytes() int {
	return (p.hold.keptCount + p.mixer.keptCount) * p.cellSize
}

// addCell copies the encoding of a verified cell and reports whether the cell was new.
func (p *cellPool) addCell(cell square.ProvenCell, encoded []byte, source cellSource) bool {
	if source == sourceScatter {
		return p.mixer.addCell(cell, encoded)
	}
	p.mustScatter = p.mustScatter || source == sourceBatchUpload
	return p.hold.addCell(cell, encoded)
}

// isGathering reports whether the pool has cells, and its first release waits for more.
func (p *cellPool) isGathering() bool {
	return len(p.batches) == 0 && (p.hold.isGathering() || len(p.mixer.pending) > 0)
}

// advance runs once per tickInterval while relayCount relays are connected and backlogCount uploads await decryption.
// It releases the cells that are due, and returns those that the caller must scatter.
func (p *cellPool) advance(relayCount, backlogCount int) (scattered []scatterBatch) {
	// Exits must scatter at nearly the same time, or the mixers' releases would tell their cells apart.
	p.hold.hasGathered = p.hold.hasGathered || 2*len(p.mixer.senders) > relayCount
	if !p.hold.isGathering() {
		p.batches = append(p.batches, joinCells(p.mixer.takeDue(relayCount))...)
	}
	if !p.mustScatter {
		return p.advanceSingleBlock(backlogCount)
	}
	due := p.hold.takeDue(backlogCount)
	if p.scatterTickCount == 0 && p.firstScattered == nil {
		p.firstScattered = due
	} else if p.scatterTickCount++; p.scatterTickCount == rescatterTickCount {
		scattered, p.firstScattered = append(scattered, scatterBatch{cells: p.firstScattered, attempt: 1}), nil
	}
	if len(due) > 0 {
		scattered = append(scattered, scatterBatch{cells: due})
	}
	return scattered
}

// advanceSingleBlock is the exit's part of advance while only one block is called. Scattering the first cells keeps
// storage nodes from rebuilding the block from the few earliest exits, and from seeing which cells share an exit.
// Faulty relays may drop those cells, so they stay pending, and the exit releases them itself if the call stays open.
func (p *cellPool) advanceSingleBlock(backlogCount int) (scattered []scatterBatch) {
	held := p.hold.cellBuffer
	if due := p.hold.takeDue(backlogCount); p.shouldScatterOnce && len(due) > 0 {
		p.shouldScatterOnce, p.hold.cellBuffer, p.hold.holdTickCount = false, held, rescatterTickCount
		scattered = []scatterBatch{{cells: due}}
	} else {
		p.batches = append(p.batches, joinCells(due)...)
	}
	if p.mixer.hasReleased {
		p.hold.holdTickCount = min(p.hold.holdTickCount, releaseTickCount)
	}
	return scattered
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
