package kzg

import (
	"errors"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// weightSize is the length in bytes of the random weights of a batched check,
// which accepts a false statement with probability 2^-128.
const weightSize = 16

var (
	// ErrInconsistent means that the row commitments are not those of an extended square.
	ErrInconsistent = errors.New("row commitments are not a Reed-Solomon codeword")
	// ErrMismatch means that a sample or a block differs from the committed one.
	ErrMismatch = errors.New("data does not match the row commitments")
)

// Verifier holds row commitments that are known to be consistent.
type Verifier struct {
	setup       *Setup
	commitments []bls.G1Affine
}

// NewVerifier checks that commitments are orthogonal to a random word of the
// dual code. This excludes an incorrect encoding without a fraud proof.
func (s *Setup) NewVerifier(commitments []Point) (*Verifier, error) {
	if len(commitments) != s.width {
		return nil, fmt.Errorf("%d commitments, expected %d", len(commitments), s.width)
	}
	points, err := decodePoints(commitments)
	if err != nil {
		return nil, err
	}
	dualWord := make(fr.Vector, s.width)
	copy(dualWord[1:], drawWeights(s.k, weightSize))
	evaluatePolynomial(s.domain, dualWord)
	if sum := combinePoints(points, dualWord); !sum.IsInfinity() {
		return nil, ErrInconsistent
	}
	return &Verifier{setup: s, commitments: points}, nil
}

// VerifySamples checks a random linear combination of the equations
// e(commitment - cell(tau) + w^column * proof, 1) = e(proof, tau^L).
func (v *Verifier) VerifySamples(samples []Sample) error {
	s := v.setup
	proofs, err := s.decodeProofs(samples)
	if err != nil {
		return err
	}
	weights := drawWeights(len(samples), weightSize)
	rowWeights, proofWeights := make(fr.Vector, s.width), make(fr.Vector, len(samples))
	for index, sample := range samples {
		rowWeights[sample.Row].Add(&rowWeights[sample.Row], &weights[index])
		proofWeights[index].Mul(&weights[index], &s.roots[sample.Column])
	}
	cell := combineVectors(weights, s.elementsPerCell, func(index int) fr.Vector { return samples[index].Cell })
	cell.Sub(make(fr.Vector, len(cell)), cell)

	left := combinePoints(slices.Concat(v.commitments, s.powers[:len(cell)], proofs), slices.Concat(rowWeights, cell, proofWeights))
	lines := s.pairingLines // The pairing overwrites its lines.
	isValid, err := bls.PairingCheckFixedQ([]bls.G1Affine{left, combinePoints(proofs, weights)}, lines[:])
	if err == nil && !isValid {
		return ErrMismatch
	}
	return err
}

// decodeProofs also checks the coordinates and the cell length of each sample.
func (s *Setup) decodeProofs(samples []Sample) ([]bls.G1Affine, error) {
	proofs := make([]Point, len(samples))
	for index, sample := range samples {
		if min(sample.Row, sample.Column) < 0 || max(sample.Row, sample.Column) >= s.width {
			return nil, fmt.Errorf("cell (%d, %d) out of range [0, %d)", sample.Row, sample.Column, s.width)
		}
		if len(sample.Cell) != s.elementsPerCell {
			return nil, fmt.Errorf("cell has %d elements, expected %d", len(sample.Cell), s.elementsPerCell)
		}
		proofs[index] = sample.Proof
	}
	return decodePoints(proofs)
}

// VerifyBlock checks a whole block, without proofs, by committing to a random
// linear combination of its rows.
func (v *Verifier) VerifyBlock(block []byte) error {
	s := v.setup
	elements, err := s.decodeBlock(block)
	if err != nil {
		return err
	}
	weights, rowLength := drawWeights(s.k, weightSize), len(s.powers)
	row := combineVectors(weights, rowLength, func(index int) fr.Vector { return elements[index*rowLength:][:rowLength] })
	interpolateCells(s.dataDomain, row)
	dataCommitments := make([]bls.G1Affine, s.k)
	for index := range dataCommitments {
		dataCommitments[index] = v.commitments[2*index]
	}
	if combinePoints(s.powers, row) != combinePoints(dataCommitments, weights) {
		return ErrMismatch
	}
	return nil
}
