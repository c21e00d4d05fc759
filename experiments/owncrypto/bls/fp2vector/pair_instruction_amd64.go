//go:build !purego

package fp2vector

import (
	"math/cmplx"
	"reflect"
	"slices"
)

// slotTerm is a slot times a + bu: a, a, -b, b and the slot's byte offset.
type slotTerm = [5]int64

// pairTerm holds, for each of two outputs, the byte offsets of a slot and of the part of a slot that multiplies it.
type pairTerm = [4]uint32

// pairInstruction is an Instruction for a pairMachine.
type pairInstruction struct {
	// multiples[i] is the value of slot firstMultipleSlot + i.
	multiples []slotTerm
	// forms[i] sums to slot firstFormSlot + i.
	forms [][]slotTerm
	// sums[i] sums to the new values of variables[2i] and variables[2i+1].
	sums      [][]pairTerm
	variables []int
}

func compilePairs(firstVariable int, outputs []Products) (p pairInstruction) {
	offsets := map[int][][2]uint32{}
	for lane, products := range outputs {
		p.variables = append(p.variables, firstVariable+lane)
		offsets[firstVariable+lane] = p.expandProducts(products)
	}
	// The shorter sum of a pair is padded with zeros, so sums of similar length are paired.
	slices.SortStableFunc(p.variables, func(left, right int) int { return len(offsets[right]) - len(offsets[left]) })
	for pair := range slices.Chunk(p.variables, 2) {
		const zero = zeroSlot * slotSize
		terms := slices.Repeat([]pairTerm{{zero, zero, zero, zero}}, len(offsets[pair[0]]))
		for half, variable := range pair {
			for index, factors := range offsets[variable] {
				copy(terms[index][2*half:], factors[:])
			}
		}
		p.sums = append(p.sums, terms)
	}
	return p
}

// expandProducts writes each product a*(x + yu) as a*x + (au)*y, and returns those halves of pairTerms.
func (p *pairInstruction) expandProducts(products Products) (offsets [][2]uint32) {
	for factors := range slices.Chunk(products, 2) {
		left, right := factors[0], p.locateForm(factors[1])
		offsets = append(offsets, [2]uint32{p.locateLeftFactor(left), right})
		if !factors[1].isReal() {
			offsets = append(offsets, [2]uint32{p.locateLeftFactor(left.Scale(1i)), right + 8})
		}
	}
	return offsets
}

// locateForm returns the byte offset of a slot that holds form, which it adds to p.forms if necessary.
func (p *pairInstruction) locateForm(form Form) uint32 {
	if len(form) == 1 && form[0].coefficient == 1 {
		return uint32(form[0].variable * slotSize)
	}
	var terms []slotTerm
	for _, t := range form {
		terms = append(terms, newSlotTerm(t))
	}
	return uint32((firstFormSlot + findOrAppend(&p.forms, terms)) * slotSize)
}

// locateLeftFactor is locateForm without the carry for a small multiple of one variable.
func (p *pairInstruction) locateLeftFactor(form Form) uint32 {
	if len(form) > 1 || form[0].coefficient == 1 || cmplx.Abs(form[0].coefficient) > 2 {
		return p.locateForm(form)
	}
	return uint32((firstMultipleSlot + findOrAppend(&p.multiples, newSlotTerm(form[0]))) * slotSize)
}

func newSlotTerm(t term) slotTerm {
	a, b := int64(real(t.coefficient)), int64(imag(t.coefficient))
	return slotTerm{a, a, -b, b, int64(t.variable * slotSize)}
}

func findOrAppend[Value any](values *[]Value, value Value) (index int) {
	if index = slices.IndexFunc(*values, func(other Value) bool { return reflect.DeepEqual(other, value) }); index < 0 {
		index, *values = len(*values), append(*values, value)
	}
	return index
}
