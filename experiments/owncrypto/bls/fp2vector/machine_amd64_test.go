//go:build !purego

package fp2vector

import (
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

func TestCompileRefusesFormAboveWeightLimit(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("Compile accepted a form whose value could be negative")
		}
	}()
	Compile(0, Products{NewForm(0).Scale(-maxFormWeight + 1i), NewForm(0)})
}

// Each round feeds an unreduced result back in, with the most products and the heaviest forms.
func TestExtremeInstructionsEqualScalarArithmetic(t *testing.T) {
	coefficients := []complex128{maxFormWeight, -maxFormWeight, maxFormWeight * 1i, -maxFormWeight * 1i, -2, 1 + 1i}
	for index := range len(coefficients) * len(coefficients) {
		left, right := coefficients[index/len(coefficients)], coefficients[index%len(coefficients)]
		program := []Instruction{Compile(0, slices.Repeat(Products{NewForm(0).Scale(left), NewForm(0).Scale(right)}, maxProductCount))}
		var factor curve.E2
		factor.A0.SetInt64(maxProductCount * int64(real(left*right)))
		factor.A1.SetInt64(maxProductCount * int64(imag(left*right)))
		for _, machine := range NewMachines() {
			var expected curve.E2
			expected.A1.Neg(montgomeryFactorInverse) // Stored as p-1.
			machine.Set(0, NewElement(expected))
			for range 1000 {
				machine.Run(program)
				expected.Square(&expected).Mul(&expected, &factor)
			}
			if machine.Get(0) != expected {
				t.Errorf("%T, coefficients %v and %v: result differs from scalar arithmetic", machine, left, right)
			}
		}
	}
}

// Random limbs mostly cancel, so only equal extreme ones approach the bound of a column.
func TestExtremeLimbsDoNotOverflowPairMachine(t *testing.T) {
	program := []Instruction{Compile(0, slices.Repeat(Products{NewForm(0).Scale(2), NewForm(1)}, maxProductCount))}
	for _, machine := range NewMachines() {
		pairs, ok := machine.(*pairMachine)
		for sign := int64(-1); ok && sign <= 1; sign += 2 {
			*pairs = pairMachine{}
			for index := range slotLimbCount - 1 {
				pairs.slots[0][index], pairs.slots[1][index] = [2]int64{halfRadix, halfRadix}, [2]int64{sign * halfRadix, sign * halfRadix}
			}
			var expected curve.E2
			expected.A0.SetInt64(2 * maxProductCount)
			expected.Mul(&expected, new(pairs.Get(0))).Mul(&expected, new(pairs.Get(1)))
			if pairs.Run(program); pairs.Get(0) != expected {
				t.Errorf("sign %d: result differs from scalar arithmetic", sign)
			}
		}
	}
}
