package erasure

// The arithmetic kernels. Package initialization replaces them with vector
// versions if the processor has AVX-512 and GFNI.
var (
	hasVectorKernels   = false
	evaluatePolynomial = evaluatePortable
	interpolateValues  = interpolatePortable
	multiplyElement    = multiplyPortable
	addElement         = addPortable
)
