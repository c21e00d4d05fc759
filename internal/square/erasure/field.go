package erasure

import (
	"math/bits"
	"sync"
)

const (
	fieldPolynomial = 0x1002D
	// groupOrder is the order of the multiplicative group of GF(2^16).
	groupOrder = 1<<16 - 1
	// symbolBlockSize is the length in bytes of 32 symbols: their low bytes,
	// then their high bytes.
	symbolBlockSize = 64
)

// cantorBasis[i] is the polynomial that bit i of a symbol stands for.
var cantorBasis = [16]uint16{
	0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012,
	0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E,
}

// field holds the logarithms of GF(2^16) symbols to the base x.
type field struct {
	log [1 << 16]uint16 // log[0] is 0.
	exp [1 << 16]uint16 // exp[groupOrder] equals exp[0].
}

var getField = sync.OnceValue(func() *field {
	// Enumerate symbols in Gray code order, so each step adds one basis element.
	symbolOfPolynomial := make([]uint16, 1<<16)
	var polynomial uint16
	for step := uint(1); step < 1<<16; step++ {
		polynomial ^= cantorBasis[bits.TrailingZeros(step)]
		symbolOfPolynomial[polynomial] = uint16(step ^ step>>1)
	}
	f := new(field)
	for exponent, power := 0, 1; exponent < groupOrder; exponent++ {
		symbol := symbolOfPolynomial[power]
		f.exp[exponent], f.log[symbol] = symbol, uint16(exponent)
		if power <<= 1; power > groupOrder {
			power ^= fieldPolynomial
		}
	}
	f.exp[groupOrder] = f.exp[0]
	return f
})

// multiplyByLog returns symbol times the element whose logarithm is factorLog.
func (f *field) multiplyByLog(symbol, factorLog uint16) uint16 {
	if symbol == 0 {
		return 0
	}
	sum := uint32(f.log[symbol]) + uint32(factorLog)
	return f.exp[uint16(sum+sum>>16)]
}

// addProduct adds factor times each symbol of source to destination.
func (f *field) addProduct(destination, source []byte, factor uint16) {
	if factor == 0 {
		return
	}
	factorLog := f.log[factor]
	for offset := 0; offset < len(source); offset += symbolBlockSize {
		output, input := (*[symbolBlockSize]byte)(destination[offset:]), (*[symbolBlockSize]byte)(source[offset:])
		for index := range 32 {
			product := f.multiplyByLog(uint16(input[index])|uint16(input[index+32])<<8, factorLog)
			output[index] ^= byte(product)
			output[index+32] ^= byte(product >> 8)
		}
	}
}
