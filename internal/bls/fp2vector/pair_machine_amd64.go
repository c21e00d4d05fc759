//go:build !purego

package fp2vector

import (
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	slotLimbCount = 14
	slotLimbBits  = 28
	slotLimbMask  = 1<<slotLimbBits - 1
	halfRadix     = 1 << (slotLimbBits - 1)
	slotSize      = slotLimbCount * 2 * 8
	// slotShift converts an Element's Montgomery factor to that of a slot.
	slotShift = (slotLimbCount+1)*slotLimbBits - limbCount*limbBits

	// The slots after the variables.
	zeroSlot        = registerCount * LaneCount
	firstOutputSlot = zeroSlot + 1
	firstFormSlot   = firstOutputSlot + LaneCount
	slotCount       = firstFormSlot + 3*maxProductCount*LaneCount
)

// slot is indexed by limb and part (real, imaginary). A limb is the signed low 32 bits of its word.
type slot = [slotLimbCount][2]int64

// pairMachine computes two outputs at a time with AVX2. An element x of Fp is a
// signed integer congruent to x*2^420, in 14 limbs of 28 bits. In absolute value:
//
//   - A variable is below 16p, and its limbs are at most 2^27.
//   - A Form is below 4096p < 2^393. After one parallel carry, its last limb is
//     below 2^29 and the others are at most 2^27 + 128.
//   - An output sums at most 12 integer products, so each column stays below 2^63,
//     also during the Montgomery reduction, whose result is below p + 2^370.
type pairMachine struct{ slots [slotCount]slot }

// pairConstants has the order that the generated kernels expect.
var pairConstants = func() (vectors [][4]uint64) {
	var words []uint64
	for rest := fp.Modulus(); len(words) < slotLimbCount; rest.Rsh(rest, slotLimbBits) {
		words = append(words, uint64(rest.Bits()[0])&slotLimbMask)
	}
	// AVX2 has no signed 64-bit shift, so each column is offset by bias, part of which arrives with the carry.
	const bias = 1 << 63
	const remainingBias = bias - bias>>slotLimbBits
	for _, word := range append(words, constants.negativeInverse, slotLimbMask, halfRadix, bias, remainingBias, remainingBias+halfRadix) {
		vectors = append(vectors, [4]uint64{word, word, word, word})
	}
	return vectors
}()

func (m *pairMachine) Set(variable int, value Element) {
	target := &m.slots[variable]
	for part := range value {
		limbs := &value[part]
		rest := int64(limbs[0] << slotShift & slotLimbMask)
		for index := range uint(slotLimbCount - 1) {
			carry := (rest + halfRadix) >> slotLimbBits
			target[index][part] = rest - carry<<slotLimbBits
			bit := (index+1)*slotLimbBits - slotShift
			rest = carry + int64((limbs[bit/limbBits]>>(bit%limbBits)|limbs[bit/limbBits+1]<<(limbBits-bit%limbBits))&slotLimbMask)
		}
		target[slotLimbCount-1][part] = rest
	}
}

func (m *pairMachine) Get(variable int) (value curve.E2) {
	var sum, limb big.Int
	for part, coordinate := range []*fp.Element{&value.A0, &value.A1} {
		sum.SetInt64(0)
		for index := slotLimbCount - 1; index >= 0; index-- {
			sum.Lsh(&sum, slotLimbBits).Add(&sum, limb.SetInt64(int64(int32(m.slots[variable][index][part]))))
		}
		coordinate.SetBigInt(&sum)
	}
	for range slotShift {
		value.Halve()
	}
	return *value.MulByElement(&value, montgomeryFactorInverse)
}

func (m *pairMachine) Run(instructions []Instruction) {
	for index := range instructions {
		instruction := &instructions[index].pairs
		for index, terms := range instruction.forms {
			combineSlots(&m.slots[firstFormSlot+index], &m.slots[0], &terms[0], len(terms), &pairConstants[0])
		}
		for index, terms := range instruction.sums {
			sumPairProducts(&m.slots[firstOutputSlot+2*index], &m.slots[0], &terms[0], len(terms), &pairConstants[0])
		}
		for index, variable := range instruction.variables {
			copy(m.slots[variable][:], m.slots[firstOutputSlot+index][:])
		}
	}
}
