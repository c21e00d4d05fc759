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
	size := len(data) / k
	interpolateValues(parity, data, size, dataCoset)
	evaluatePolynomial(parity, size, parityCoset)
}

func (p *Pattern) repairWithFFT(elements Elements) bool {
	if p.isSystematic() {
		return p.repairParity(elements)
	}
	return p.repairErasures(elements)
}

// repairParity encodes the data elements, which are all present.
func (p *Pattern) repairParity(elements Elements) bool {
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
func (p *Pattern) repairErasures(elements Elements) bool {
	scratch := buffer.GetScratch(2 * p.k * elements.Size)
	defer scratch.Release()
	work, f := newContiguousElements(scratch.Bytes, elements.Size), getField()
	for index := range p.present {
		if point := index ^ p.k; p.isSource(index) {
			multiplyElement(work.get(point), elements.get(index), f.exp[p.locatorLogs[index]])
		} else {
			clear(work.get(point))
		}
	}
	interpolateValues(work.Data, work.Data, work.Size, 0)
	addDerivative(work.Data, work.Size)
	evaluatePolynomial(work.Data, work.Size, 0)
	for index, present := range p.present {
		if p.isSource(index) {
			continue
		}
		value, destination := work.get(index^p.k), elements.get(index)
		if present {
			destination = value
		}
		multiplyElement(destination, value, f.exp[groupOrder-p.locatorLogs[index]])
	}
	return p.matchesSurplus(elements, func(index int) []byte { return work.get(index ^ p.k) })
}

// addDerivative adds its formal derivative to a polynomial. With a Cantor
// basis, basis polynomial i differentiates to the sum of those whose index is
// i with one bit cleared.
func addDerivative(coefficients []byte, size int) {
	for index := 1; index*size < len(coefficients); index++ {
		offset, length := index*size, (index&-index)*size
		addElement(coefficients[offset-length:offset], coefficients[offset:offset+length])
	}
}

// computeLocatorLogs returns log L at each source index and log L' at each
// other index. Both are the sum of log(index XOR e) over the erased indices
// e != index: an XOR convolution, computed with Walsh-Hadamard transforms.
func (p *Pattern) computeLocatorLogs() []uint16 {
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
	locatorLogs := make([]uint16, count)
	for index := range locatorLogs {
		locatorLogs[index] = uint16(logs[index] / int64(count) % groupOrder)
	}
	return locatorLogs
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
