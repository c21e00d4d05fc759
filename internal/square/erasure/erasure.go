// Package erasure is the rate-1/2 Leopard Reed-Solomon code of
// klauspost/reedsolomon: over GF(2^8) for k <= 128, over GF(2^16) above. A
// codeword has k data elements, then k parity elements, all of one size that
// is a multiple of 64 bytes.
//
// The library builds 74 MiB of tables for GF(2^16), more than a light node's
// memory budget, so this package also has a bit-identical additive FFT with
// small tables. See journal/square-kernels.md.
package erasure

import (
	"bytes"
	"fmt"
)

const (
	// MaxK is the largest supported number of data elements.
	MaxK = 512
	// maxGF8K is the largest k whose codewords fit in GF(2^8).
	maxGF8K = 128
)

// Elements locates the 2k elements of a codeword: element i is the Size bytes
// at offset i*Stride of Data.
type Elements struct {
	Data         []byte
	Stride, Size int
}

func newContiguousElements(data []byte, size int) Elements {
	return Elements{Data: data, Stride: size, Size: size}
}

func (e Elements) get(index int) []byte {
	offset := index * e.Stride
	return e.Data[offset : offset+e.Size : offset+e.Size]
}

// prefersLibrary reports whether the library is the faster engine for bulk work.
func prefersLibrary(k int) bool { return k <= maxGF8K || getKernels() == portableKernels{} }

// Encode computes the k parity elements of the k contiguous elements in data.
// k is a power of two in [16, MaxK]. parity has the length of data.
func Encode(k int, parity, data []byte) {
	if prefersLibrary(k) {
		encodeWithLibrary(k, parity, data)
	} else {
		encodeWithFFT(k, parity, data)
	}
}

// Pattern is a prepared set of erasures. It is safe for concurrent use.
type Pattern struct {
	k       int
	present []bool
	// sourceEnd is the index after the k-th present element.
	sourceEnd int
	kernels   kernelSet
	// multipliers is set for GF(2^16) when a data element is absent.
	multipliers Elements
}

// NewPattern prepares the repair of codewords that have the elements marked in
// present, which has length 2k, at least k true values, and is not copied.
func NewPattern(present []bool) *Pattern { return newPatternWithKernels(present, getKernels()) }

func newPatternWithKernels(present []bool, kernels kernelSet) *Pattern {
	p := &Pattern{k: len(present) / 2, present: present, kernels: kernels}
	for count := 0; count < p.k; p.sourceEnd++ {
		if p.sourceEnd == len(present) {
			panic(fmt.Sprintf("%d elements present, expected at least %d", count, p.k))
		}
		if present[p.sourceEnd] {
			count++
		}
	}
	if p.k > maxGF8K && !p.isSystematic() {
		p.multipliers = p.computeMultipliers()
	}
	return p
}

// StripSize returns the element size in bytes at which Repair runs fastest.
// Callers split longer elements into independent strips of this size.
func (p *Pattern) StripSize() int {
	if prefersLibrary(p.k) {
		return 1024
	}
	return 512
}

// Repair writes the absent elements of the codeword that the first k present
// elements determine. It modifies no present element, and reports whether all
// of them belong to that codeword.
func (p *Pattern) Repair(elements Elements) (consistent bool) {
	if prefersLibrary(p.k) {
		return p.repairWithLibrary(elements)
	}
	return p.repairWithFFT(elements)
}

// RepairLine is Repair for one codeword of short contiguous elements. It never
// builds the library's GF(2^16) tables.
func RepairLine(line []byte, present []bool) (consistent bool) {
	pattern, elements := NewPattern(present), newContiguousElements(line, len(line)/len(present))
	if pattern.k <= maxGF8K {
		return pattern.repairWithLibrary(elements)
	}
	return pattern.repairWithFFT(elements)
}

func (p *Pattern) isSystematic() bool { return p.sourceEnd == p.k }

func (p *Pattern) isSource(index int) bool { return index < p.sourceEnd && p.present[index] }

// matchesSurplus reports whether each present element after the first k equals
// getComputed(index).
func (p *Pattern) matchesSurplus(elements Elements, getComputed func(index int) []byte) bool {
	for index := p.sourceEnd; index < len(p.present); index++ {
		if p.present[index] && !bytes.Equal(elements.get(index), getComputed(index)) {
			return false
		}
	}
	return true
}
