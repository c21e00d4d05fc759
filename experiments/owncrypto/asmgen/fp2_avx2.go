package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// fp2vector's pairMachine defines the layouts and the value bounds of these kernels.
const (
	pairLimbCount       = 14
	pairLimbBits        = 28
	pairHalfCount       = pairLimbCount / 2
	pairColumnCount     = 2*pairHalfCount - 1 // Of a product of two halves.
	reductionRoundCount = pairLimbCount + 1

	slotTermSize   = 40
	pairLimbSize   = 16
	pairVectorSize = 2 * pairLimbSize
)

// Indices of the vectors in fp2vector's pairConstants, which start with the limbs of the modulus.
const (
	pairNegativeInverse = pairLimbCount + iota
	pairLimbMask
	pairHalfRadix
	pairFirstBias
	pairLowBias
	pairHighBias
)

// pairVectors is an array of 256-bit vectors in memory.
type pairVectors operand.Mem

func (v pairVectors) at(index int) operand.Mem { return operand.Mem(v).Offset(index * pairVectorSize) }

func (v pairVectors) load(index int) reg.Register {
	register := asm.YMM()
	asm.VMOVDQU(v.at(index), register)
	return register
}

func newZeroPair(int) reg.Register {
	register := asm.YMM()
	asm.VPXOR(register, register, register)
	return register
}

// loadSlotAddress returns the address that is the 32-bit offset at field away from slots.
func loadSlotAddress(slots reg.Register, field operand.Mem) operand.Mem {
	pointer := asm.GP64()
	asm.MOVLQZX(field, pointer)
	asm.ADDQ(slots, pointer)
	return operand.Mem{Base: pointer}
}

// emitPairMultiplyAdd emits sum += left * right, of which it reads the signed low 32 bits.
func emitPairMultiplyAdd(sum reg.Register, left operand.Op, right reg.Register) {
	product := asm.YMM()
	asm.VPMULDQ(left, right, product)
	asm.VPADDQ(product, sum, sum)
}

// emitSlotTerm adds a slotTerm to sums, each of which holds two consecutive limbs.
func emitSlotTerm(sums limbs, slots reg.Register, term operand.Mem) {
	direct, crossed, source := asm.YMM(), asm.YMM(), pairVectors(loadSlotAddress(slots, term.Offset(32)))
	asm.VBROADCASTI128(term, direct)
	asm.VBROADCASTI128(term.Offset(16), crossed)
	for index, sum := range sums {
		value := source.load(index)
		emitPairMultiplyAdd(sum, value, direct)
		asm.VPSHUFD(operand.U8(0x4e), value, value)
		emitPairMultiplyAdd(sum, value, crossed)
	}
}

func generateSlotScalingKernel() {
	beginFunction("scaleSlots", "func(outputs, slots *[14][2]int64, terms *[5]int64, count int)",
		"scaleSlots sets count outputs to one slotTerm each, without a carry.")
	outputs, slots := pairVectors{Base: loadParameter("outputs")}, loadParameter("slots")
	emitCountedLoop("term", "terms", slotTermSize, func(term operand.Mem) {
		sums := newLimbs(pairHalfCount, newZeroPair)
		emitSlotTerm(sums, slots, term)
		for index, sum := range sums {
			asm.VMOVDQU(sum, outputs.at(index))
		}
		asm.ADDQ(operand.U32(pairLimbCount*pairLimbSize), outputs.Base)
	})
	endFunction()
}

func generateSlotCombinationKernel() {
	beginFunction("combineSlots", "func(output, slots *[14][2]int64, terms *[5]int64, count int, constants *[4]uint64)",
		"combineSlots sets output to the sum of count slotTerms.")
	output, constants, slots := pairVectors{Base: loadParameter("output")}, pairVectors{Base: loadParameter("constants")}, loadParameter("slots")
	sums := newLimbs(pairHalfCount, newZeroPair)
	emitCountedLoop("term", "terms", slotTermSize, func(term operand.Mem) { emitSlotTerm(sums, slots, term) })
	halfRadix, mask, previousCarries := constants.load(pairHalfRadix), constants.load(pairLimbMask), newZeroPair(0)
	for index, sum := range sums {
		limbs, carries := asm.YMM(), asm.YMM()
		asm.VPADDQ(halfRadix, sum, limbs)
		asm.VPSRLQ(operand.U8(pairLimbBits), limbs, carries)
		asm.VPAND(mask, limbs, limbs)
		asm.VPSUBQ(halfRadix, limbs, limbs)
		if index == len(sums)-1 { // The last limb keeps its carry.
			asm.VPBLENDD(operand.U8(0xf0), sum, limbs, limbs)
		}
		asm.VPERM2I128(operand.U8(0x21), carries, previousCarries, previousCarries)
		asm.VPADDQ(previousCarries, limbs, limbs)
		asm.VMOVDQU(limbs, output.at(index))
		previousCarries = carries
	}
	endFunction()
}

// karatsubaPart holds the low halves of two factors, their high halves or the
// sums of both, and the columns of the accumulated products of those.
type karatsubaPart struct{ elements, scalars, columns pairVectors }

func allocateKaratsubaPart(frame *pairVectors) karatsubaPart {
	part := karatsubaPart{*frame, pairVectors(frame.at(pairHalfCount)), pairVectors(frame.at(pairLimbCount))}
	*frame = pairVectors(part.columns.at(pairColumnCount))
	zero := newZeroPair(0)
	for index := range pairColumnCount {
		asm.VMOVDQU(zero, part.columns.at(index))
	}
	return part
}

// emitProduct adds a product to p.columns. It occupies all 16 registers.
func (p karatsubaPart) emitProduct(loadElement, loadScalar func(index int) reg.Register) {
	scalars, columns := newLimbs(pairHalfCount, loadScalar), newLimbs(pairHalfCount-1, p.columns.load)
	for row := range pairHalfCount {
		element := loadElement(row)
		columns = append(columns, p.columns.load(len(columns)))
		for index, scalar := range scalars {
			emitPairMultiplyAdd(columns[row+index], scalar, element)
		}
		asm.VMOVDQU(columns[row], p.columns.at(row))
	}
	for index := pairHalfCount; index < pairColumnCount; index++ {
		asm.VMOVDQU(columns[index], p.columns.at(index))
	}
}

// emitHalfProduct gathers, saves and multiplies the limbs from firstLimb on of a pairTerm's factors.
func (p karatsubaPart) emitHalfProduct(factors [4]operand.Mem, firstLimb int) {
	p.emitProduct(func(index int) reg.Register {
		element, offset := asm.YMM(), (firstLimb+index)*pairLimbSize
		asm.VBROADCASTI128(factors[0].Offset(offset), element)
		asm.VINSERTI128(operand.U8(1), factors[2].Offset(offset), element, element)
		asm.VMOVDQU(element, p.elements.at(index))
		return element
	}, func(index int) reg.Register {
		scalar, second, offset := asm.YMM(), asm.YMM(), (firstLimb+index)*pairLimbSize
		asm.VBROADCASTSD(factors[1].Offset(offset), scalar)
		asm.VBROADCASTSD(factors[3].Offset(offset), second)
		asm.VPBLENDD(operand.U8(0xf0), second, scalar, scalar)
		asm.VMOVDQU(scalar, p.scalars.at(index))
		return scalar
	})
}

func newSumLoader(low, high pairVectors) func(index int) reg.Register {
	return func(index int) reg.Register {
		sum := low.load(index)
		asm.VPADDQ(high.at(index), sum, sum)
		return sum
	}
}

func generatePairProductKernel() {
	beginFunction("sumPairProducts", "func(outputs, slots *[14][2]int64, terms *[4]uint32, count int, constants *[4]uint64)",
		"sumPairProducts sets two outputs to the Montgomery reductions of the sums of count pairTerms.")
	slots, frame := loadParameter("slots"), pairVectors{Base: asm.GP64()}
	asm.LEAQ(asm.AllocLocal((3*(pairLimbCount+pairColumnCount)+1)*pairVectorSize).Offset(pairVectorSize-1), frame.Base)
	asm.ANDQ(operand.I8(-pairVectorSize), frame.Base)
	low, high, mixed := allocateKaratsubaPart(&frame), allocateKaratsubaPart(&frame), allocateKaratsubaPart(&frame)
	emitCountedLoop("term", "terms", 16, func(term operand.Mem) {
		var factors [4]operand.Mem
		for index := range factors {
			factors[index] = loadSlotAddress(slots, term.Offset(4*index))
		}
		low.emitHalfProduct(factors, 0)
		high.emitHalfProduct(factors, pairHalfCount)
		mixed.emitProduct(newSumLoader(low.elements, high.elements), newSumLoader(low.scalars, high.scalars))
	})
	emitPairReduction(func(sum reg.Register, column int) {
		accumulate := func(emit func(...operand.Op), part karatsubaPart, shift int) {
			if index := column - shift; index >= 0 && index < pairColumnCount {
				emit(part.columns.at(index), sum, sum)
			}
		}
		accumulate(asm.VPADDQ, low, 0)
		accumulate(asm.VPADDQ, mixed, pairHalfCount)
		accumulate(asm.VPSUBQ, low, pairHalfCount)
		accumulate(asm.VPSUBQ, high, pairHalfCount)
		accumulate(asm.VPADDQ, high, pairLimbCount)
	})
	endFunction()
}

// emitPairReduction stores the Montgomery reduction of the integers whose columns addColumn supplies.
func emitPairReduction(addColumn func(sum reg.Register, column int)) {
	outputs, constants := operand.Mem{Base: loadParameter("outputs")}, pairVectors{Base: loadParameter("constants")}
	var columns limbs
	extendColumns := func(count int) {
		for index := len(columns); index < count; index++ {
			bias := pairLowBias
			if index == 0 {
				bias = pairFirstBias
			} else if index >= reductionRoundCount {
				bias = pairHighBias
			}
			columns = append(columns, constants.load(bias))
			addColumn(columns[index], index)
		}
	}
	emitCarry := func(index int) {
		carry := asm.YMM()
		asm.VPSRLQ(operand.U8(pairLimbBits), columns[index], carry)
		asm.VPADDQ(carry, columns[index+1], columns[index+1])
	}
	for round := range reductionRoundCount {
		extendColumns(round + pairLimbCount)
		quotient := asm.YMM()
		asm.VPMULUDQ(constants.at(pairNegativeInverse), columns[round], quotient)
		asm.VPAND(constants.at(pairLimbMask), quotient, quotient)
		for index := range pairLimbCount {
			if emitPairMultiplyAdd(columns[round+index], constants.at(index), quotient); index == 1 {
				emitCarry(round)
			}
		}
	}
	extendColumns(reductionRoundCount + pairLimbCount)
	for index, column := range columns[reductionRoundCount:] {
		limb := asm.YMM()
		if index < pairLimbCount-1 {
			emitCarry(reductionRoundCount + index)
			asm.VPAND(constants.at(pairLimbMask), column, column)
		}
		asm.VPSUBQ(constants.at(pairHalfRadix), column, limb)
		asm.VMOVDQU(limb.AsX(), outputs.Offset(index*pairLimbSize))
		asm.VEXTRACTI128(operand.U8(1), limb, outputs.Offset((pairLimbCount+index)*pairLimbSize))
	}
}
