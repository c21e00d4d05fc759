package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// elementVectorSize is the length in bytes of one element of GF(2^255-19) per lane: 5 ZMM or 10 YMM registers.
const elementVectorSize = 320

// limbEmitter emits arithmetic in GF(2^255-19) on one element per 64-bit lane.
// Limb i has the weight 2^ceil(255*i/limbCount). Each operation computes limb i
// in register i, and stores it after it has read all inputs.
type limbEmitter struct {
	limbCount    int
	registerSpec reg.Spec
	// carryRounds lists the limbs that pass on their carries simultaneously.
	carryRounds [][]int
	// carriesSums is set if a sum or difference can exceed the multiplier's input width.
	carriesSums bool
	constants   map[uint64]operand.Mem
}

func (e limbEmitter) getRegister(index int) reg.Register {
	return getVectorRegister(index, e.registerSpec)
}

func (e limbEmitter) getLimb(element operand.Mem, index int) operand.Mem {
	return element.Offset(index * elementVectorSize / e.limbCount)
}

func (e limbEmitter) getLimbOffset(index int) int { return (255*index + e.limbCount - 1) / e.limbCount }

func (e limbEmitter) getLimbWidth(index int) int {
	return e.getLimbOffset(index+1) - e.getLimbOffset(index)
}

// getConstant returns the address of value repeated in every lane.
func (e limbEmitter) getConstant(value uint64) operand.Mem {
	if _, found := e.constants[value]; !found {
		e.constants[value] = asm.GLOBL(fmt.Sprintf("lanes%x", value), asm.RODATA|asm.NOPTR)
		for lane := range 8 {
			asm.DATA(8*lane, operand.U64(value))
		}
	}
	return e.constants[value]
}

// emitSelect sets the first element of each triple to the second, or to the third in the lanes that swap.
func (e limbEmitter) emitSelect(swaps operand.Mem, bitIndex reg.Register, triples [][3]operand.Mem) {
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

// emitUnpack splits integers below 2^255 into limbs. words holds 4 rows of 8 lanes.
func (e limbEmitter) emitUnpack(output, words operand.Mem) {
	for index := range e.limbCount {
		limb, upperBits := e.getRegister(index), e.getRegister(e.limbCount)
		offset, width := e.getLimbOffset(index), e.getLimbWidth(index)
		asm.VMOVUPS(words.Offset(offset/64*wordRowSize), limb)
		asm.VPSRLQ(operand.U8(offset%64), limb, limb)
		if offset%64+width > 64 {
			asm.VMOVUPS(words.Offset((offset/64+1)*wordRowSize), upperBits)
			asm.VPSLLQ(operand.U8(64-offset%64), upperBits, upperBits)
			asm.VORPS(upperBits, limb, limb)
		}
		asm.VANDPS(e.getConstant(1<<width-1), limb, limb)
	}
	e.emitStore(output, false)
}

func (e limbEmitter) emitAdd(output, a, b operand.Mem) {
	for index := range e.limbCount {
		limb := e.getRegister(index)
		asm.VMOVUPS(e.getLimb(a, index), limb)
		asm.VPADDQ(e.getLimb(b, index), limb, limb)
	}
	e.emitStore(output, e.carriesSums)
}

// emitSubtract adds twice the modulus, whose limbs exceed those of any carried b.
func (e limbEmitter) emitSubtract(output, a, b operand.Mem) {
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

func (e limbEmitter) emitStore(output operand.Mem, needsCarry bool) {
	if needsCarry {
		for _, limbIndices := range e.carryRounds {
			e.emitCarryRound(limbIndices)
		}
	}
	for index := range e.limbCount {
		asm.VMOVUPS(e.getRegister(index), e.getLimb(output, index))
	}
}

func (e limbEmitter) emitCarryRound(limbIndices []int) {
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
