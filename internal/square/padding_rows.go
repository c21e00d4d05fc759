package square

import (
	"math/bits"

	"github.com/baltra/dasnet/internal/base/parallel"
)

// SkipPaddingRows lets any DataRowCount rows that are not padding rows determine the block. Call it before the first input.
// Decode then assumes that the padding rows are zero. If that yields another commitment, the block is encoded
// incorrectly, and a fraud proof needs K verified rows: NeedsRow and MissingRowCount then count only those.
func (d *Decoder) SkipPaddingRows() {
	d.skipsPadding.Store(true)
	d.assumesZeroPadding.Store(true)
}

// NeedsRow reports whether row rowIndex, which is in [0, Width), would lower MissingRowCount. It does not block.
func (d *Decoder) NeedsRow(rowIndex int) bool {
	return !d.HasHalfRow(rowIndex) && (!d.assumesZeroPadding.Load() || !d.geometry.IsPaddingRow(rowIndex))
}

// MissingRowCount returns the number of further rows that Decode needs. A failed Decode can raise it once.
// It does not block.
func (d *Decoder) MissingRowCount() int {
	count := d.geometry.K
	for rowIndex := range d.rows {
		if !d.NeedsRow(rowIndex) {
			count--
		}
	}
	return max(count, 0)
}

// verifyOpenedPaddingRows adds each padding row that lies under an opened node with the hash of zero rows.
// The proof of the last data row opens such a node for every padding row. It requires the exclusive mutex.
func (d *Decoder) verifyOpenedPaddingRows() {
	g := d.geometry
	if !d.skipsPadding.Load() || g.DataRowCount() == g.K || d.HalfRowCount() >= g.K {
		return
	}
	zeroNodes := make([]Hash, g.lineDepth()) // by height above the row roots
	zeroNodes[0] = computeRowRoot(g, make([]byte, g.HalfRowSize()), nil)
	for height := 1; height < len(zeroNodes); height++ {
		zeroNodes[height] = HashNode(zeroNodes[height-1], zeroNodes[height-1])
	}
	var rowIndices []int
	for rowIndex := g.DataRowCount(); rowIndex < g.K; rowIndex++ {
		position := g.Width() + rowIndex
		for position > 1 && !d.rowRoots.known[position] {
			position /= 2
		}
		height := bits.Len(uint(g.Width())) - bits.Len(uint(position))
		if !d.HasHalfRow(rowIndex) && height < len(zeroNodes) && *d.rowRoots.getNode(position) == zeroNodes[height] {
			d.rowRoots.addPath(rowIndex, zeroNodes[0], zeroNodes)
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	parallel.RunTasks(len(rowIndices), func(index int) {
		clear(d.getGrid().getLeft(rowIndices[index]))
		d.grid.hashRow(rowIndices[index])
		d.markRowVerified(rowIndices[index])
	})
}

// rebuildWithZeroPadding returns the roots of the square that the verified rows and zero padding rows
// determine, if they match the commitment. It requires the exclusive mutex.
func (d *Decoder) rebuildWithZeroPadding() *RootList {
	if d.HalfRowCount() >= d.geometry.K || d.MissingRowCount() > 0 {
		return nil
	}
	present := make([]bool, len(d.rows))
	for rowIndex := range present {
		if present[rowIndex] = !d.NeedsRow(rowIndex); present[rowIndex] && !d.HasHalfRow(rowIndex) {
			clear(d.grid.getLeft(rowIndex))
		}
	}
	if d.grid.repairLeftHalves(present) {
		if roots, isMatching := d.checkRoots(); isMatching {
			return roots
		}
	}
	d.assumesZeroPadding.Store(false)
	return nil
}
