package kzg

import (
	"crypto/rand"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
	"github.com/consensys/gnark-crypto/utils"
)

// evaluatePolynomial replaces coefficients with their values on domain.
func evaluatePolynomial(domain *fft.Domain, coefficients fr.Vector) {
	domain.FFT(coefficients, fft.DIF, fft.WithNbTasks(1))
	utils.BitReverse(coefficients)
}

// interpolatePolynomial is the inverse of evaluatePolynomial.
func interpolatePolynomial(domain *fft.Domain, values fr.Vector) {
	domain.FFTInverse(values, fft.DIF, fft.WithNbTasks(1))
	utils.BitReverse(values)
}

func listPowers(base fr.Element, count int) fr.Vector {
	powers := make(fr.Vector, count)
	fft.BuildExpTable(base, powers)
	return powers
}

// drawWeights returns count secret random elements of size bytes each.
func drawWeights(count, size int) fr.Vector {
	random := make([]byte, count*size)
	_, _ = rand.Read(random) // Read never fails.
	return decodeElements(random, size)
}

// decodeElements reads big-endian integers of size bytes each.
func decodeElements(data []byte, size int) fr.Vector {
	elements := make(fr.Vector, len(data)/size)
	var padded [fr.Bytes]byte
	for index := range elements {
		copy(padded[fr.Bytes-size:], data[index*size:])
		elements[index].SetBytes(padded[:])
	}
	return elements
}

// combineVectors returns the sum of weights[i] * getVector(i), for vectors of
// length elements.
func combineVectors(weights fr.Vector, length int, getVector func(index int) fr.Vector) fr.Vector {
	sum, term := make(fr.Vector, length), make(fr.Vector, length)
	for index := range weights {
		term.ScalarMul(getVector(index), &weights[index])
		sum.Add(sum, term)
	}
	return sum
}
