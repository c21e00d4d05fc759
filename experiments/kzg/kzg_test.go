package kzg

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func requireError(t testing.TB, err, expected error) {
	if !errors.Is(err, expected) {
		t.Helper()
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newBlock(length int) []byte {
	block := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(block)
	return block
}

// drawCells returns getCell of count distinct random coordinates.
func drawCells[Cell any](width, count int, getCell func(row, column int) Cell) []Cell {
	cells := make([]Cell, count)
	for index, position := range rand.New(rand.NewPCG(1, 2)).Perm(width * width)[:count] {
		cells[index] = getCell(position/width, position%width)
	}
	return cells
}

type fixture struct {
	*Verifier
	*Square
	block []byte
}

func newFixture(t *testing.T, k, cellSize int) fixture {
	setup, err := NewSetup(k, cellSize)
	requireError(t, err, nil)
	block := newBlock(setup.BlockLength())
	square, err := setup.Extend(block)
	requireError(t, err, nil)
	verifier, err := setup.NewVerifier(square.Commitments)
	requireError(t, err, nil)
	return fixture{verifier, square, block}
}

func (f fixture) listSamples() []Sample {
	return drawCells(f.setup.width, f.setup.width*f.setup.width, f.GetSample)
}

// interpolateRow returns the coefficients of the polynomial of a row.
func (s *Setup) interpolateRow(row []fr.Vector) fr.Vector {
	coefficients := slices.Concat(row...)
	interpolateCells(s.domain, coefficients)
	return coefficients[:len(s.powers)]
}

// proveByDivision computes one proof from its definition.
func (s *Setup) proveByDivision(coefficients fr.Vector, column int) bls.G1Affine {
	quotient := slices.Clone(coefficients[s.elementsPerCell:])
	for degree := len(quotient) - s.elementsPerCell - 1; degree >= 0; degree-- {
		carry := new(fr.Element).Mul(&quotient[degree+s.elementsPerCell], &s.roots[column])
		quotient[degree].Add(&quotient[degree], carry)
	}
	return combinePoints(s.powers[:len(quotient)], quotient)
}

func TestEveryCellAndTheBlockVerify(t *testing.T) {
	for k, cellSize := range map[int]int{2: 2048, 4: 32, 8: 128} {
		f := newFixture(t, k, cellSize)
		requireError(t, f.VerifySamples(f.listSamples()), nil)
		requireError(t, f.VerifyBlock(f.block), nil)
		f.block[len(f.block)-1] ^= 1
		requireError(t, f.VerifyBlock(f.block), ErrMismatch)
	}
}

func TestCommitmentsAndProofsMatchTheirDefinitions(t *testing.T) {
	f := newFixture(t, 4, 128)
	for _, sample := range f.listSamples() {
		coefficients := f.setup.interpolateRow(f.cells[sample.Row])
		commitment, proof := combinePoints(f.setup.powers, coefficients), f.setup.proveByDivision(coefficients, sample.Column)
		if commitment.Bytes() != f.Commitments[sample.Row] || proof.Bytes() != sample.Proof {
			t.Errorf("commitment or proof of cell (%d, %d) differs", sample.Row, sample.Column)
		}
	}
}

func TestOneCorruptSampleFailsItsBatch(t *testing.T) {
	f := newFixture(t, 4, 128)
	for name, corrupt := range map[string]func(*Sample){
		"other row":          func(s *Sample) { s.Row ^= 1 },
		"other column":       func(s *Sample) { s.Column ^= 1 },
		"column past square": func(s *Sample) { s.Column += f.setup.width },
		"other element":      func(s *Sample) { s.Cell = append(fr.Vector{fr.One()}, s.Cell[1:]...) },
		"short cell":         func(s *Sample) { s.Cell = s.Cell[1:] },
		"other proof":        func(s *Sample) { s.Proof = f.GetSample(s.Row, s.Column^1).Proof },
		"invalid point":      func(s *Sample) { s.Proof[47] ^= 1 },
	} {
		samples := f.listSamples()[:32]
		corrupt(&samples[17])
		if f.VerifySamples(samples) == nil {
			t.Errorf("%s: the batch verifies", name)
		}
	}
}

func TestAnyReplacedCommitmentIsInconsistent(t *testing.T) {
	f := newFixture(t, 4, 128)
	for row := range f.Commitments {
		commitments := slices.Clone(f.Commitments)
		commitments[row] = commitments[row^1]
		_, err := f.setup.NewVerifier(commitments)
		requireError(t, err, ErrInconsistent)
	}
}

func TestRebuildNeedsOneCellOfTheMinimalWithheldPattern(t *testing.T) {
	const k = 8
	f := newFixture(t, k, 64)
	samples := slices.DeleteFunc(f.listSamples(), func(s Sample) bool { return s.Row <= k && s.Column <= k })
	_, err := f.Rebuild(samples)
	requireError(t, err, ErrNotEnoughCells)
	block, err := f.Rebuild(append(samples, f.GetSample(3, 5)))
	requireError(t, err, nil)
	if !bytes.Equal(block, f.block) {
		t.Error("the rebuilt block differs")
	}
}
