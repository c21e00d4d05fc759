package square

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/square/erasure"
	"github.com/baltra/dasnet/internal/square/treehash"
	"github.com/baltra/dasnet/internal/wire"
)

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
	path     []Hash // Only for encoding, which omits the hashes that other cells determine.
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

func readAxis(reader *wire.Reader) axis {
	value := reader.ReadUint8()
	reader.Fail(checkIndex("axis", int(value), 2))
	return axis(value)
}

func readIndex(reader *wire.Reader, name string, limit int) int {
	index := int(reader.ReadUint16())
	reader.Fail(checkIndex(name, index, limit))
	return index
}

func readLineProof(reader *wire.Reader, g Geometry) (*lineProof, error) {
	p := &lineProof{axis: readAxis(reader), lineIndex: readIndex(reader, "lineIndex", g.Width())}
	p.claim = lineClaim{position: int(reader.ReadUint16()), hash: reader.ReadHash()}
	claimDepth := g.lineDepth()
	if p.claim.position != rootPosition {
		reader.Fail(checkIndex("claim position", p.claim.position, g.Width()))
		claimDepth *= 2
	}
	p.claim.path = readHashes(reader, claimDepth)
	for previous := -1; len(p.cells) < g.K && reader.Err() == nil; {
		cell := lineCell{
			position: readIndex(reader, "cell position", g.Width()),
			treeAxis: readAxis(reader),
			data:     reader.ReadBytes(g.CellSize),
		}
		reader.Fail(checkAscending(previous, cell.position))
		p.cells, previous = append(p.cells, cell), cell.position
	}
	return p, reader.Err()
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

func verifyLineProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	p, err := readLineProof(reader, g)
	if err != nil {
		return err
	}
	roots := [2]Hash{axisRow: commitment.RowRoot, axisColumn: commitment.ColumnRoot}
	if p.claim.position == rootPosition {
		if computePathRoot(p.claim.hash, p.lineIndex, p.claim.path) != roots[p.axis] {
			return fmt.Errorf("claimed root of line %d is not committed", p.lineIndex)
		}
	} else if computePathRoot(p.claim.hash, p.getLeafIndex(g.Width(), p.axis^1, p.claim.position), p.claim.path) != roots[p.axis^1] {
		return fmt.Errorf("claimed leaf %d of line %d is not committed", p.claim.position, p.lineIndex)
	}
	for treeAxis, root := range roots {
		if !p.verifyCells(reader, g, axis(treeAxis), root) {
			return cmp.Or(reader.Err(), fmt.Errorf("cells of line %d are not committed under axis %d", p.lineIndex, treeAxis))
		}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if !p.contradictsClaim(g) {
		return errNoContradiction
	}
	return nil
}

// verifyCells reads the multiproof of the cells under treeAxis, if there are any.
func (p *lineProof) verifyCells(reader *wire.Reader, g Geometry, treeAxis axis, root Hash) bool {
	cells := p.listCells(treeAxis)
	if len(cells) == 0 {
		return true
	}
	indices, leaves, data := make([]int, len(cells)), make([]Hash, len(cells)), make([]byte, 0, len(cells)*g.CellSize)
	for index, cell := range cells {
		indices[index], data = p.getLeafIndex(g.Width(), treeAxis, cell.position), append(data, cell.data...)
	}
	treehash.HashLeaves(leaves, data, g.CellSize)
	return computeMultiproofRoot(reader, indices, leaves, 2*g.lineDepth()) == root
}

// contradictsClaim reports whether the codeword through the K cells hashes to
// another value than the claim.
func (p *lineProof) contradictsClaim(g Geometry) bool {
	line, present := make([]byte, 2*g.HalfRowSize()), make([]bool, g.Width())
	for _, cell := range p.cells {
		copy(g.getCell(line, cell.position), cell.data)
		present[cell.position] = true
	}
	erasure.RepairLine(line, present)
	nodes := buildLineTree(g, line)
	if p.claim.position == rootPosition {
		return nodes.root() != p.claim.hash
	}
	return nodes.leaves[p.claim.position] != p.claim.hash
}
