package erasure

import (
	"crypto/subtle"
	"encoding/binary"
)

// portableKernels is the kernelSet without vector instructions.
type portableKernels struct{}

func (k portableKernels) evaluate(data []byte, size, coset int) {
	if len(data) == size {
		return
	}
	low, high := data[:len(data)/2], data[len(data)/2:]
	getField().addProduct(low, high, uint16(2*coset))
	addSymbols(high, low)
	k.evaluate(low, size, 2*coset)
	k.evaluate(high, size, 2*coset+1)
}

func (k portableKernels) interpolate(coefficients, values []byte, size, coset int) {
	if len(values) == size {
		copy(coefficients, values)
		return
	}
	half := len(values) / 2
	low, high := coefficients[:half], coefficients[half:]
	k.interpolate(low, values[:half], size, 2*coset)
	k.interpolate(high, values[half:], size, 2*coset+1)
	addSymbols(high, low)
	getField().addProduct(low, high, uint16(2*coset))
}

func (portableKernels) appendMultiplier(dst []byte, factor uint16) []byte {
	return binary.LittleEndian.AppendUint16(dst, factor)
}

func (portableKernels) multiply(destination, source, multiplier []byte) {
	f, factor := getField(), binary.LittleEndian.Uint16(multiplier)
	for offset := 0; offset < len(source); offset += symbolBlockSize {
		var product [symbolBlockSize]byte
		f.addProduct(product[:], source[offset:offset+symbolBlockSize], factor)
		copy(destination[offset:], product[:])
	}
}

// With a Cantor basis, basis polynomial i differentiates to the sum of those
// whose index is i with one bit cleared.
func (portableKernels) addDerivative(coefficients []byte, size int) {
	for index := 1; index*size < len(coefficients); index++ {
		offset, length := index*size, (index&-index)*size
		addSymbols(coefficients[offset-length:offset], coefficients[offset:offset+length])
	}
}

func addSymbols(destination, source []byte) { subtle.XORBytes(destination, destination, source) }

func (portableKernels) prefetch([]byte) {}
