package square

import (
	"cmp"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

// RowSampler computes samples from the left halves of rows. It keeps the last
// row extended and hashed, so samples in order of their rows cost each row once.
type RowSampler struct {
	geometry  Geometry
	scratch   *bufferpool.Buffer
	halfRow   *bufferpool.Buffer
	row       row
	rowIndex  int // -1 if no row is loaded.
	shardTree tree
}

// NewRowSampler returns a sampler without a row. The caller must call Release.
func NewRowSampler(g Geometry) *RowSampler {
	s := &RowSampler{geometry: g, halfRow: bufferpool.GetExact(g.HalfRowSize()), rowIndex: -1}
	s.row, s.scratch = newScratchRow(g, s.halfRow.Bytes)
	return s
}

// Release recycles the sampler's buffers.
func (s *RowSampler) Release() {
	s.scratch.Release()
	s.halfRow.Release()
}

// HasRow reports whether rowIndex is the loaded row.
func (s *RowSampler) HasRow(rowIndex int) bool { return s.rowIndex == rowIndex }

// LoadRow copies and extends halfRow, the left half of row rowIndex, and checks it against its root in roots.
func (s *RowSampler) LoadRow(roots *RootList, rowIndex int, halfRow []byte) error {
	g := s.geometry
	if err := cmp.Or(roots.checkShape(g), checkIndex("rowIndex", rowIndex, g.Width()), checkLength("half-row", len(halfRow), g.HalfRowSize())); err != nil {
		return err
	}
	s.rowIndex = -1
	copy(s.row.left, halfRow)
	if s.row.extendLeft(g); s.row.root() != roots.Rows[rowIndex] {
		return newRowMismatchError(rowIndex)
	}
	s.rowIndex, s.shardTree = rowIndex, buildTree(getChunk(roots.Rows, rowIndex/g.RowsPerShard(), g.RowsPerShard()))
	return nil
}

// AppendSample appends the sample of the loaded row's cell in column.
func (s *RowSampler) AppendSample(dst []byte, column int) []byte {
	return appendSample(dst, s.geometry, s.row, column, s.shardTree, s.rowIndex%s.geometry.RowsPerShard())
}

// ComputeParityRows returns the left halves of rows K and above of a block, in a buffer that the caller may recycle.
func ComputeParityRows(g Geometry, block []byte) []byte {
	cells := extendColumns(g, block)
	parity := cells.base.lower
	cells.base.lower = nil
	cells.release()
	return parity
}
