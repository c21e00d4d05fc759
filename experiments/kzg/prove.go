package kzg

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Square is an extended block with a proof for every cell.
type Square struct {
	// Commitments has one entry per row. A header would carry all of them.
	Commitments []Point

	cells  grid
	proofs [][]Point
}

// Sample is a cell with its proof under the commitment of its row.
type Sample struct {
	Row, Column int
	Cell        fr.Vector
	Proof       Point
}

// GetSample returns a sample whose Cell aliases s.
func (s *Square) GetSample(row, column int) Sample {
	return Sample{Row: row, Column: column, Cell: s.cells[row][column], Proof: s.proofs[row][column]}
}

// Extend extends a block of BlockLength bytes, commits to it and proves every cell.
//
// It follows Feist and Khovratovich (FK20). Shift m of a row is the commitment
// to its polynomial divided by X^(m*L). Shift 0 is the row's commitment, and the
// row's proofs are the Fourier transform of the other shifts. Shifts are linear
// in the row, so those of the odd rows are extended from those of the even rows.
func (s *Setup) Extend(block []byte) (*Square, error) {
	cells, err := s.extendCells(block)
	if err != nil {
		return nil, err
	}
	shifts := make([][]bls.G1Jac, s.width)
	runParallel(s.k, func(index int) {
		shifts[2*index], shifts[2*index+1] = s.computeShifts(cells[2*index]), make([]bls.G1Jac, s.k)
	})
	runParallel(s.k, func(shift int) {
		column := make([]bls.G1Jac, s.k)
		for index := range column {
			column[index] = shifts[2*index][shift]
		}
		s.extendPoints(column)
		for index := range column {
			shifts[2*index+1][shift] = column[index]
		}
	})
	commitments, proofs := make([]bls.G1Jac, s.width), make([][]Point, s.width)
	runParallel(s.width, func(row int) {
		commitments[row], proofs[row] = shifts[row][0], s.computeProofs(shifts[row])
	})
	return &Square{Commitments: encodePoints(commitments), cells: cells, proofs: proofs}, nil
}

func (s *Setup) extendCells(block []byte) (grid, error) {
	elements, err := s.decodeBlock(block)
	if err != nil {
		return nil, err
	}
	cells := s.newGrid()
	for index := range s.k * s.k {
		*cells.locateDataCell(index) = elements[index*s.elementsPerCell:][:s.elementsPerCell]
	}
	return cells, s.repairGrid(cells)
}

// computeShifts multiplies a Toeplitz matrix by the row's coefficients. The
// cells of an extended row already are the transform of those coefficients.
func (s *Setup) computeShifts(row []fr.Vector) []bls.G1Jac {
	products := make([]bls.G1Jac, s.width)
	for column, cell := range row {
		products[column] = s.columnTables[column].combineBases(cell)
	}
	transformPoints(products, s.domain.GeneratorInv)
	return products[:s.k]
}

// extendPoints replaces the even positions of a codeword with its odd positions.
func (s *Setup) extendPoints(points []bls.G1Jac) {
	transformPoints(points, s.dataDomain.GeneratorInv)
	for degree := range points {
		scalePoint(&points[degree], new(fr.Element).Mul(&s.roots[degree], &s.dataDomain.CardinalityInv))
	}
	transformPoints(points, s.dataDomain.Generator)
}

func (s *Setup) computeProofs(shifts []bls.G1Jac) []Point {
	proofs := make([]bls.G1Jac, s.width)
	copy(proofs, shifts[1:])
	transformPoints(proofs, s.domain.Generator)
	return encodePoints(proofs)
}
