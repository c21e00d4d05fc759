package square

import (
	"fmt"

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
	path     []Hash
}

func newRootClaim(lineRoots tree, lineIndex int) lineClaim {
	return lineClaim{position: rootPosition, hash: lineRoots.leaves[lineIndex], path: lineRoots.getPath(lineIndex)}
}

func (p *lineProof) encode() []byte {
	encoded := appendIndex([]byte{fraudProofVersion, kindLine, byte(p.axis)}, p.lineIndex)
	encoded = append(appendIndex(encoded, p.claim.position), p.claim.hash[:]...)
	encoded = appendHashes(encoded, p.claim.path)
	for _, cell := range p.cells {
		encoded = append(appendIndex(encoded, cell.position), byte(cell.treeAxis))
		encoded = appendHashes(append(encoded, cell.data...), cell.path)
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
			path:     readHashes(reader, 2*g.lineDepth()),
		}
		reader.Fail(checkAscending(previous, cell.position))
		p.cells, previous = append(p.cells, cell), cell.position
	}
	return p, reader.Finish()
}

func verifyLineProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	p, err := readLineProof(reader, g)
	if err != nil {
		return err
	}
	roots := [2]Hash{axisRow: commitment.RowRoot, axisColumn: commitment.ColumnRoot}
	isCommittedLeaf := func(treeAxis axis, position int, leaf Hash, path []Hash) bool {
		leafIndex := p.lineIndex*g.Width() + position
		if treeAxis != p.axis {
			leafIndex = position*g.Width() + p.lineIndex
		}
		return computePathRoot(leaf, leafIndex, path) == roots[treeAxis]
	}
	if p.claim.position == rootPosition {
		if computePathRoot(p.claim.hash, p.lineIndex, p.claim.path) != roots[p.axis] {
			return fmt.Errorf("claimed root of line %d is not committed", p.lineIndex)
		}
	} else if !isCommittedLeaf(p.axis^1, p.claim.position, p.claim.hash, p.claim.path) {
		return fmt.Errorf("claimed leaf %d of line %d is not committed", p.claim.position, p.lineIndex)
	}
	for _, cell := range p.cells {
		if !isCommittedLeaf(cell.treeAxis, cell.position, treehash.HashLeaf(cell.data), cell.path) {
			return fmt.Errorf("cell %d of line %d is not committed", cell.position, p.lineIndex)
		}
	}
	if !p.contradictsClaim(g) {
		return errNoContradiction
	}
	return nil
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
