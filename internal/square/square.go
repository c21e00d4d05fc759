package square

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/square/erasure"
)

// Square is an extended block with its Merkle trees. Concurrent reads are
// safe. Its methods panic on an index out of range.
type Square struct {
	geometry   Geometry
	commitment Commitment
	roots      *RootList
	rowRoots   tree
	grid       atomic.Pointer[grid] // nil after Release.
}

// newSquare takes over one reference to cells.
func newSquare(cells *grid, roots *RootList) *Square {
	s := &Square{
		geometry:   cells.Geometry,
		commitment: roots.ComputeCommitment(cells.Geometry),
		roots:      roots,
		rowRoots:   buildTree(roots.Rows),
	}
	s.grid.Store(cells)
	return s
}

// Extend copies a new block, extends it, and computes the proofs of all cells.
// For the block of a header, use Commitment.Extend.
func Extend(block []byte) (*Square, error) {
	g, err := NewGeometry(len(block))
	if err != nil {
		return nil, err
	}
	return ExtendWithGeometry(g, block)
}

// ExtendVersion1 is Extend for a block that has the hash of a header of version 1.
func ExtendVersion1(block []byte) (*Square, error) {
	g, err := selectGeometry(len(block), true)
	if err != nil {
		return nil, err
	}
	return ExtendWithGeometry(g, block)
}

// ExtendWithGeometry is Extend with a chosen geometry, for comparing
// geometries. The network accepts only that of Commitment.Geometry.
func ExtendWithGeometry(g Geometry, block []byte) (*Square, error) {
	if err := cmp.Or(g.validate(), checkLength("block", len(block), g.BlockLength)); err != nil {
		return nil, err
	}
	cells := extendColumns(g, block)
	return newSquare(cells, cells.computeRoots(func(rowIndex int) Hash {
		return cells.initializeRow(rowIndex, row.extendLeft).root()
	})), nil
}

// Restore returns the square of a block that was verified against roots. It
// costs a fraction of Extend, because it extends and hashes a row on first use.
func Restore(g Geometry, block []byte, roots *RootList) (*Square, error) {
	if err := cmp.Or(roots.checkShape(g), checkLength("block", len(block), g.BlockLength)); err != nil {
		return nil, err
	}
	cells := extendColumns(g, block)
	cells.lacksLeafHashes = true
	return newSquare(cells, roots), nil
}

// extendColumns returns a grid with the left half of every row.
func extendColumns(g Geometry, block []byte) *grid {
	cells := newGrid(g)
	parallel.RunTasks(RequiredShardCount, func(shardIndex int) {
		shard := getChunk(cells.base.upper, shardIndex, g.ShardSize())
		copied := copy(shard, block[min(shardIndex*g.ShardSize(), len(block)):])
		clear(shard[copied:])
	})
	present := make([]bool, g.Width())
	for rowIndex := range g.K {
		present[rowIndex] = true
	}
	cells.repairLeftHalves(present)
	return cells
}

// ExtendCells returns the cells of the extended square of block, row-major.
func ExtendCells(block []byte) (Geometry, []byte, error) {
	g, err := NewGeometry(len(block))
	if err != nil {
		return Geometry{}, nil, err
	}
	leftHalves := extendColumns(g, block)
	defer leftHalves.release()
	cells := bufferpool.Allocate(2 * g.Width() * g.HalfRowSize())
	for rowIndex := range g.Width() {
		fullRow := getChunk(cells, rowIndex, 2*g.HalfRowSize())
		copy(fullRow, leftHalves.getLeft(rowIndex))
		erasure.Encode(g.K, fullRow[g.HalfRowSize():], fullRow[:g.HalfRowSize()])
	}
	return g, cells, nil
}

// CommitCells copies and commits to Width x Width row-major cells, which need
// not be a valid encoding. It panics if cells has another length.
func CommitCells(g Geometry, cells []byte) *Square {
	if err := cmp.Or(g.validate(), checkLength("cells", len(cells), 2*g.Width()*g.HalfRowSize())); err != nil {
		panic(err)
	}
	committed := newGrid(g)
	return newSquare(committed, committed.computeRoots(func(rowIndex int) Hash {
		return committed.initializeRow(rowIndex, func(r row, g Geometry) {
			copy(r.left, getChunk(cells, 2*rowIndex, g.HalfRowSize()))
			copy(r.right, getChunk(cells, 2*rowIndex+1, g.HalfRowSize()))
			r.hashCells(g)
		}).root()
	}))
}

// Commitment returns the commitment to s.
func (s *Square) Commitment() Commitment { return s.commitment }

// Geometry returns the geometry of s.
func (s *Square) Geometry() Geometry { return s.geometry }

// RootList returns the row and column roots. The caller must not modify them.
// They stay valid after Release.
func (s *Square) RootList() *RootList { return s.roots }

// Block returns the original block. It aliases s: it is read-only, and valid until Release.
func (s *Square) Block() []byte { return s.getGrid().base.upper[:s.geometry.BlockLength] }

// AppendBlock appends the original block to dst.
func (s *Square) AppendBlock(dst []byte) []byte { return append(dst, s.Block()...) }

// Shard returns the left halves of the rows of a shard. It aliases s: it is read-only, and valid until Release.
func (s *Square) Shard(shardIndex int) []byte {
	assertIndex("shardIndex", shardIndex, ShardCount)
	g := s.geometry
	return s.getGrid().base.getHalfRows(g, shardIndex*g.RowsPerShard(), g.RowsPerShard())
}

// AppendShard appends the left halves of the rows of a shard to dst.
func (s *Square) AppendShard(dst []byte, shardIndex int) []byte {
	return append(dst, s.Shard(shardIndex)...)
}

// HalfRow returns the left half of a row with its proof. Data aliases s: it is
// read-only, and valid until Release.
func (s *Square) HalfRow(rowIndex int) HalfRow {
	assertIndex("rowIndex", rowIndex, s.geometry.Width())
	return HalfRow{Row: rowIndex, Data: s.getGrid().getLeft(rowIndex), Proof: s.rowRoots.getPath(rowIndex)}
}

// AppendSample appends the sample of a cell to dst. cellIndex is row-major
// within the shard. In a square from a Decoder, the first sample of each row
// recomputes that row's right half and interior nodes, unless Decoder.KeepFullRows was called.
func (s *Square) AppendSample(dst []byte, shardIndex, cellIndex int) []byte {
	g := s.geometry
	assertIndex("shardIndex", shardIndex, ShardCount)
	assertIndex("cellIndex", cellIndex, g.CellsPerShard())
	rowIndex, column := g.LocateCell(shardIndex, cellIndex)
	return appendSample(dst, g, s.getGrid().getRow(rowIndex), column, s.rowRoots, rowIndex)
}

// ProveCell returns a copy of a cell with its path to RowRoot.
func (s *Square) ProveCell(rowIndex, column int) ProvenCell {
	assertIndex("rowIndex", rowIndex, s.geometry.Width())
	assertIndex("column", column, s.geometry.Width())
	r := s.getGrid().getRow(rowIndex)
	return ProvenCell{
		Row:    rowIndex,
		Column: column,
		Data:   slices.Clone(r.getCell(s.geometry, column)),
		Proof:  slices.Concat(r.getPath(column), s.rowRoots.getPath(rowIndex)),
	}
}

// Release recycles the buffers of s. It is optional and idempotent, and must
// not run during a read. Only Commitment, Geometry and RootList work after it.
func (s *Square) Release() {
	if cells := s.grid.Swap(nil); cells != nil {
		cells.release()
	}
}

// ExtractBlock releases s and returns the original block, which the caller owns
// and may pass to bufferpool.Recycle. It copies only if a Decoder or another Square
// shares the memory of s.
func (s *Square) ExtractBlock() []byte {
	defer s.Release()
	cells, block := s.getGrid(), s.Block()
	if cells.referenceCount.Load() > 1 {
		return slices.Clone(block)
	}
	cells.base.upper = nil
	return block
}

func (s *Square) getGrid() *grid {
	cells := s.grid.Load()
	if cells == nil {
		panic("square used after Release")
	}
	return cells
}
