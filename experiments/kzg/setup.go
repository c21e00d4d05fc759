// Package kzg is a two-dimensional Reed-Solomon square under KZG commitments on
// BLS12-381. It is the alternative to internal/square that docs/commitments.md
// measures; the network does not use it.
//
// With w a root of unity of order 2K, a row is a polynomial p of K*L
// coefficients, and its cell in column j holds the L coefficients of
// p mod (X^L - w^j). Each element offset of a cell then forms a Reed-Solomon
// codeword along every row and column, and a verifier needs no interpolation.
// The block occupies the even rows and columns.
package kzg

import (
	"fmt"
	"math/big"
	"math/bits"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
)

// elementPayloadSize is the number of block bytes in a 32-byte field element.
const elementPayloadSize = fr.Bytes - 1

// Point is a compressed commitment or proof.
type Point = [bls.SizeOfG1AffineCompressed]byte

// Setup is the structured reference string of one geometry, with the prover's
// precomputed tables.
type Setup struct {
	k, width, elementsPerCell int
	// domain has order width, and roots lists its elements. dataDomain has order k.
	domain, dataDomain *fft.Domain
	roots              fr.Vector
	// powers[i] is tau^i in G1.
	powers []bls.G1Affine
	// pairingLines belong to 1 and -tau^elementsPerCell in G2.
	pairingLines [2][2][len(bls.LoopCounter) - 1]bls.LineEvaluationAff
	// columnTables[j] holds the bases of FK20's Toeplitz product at frequency j.
	columnTables []baseTable
}

// NewSetup returns the setup for k x k cells of cellSize bytes. It draws the
// trapdoor tau itself and discards it; a deployment would need a ceremony.
func NewSetup(k, cellSize int) (*Setup, error) {
	if k < 2 || bits.OnesCount(uint(k)) != 1 {
		return nil, fmt.Errorf("k %d is not a power of two above 1", k)
	}
	if cellSize <= 0 || cellSize%fr.Bytes != 0 {
		return nil, fmt.Errorf("cellSize %d is not a positive multiple of %d", cellSize, fr.Bytes)
	}
	s := &Setup{
		k: k, width: 2 * k, elementsPerCell: cellSize / fr.Bytes,
		domain: fft.NewDomain(uint64(2 * k)), dataDomain: fft.NewDomain(uint64(k)),
	}
	s.roots = listPowers(s.domain.Generator, s.width)

	_, _, g1, g2 := bls.Generators()
	tauPowers := listPowers(drawWeights(1, fr.Bytes)[0], k*s.elementsPerCell)
	s.powers = bls.BatchScalarMultiplicationG1(&g1, tauPowers)
	var divisor bls.G2Affine
	divisor.ScalarMultiplication(&g2, tauPowers[s.elementsPerCell].BigInt(new(big.Int)))
	s.pairingLines[0], s.pairingLines[1] = bls.PrecomputeLines(g2), bls.PrecomputeLines(*divisor.Neg(&divisor))

	bases := bls.BatchScalarMultiplicationG1(&g1, s.transformPowers(tauPowers))
	s.columnTables = make([]baseTable, s.width)
	runParallel(s.width, func(column int) {
		s.columnTables[column] = newBaseTable(bases[column*s.elementsPerCell:][:s.elementsPerCell])
	})
	return s, nil
}

// BlockLength returns the number of bytes that a square holds.
func (s *Setup) BlockLength() int { return s.k * s.k * s.elementsPerCell * elementPayloadSize }

// transformPowers returns the spectrum of the circulant matrices of FK20.
func (s *Setup) transformPowers(tauPowers fr.Vector) fr.Vector {
	spectrum := make(fr.Vector, 2*len(tauPowers))
	copy(spectrum, tauPowers)
	interpolateCells(s.domain, spectrum)
	return spectrum
}

// interpolateCells applies the inverse transform of domain to each element
// offset of consecutive cells, one per element of domain.
func interpolateCells(domain *fft.Domain, cells fr.Vector) {
	values := make(fr.Vector, domain.Cardinality)
	elementsPerCell := len(cells) / len(values)
	for offset := range elementsPerCell {
		for index := range values {
			values[index] = cells[index*elementsPerCell+offset]
		}
		interpolatePolynomial(domain, values)
		for index := range values {
			cells[index*elementsPerCell+offset] = values[index]
		}
	}
}
