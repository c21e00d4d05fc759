//go:build !purego

package erasure

import (
	"crypto/subtle"
	"math/bits"
	"slices"

	"golang.org/x/sys/cpu"
)

//go:generate go run -C ../asmgen . -pkg erasure -out ../erasure/fft_amd64.s -stubs ../erasure/fft_amd64.go

// cacheBlockSize is the number of bytes that a transform completes before it
// moves on, so that its inner levels run in the L1 cache.
const cacheBlockSize = 16 << 10

type butterflyKernel func(output, input *byte, partSize, cosetCount, firstCoset int, twiddles *byte)

// vectorKernels is a kernelSet on generated assembly.
type vectorKernels struct {
	// evaluators[i] and interpolators[i] have radix 2<<i.
	evaluators, interpolators []butterflyKernel
	multiplyVectors           func(output, input *byte, size int, factor *byte)
	// encodeMultiplier appends the linear map that takes input bit i to products[i].
	encodeMultiplier func(dst []byte, products [16]uint16) []byte
	// byteMultipliers[i][value] is the multiplier of the factor value<<(8*i).
	byteMultipliers [2][256][]byte
	// twiddles holds the multiplier of each coset.
	twiddles []byte
}

func listVectorKernels() (sets []kernelSet) {
	addSet := func(k *vectorKernels) {
		for value := range uint16(256) {
			k.byteMultipliers[0][value], k.byteMultipliers[1][value] = k.computeMultiplier(value), k.computeMultiplier(value<<8)
		}
		for coset := range uint16(MaxK) {
			k.twiddles = k.appendMultiplier(k.twiddles, 2*coset)
		}
		sets = append(sets, k)
	}
	if cpu.X86.HasAVX512VL && cpu.X86.HasAVX512GFNI {
		addSet(&vectorKernels{
			evaluators:       []butterflyKernel{evaluateRadix2GFNI, evaluateRadix4GFNI, evaluateRadix8GFNI},
			interpolators:    []butterflyKernel{interpolateRadix2GFNI, interpolateRadix4GFNI, interpolateRadix8GFNI},
			multiplyVectors:  multiplyGFNI,
			encodeMultiplier: appendBitMatrices,
		})
	}
	if cpu.X86.HasAVX2 {
		addSet(&vectorKernels{
			evaluators:       []butterflyKernel{evaluateRadix2AVX2},
			interpolators:    []butterflyKernel{interpolateRadix2AVX2},
			multiplyVectors:  multiplyAVX2,
			encodeMultiplier: appendNibbleTables,
		})
	}
	return sets
}

// appendBitMatrices appends the GFNI matrices from input byte to output byte:
// low to low, high to high, high to low, low to high.
func appendBitMatrices(dst []byte, products [16]uint16) []byte {
	for _, firstBit := range [...]struct{ input, output int }{{0, 0}, {8, 8}, {8, 0}, {0, 8}} {
		for outputBit := 7; outputBit >= 0; outputBit-- {
			var row byte
			for inputBit := range 8 {
				row |= byte(products[firstBit.input+inputBit]>>(firstBit.output+outputBit)&1) << inputBit
			}
			dst = append(dst, row)
		}
	}
	return dst
}

// appendNibbleTables appends, for each input nibble, the low bytes and then the
// high bytes of its 16 products.
func appendNibbleTables(dst []byte, products [16]uint16) []byte {
	for nibbleIndex := range 4 {
		var low, high [16]byte
		for nibble := uint(1); nibble < 16; nibble++ {
			product, rest := products[4*nibbleIndex+bits.TrailingZeros(nibble)], nibble&(nibble-1)
			low[nibble], high[nibble] = low[rest]^byte(product), high[rest]^byte(product>>8)
		}
		dst = append(append(dst, low[:]...), high[:]...)
	}
	return dst
}

func (k *vectorKernels) computeMultiplier(factor uint16) []byte {
	f := getField()
	var products [16]uint16
	for bit := range products {
		products[bit] = f.multiplyByLog(factor, f.log[1<<bit])
	}
	return k.encodeMultiplier(nil, products)
}

// appendMultiplier adds two table entries, because a multiplier is linear in its factor.
func (k *vectorKernels) appendMultiplier(dst []byte, factor uint16) []byte {
	low, high := k.byteMultipliers[0][byte(factor)], k.byteMultipliers[1][factor>>8]
	extended := slices.Grow(dst, len(low))[:len(dst)+len(low)]
	subtle.XORBytes(extended[len(dst):], low, high)
	return extended
}

func (k *vectorKernels) multiply(destination, source, multiplier []byte) {
	k.multiplyVectors(&destination[:len(source)][0], &source[0], len(source), &multiplier[0])
}

func (*vectorKernels) prefetch(element []byte) { prefetchLines(&element[0], len(element)) }

func (*vectorKernels) addDerivative(coefficients []byte, size int) {
	addDerivativeAVX2(&coefficients[0], size, len(coefficients)/size)
}

func (k *vectorKernels) evaluate(data []byte, size, coset int) {
	k.evaluateCosets(data, size, len(data), coset)
}

func (k *vectorKernels) interpolate(coefficients, values []byte, size, coset int) {
	k.interpolateCosets(coefficients[:len(values)], values, size, len(values), coset)
}

// getLevelCount returns the number of levels that the next kernel applies to
// transforms of span bytes.
func (k *vectorKernels) getLevelCount(size, span int) int {
	return min(len(k.evaluators), bits.TrailingZeros(uint(span/size)))
}

// evaluateCosets evaluates each span bytes of data, on consecutive cosets.
func (k *vectorKernels) evaluateCosets(data []byte, size, span, firstCoset int) {
	if half := len(data) / 2; len(data) > max(span, cacheBlockSize) {
		k.evaluateCosets(data[:half], size, span, firstCoset)
		k.evaluateCosets(data[half:], size, span, firstCoset+half/span)
		return
	}
	levelCount := k.getLevelCount(size, span)
	partSize := span >> levelCount
	k.evaluators[levelCount-1](&data[0], &data[0], partSize, len(data)/span, firstCoset, &k.twiddles[0])
	if partSize > size {
		k.evaluateCosets(data, size, partSize, firstCoset<<levelCount)
	}
}

// interpolateCosets is the inverse of evaluateCosets.
func (k *vectorKernels) interpolateCosets(output, input []byte, size, span, firstCoset int) {
	if half := len(input) / 2; len(input) > max(span, cacheBlockSize) {
		k.interpolateCosets(output[:half], input[:half], size, span, firstCoset)
		k.interpolateCosets(output[half:], input[half:], size, span, firstCoset+half/span)
		return
	}
	levelCount := k.getLevelCount(size, span)
	partSize := span >> levelCount
	if partSize > size {
		k.interpolateCosets(output, input, size, partSize, firstCoset<<levelCount)
		input = output
	}
	k.interpolators[levelCount-1](&output[0], &input[0], partSize, len(input)/span, firstCoset, &k.twiddles[0])
}
