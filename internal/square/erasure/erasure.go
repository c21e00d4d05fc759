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
	"slices"
)

const (
	// MaxK is the largest supported number of data elements.
	MaxK = 512
	// maxGF8K is the largest k whose codewords fit in GF(2^8).
	maxGF8K = 128
)

// elementList is a sequence of contiguous elements of Size bytes.
type elementList struct {
	Data []byte
	Size int
}

func newContiguousElements(data []byte, size int) elementList {
	return elementList{Data: data, Size: size}
}

func (e elementList) get(index int) []byte { return e.Data[index*e.Size:][:e.Size:e.Size] }

// Codeword locates 2K elements: element i is the Size bytes at offset i*Stride
// of Data, and element K+i those at the same offset of Parity.
type Codeword struct {
	Data, Parity    []byte
	K, Stride, Size int
}

func newContiguousCodeword(line []byte, size int) Codeword {
	half := len(line) / 2
	return Codeword{Data: line[:half], Parity: line[half:], K: half / size, Stride: size, Size: size}
}

func (c Codeword) get(index int) []byte {
	half := c.Data
	if index >= c.K {
		half, index = c.Parity, index-c.K
	}
	return half[index*c.Stride:][:c.Size:c.Size]
}

// prefersLibrary reports whether the library is the faster engine for bulk work.
func prefersLibrary(k int) bool { return k <= maxGF8K || getKernels() == portableKernels{} }

// BuildTables computes the tables of the GF(2^16) kernels, which their first use would compute otherwise.
func BuildTables() { getKernels() }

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
	// multipliers holds the result of computeFactors in the kernels' form, which all strips share.
	// It is set for GF(2^16), unless the first k present elements are all data or all parity.
	multipliers []byte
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
	if p.k > maxGF8K && !p.isSystematic() && slices.Contains(present[:p.k], true) {
		for index, factor := range p.computeFactors() {
			if p.multipliers = kernels.appendMultiplier(p.multipliers, factor); index == 0 {
				p.multipliers = slices.Grow(p.multipliers, (len(present)-1)*len(p.multipliers))
			}
		}
	}
	return p
}

// StripSize returns the element size in bytes at which Repair runs fastest.
// Callers split longer elements into independent strips of this size.
func (p *Pattern) StripSize() int {
	if prefersLibrary(p.k) {
		return 1024
	}
	return 2048 // Half of a page per row. The work of one strip then takes 1 MiB. See journal/square-kernels.md.
}

// Repair writes the absent elements of the codeword that the first k present
// elements determine. It modifies no present element, and reports whether all
// of them belong to that codeword.
func (p *Pattern) Repair(elements Codeword) (consistent bool) {
	if prefersLibrary(p.k) {
		return p.repairWithLibrary(elements)
	}
	return p.repairWithFFT(elements)
}

// RepairLine is Repair for one codeword of short contiguous elements. It never
// builds the library's GF(2^16) tables.
func RepairLine(line []byte, present []bool) (consistent bool) {
	pattern, elements := NewPattern(present), newContiguousCodeword(line, len(line)/len(present))
	if pattern.k <= maxGF8K {
		return pattern.repairWithLibrary(elements)
	}
	return pattern.repairWithFFT(elements)
}

func (p *Pattern) isSystematic() bool { return p.sourceEnd == p.k }

func (p *Pattern) isSource(index int) bool { return index < p.sourceEnd && p.present[index] }

// matchesSurplus reports whether each present element after the first k equals
// getComputed(index).
func (p *Pattern) matchesSurplus(elements Codeword, getComputed func(index int) []byte) bool {
	for index := p.sourceEnd; index < len(p.present); index++ {
		if p.present[index] && !bytes.Equal(elements.get(index), getComputed(index)) {
			return false
		}
	}
	return true
}
