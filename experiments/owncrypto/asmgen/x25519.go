package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// a24 is the constant of the doubling formula in RFC 7748, section 5.
	a24 = 121665
	// wordRowSize is the length in bytes of one 64-bit word for each of 8 lanes.
	wordRowSize = 64
)

// productEmitter emits the operations that depend on the multiply instruction.
type productEmitter interface {
	// emitMultiply emits output = a*b, with fewer instructions if a == b. It may overwrite scratch.
	emitMultiply(output, a, b, scratch operand.Mem)
	// emitScaleAdd emits output = a24*a + b.
	emitScaleAdd(output, a, b operand.Mem)
}

func generateX25519Kernels() {
	constants := map[uint64]operand.Mem{}
	wide := limbEmitter{5, reg.S512, [][]int{{0, 1, 2, 3, 4}}, true, constants}
	wide.generateLadderStep("stepLadderIFMA", ifmaProducts{wide})
	wide.generateCombStep("stepCombIFMA", ifmaProducts{wide})
	narrow := limbEmitter{10, reg.S256, [][]int{{0, 5}, {1, 6}, {2, 7}, {3, 8}, {4, 9}, {5, 0}}, false, constants}
	narrow.generateLadderStep("stepLadderAVX2", avx2Products{narrow})
	narrow.generateCombStep("stepCombAVX2", avx2Products{narrow})
	narrow.generateEntrySelection()
}

// loadState returns a function that yields the elements of the parameter state in order.
func loadState() (getNextElement func() operand.Mem) {
	element := operand.Mem{Base: loadParameter("state"), Disp: -elementVectorSize}
	return func() operand.Mem {
		element = element.Offset(elementVectorSize)
		return element
	}
}

// generateLadderStep uses the names of RFC 7748. The differential addition is symmetric in
// its two points, so the conditional swap reduces to selecting the point to double.
func (e limbEmitter) generateLadderStep(name string, products productEmitter) {
	beginFunction(name, "func(state *[14][40]uint64, swaps *[8]uint64, bitIndex int)",
		name+" runs one step of the Montgomery ladder in each lane. state holds x1, x2, z2,",
		"x3, z3 and scratch space. Bit bitIndex of swaps tells whether a lane swaps its points first.")
	next, swaps, bitIndex := loadState(), operand.Mem{Base: loadParameter("swaps")}, loadParameter("bitIndex")
	x1, x2, z2, x3, z3 := next(), next(), next(), next(), next()
	a, b, c, d, scratch := next(), next(), next(), next(), next()

	e.emitAdd(a, x2, z2)
	e.emitSubtract(b, x2, z2)
	e.emitSubtract(d, x3, z3)
	e.emitAdd(c, x3, z3)
	e.emitSelect(swaps, bitIndex, [][3]operand.Mem{{x2, a, c}, {z2, b, d}})
	products.emitMultiply(d, d, a, scratch)   // DA
	products.emitMultiply(c, c, b, scratch)   // CB
	products.emitMultiply(a, x2, x2, scratch) // AA
	products.emitMultiply(b, z2, z2, scratch) // BB
	e.emitSubtract(z3, d, c)
	e.emitAdd(x3, d, c)
	e.emitSubtract(c, a, b) // E
	products.emitMultiply(z3, z3, z3, scratch)
	products.emitScaleAdd(d, c, a)
	products.emitMultiply(x2, a, b, scratch)
	products.emitMultiply(z2, d, c, scratch)
	products.emitMultiply(z3, z3, x1, scratch)
	products.emitMultiply(x3, x3, x3, scratch)
	endFunction()
}

// generateCombStep follows addAffine and addPoint of the keyagreement package.
func (e limbEmitter) generateCombStep(name string, products productEmitter) {
	beginFunction(name, "func(state *[14][40]uint64, addends *[13][8]uint64)",
		name+" adds an addend to the Edwards point in each lane, or doubles the point if addends is nil.",
		"state holds x, y, z, t, 2d, zero and scratch space. A 1 in the last row of addends negates a lane's addend.")
	next, addends, bitIndex := loadState(), operand.Mem{Base: loadParameter("addends")}, asm.GP64()
	x, y, z, t, twiceD, zero := next(), next(), next(), next(), next(), next()
	q0, q1, q2, a, b, c, d, scratch := next(), next(), next(), next(), next(), next(), next(), next()

	asm.TESTQ(addends.Base, addends.Base)
	asm.JZ(operand.LabelRef("double"))
	for part, output := range []operand.Mem{a, b, c} {
		e.emitUnpack(output, addends.Offset(4*part*wordRowSize))
	}
	e.emitSubtract(d, zero, c)
	asm.XORQ(bitIndex, bitIndex)
	e.emitSelect(addends.Offset(12*wordRowSize), bitIndex, [][3]operand.Mem{{q0, a, b}, {q1, b, a}, {q2, c, d}})
	asm.JMP(operand.LabelRef("add"))

	asm.Label("double")
	e.emitAdd(q0, y, x)
	e.emitSubtract(q1, y, x)
	e.emitAdd(a, z, z)
	products.emitMultiply(q2, t, twiceD, scratch)
	products.emitMultiply(z, z, a, scratch)

	asm.Label("add")
	e.emitAdd(b, y, x)
	e.emitSubtract(a, y, x)
	products.emitMultiply(q2, q2, t, scratch)
	products.emitMultiply(q0, q0, b, scratch)
	products.emitMultiply(q1, q1, a, scratch)
	e.emitSubtract(b, z, q2)  // F
	e.emitAdd(c, z, q2)       // G
	e.emitAdd(d, q0, q1)      // H
	e.emitSubtract(a, q0, q1) // E
	products.emitMultiply(z, b, c, scratch)
	products.emitMultiply(t, a, d, scratch)
	products.emitMultiply(y, c, d, scratch)
	products.emitMultiply(x, a, b, scratch)
	endFunction()
}

func (e limbEmitter) generateEntrySelection() {
	beginFunction("selectLaneEntry", "func(output *uint64, entries *byte, index uint64)",
		"selectLaneEntry reads 8 entries of 12 words, and copies the one at index to every eighth word of output.")
	output, entries := operand.Mem{Base: loadParameter("output")}, operand.Mem{Base: loadParameter("entries")}
	selectedIndex, mask, term := reg.Y3, reg.Y4, reg.Y5
	asm.VMOVQ(loadParameter("index"), reg.X3)
	asm.VPBROADCASTQ(reg.X3, selectedIndex)
	for index := range 8 {
		asm.VPCMPEQQ(e.getConstant(uint64(index)), selectedIndex, mask)
		for part := range 3 {
			if source, sum := entries.Offset(32*(3*index+part)), e.getRegister(part); index == 0 {
				asm.VPAND(source, mask, sum)
			} else {
				asm.VPAND(source, mask, term)
				asm.VPOR(term, sum, sum)
			}
		}
	}
	for part := range 3 {
		asm.VEXTRACTI128(operand.U8(1), e.getRegister(part), reg.X5)
		for half, pair := range []reg.Register{getVectorRegister(part, reg.S128), reg.X5} {
			row := output.Offset((4*part + 2*half) * wordRowSize)
			asm.VMOVQ(pair, row)
			asm.VMOVHPS(pair, row.Offset(wordRowSize))
		}
	}
	endFunction()
}
