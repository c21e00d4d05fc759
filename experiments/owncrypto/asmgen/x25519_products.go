package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifmaProducts multiplies 5 limbs of 51 bits. Every stored limb is below 2^51 + 2^15, so it
// fits the 52-bit multiplier. A column is below 2^56, and below 2^61 after the reduction.
type ifmaProducts struct{ limbEmitter }

// getLow returns the sum of the low halves of the products in column.
func (e ifmaProducts) getLow(column int) reg.Register { return e.getRegister(column) }

// getHigh returns the sum of the high halves, which have twice the weight of column+1.
func (e ifmaProducts) getHigh(column int) reg.Register { return e.getRegister(10 + column) }

func (e ifmaProducts) getFactor(index int) reg.Register { return e.getRegister(19 + index) }

// emitSetup clears the columns and loads the first factor.
func (e ifmaProducts) emitSetup(factor operand.Mem) {
	for index := range 19 {
		asm.VPXORQ(e.getRegister(index), e.getRegister(index), e.getRegister(index))
	}
	for index := range e.limbCount {
		asm.VMOVUPS(e.getLimb(factor, index), e.getFactor(index))
	}
}

func (e ifmaProducts) emitTerm(column int, a operand.Op, b reg.Register) {
	asm.VPMADD52LUQ(a, b, e.getLow(column))
	asm.VPMADD52HUQ(a, b, e.getHigh(column))
}

func (e ifmaProducts) emitMultiply(output, a, b, _ operand.Mem) {
	e.emitSetup(a)
	if a == b {
		e.emitSquareTerms()
	} else {
		for j := range e.limbCount {
			limb := e.getFactor(e.limbCount)
			asm.VMOVUPS(e.getLimb(b, j), limb)
			for i := range e.limbCount {
				e.emitTerm(i+j, limb, e.getFactor(i))
			}
		}
	}
	e.emitReduction(output, 2*e.limbCount-1)
}

func (e ifmaProducts) emitSquareTerms() {
	for i := range e.limbCount {
		for j := range i {
			e.emitTerm(i+j, e.getFactor(i), e.getFactor(j))
		}
	}
	for column := 1; column < 2*e.limbCount-2; column++ {
		asm.VPADDQ(e.getLow(column), e.getLow(column), e.getLow(column))
		asm.VPADDQ(e.getHigh(column), e.getHigh(column), e.getHigh(column))
	}
	for i := range e.limbCount {
		e.emitTerm(2*i, e.getFactor(i), e.getFactor(i))
	}
}

func (e ifmaProducts) emitScaleAdd(output, a, b operand.Mem) {
	e.emitSetup(a)
	for index := range e.limbCount {
		asm.VMOVUPS(e.getLimb(b, index), e.getLow(index))
		e.emitTerm(index, e.getConstant(a24), e.getFactor(index))
	}
	e.emitReduction(output, e.limbCount)
}

func (e ifmaProducts) emitReduction(output operand.Mem, columnCount int) {
	for column := range columnCount {
		asm.VPADDQ(e.getHigh(column), e.getHigh(column), e.getHigh(column))
		asm.VPADDQ(e.getHigh(column), e.getLow(column+1), e.getLow(column+1))
	}
	for column := e.limbCount; column <= columnCount; column++ {
		emitAddTimes19(e.getLow(column), e.getLow(column-e.limbCount))
	}
	e.emitStore(output, true)
}

// avx2Products multiplies 10 limbs of 26 and 25 bits in turn. A factor is at most one sum or difference
// of carried elements, so a limb is below 3.1 * 2^26, its 19-fold fits the 32-bit multiplier,
// and a column is below 2^63.
type avx2Products struct{ limbEmitter }

func (e avx2Products) emitMultiply(output, a, b, scratch operand.Mem) {
	term := e.getRegister(10)
	multiples := []reg.Register{e.getRegister(11), e.getRegister(12), e.getRegister(13)} // 1, 2 and 4 times a limb of a
	for j := 1; j < e.limbCount; j++ {
		if a != b || 2*j >= e.limbCount {
			asm.VMOVUPS(e.getLimb(b, j), term)
			asm.VPMULUDQ(e.getConstant(19), term, term)
			asm.VMOVUPS(term, e.getLimb(scratch, j))
		}
	}
	for i := range e.limbCount {
		firstJ, doublingCount := 0, i%2
		if a == b {
			firstJ, doublingCount = i, doublingCount+1
		}
		asm.VMOVUPS(e.getLimb(a, i), multiples[0])
		for index := range doublingCount {
			asm.VPADDQ(multiples[index], multiples[index], multiples[index+1])
		}
		for j := firstJ; j < e.limbCount; j++ {
			exponent := i & j & 1 // The weights of two odd limbs are both rounded up.
			if a == b && i != j {
				exponent++
			}
			factor, column := e.getLimb(b, j), e.getRegister((i+j)%e.limbCount)
			if i+j >= e.limbCount {
				factor = e.getLimb(scratch, j)
			}
			if i == 0 {
				asm.VPMULUDQ(factor, multiples[exponent], column)
			} else {
				asm.VPMULUDQ(factor, multiples[exponent], term)
				asm.VPADDQ(term, column, column)
			}
		}
	}
	e.emitStore(output, true)
}

func (e avx2Products) emitScaleAdd(output, a, b operand.Mem) {
	for index := range e.limbCount {
		limb := e.getRegister(index)
		asm.VMOVUPS(e.getLimb(a, index), limb)
		asm.VPMULUDQ(e.getConstant(a24), limb, limb)
		asm.VPADDQ(e.getLimb(b, index), limb, limb)
	}
	e.emitStore(output, true)
}
