package retrieval

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// cellRange is the half-open range [start, end) of the K x K data cells in
// row-major order, which is the order of the block's bytes.
type cellRange struct{ start, end int }

// split yields the index of each aligned group of groupSize cells that the
// range touches, with the part of the range inside that group.
func (c cellRange) split(groupSize int) iter.Seq2[int, cellRange] {
	return func(yield func(int, cellRange) bool) {
		for group := c.start / groupSize; group*groupSize < c.end; group++ {
			if !yield(group, cellRange{max(c.start, group*groupSize), min(c.end, (group+1)*groupSize)}) {
				return
			}
		}
	}
}

var errEmptyRange = errors.New("range has length 0")

func findCoveringCells(g square.Geometry, offset, length int) (cellRange, error) {
	if offset < 0 || length < 0 || length > g.BlockLength-offset {
		return cellRange{}, fmt.Errorf("range with offset %d and length %d is outside the block of %d bytes", offset, length, g.BlockLength)
	}
	if length == 0 {
		return cellRange{}, errEmptyRange
	}
	return cellRange{offset / g.CellSize, (offset+length-1)/g.CellSize + 1}, nil
}

func countDataCellsPerShard(g square.Geometry) int { return g.RowsPerShard() * g.K }

// getTreeDepth returns the number of levels from a cell up to the RowRoot.
func getTreeDepth(g square.Geometry) int { return 2 * bits.TrailingZeros(uint(g.Width())) }

// getMaxProvenSize returns an upper bound on the reply of proveCells.
func getMaxProvenSize(g square.Geometry, cells cellRange) int {
	cellCount := cells.end - cells.start
	return cellCount*g.CellSize + (cellCount/g.K+2)*2*getTreeDepth(g)*len(square.Hash{})
}

// proveCells returns, for each row that cells touches, the cells in that row
// and their Merkle range proof. The range must lie within one shard.
func (s server) proveCells(h header.Header, roots *square.RootList, cells cellRange) ([]byte, error) {
	g := h.Commitment.Geometry()
	shardIndex := cells.start / countDataCellsPerShard(g)
	if cells.start < 0 || cells.start >= cells.end || cells.end > g.K*g.K || (cells.end-1)/countDataCellsPerShard(g) != shardIndex {
		return nil, fmt.Errorf("cell range [%d, %d) is not within one shard of %d data cells", cells.start, cells.end, countDataCellsPerShard(g))
	}
	firstRow, lastRow := cells.start/g.K, (cells.end-1)/g.K
	halfRows, err := s.source.AppendHalfRows(nil, h, shardIndex, firstRow%g.RowsPerShard(), lastRow-firstRow+1)
	if err != nil {
		return nil, err
	}
	return appendProvenCells(nil, g, roots, cells, halfRows)
}

// appendProvenCells takes a range within one shard, and the left halves of the rows that it touches.
func appendProvenCells(dst []byte, g square.Geometry, roots *square.RootList, cells cellRange, halfRows []byte) (_ []byte, err error) {
	firstRow, shardIndex := cells.start/g.K, cells.start/countDataCellsPerShard(g)
	prover := rowProver{g, roots, shardIndex, roots.ShardRoots().ComputeShardPath(shardIndex)}
	dst = slices.Grow(dst, getMaxProvenSize(g, cells))
	for row, segment := range cells.split(g.K) {
		halfRow := halfRows[(row-firstRow)*g.HalfRowSize():][:g.HalfRowSize()]
		if dst, err = prover.appendSegment(dst, halfRow, row, segment.start%g.K, (segment.end-1)%g.K); err != nil {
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

// VerifyProvenRange checks the result of Fetcher.FetchProvenRange and returns the range's bytes.
func VerifyProvenRange(commitment square.Commitment, offset, length int, proven []byte) ([]byte, error) {
	g := commitment.Geometry()
	cells, err := findCoveringCells(g, offset, length)
	if err != nil {
		return nil, err
	}
	data, err := verifyCells(commitment, cells, proven)
	if err != nil {
		return nil, err
	}
	return data[offset%g.CellSize:][:length:length], nil
}

// verifyCells checks consecutive replies of proveCells against the commitment and the
// requested range, and returns the cells' bytes.
func verifyCells(commitment square.Commitment, cells cellRange, reply []byte) ([]byte, error) {
	g := commitment.Geometry()
	reader := wire.NewReader(reply)
	verified := make([]byte, 0, (cells.end-cells.start)*g.CellSize)
	for row, segment := range cells.split(g.K) {
		data := reader.ReadBytes((segment.end - segment.start) * g.CellSize)
		if reader.Err() != nil {
			break
		}
		if computeSegmentRoot(g, row*g.Width()+segment.start%g.K, data, reader) != commitment.RowRoot {
			return nil, fmt.Errorf("range proof of row %d does not match the header's row root", row)
		}
		verified = append(verified, data...)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return verified, nil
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
