package erasure

import "crypto/subtle"

// With a Cantor basis, the twiddle factor of coset c is the symbol 2c at every
// transform size, and the halves of coset c are the cosets 2c and 2c+1.

// evaluatePortable replaces coefficients of size bytes with values on coset.
func evaluatePortable(data []byte, size, coset int) {
	if len(data) == size {
		return
	}
	low, high := data[:len(data)/2], data[len(data)/2:]
	getField().addProduct(low, high, uint16(2*coset))
	addPortable(high, low)
	evaluatePortable(low, size, 2*coset)
	evaluatePortable(high, size, 2*coset+1)
}

// interpolatePortable is the inverse of evaluatePortable. coefficients may be
// the same slice as values.
func interpolatePortable(coefficients, values []byte, size, coset int) {
	if len(values) == size {
		copy(coefficients, values)
		return
	}
	half := len(values) / 2
	low, high := coefficients[:half], coefficients[half:]
	interpolatePortable(low, values[:half], size, 2*coset)
	interpolatePortable(high, values[half:], size, 2*coset+1)
	addPortable(high, low)
	getField().addProduct(low, high, uint16(2*coset))
}

// multiplyPortable sets destination, which may be source, to factor*source.
func multiplyPortable(destination, source []byte, factor uint16) {
	f := getField()
	for offset := 0; offset < len(source); offset += symbolBlockSize {
		var product [symbolBlockSize]byte
		f.addProduct(product[:], source[offset:offset+symbolBlockSize], factor)
		copy(destination[offset:], product[:])
	}
}

// addPortable adds source to destination.
func addPortable(destination, source []byte) { subtle.XORBytes(destination, destination, source) }
