package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// vectorSize is the length in bytes of 32 symbols of GF(2^16): their low bytes,
// then their high bytes.
const vectorSize = 64

// The symbols below subfieldSize are closed under multiplication, so the product
// of one with a low byte has no high byte.
const subfieldSize, fieldSize = 1 << 8, 1 << 16

// symbols lists the registers that together hold vectorSize bytes.
type symbols []reg.Register

func loadSymbols(field fieldEmitter, address operand.Mem) symbols {
	loaded := field.allocateSymbols()
	for index, register := range loaded {
		asm.VMOVUPS(address.Offset(index*int(register.Size())), register)
	}
	return loaded
}

func (s symbols) emitStore(address operand.Mem) {
	for index, register := range s {
		asm.VMOVUPS(register, address.Offset(index*int(register.Size())))
	}
}

// multiplier emits sum += constant*value.
type multiplier func(value, sum symbols)

// fieldEmitter emits the GF(2^16) arithmetic of one instruction set. The erasure
// package defines the matching memory layouts of multipliers.
type fieldEmitter interface {
	allocateSymbols() symbols
	emitAdd(value, sum symbols)
	getMultiplierSize() int
	// loadMultiplier loads a constant that is below limit.
	loadMultiplier(address operand.Mem, limit int) multiplier
	// listConstantLimits returns the ascending limits that have their own code.
	listConstantLimits() []int
}

// gfniField multiplies with four 8x8 bit matrices.
type gfniField struct{}

func (gfniField) allocateSymbols() symbols   { return symbols{asm.ZMM()} }
func (gfniField) emitAdd(value, sum symbols) { asm.VPXORD(value[0], sum[0], sum[0]) }
func (gfniField) listConstantLimits() []int  { return []int{fieldSize} }
func (gfniField) getMultiplierSize() int     { return 4 * 8 }

func (gfniField) loadMultiplier(address operand.Mem, _ int) multiplier {
	loadMatrixPair := func(offset int) reg.Register {
		pair, upper := asm.ZMM(), asm.YMM()
		asm.VPBROADCASTQ(address.Offset(offset), pair)
		asm.VPBROADCASTQ(address.Offset(offset+8), upper)
		asm.VINSERTI64X4(operand.U8(1), upper, pair, pair)
		return pair
	}
	directMatrices, swappedMatrices := loadMatrixPair(0), loadMatrixPair(16)
	return func(value, sum symbols) {
		const swapHalves, threeWayXor = operand.U8(0x4E), operand.U8(0x96)
		direct, swapped := asm.ZMM(), asm.ZMM()
		asm.VSHUFI64X2(swapHalves, value[0], value[0], swapped)
		asm.VGF2P8AFFINEQB(operand.U8(0), directMatrices, value[0], direct)
		asm.VGF2P8AFFINEQB(operand.U8(0), swappedMatrices, swapped, swapped)
		asm.VPTERNLOGD(threeWayXor, direct, swapped, sum[0])
	}
}

// avx2Field multiplies with eight 16-byte tables: one for each input nibble and output byte.
type avx2Field struct{ nibbleMask operand.Mem }

func newAVX2Field() avx2Field {
	nibbleMask := asm.GLOBL("nibbleMask", asm.RODATA|asm.NOPTR)
	asm.DATA(0, operand.U32(0x0F0F0F0F))
	return avx2Field{nibbleMask}
}

func (avx2Field) allocateSymbols() symbols  { return symbols{asm.YMM(), asm.YMM()} }
func (avx2Field) listConstantLimits() []int { return []int{1, subfieldSize, fieldSize} }
func (avx2Field) getMultiplierSize() int    { return 8 * 16 }

func (avx2Field) emitAdd(value, sum symbols) {
	for half := range sum {
		asm.VPXOR(value[half], sum[half], sum[half])
	}
}

func (f avx2Field) loadMultiplier(address operand.Mem, limit int) multiplier {
	if limit == 1 {
		return func(_, _ symbols) {}
	}
	isZeroTable := func(index int) bool { return limit <= subfieldSize && (index == 1 || index == 3) }
	var tables [8]reg.Register
	for index := range tables {
		if !isZeroTable(index) {
			tables[index] = asm.YMM()
			asm.VBROADCASTI128(address.Offset(16*index), tables[index])
		}
	}
	nibbleMask := asm.YMM()
	asm.VPBROADCASTD(f.nibbleMask, nibbleMask)
	return func(value, sum symbols) {
		for nibbleIndex := range 4 {
			source, nibble, term := value[nibbleIndex/2], asm.YMM(), asm.YMM()
			if nibbleIndex%2 == 1 {
				asm.VPSRLQ(operand.U8(4), source, nibble)
				source = nibble
			}
			asm.VPAND(nibbleMask, source, nibble)
			for half := range sum {
				if table := tables[2*nibbleIndex+half]; table != nil {
					asm.VPSHUFB(nibble, table, term)
					asm.VPXOR(term, sum[half], sum[half])
				}
			}
		}
	}
}
