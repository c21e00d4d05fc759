package kzg

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// ErrNotEnoughCells means that the cells do not determine the block.
var ErrNotEnoughCells = errors.New("not enough cells to decode the block")

// grid holds the cells of an extended square by row and column. A missing cell is nil.
type grid [][]fr.Vector

func (s *Setup) newGrid() grid {
	return slices.Collect(slices.Chunk(make([]fr.Vector, s.width*s.width), s.width))
}

func (s *Setup) decodeBlock(block []byte) (fr.Vector, error) {
	if len(block) != s.BlockLength() {
		return nil, fmt.Errorf("block has %d bytes, expected %d", len(block), s.BlockLength())
	}
	return decodeElements(block, elementPayloadSize), nil
}

// locateDataCell returns the cell at the row-major index of the unextended square.
func (g grid) locateDataCell(index int) *fr.Vector {
	k := len(g) / 2
	return &g[index/k*2][index%k*2]
}

// Rebuild verifies samples and decodes the block from them.
func (v *Verifier) Rebuild(samples []Sample) ([]byte, error) {
	if err := v.VerifySamples(samples); err != nil {
		return nil, err
	}
	cells := v.setup.newGrid()
	for _, sample := range samples {
		cells[sample.Row][sample.Column] = sample.Cell
	}
	if err := v.setup.repairGrid(cells); err != nil {
		return nil, err
	}
	block := make([]byte, 0, v.setup.BlockLength())
	for index := range v.setup.k * v.setup.k {
		for _, element := range *cells.locateDataCell(index) {
			encoded := element.Bytes()
			block = append(block, encoded[fr.Bytes-elementPayloadSize:]...)
		}
	}
	return block, nil
}

// repairGrid decodes rows and columns alternately until no cell is missing.
func (s *Setup) repairGrid(cells grid) error {
	for previousCount := int64(-1); ; {
		var completeLineCount atomic.Int64
		for _, locateCell := range []func(line, position int) *fr.Vector{
			func(row, column int) *fr.Vector { return &cells[row][column] },
			func(column, row int) *fr.Vector { return &cells[row][column] },
		} {
			runParallel(s.width, func(lineIndex int) {
				line := make([]*fr.Vector, s.width)
				for position := range line {
					line[position] = locateCell(lineIndex, position)
				}
				if s.repairLine(line) {
					completeLineCount.Add(1)
				}
			})
		}
		switch completeLineCount.Load() {
		case int64(2 * s.width):
			return nil
		case previousCount:
			return ErrNotEnoughCells
		}
		previousCount = completeLineCount.Load()
	}
}

// repairLine fills the missing cells of line and reports whether it is complete.
// If Z vanishes at the missing positions, then P*Z is known everywhere, and at
// each missing position P = (P*Z)' / Z'.
func (s *Setup) repairLine(line []*fr.Vector) bool {
	var missing []int
	for position, cell := range line {
		if *cell == nil {
			missing = append(missing, position)
		}
	}
	if len(missing) == 0 || len(missing) > s.k {
		return len(missing) == 0
	}
	for _, position := range missing {
		*line[position] = make(fr.Vector, s.elementsPerCell)
	}
	vanishing := s.evaluateVanishingPolynomial(missing)
	values := slices.Clone(vanishing)
	s.differentiateValues(values)
	divisors := fr.BatchInvert(values)
	for offset := range s.elementsPerCell {
		for position, cell := range line {
			values[position] = (*cell)[offset]
		}
		values.Mul(values, vanishing)
		s.differentiateValues(values)
		for _, position := range missing {
			(*line[position])[offset].Mul(&values[position], &divisors[position])
		}
	}
	return true
}

// evaluateVanishingPolynomial returns the values of the product of
// (1 - X/w^position) over positions.
func (s *Setup) evaluateVanishingPolynomial(positions []int) fr.Vector {
	coefficients, scaled := make(fr.Vector, s.width), make(fr.Vector, s.width)
	coefficients[0].SetOne()
	for degree, position := range positions {
		term, upper := scaled[:degree+1], coefficients[1:degree+2]
		term.ScalarMul(coefficients[:degree+1], &s.roots[(s.width-position)%s.width])
		upper.Sub(upper, term)
	}
	evaluatePolynomial(s.domain, coefficients)
	return coefficients
}

// differentiateValues replaces the values of a polynomial P with those of X*P'.
func (s *Setup) differentiateValues(values fr.Vector) {
	interpolatePolynomial(s.domain, values)
	var degree fr.Element
	one := fr.One()
	for index := range values {
		values[index].Mul(&values[index], &degree)
		degree.Add(&degree, &one)
	}
	evaluatePolynomial(s.domain, values)
}
