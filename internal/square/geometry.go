// Package square extends a block into a two-dimensional Reed-Solomon square,
// commits to it with Merkle trees, and creates and verifies the proofs about
// it: samples, proven cells, half-rows and fraud proofs. It performs no I/O.
// docs/formats/square.md specifies the formats.
package square

import (
	"fmt"
	"math/bits"

	"github.com/baltra/dasnet/internal/square/erasure"
	"github.com/baltra/dasnet/internal/square/treehash"
)

const (
	// ShardCount is the number of groups of consecutive rows in a square.
	ShardCount = 1 << shardTreeDepth
	// RequiredShardCount is the number of distinct shards that rebuild a block.
	RequiredShardCount = ShardCount / 2
	// MaxBlockLength is the length of the largest block in bytes.
	MaxBlockLength = 32 << 20
	// MaxSampleSize bounds Geometry.SampleSize for every block length.
	MaxSampleSize = 928
	// MaxProvenCellSize bounds Geometry.ProvenCellSize for every block length.
	MaxProvenCellSize = 2*indexSize + MaxSampleSize + shardTreeDepth*hashSize

	// Blocks of up to referenceBlockLength bytes have samples of at most
	// referenceSampleSize bytes.
	referenceBlockLength = 8 << 20
	referenceSampleSize  = 544
	// largeSampleSize is the limit for larger blocks.
	largeSampleSize = 608
	// maxK overrides both limits, except in version 1. The number of light nodes that rebuild a block grows with K*K.
	maxK = 256

	shardTreeDepth = 5
	minK           = ShardCount / 2
	cellAlignment  = 64
	hashSize       = treehash.Size
	indexSize      = 2 // Bytes of an encoded row or column index.
)

// Geometry is the shape of a block's square. The block fills K x K cells of
// CellSize bytes in row-major order, followed by zero padding.
type Geometry struct {
	BlockLength, K, CellSize int
	// IsVersion1 is that of the square's Commitment.
	IsVersion1 bool
}

// NewGeometry returns the geometry of a new block of blockLength bytes.
// For the block of a header, use Commitment.Geometry.
func NewGeometry(blockLength int) (Geometry, error) { return selectGeometry(blockLength, false) }

// selectGeometry returns the smallest K whose samples fit the size limit, with the smallest cells.
// The versions have the same K and CellSize for blocks of up to 12 MiB.
func selectGeometry(blockLength int, isVersion1 bool) (Geometry, error) {
	if blockLength < 1 || blockLength > MaxBlockLength {
		return Geometry{}, fmt.Errorf("block length %d out of range [1, %d]", blockLength, MaxBlockLength)
	}
	sampleSizeLimit := referenceSampleSize
	if blockLength > referenceBlockLength {
		sampleSizeLimit = largeSampleSize
	}
	for k := minK; ; k *= 2 {
		step := k * k * cellAlignment
		g := Geometry{BlockLength: blockLength, K: k, CellSize: (blockLength + step - 1) / step * cellAlignment, IsVersion1: isVersion1}
		if g.SampleSize() <= sampleSizeLimit || k == maxK && !isVersion1 {
			return g, nil
		}
	}
}

// Width returns the number of rows, and of columns, of the extended square.
func (g Geometry) Width() int { return 2 * g.K }

// DataRowCount returns the number of rows that hold bytes of the block.
func (g Geometry) DataRowCount() int { return (g.BlockLength + g.HalfRowSize() - 1) / g.HalfRowSize() }

// IsPaddingRow reports whether every cell of a row is zero in a correct encoding.
func (g Geometry) IsPaddingRow(rowIndex int) bool {
	return rowIndex >= g.DataRowCount() && rowIndex < g.K
}

// RowsPerShard returns the number of rows in a shard.
func (g Geometry) RowsPerShard() int { return g.Width() / ShardCount }

// CellsPerShard returns the number of cells in the full rows of a shard.
func (g Geometry) CellsPerShard() int { return g.RowsPerShard() * g.Width() }

// HalfRowSize returns the length in bytes of K cells.
func (g Geometry) HalfRowSize() int { return g.K * g.CellSize }

// QuadrantSize returns the length in bytes of K x K cells: the block with its padding.
func (g Geometry) QuadrantSize() int { return g.K * g.HalfRowSize() }

// PlaneSize returns the memory in bytes of half of every row and of one hash per cell.
// A Decoder needs one such plane, and a Square that has served samples two.
func (g Geometry) PlaneSize() int { return 2*g.QuadrantSize() + g.Width()*g.Width()*hashSize }

// ShardSize returns the length in bytes of the left halves of a shard's rows.
func (g Geometry) ShardSize() int { return g.RowsPerShard() * g.HalfRowSize() }

// SampleSize returns the length in bytes of a cell with its path to a shard root.
func (g Geometry) SampleSize() int {
	return g.CellSize + (2*g.lineDepth()-shardTreeDepth)*hashSize
}

// ProvenCellSize returns the length in bytes of an encoded ProvenCell.
func (g Geometry) ProvenCellSize() int {
	return 2*indexSize + g.CellSize + 2*g.lineDepth()*hashSize
}

// EncodedHalfRowSize returns the length in bytes of an encoded HalfRow.
func (g Geometry) EncodedHalfRowSize() int {
	return indexSize + g.HalfRowSize() + g.lineDepth()*hashSize
}

// lineDepth returns log2(Width), the depth of the tree over a row or column.
func (g Geometry) lineDepth() int { return bits.Len(uint(g.K)) }

// getCell returns cell index of the contiguous cells.
func (g Geometry) getCell(cells []byte, index int) []byte { return getChunk(cells, index, g.CellSize) }

// validate returns an error unless the code and the hash function support g.
func (g Geometry) validate() error {
	validK := g.K >= minK && g.K <= erasure.MaxK && g.K&(g.K-1) == 0
	validCellSize := g.CellSize > 0 && g.CellSize <= treehash.MaxLeafSize && g.CellSize%cellAlignment == 0
	if !validK || !validCellSize || g.BlockLength < 1 || g.BlockLength > g.K*g.HalfRowSize() {
		return fmt.Errorf("invalid geometry %+v", g)
	}
	return nil
}

// getChunk returns the index-th run of size values, with no spare capacity.
func getChunk[T any](values []T, index, size int) []T {
	return values[index*size : (index+1)*size : (index+1)*size]
}

func checkIndex(name string, index, limit int) error {
	if index < 0 || index >= limit {
		return fmt.Errorf("%s %d out of range [0, %d)", name, index, limit)
	}
	return nil
}

// assertIndex panics if an index that the caller had to validate is out of range.
func assertIndex(name string, index, limit int) {
	if err := checkIndex(name, index, limit); err != nil {
		panic(err)
	}
}

func checkLength(name string, length, expected int) error {
	if length != expected {
		return fmt.Errorf("%s has length %d, expected %d", name, length, expected)
	}
	return nil
}
