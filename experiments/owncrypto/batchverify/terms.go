package batchverify

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
)

// digitCount covers a scalar of 253 bits and the carry of its signed digits.
const digitCount = 254

// term is a scalar times a point. The library's VarTimeMultiScalarMult would
// allocate and compute the multiples of each key on every call.
type term struct {
	digits    [digitCount]int8     // The windowed non-adjacent form: each digit is zero or odd.
	multiples []edwards25519.Point // Element i is 2i+1 times the point.
}

// fillOddMultiples sets multiples[i] to 2i+1 times multiples[0].
func fillOddMultiples(multiples []edwards25519.Point) {
	doubled := new(edwards25519.Point).Double(&multiples[0])
	for index := 1; index < len(multiples); index++ {
		multiples[index].Add(&multiples[index-1], doubled)
	}
}

// newTerm takes multiples whose length is a power of two up to 64.
func newTerm(scalar *edwards25519.Scalar, multiples []edwards25519.Point) term {
	var padded [33]byte
	copy(padded[:], scalar.Bytes())
	t, width := term{multiples: multiples}, bits.Len(uint(len(multiples)))+1
	for position, carry := 0, 0; position < digitCount; {
		window := carry + int(binary.LittleEndian.Uint16(padded[position/8:])>>(position%8))&(1<<width-1)
		if window%2 == 0 {
			position += min(bits.TrailingZeros(uint(window)), width)
			continue
		}
		carry = window >> (width - 1)
		t.digits[position] = int8(window - carry<<width)
		position += width
	}
	return t
}

// sumTerms runs in variable time. All terms share the doublings.
func sumTerms(terms []term) edwards25519.Point {
	sum := edwards25519.NewIdentityPoint()
	for position := digitCount - 1; position >= 0; position-- {
		sum.Double(sum)
		for index := range terms {
			if t := &terms[index]; t.digits[position] > 0 {
				sum.Add(sum, &t.multiples[t.digits[position]/2])
			} else if t.digits[position] < 0 {
				sum.Subtract(sum, &t.multiples[-t.digits[position]/2])
			}
		}
	}
	return *sum
}
