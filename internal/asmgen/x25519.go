package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// elementVectorSize is the length in bytes of one element of GF(2^255-19) per lane: 5 ZMM or 10 YMM registers.
	elementVectorSize = 320
	// a24 is the constant of the doubling formula in RFC 7748, section 5.
	a24 = 121665
)

// ladderEmitter emits arithmetic in GF(2^255-19) on one element per 64-bit lane.
// Limb i has the weight 2^ceil(255*i/limbCount). Each operation computes limb i
// in register i, and stores it after it has read all inputs.
type ladderEmitter struct {
	limbCount    int
	registerSpec reg.Spec
	// carryRounds lists the limbs that pass on their carries simultaneously.
	carryRounds [][]int
	// carriesSums is set if a sum or difference can exceed the multiplier's input width.
	carriesSums bool
	constants   map[uint64]operand.Mem
}

// productEmitter emits the operations that depend on the multiply instruction.
type productEmitter interface {
	// emitMultiply emits output = a*b, with fewer instructions if a == b. It may overwrite scratch.
	emitMultiply(output, a, b, scratch operand.Mem)
	// emitScaleAdd emits output = a24*a + b.
	emitScaleAdd(output, a, b operand.Mem)
}

func generateLadderKernels() {
	constants := map[uint64]operand.Mem{}
	wide := ladderEmitter{5, reg.S512, [][]int{{0, 1, 2, 3, 4}}, true, constants}
	wide.generateStep("stepLadderIFMA", ifmaProducts{wide})
	narrow := ladderEmitter{10, reg.S256, [][]int{{0, 5}, {1, 6}, {2, 7}, {3, 8}, {4, 9}, {5, 0}}, false, constants}
	narrow.generateStep("stepLadderAVX2", avx2Products{narrow})
}

// generateStep uses the names of RFC 7748. The differential addition is symmetric in
// its two points, so the conditional swap reduces to selecting the point to double.
func (e ladderEmitter) generateStep(name string, products productEmitter) {
	beginFunction(name, "func(state *[10][40]uint64, swaps *[8]uint64, bitIndex int)",
		name+" runs one step of the Montgomery ladder in each lane. state holds x1, x2, z2,",
		"x3, z3 and scratch space. Bit bitIndex of swaps tells whether a lane swaps its points first.")
	state := operand.Mem{Base: loadParameter("state")}
	swaps, bitIndex := operand.Mem{Base: loadParameter("swaps")}, loadParameter("bitIndex")
	getElement := func(index int) operand.Mem { return state.Offset(index * elementVectorSize) }
	x1, x2, z2, x3, z3 := getElement(0), getElement(1), getElement(2), getElement(3), getElement(4)
	a, b, c, d, scratch := getElement(5), getElement(6), getElement(7), getElement(8), getElement(9)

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

func (e ladderEmitter) getRegister(index int) reg.Register {
	return getVectorRegister(index, e.registerSpec)
}

func (e ladderEmitter) getLimb(element operand.Mem, index int) operand.Mem {
	return element.Offset(index * elementVectorSize / e.limbCount)
}

func (e ladderEmitter) getLimbWidth(index int) int {
	getOffset := func(index int) int { return (255*index + e.limbCount - 1) / e.limbCount }
	return getOffset(index+1) - getOffset(index)
}

// getConstant returns the address of value repeated in every lane.
func (e ladderEmitter) getConstant(value uint64) operand.Mem {
	if _, found := e.constants[value]; !found {
		e.constants[value] = asm.GLOBL(fmt.Sprintf("lanes%x", value), asm.RODATA|asm.NOPTR)
		for lane := range 8 {
			asm.DATA(8*lane, operand.U64(value))
		}
	}
	return e.constants[value]
}

// emitSelect sets the first element of each triple to the second, or to the third in the lanes that swap.
func (e ladderEmitter) emitSelect(swaps operand.Mem, bitIndex reg.Register, triples [][3]operand.Mem) {
	mask, first, second, shift := e.getRegister(0), e.getRegister(1), e.getRegister(2), reg.X3
	asm.VMOVQ(bitIndex, shift)
	asm.VMOVUPS(swaps, first)
	asm.VPSRLQ(shift, first, first)
	asm.VANDPS(e.getConstant(1), first, first)
	asm.VXORPS(mask, mask, mask)
	asm.VPSUBQ(first, mask, mask)
	for _, triple := range triples {
		for index := range e.limbCount {
			asm.VMOVUPS(e.getLimb(triple[1], index), first)
			asm.VXORPS(e.getLimb(triple[2], index), first, second)
			asm.VANDPS(mask, second, second)
			asm.VXORPS(second, first, first)
			asm.VMOVUPS(first, e.getLimb(triple[0], index))
		}
	}
}

func (e ladderEmitter) emitAdd(output, a, b operand.Mem) {
	for index := range e.limbCount {
		limb := e.getRegister(index)
		asm.VMOVUPS(e.getLimb(a, index), limb)
		asm.VPADDQ(e.getLimb(b, index), limb, limb)
	}
	e.emitStore(output, e.carriesSums)
}

// emitSubtract adds twice the modulus, whose limbs exceed those of any carried b.
func (e ladderEmitter) emitSubtract(output, a, b operand.Mem) {
	for index := range e.limbCount {
		limb, modulusLimb := e.getRegister(index), uint64(1)<<e.getLimbWidth(index)-1
		if index == 0 {
			modulusLimb -= 18
		}
		asm.VMOVUPS(e.getLimb(a, index), limb)
		asm.VPADDQ(e.getConstant(2*modulusLimb), limb, limb)
		asm.VPSUBQ(e.getLimb(b, index), limb, limb)
	}
	e.emitStore(output, e.carriesSums)
}

func (e ladderEmitter) emitStore(output operand.Mem, needsCarry bool) {
	if needsCarry {
		for _, limbIndices := range e.carryRounds {
			e.emitCarryRound(limbIndices)
		}
	}
	for index := range e.limbCount {
		asm.VMOVUPS(e.getRegister(index), e.getLimb(output, index))
	}
}

func (e ladderEmitter) emitCarryRound(limbIndices []int) {
	for position, index := range limbIndices {
		limb, width := e.getRegister(index), e.getLimbWidth(index)
		asm.VPSRLQ(operand.U8(width), limb, e.getRegister(e.limbCount+position))
		asm.VANDPS(e.getConstant(1<<width-1), limb, limb)
	}
	for position, index := range limbIndices {
		carry, next := e.getRegister(e.limbCount+position), e.getRegister((index+1)%e.limbCount)
		if index == e.limbCount-1 {
			emitAddTimes19(carry, next)
		} else {
			asm.VPADDQ(carry, next, next)
		}
	}
}

// emitAddTimes19 emits sum += 19*value, since 2^255 = 19. It overwrites value.
func emitAddTimes19(value, sum reg.Register) {
	asm.VPADDQ(value, sum, sum)
	asm.VPADDQ(value, value, value)
	asm.VPADDQ(value, sum, sum)
	asm.VPSLLQ(operand.U8(3), value, value)
	asm.VPADDQ(value, sum, sum)
}
