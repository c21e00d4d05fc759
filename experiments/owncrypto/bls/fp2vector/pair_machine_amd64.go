//go:build !purego

package fp2vector

import (
	"encoding/binary"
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
	zeroSlot          = registerCount * LaneCount
	firstOutputSlot   = zeroSlot + 1
	firstMultipleSlot = firstOutputSlot + LaneCount
	firstFormSlot     = firstMultipleSlot + 2*maxProductCount*LaneCount
	slotCount         = firstFormSlot + 3*maxProductCount*LaneCount
)

// slot is indexed by limb and part (real, imaginary). A limb is the signed low 32 bits of its word.
type slot = [slotLimbCount][2]int64

// pairMachine computes two outputs at a time with AVX2. An element x of Fp is a
// signed integer congruent to x*2^420, in 14 limbs of 28 bits. In absolute value:
//
//   - A variable is below 16p, and its limbs are at most 2^27.
//   - A Form is below 4096p < 2^393. After one parallel carry, its last limb is
//     below 2^29 and the others are at most 2^27 + 128. A left factor that
//     skips the carry has limbs of at most 2^28.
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

func newSlot(value *[2][limbCount]uint64) (target slot) {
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
	return target
}

func (m *pairMachine) Set(variable int, value Element) { copy(m.slots[variable][:], value.slot[:]) }

var lastLimbWeight = new(fp.Element).Exp(fp.NewElement(2), big.NewInt((slotLimbCount-1)*slotLimbBits))

func (m *pairMachine) Get(variable int) (value curve.E2) {
	source := &m.slots[variable]
	for part, coordinate := range []*fp.Element{&value.A0, &value.A1} {
		var encoded integerBytes // Of all limbs but the last, which takes the sign.
		rest := int64(int32(source[0][part]))
		for index := range slotLimbCount - 1 {
			word := encoded[fp.Bytes-index*slotLimbBits/8:]
			binary.BigEndian.PutUint64(word, binary.BigEndian.Uint64(word)|uint64(rest&slotLimbMask)<<(index*slotLimbBits%8))
			rest = rest>>slotLimbBits + int64(int32(source[index+1][part]))
		}
		var last fp.Element
		coordinate.SetBytes(encoded[8:]).Add(coordinate, last.SetInt64(rest).Mul(&last, lastLimbWeight))
	}
	for range slotShift {
		value.Halve()
	}
	return *value.MulByElement(&value, montgomeryFactorInverse)
}

func (m *pairMachine) Run(instructions []Instruction) {
	for index := range instructions {
		instruction := &instructions[index].pairs
		if count := len(instruction.multiples); count > 0 {
			scaleSlots(&m.slots[firstMultipleSlot], &m.slots[0], &instruction.multiples[0], count)
		}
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
