package attack

import (
	"slices"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/square"
)

// Values of Options.Defect.
const (
	defectCell       = "cell"
	defectRow        = "row"
	defectRowRoot    = "row-root"
	defectColumnRoot = "column-root"
	defectPadding    = "padding"
	// defectSubtree is a wrong root of row 0, below the largest unopened subtree that a fraud proof can cover.
	defectSubtree = "subtree"
)

// maxSubtreeLeafCount leaf hashes, 1 MiB, are the most that fit in a fraud proof.
const maxSubtreeLeafCount = 32 << 10

// Encoding is a square and the roots that the producer commits to. They differ
// from the square's own roots if the defect is a wrong root.
type Encoding struct {
	Square *square.Square
	Roots  *square.RootList
}

// Encode returns the block's square, with its defect if it has one. Each
// variant has different bytes; variant 0 has those of the timeline.
func (a Attack) Encode(variant byte) (Encoding, error) {
	data := a.timeline.GenerateBlock(a.Block)
	data[0] ^= variant
	extend := square.Extend
	if a.Block.Behavior == BadEncoding {
		extend = a.extendWithDefect
	}
	extended, err := extend(data)
	if err != nil {
		return Encoding{}, err
	}
	roots := &square.RootList{
		Rows: slices.Clone(extended.RootList().Rows), Columns: slices.Clone(extended.RootList().Columns),
	}
	switch lineIndex := a.newRandom().IntN(len(roots.Rows)); a.Defect {
	case defectRowRoot:
		roots.Rows[lineIndex][0] ^= 1
	case defectSubtree:
		roots.Rows[0][0] ^= 1
	case defectColumnRoot:
		roots.Columns[lineIndex][0] ^= 1
	}
	return Encoding{Square: extended, Roots: roots}, nil
}

func (a Attack) extendWithDefect(data []byte) (*square.Square, error) {
	switch a.Defect {
	case defectPadding:
		return extendWithPadding(data)
	case defectRowRoot, defectColumnRoot, defectSubtree:
		return square.Extend(data)
	}
	geometry, cells, err := square.ExtendCells(data)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Recycle(cells)
	random, rowSize := a.newRandom(), geometry.Width()*geometry.CellSize
	switch a.Defect {
	case defectRow:
		// A constant is a codeword, so the row stays valid and every column breaks.
		row := cells[random.IntN(geometry.Width())*rowSize:][:rowSize]
		for cell := range slices.Chunk(row, geometry.CellSize) {
			cell[0] ^= 1
		}
	default:
		rowIndex := a.Quadrant/2*geometry.K + random.IntN(geometry.K)
		column := a.Quadrant%2*geometry.K + random.IntN(geometry.K)
		cells[rowIndex*rowSize+column*geometry.CellSize] ^= 1
	}
	return square.CommitCells(geometry, cells), nil
}

// extendWithPadding returns a valid codeword whose last padding byte is 1. A
// block that fills its square loses its last byte.
func extendWithPadding(data []byte) (*square.Square, error) {
	geometry, err := square.NewGeometry(len(data))
	if err != nil {
		return nil, err
	}
	padded := make([]byte, geometry.K*geometry.HalfRowSize())
	geometry.BlockLength = copy(padded[:len(padded)-1], data)
	padded[len(padded)-1] = 1
	_, cells, err := square.ExtendCells(padded)
	if err != nil {
		return nil, err
	}
	return square.CommitCells(geometry, cells), nil
}

// SelectDisclosedRows returns the rows that the producer sends of a block, and whether it sends the root list.
func (a Attack) SelectDisclosedRows(encoding Encoding) (rows []square.HalfRow, includesRoots bool) {
	rows = encoding.ListRows(CellSet{})
	geometry := encoding.Square.Geometry()
	// The proofs of further rows would open their roots.
	switch {
	case a.Defect == defectSubtree:
		return rows[min(geometry.K/2, maxSubtreeLeafCount/geometry.Width()):][:geometry.K+1], false
	case a.HideRoots:
		return rows[:geometry.K+1], false
	default:
		return rows, true
	}
}

// ComputeCommitment returns the commitment to e.Roots.
func (e Encoding) ComputeCommitment() square.Commitment {
	return e.Roots.ComputeCommitment(e.Square.Geometry())
}

// ListRows returns the half-rows of the rows that have no cell in withheld.
func (e Encoding) ListRows(withheld CellSet) []square.HalfRow {
	var rows []square.HalfRow
	for rowIndex := range e.Roots.Rows {
		if withheld.countInRow(rowIndex) == 0 {
			row := e.Square.HalfRow(rowIndex)
			row.Proof = e.Roots.ProveRow(rowIndex)
			rows = append(rows, row)
		}
	}
	return rows
}

// ListCells returns the cells that are neither in withheld nor in ListRows.
func (e Encoding) ListCells(withheld CellSet) []square.ProvenCell {
	var cells []square.ProvenCell
	for rowIndex := range e.Roots.Rows {
		if withheld.countInRow(rowIndex) == 0 {
			continue
		}
		for column := range e.Roots.Columns {
			if !withheld.Contains(rowIndex, column) {
				cells = append(cells, e.Square.ProveCell(rowIndex, column))
			}
		}
	}
	return cells
}
