package square

import "slices"

// axis selects rows or columns, and with them RowRoot or ColumnRoot.
type axis uint8

const (
	axisRow axis = iota
	axisColumn
)

// rootPosition is the lineClaim.position that denotes the line's root.
const rootPosition = 0xFFFF

// lineProof shows that K committed cells of a row or column determine a
// codeword that contradicts another committed hash.
type lineProof struct {
	axis      axis
	lineIndex int
	claim     lineClaim
	cells     []lineCell // Ascending by position.
}

// lineClaim is a committed hash: the line's root under the root of its own
// axis, or the leaf hash at position under the root of the other axis.
type lineClaim struct {
	position int
	hash     Hash
	path     []Hash
}

// lineCell is the cell at position of a line, proven under the root of treeAxis.
type lineCell struct {
	position int
	treeAxis axis
	data     []byte
	path     []Hash // The encoding omits the hashes that other cells determine.
}

func newRootClaim(lineRoots tree, lineIndex int) lineClaim {
	return lineClaim{position: rootPosition, hash: lineRoots.leaves[lineIndex], path: lineRoots.getPath(lineIndex)}
}

func (p *lineProof) encode() []byte {
	encoded := appendIndex([]byte{fraudProofVersion, kindLine, byte(p.axis)}, p.lineIndex)
	encoded = append(appendIndex(encoded, p.claim.position), p.claim.hash[:]...)
	encoded = appendHashes(encoded, p.claim.path)
	for _, cell := range p.cells {
		encoded = append(append(appendIndex(encoded, cell.position), byte(cell.treeAxis)), cell.data...)
	}
	for _, treeAxis := range []axis{axisRow, axisColumn} {
		if cells := p.listCells(treeAxis); len(cells) > 0 {
			indices, paths := make([]int, len(cells)), make([][]Hash, len(cells))
			for index, cell := range cells {
				indices[index], paths[index] = p.getLeafIndex(1<<(len(cell.path)/2), treeAxis, cell.position), cell.path
			}
			encoded = appendMultiproof(encoded, indices, paths)
		}
	}
	return encoded
}

func (p *lineProof) listCells(treeAxis axis) []lineCell {
	return slices.DeleteFunc(slices.Clone(p.cells), func(cell lineCell) bool { return cell.treeAxis != treeAxis })
}

func (p *lineProof) getLeafIndex(width int, treeAxis axis, position int) int {
	if treeAxis != p.axis {
		return position*width + p.lineIndex
	}
	return p.lineIndex*width + position
}
