// Package rangeproof creates and verifies the Merkle proofs of byte ranges of a block, without I/O.
// docs/formats/retrieval.md specifies proven cells, and docs/formats/settlement.md the range proof that carries them.
package rangeproof

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// Cells is the half-open range [Start, End) of the K x K data cells in
// row-major order, which is the order of the block's bytes.
type Cells struct{ Start, End int }

// Split yields the index of each aligned group of groupSize cells that the
// range touches, with the part of the range inside that group.
func (c Cells) Split(groupSize int) iter.Seq2[int, Cells] {
	return func(yield func(int, Cells) bool) {
		for group := c.Start / groupSize; group*groupSize < c.End; group++ {
			if !yield(group, Cells{max(c.Start, group*groupSize), min(c.End, (group+1)*groupSize)}) {
				return
			}
		}
	}
}

// ErrEmpty is the error of a range without bytes.
var ErrEmpty = errors.New("range has length 0")

// FindCells returns the cells that cover a byte range.
func FindCells(g square.Geometry, offset, length int) (Cells, error) {
	if offset < 0 || length < 0 || length > g.BlockLength-offset {
		return Cells{}, fmt.Errorf("range with offset %d and length %d is outside the block of %d bytes", offset, length, g.BlockLength)
	}
	if length == 0 {
		return Cells{}, ErrEmpty
	}
	return Cells{offset / g.CellSize, (offset+length-1)/g.CellSize + 1}, nil
}

// CountCellsPerShard counts only data cells.
func CountCellsPerShard(g square.Geometry) int { return g.RowsPerShard() * g.K }

// getTreeDepth returns the number of levels from a cell up to the RowRoot.
func getTreeDepth(g square.Geometry) int { return 2 * bits.TrailingZeros(uint(g.Width())) }

// GetMaxSize returns an upper bound on the length of the proven cells.
func GetMaxSize(g square.Geometry, cells Cells) int {
	cellCount := cells.End - cells.Start
	return cellCount*g.CellSize + (cellCount/g.K+2)*2*getTreeDepth(g)*len(square.Hash{})
}

// AppendCells appends, for each row that cells touches, the cells in that row and their Merkle range proof.
// It takes a range within one shard, and the left halves of those rows.
func AppendCells(dst []byte, g square.Geometry, roots *square.RootList, cells Cells, halfRows []byte) (_ []byte, err error) {
	firstRow, shardIndex := cells.Start/g.K, cells.Start/CountCellsPerShard(g)
	prover := rowProver{g, roots, shardIndex, roots.ShardRoots().ComputeShardPath(shardIndex)}
	dst = slices.Grow(dst, GetMaxSize(g, cells))
	for row, segment := range cells.Split(g.K) {
		halfRow := halfRows[(row-firstRow)*g.HalfRowSize():][:g.HalfRowSize()]
		if dst, err = prover.appendSegment(dst, halfRow, row, segment.Start%g.K, (segment.End-1)%g.K); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// rowProver proves segments of the rows of one shard.
type rowProver struct {
	geometry   square.Geometry
	roots      *square.RootList
	shardIndex int
	shardPath  [5]square.Hash
}

// appendSegment appends the cells [firstColumn, lastColumn] and, for each tree
// level, the left sibling of the first and the right sibling of the last node
// if that sibling is outside the range.
func (p rowProver) appendSegment(dst, halfRow []byte, row, firstColumn, lastColumn int) ([]byte, error) {
	g := p.geometry
	sampler := square.NewRowSampler(g)
	defer sampler.Release()
	if err := sampler.LoadRow(p.roots, row, halfRow); err != nil {
		return nil, err
	}
	var paths [2][]square.Hash
	for i, column := range [2]int{firstColumn, lastColumn} {
		cellIndex := row%g.RowsPerShard()*g.Width() + column
		paths[i] = square.NewProvenCell(g, p.shardIndex, cellIndex, sampler.AppendSample(nil, column), p.shardPath).Proof
	}
	dst = append(dst, halfRow[firstColumn*g.CellSize:(lastColumn+1)*g.CellSize]...)
	first, last := row*g.Width()+firstColumn, row*g.Width()+lastColumn
	for level := range getTreeDepth(g) {
		if first>>level&1 == 1 {
			dst = append(dst, paths[0][level][:]...)
		}
		if last>>level&1 == 0 {
			dst = append(dst, paths[1][level][:]...)
		}
	}
	return dst, nil
}

// VerifyRange checks the proven cells of a byte range and returns the range's bytes.
func VerifyRange(commitment square.Commitment, offset, length int, proven []byte) ([]byte, error) {
	g := commitment.Geometry()
	cells, err := FindCells(g, offset, length)
	if err != nil {
		return nil, err
	}
	data, err := VerifyCells(commitment, cells, proven)
	if err != nil {
		return nil, err
	}
	return data[offset%g.CellSize:][:length:length], nil
}

// VerifyCells checks consecutive results of AppendCells against the commitment and the
// requested range, and returns the cells' bytes.
func VerifyCells(commitment square.Commitment, cells Cells, reply []byte) ([]byte, error) {
	verified := make([]byte, 0, (cells.End-cells.Start)*commitment.Geometry().CellSize)
	if err := visitCells(commitment, cells, reply, func(data []byte) { verified = append(verified, data...) }); err != nil {
		return nil, err
	}
	return verified, nil
}

// CheckCells is VerifyCells without the copy of the cells' bytes.
func CheckCells(commitment square.Commitment, cells Cells, reply []byte) error {
	return visitCells(commitment, cells, reply, func([]byte) {})
}

// visitCells passes the verified cells of each row to visit.
func visitCells(commitment square.Commitment, cells Cells, reply []byte, visit func([]byte)) error {
	g := commitment.Geometry()
	reader := wire.NewReader(reply)
	for row, segment := range cells.Split(g.K) {
		data := reader.ReadBytes((segment.End - segment.Start) * g.CellSize)
		if reader.Err() != nil {
			break
		}
		if computeSegmentRoot(g, row*g.Width()+segment.Start%g.K, data, reader) != commitment.RowRoot {
			return fmt.Errorf("range proof of row %d does not match the header's row root", row)
		}
		visit(data)
	}
	return reader.Finish()
}

// computeSegmentRoot hashes data, consecutive cells from leaf index first, up
// to the root, and reads the siblings from proof.
func computeSegmentRoot(g square.Geometry, first int, data []byte, proof *wire.Reader) square.Hash {
	nodes := make([]square.Hash, len(data)/g.CellSize, len(data)/g.CellSize+2)
	treehash.HashLeaves(nodes, data, g.CellSize)
	for level := range getTreeDepth(g) {
		if first>>level&1 == 1 {
			nodes = slices.Insert(nodes, 0, proof.ReadHash())
		}
		if len(nodes)%2 == 1 {
			nodes = append(nodes, proof.ReadHash())
		}
		treehash.HashLevel(nodes[:len(nodes)/2], nodes)
		nodes = nodes[:len(nodes)/2]
	}
	return nodes[0]
}

// RowLayout divides one row's part of the proven cells of a byte range. The DataLength bytes that belong to the
// range follow PrefixLength bytes of its first cell, and precede SuffixLength bytes of its last cell and of hashes.
type RowLayout struct {
	Cells                                  Cells
	PrefixLength, DataLength, SuffixLength int
}

// SplitRows yields the layout of each row that a valid range touches, in order.
func SplitRows(g square.Geometry, offset, length int) iter.Seq[RowLayout] {
	cells, _ := FindCells(g, offset, length)
	return func(yield func(RowLayout) bool) {
		for row, segment := range cells.Split(g.K) {
			start, end := segment.Start*g.CellSize, segment.End*g.CellSize
			dataStart, dataEnd := max(start, offset), min(end, offset+length)
			first, last, hashCount := row*g.Width()+segment.Start%g.K, row*g.Width()+(segment.End-1)%g.K, 0
			for level := range getTreeDepth(g) {
				hashCount += first>>level&1 + 1 - last>>level&1
			}
			if !yield(RowLayout{segment, dataStart - start, dataEnd - dataStart, end - dataEnd + hashCount*len(square.Hash{})}) {
				return
			}
		}
	}
}

// ProveWithRoots returns the proven cells of a byte range of a verified block that has the given root list. It encodes only the rows of the range.
func ProveWithRoots(g square.Geometry, roots *square.RootList, block []byte, offset, length int) (proven []byte, err error) {
	cells, err := FindCells(g, offset, length)
	if err != nil {
		return nil, err
	}
	proven = make([]byte, 0, GetMaxSize(g, cells))
	for _, part := range cells.Split(CountCellsPerShard(g)) {
		start, end := part.Start/g.K*g.HalfRowSize(), ((part.End-1)/g.K+1)*g.HalfRowSize()
		halfRows := block[start:min(end, len(block)):min(end, len(block))]
		if proven, err = AppendCells(proven, g, roots, part, append(halfRows, make([]byte, end-start-len(halfRows))...)); err != nil {
			return nil, err
		}
	}
	return proven, nil
}
