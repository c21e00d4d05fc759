package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// instructionSet emits the operations on vectors of 32-bit words that differ
// between AVX2 and AVX-512.
type instructionSet interface {
	getLaneCount() int
	getRegister(index int) reg.Register
	emitMove(source, destination operand.Op)
	emitXor(source, destination operand.Op)
	// emitRotations rotates the words of each register right by bitCount. It may
	// use spare, whose value it preserves in spill.
	emitRotations(bitCount int, registers []reg.Register, spare reg.Register, spill operand.Mem)
	// emitTransposedLoad reads 8 words from each lane's address and leaves word w
	// of all lanes in register w. It overwrites registers 0 to 15.
	emitTransposedLoad(getNextAddress func() operand.Mem)
	// emitTransposedStore writes the 8 words of each lane contiguously to output.
	// Word w is in register first+w. It overwrites 16 registers from first.
	emitTransposedStore(first int, output operand.Mem)
}

func getVectorRegister(index int, spec reg.Spec) reg.Register {
	return reg.Vector.Lookup(reg.Index(index), spec)
}

// emitWordTranspose transposes the 4x4 words in each 128-bit part of registers
// first to first+3, and of the next four. It overwrites the 8 after those.
func emitWordTranspose(set instructionSet, first int) {
	for _, base := range []int{first, first + 4} {
		r := func(offset int) reg.Register { return set.getRegister(base + offset) }
		for _, index := range []int{0, 2} {
			asm.VPUNPCKLDQ(r(index+1), r(index), r(8+index))
			asm.VPUNPCKHDQ(r(index+1), r(index), r(9+index))
		}
		for index := range 2 {
			asm.VPUNPCKLQDQ(r(10+index), r(8+index), r(2*index))
			asm.VPUNPCKHQDQ(r(10+index), r(8+index), r(2*index+1))
		}
	}
}

type avx512 struct{}

func (avx512) getLaneCount() int                       { return 16 }
func (avx512) getRegister(index int) reg.Register      { return getVectorRegister(index, reg.S512) }
func (avx512) emitMove(source, destination operand.Op) { asm.VMOVDQU32(source, destination) }
func (avx512) emitXor(source, destination operand.Op)  { asm.VPXORD(source, destination, destination) }

func (avx512) emitRotations(bitCount int, registers []reg.Register, _ reg.Register, _ operand.Mem) {
	for _, register := range registers {
		asm.VPRORD(operand.U8(bitCount), register, register)
	}
}

func (set avx512) emitTransposedLoad(getNextAddress func() operand.Mem) {
	r := set.getRegister
	for lane := range 16 {
		if index := lane/8*4 + lane%4; lane&4 == 0 {
			asm.VMOVDQU(getNextAddress(), getVectorRegister(index, reg.S256))
		} else {
			asm.VINSERTI64X4(operand.U8(1), getNextAddress(), r(index), r(index))
		}
	}
	emitWordTranspose(set, 0)
	for word := range 4 {
		set.emitMove(r(word), r(8))
		asm.VSHUFI32X4(operand.U8(0x88), r(word+4), r(8), r(word))
		asm.VSHUFI32X4(operand.U8(0xDD), r(word+4), r(8), r(word+4))
	}
}

func (set avx512) emitTransposedStore(first int, output operand.Mem) {
	emitWordTranspose(set, first)
	pair := set.getRegister(first + 8)
	for lane := range 4 {
		for half, selector := range []operand.U8{0x44, 0xEE} {
			asm.VSHUFI32X4(selector, set.getRegister(first+lane+4), set.getRegister(first+lane), pair)
			asm.VSHUFI32X4(operand.U8(0xD8), pair, pair, pair)
			asm.VMOVDQU32(getVectorRegister(first+8, reg.S256), output.Offset(32*(lane+8*half)))
			asm.VEXTRACTI64X4(operand.U8(1), pair, output.Offset(32*(lane+8*half+4)))
		}
	}
}

type avx2 struct {
	// rotationMasks holds the VPSHUFB mask of each whole-byte rotation.
	rotationMasks map[int]operand.Mem
}

func newAVX2() avx2 {
	set := avx2{rotationMasks: map[int]operand.Mem{}}
	for _, bitCount := range []int{8, 16} {
		set.rotationMasks[bitCount] = asm.GLOBL(fmt.Sprintf("rotate%d", bitCount), asm.RODATA|asm.NOPTR)
		for index := range 32 {
			asm.DATA(index, operand.U8(index&12|(index+bitCount/8)&3))
		}
	}
	return set
}

func (avx2) getLaneCount() int                       { return 8 }
func (avx2) getRegister(index int) reg.Register      { return getVectorRegister(index, reg.S256) }
func (avx2) emitMove(source, destination operand.Op) { asm.VMOVDQU(source, destination) }
func (avx2) emitXor(source, destination operand.Op)  { asm.VPXOR(source, destination, destination) }

func (set avx2) emitRotations(bitCount int, registers []reg.Register, spare reg.Register, spill operand.Mem) {
	if mask, found := set.rotationMasks[bitCount]; found {
		for _, register := range registers {
			asm.VPSHUFB(mask, register, register)
		}
		return
	}
	set.emitMove(spare, spill)
	for _, register := range registers {
		asm.VPSRLD(operand.U8(bitCount), register, spare)
		asm.VPSLLD(operand.U8(32-bitCount), register, register)
		asm.VPOR(spare, register, register)
	}
	set.emitMove(spill, spare)
}

func (set avx2) emitTransposedLoad(getNextAddress func() operand.Mem) {
	for lane := range 8 {
		set.emitMove(getNextAddress(), set.getRegister(lane))
	}
	set.emitTranspose(0)
}

func (set avx2) emitTransposedStore(first int, output operand.Mem) {
	set.emitTranspose(first)
	for lane := range 8 {
		set.emitMove(set.getRegister(first+lane), output.Offset(32*lane))
	}
}

// emitTranspose transposes the 8x8 words of registers first to first+7.
func (set avx2) emitTranspose(first int) {
	emitWordTranspose(set, first)
	r := func(offset int) reg.Register { return set.getRegister(first + offset) }
	for index := range 4 {
		set.emitMove(r(index), r(8))
		asm.VPERM2I128(operand.U8(0x20), r(index+4), r(8), r(index))
		asm.VPERM2I128(operand.U8(0x31), r(index+4), r(8), r(index+4))
	}
}
