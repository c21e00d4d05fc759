package erasure

import (
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

// Element i of a codeword is the value of a polynomial of degree below k at
// the point whose symbol is i XOR k. The transforms convert between values at
// consecutive points and coefficients in the basis of Lin, Chung and Han. A
// transform of n elements on coset c covers the points [c*n, (c+1)*n).

const (
	parityCoset = 0
	dataCoset   = 1
)

func encodeWithFFT(k int, parity, data []byte) {
	size, kernels := len(data)/k, getKernels()
	kernels.interpolate(parity, data, size, dataCoset)
	kernels.evaluate(parity, size, parityCoset)
}

func (p *Pattern) repairWithFFT(elements Codeword) bool {
	switch {
	case p.multipliers != nil:
		return p.repairErasures(elements)
	case p.isSystematic():
		return p.repairHalf(elements, 0, dataCoset, parityCoset)
	}
	return p.repairHalf(elements, p.k, parityCoset, dataCoset)
}

// repairHalf computes one half of the codeword from the other, which starts at index firstSource and is complete.
func (p *Pattern) repairHalf(elements Codeword, firstSource, sourceCoset, targetCoset int) bool {
	scratch := bufferpool.GetExact(p.k * elements.Size)
	defer scratch.Release()
	work := newContiguousElements(scratch.Bytes, elements.Size)
	for offset := range p.k {
		p.prefetchAfter(elements, firstSource+offset, true)
		copy(work.get(offset), elements.get(firstSource+offset))
	}
	p.kernels.interpolate(work.Data, work.Data, work.Size, sourceCoset)
	p.kernels.evaluate(work.Data, work.Size, targetCoset)
	for offset := range p.k {
		index := p.k - firstSource + offset
		if p.prefetchAfter(elements, index, false); !p.present[index] {
			copy(elements.get(index), work.get(offset))
		}
	}
	return p.matchesSurplus(elements, func(index int) []byte { return work.get(index - p.k) })
}

// repairErasures recovers the codeword polynomial f. The locator L vanishes at
// the erased points, so f*L is known everywhere, and f = (f*L)'/L' at them.
func (p *Pattern) repairErasures(elements Codeword) bool {
	scratch := bufferpool.GetExact(2 * p.k * elements.Size)
	defer scratch.Release()
	work := newContiguousElements(scratch.Bytes, elements.Size)
	multipliers := newContiguousElements(p.multipliers, len(p.multipliers)/len(p.present))
	multiplyByFactor := func(destination, source []byte, index int) {
		p.kernels.multiply(destination, source, multipliers.get(index))
	}
	for index := range p.present {
		p.prefetchAfter(elements, index, true)
		if point := index ^ p.k; p.isSource(index) {
			multiplyByFactor(work.get(point), elements.get(index), index)
		} else {
			clear(work.get(point))
		}
	}
	p.kernels.interpolate(work.Data, work.Data, work.Size, 0)
	p.kernels.addDerivative(work.Data, work.Size)
	p.kernels.evaluate(work.Data, work.Size, 0)
	for index, present := range p.present {
		if p.prefetchAfter(elements, index, false); p.isSource(index) {
			continue
		}
		value, destination := work.get(index^p.k), elements.get(index)
		if present {
			destination = value
		}
		multiplyByFactor(destination, value, index)
	}
	return p.matchesSurplus(elements, func(index int) []byte { return work.get(index ^ p.k) })
}

// prefetchAfter requests the element that a pass over the sources, or over the other elements, reaches soon after index.
// A strip has one element in each row, so the processor cannot predict the next one.
func (p *Pattern) prefetchAfter(elements Codeword, index int, isSource bool) {
	const distance = 2
	if index += distance; index < len(p.present) && p.isSource(index) == isSource {
		p.kernels.prefetch(elements.get(index))
	}
}

// convolutionPool keeps the 16 KiB of computeFactors off the stack, which would stay that large.
var convolutionPool = sync.Pool{New: func() any { return new([2][2 * MaxK]int64) }}

// computeFactors returns L at each source index and 1/L' at each other
// index. log L and log L' are the sum of log(index XOR e) over the erased indices
// e != index: an XOR convolution, computed with Walsh-Hadamard transforms.
func (p *Pattern) computeFactors() []uint16 {
	count, f := len(p.present), getField()
	operands := convolutionPool.Get().(*[2][2 * MaxK]int64)
	defer convolutionPool.Put(operands)
	erased, logs := operands[0][:count], operands[1][:count]
	clear(erased)
	for index := range count {
		logs[index] = int64(f.log[index])
		if !p.isSource(index) {
			erased[index] = 1
		}
	}
	transformWalshHadamard(erased)
	transformWalshHadamard(logs)
	for index := range count {
		logs[index] *= erased[index]
	}
	transformWalshHadamard(logs)
	factors := make([]uint16, count)
	for index := range count {
		factorLog := logs[index] / int64(count) % groupOrder
		if !p.isSource(index) {
			factorLog = groupOrder - factorLog
		}
		factors[index] = f.exp[factorLog]
	}
	return factors
}

func transformWalshHadamard(values []int64) {
	for distance := 1; distance < len(values); distance *= 2 {
		for start := 0; start < len(values); start += 2 * distance {
			for index := start; index < start+distance; index++ {
				low, high := values[index], values[index+distance]
				values[index], values[index+distance] = low+high, low-high
			}
		}
	}
}
