package erasure

import "sync"

// kernelSet is GF(2^16) arithmetic on contiguous elements of size bytes.
//
// With a Cantor basis, the twiddle factor of coset c is the symbol 2c at every
// transform size, and the halves of coset c are the cosets 2c and 2c+1.
type kernelSet interface {
	// evaluate replaces at least two coefficients with the values on coset.
	evaluate(data []byte, size, coset int)
	// interpolate is the inverse of evaluate. coefficients may be values.
	interpolate(coefficients, values []byte, size, coset int)
	// addDerivative adds its formal derivative to a polynomial.
	addDerivative(coefficients []byte, size int)
	// appendMultiplier appends the form of factor that multiply takes.
	appendMultiplier(dst []byte, factor uint16) []byte
	// multiply sets destination, which may be source, to multiplier*source.
	multiply(destination, source, multiplier []byte)
	// prefetch may start to load element into the cache.
	prefetch(element []byte)
}

// listKernels returns the kernel sets that the processor runs, fastest first.
func listKernels() []kernelSet { return append(listVectorKernels(), portableKernels{}) }

var getKernels = sync.OnceValue(func() kernelSet { return listKernels()[0] })
