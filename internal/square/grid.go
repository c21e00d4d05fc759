package square

import (
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/square/erasure"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// row is a view of one extended row and its tree.
type row struct {
	left, right []byte
	tree
}

// hashCells computes the tree from both halves.
func (r row) hashCells(g Geometry) {
	treehash.HashLeaves(r.leaves[:g.K], r.left, g.CellSize)
	treehash.HashLeaves(r.leaves[g.K:], r.right, g.CellSize)
	r.hashInterior()
}

// extendLeft computes the right half and the tree from the left half.
func (r row) extendLeft(g Geometry) {
	erasure.Encode(g.K, r.right, r.left)
	r.hashCells(g)
}

func (r row) getCell(g Geometry, column int) []byte {
	if column < g.K {
		return g.getCell(r.left, column)
	}
	return g.getCell(r.right, column-g.K)
}

// newScratchRow returns a row with the given left half. Its other parts are
// uninitialized and valid until the caller releases the scratch buffer.
func newScratchRow(g Geometry, left []byte) (row, *bufferpool.Buffer) {
	scratch := bufferpool.GetExact(g.HalfRowSize() + 2*g.Width()*hashSize)
	right, hashes := scratch.Bytes[:g.HalfRowSize()], treehash.AsHashes(scratch.Bytes[g.HalfRowSize():])
	return row{left: left, right: right, tree: tree{leaves: hashes[:g.Width()], interior: hashes[g.Width():]}}, scratch
}

// computeRowRoot returns the root of the row whose left half is left. It
// stores the leaf hashes in leaves, unless leaves is nil.
func computeRowRoot(g Geometry, left []byte, leaves []Hash) Hash {
	r, scratch := newScratchRow(g, left)
	defer scratch.Release()
	if leaves != nil {
		r.leaves = leaves
	}
	r.extendLeft(g)
	return r.root()
}

// plane holds one half-row and Width hashes per row, in three recyclable buffers.
type plane struct {
	upper, lower []byte // The half-rows below row K, and the others.
	hashes       []Hash
}

func allocatePlane(g Geometry) plane {
	return plane{
		upper:  bufferpool.Allocate(g.QuadrantSize()),
		lower:  bufferpool.Allocate(g.QuadrantSize()),
		hashes: treehash.AsHashes(bufferpool.Allocate(g.Width() * g.Width() * hashSize)),
	}
}

// getHalfRows returns rowCount half-rows, which must be on one side of row K.
func (p *plane) getHalfRows(g Geometry, firstRow, rowCount int) []byte {
	quadrant, size := p.upper, rowCount*g.HalfRowSize()
	if firstRow >= g.K {
		quadrant, firstRow = p.lower, firstRow-g.K
	}
	return quadrant[firstRow*g.HalfRowSize():][:size:size]
}

func (p *plane) recycle() {
	bufferpool.Recycle(p.upper)
	bufferpool.Recycle(p.lower)
	bufferpool.Recycle(treehash.AsBytes(p.hashes))
	*p = plane{}
}

// grid is the memory of a square, shared by a Decoder and the Squares that it
// returns. Verification needs only the base plane, so a node that serves no
// samples never allocates the expansion.
type grid struct {
	Geometry
	referenceCount  atomic.Int32
	base            plane // Left halves and leaf hashes.
	lacksLeafHashes bool  // getRow computes them.
	keepsRows       bool  // hashRow fills the expansion.

	expansionOnce sync.Once
	expansion     plane       // Right halves and the interior nodes of row trees.
	rowOnce       []sync.Once // Guards each row's part of expansion.
}

func newGrid(g Geometry) *grid {
	cells := &grid{Geometry: g, base: allocatePlane(g), rowOnce: make([]sync.Once, g.Width())}
	cells.referenceCount.Store(1)
	return cells
}

func (g *grid) release() {
	if g.referenceCount.Add(-1) == 0 {
		g.expansion.recycle()
		g.base.recycle()
	}
}

func (g *grid) getLeft(rowIndex int) []byte {
	return g.base.getHalfRows(g.Geometry, rowIndex, 1)
}

func (g *grid) getLeaves(rowIndex int) []Hash { return getChunk(g.base.hashes, rowIndex, g.Width()) }

func (g *grid) copyColumnLeaves(leaves []Hash, column int) {
	for rowIndex := range leaves {
		leaves[rowIndex] = g.getLeaves(rowIndex)[column]
	}
}

func (g *grid) viewRow(rowIndex int) row {
	return row{
		left:  g.getLeft(rowIndex),
		right: g.expansion.getHalfRows(g.Geometry, rowIndex, 1),
		tree:  tree{leaves: g.getLeaves(rowIndex), interior: getChunk(g.expansion.hashes, rowIndex, g.Width())},
	}
}

// initializeRow returns a full row, after calling initialize on its first use.
func (g *grid) initializeRow(rowIndex int, initialize func(row, Geometry)) row {
	g.rowOnce[rowIndex].Do(func() {
		g.expansionOnce.Do(func() { g.expansion = allocatePlane(g.Geometry) })
		initialize(g.viewRow(rowIndex), g.Geometry)
	})
	return g.viewRow(rowIndex)
}

// getRow returns a full row. Its left half and any leaf hashes must be final.
func (g *grid) getRow(rowIndex int) row {
	if g.keepsRows {
		return g.viewRow(rowIndex)
	}
	if g.lacksLeafHashes {
		return g.initializeRow(rowIndex, row.extendLeft)
	}
	return g.initializeRow(rowIndex, func(r row, g Geometry) {
		erasure.Encode(g.K, r.right, r.left)
		r.hashInterior()
	})
}

// repairLeftHalves computes the left half of each row that is not present.
// It stops and returns false if the present rows disagree on a column.
func (g *grid) repairLeftHalves(present []bool) (consistent bool) {
	pattern := erasure.NewPattern(present)
	stride, stripSize := g.HalfRowSize(), pattern.StripSize()
	var mismatch atomic.Bool
	parallel.RunTasks(stride/stripSize, func(stripIndex int) {
		offset := stripIndex * stripSize
		if !mismatch.Load() && !pattern.Repair(erasure.Codeword{Data: g.base.upper[offset:], Parity: g.base.lower[offset:], K: g.K, Stride: stride, Size: stripSize}) {
			mismatch.Store(true)
		}
	})
	return !mismatch.Load()
}

// computeRoots returns the root list. hashRow returns the root of a row and
// ensures that its leaf hashes are stored. Each shard's part of the column
// trees is hashed right after its rows, while the leaf hashes are in cache.
func (g *grid) computeRoots(hashRow func(rowIndex int) Hash) *RootList {
	width := g.Width()
	roots := &RootList{Rows: make([]Hash, width), Columns: make([]Hash, width)}
	scratch := bufferpool.GetExact(ShardCount * width * hashSize)
	defer scratch.Release()
	shardNodes := treehash.AsHashes(scratch.Bytes)
	parallel.RunTasks(ShardCount, func(shardIndex int) {
		for offset := range g.RowsPerShard() {
			rowIndex := shardIndex*g.RowsPerShard() + offset
			roots.Rows[rowIndex] = hashRow(rowIndex)
		}
		g.hashColumns(getChunk(shardNodes, shardIndex, width), getChunk(g.base.hashes, shardIndex, g.CellsPerShard()))
	})
	g.hashColumns(roots.Columns, shardNodes)
	return roots
}

// hashColumns sets roots[c] to the root over column c of the row-major matrix.
func (g Geometry) hashColumns(roots, matrix []Hash) {
	scratch := bufferpool.GetExact(g.lineDepth() * g.Width() * hashSize)
	defer scratch.Release()
	reduceColumns(roots, matrix, treehash.AsHashes(scratch.Bytes))
}

// hashRow stores the leaf hashes of the extension of a row's left half, and
// returns the row's root.
func (g *grid) hashRow(rowIndex int) Hash {
	if g.keepsRows {
		r := g.viewRow(rowIndex)
		r.extendLeft(g.Geometry)
		return r.root()
	}
	return computeRowRoot(g.Geometry, g.getLeft(rowIndex), g.getLeaves(rowIndex))
}
