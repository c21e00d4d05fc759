package erasure

import "github.com/baltra/dasnet/internal/square/buffer"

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
	if p.isSystematic() {
		return p.repairParity(elements)
	}
	return p.repairErasures(elements)
}

// repairParity encodes the data elements, which are all present.
func (p *Pattern) repairParity(elements Codeword) bool {
	scratch := buffer.GetScratch(p.k * elements.Size)
	defer scratch.Release()
	work := newContiguousElements(scratch.Bytes, elements.Size)
	for index := range p.k {
		copy(work.get(index), elements.get(index))
	}
	encodeWithFFT(p.k, work.Data, work.Data)
	for index := range p.k {
		if !p.present[p.k+index] {
			copy(elements.get(p.k+index), work.get(index))
		}
	}
	return p.matchesSurplus(elements, func(index int) []byte { return work.get(index - p.k) })
}

// repairErasures recovers the codeword polynomial f. The locator L vanishes at
// the erased points, so f*L is known everywhere, and f = (f*L)'/L' at them.
func (p *Pattern) repairErasures(elements Codeword) bool {
	scratch := buffer.GetScratch(2 * p.k * elements.Size)
	defer scratch.Release()
	work := newContiguousElements(scratch.Bytes, elements.Size)
	for index := range p.present {
		if point := index ^ p.k; p.isSource(index) {
			p.kernels.multiply(work.get(point), elements.get(index), p.multipliers.get(index))
		} else {
			clear(work.get(point))
		}
	}
	p.kernels.interpolate(work.Data, work.Data, work.Size, 0)
	p.kernels.addDerivative(work.Data, work.Size)
	p.kernels.evaluate(work.Data, work.Size, 0)
	for index, present := range p.present {
		if p.isSource(index) {
			continue
		}
		value, destination := work.get(index^p.k), elements.get(index)
		if present {
			destination = value
		}
		p.kernels.multiply(destination, value, p.multipliers.get(index))
	}
	return p.matchesSurplus(elements, func(index int) []byte { return work.get(index ^ p.k) })
}

// computeMultipliers returns L at each source index and 1/L' at each other
// index. log L and log L' are the sum of log(index XOR e) over the erased indices
// e != index: an XOR convolution, computed with Walsh-Hadamard transforms.
func (p *Pattern) computeMultipliers() elementList {
	count, f := len(p.present), getField()
	var erased, logs [2 * MaxK]int64
	for index := range count {
		logs[index] = int64(f.log[index])
		if !p.isSource(index) {
			erased[index] = 1
		}
	}
	transformWalshHadamard(erased[:count])
	transformWalshHadamard(logs[:count])
	for index := range count {
		logs[index] *= erased[index]
	}
	transformWalshHadamard(logs[:count])
	var multipliers []byte
	for index := range count {
		factorLog := logs[index] / int64(count) % groupOrder
		if !p.isSource(index) {
			factorLog = groupOrder - factorLog
		}
		multipliers = p.kernels.appendMultiplier(multipliers, f.exp[factorLog])
	}
	return newContiguousElements(multipliers, len(multipliers)/count)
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
