package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The fp2vector package defines the layouts and the value bounds of these kernels.
const (
	limbCount   = 8
	limbBits    = 52
	integerSize = limbCount * vectorSize

	// Offsets in fp2vector's kernelConstants.
	modulusOffset         = 0
	biasOffset            = 8 * limbCount
	negativeInverseOffset = 16 * limbCount
	limbMaskOffset        = negativeInverseOffset + 8
)

// limbs holds one integer per lane, least significant limb first. A limb is a
// signed 64-bit value until emitNormalizedStore propagates the carries.
type limbs []reg.Register

func broadcastWord(address operand.Mem) reg.Register {
	register := asm.ZMM()
	asm.VPBROADCASTQ(address, register)
	return register
}

func loadVector(address operand.Mem) reg.Register {
	register := asm.ZMM()
	asm.VMOVDQU64(address, register)
	return register
}

func newLimbs(count int, initialize func(index int) reg.Register) (result limbs) {
	for index := range count {
		result = append(result, initialize(index))
	}
	return result
}

func (l limbs) emitCarry(index int) {
	carry := asm.ZMM()
	asm.VPSRAQ(operand.U8(limbBits), l[index], carry)
	asm.VPADDQ(carry, l[index+1], l[index+1])
}

func (l limbs) emitNormalizedStore(output, constants operand.Mem) {
	for index, limb := range l {
		if index < len(l)-1 {
			l.emitCarry(index)
			asm.VPANDQ_BCST(constants.Offset(limbMaskOffset), limb, limb)
		}
		asm.VMOVDQU64(limb, output.Offset(index*vectorSize))
	}
}

// emitMultiplyAdd emits l += value * (the low 52 bits of factor).
func (l limbs) emitMultiplyAdd(value limbs, factor reg.Register) {
	for index, limb := range value {
		asm.VPMADD52LUQ(limb, factor, l[index])
	}
	for index, limb := range value {
		asm.VPMADD52HUQ(limb, factor, l[index+1])
	}
}

// emitCountedLoop runs the body for each of "count" elements of the array parameter.
func emitCountedLoop(label, array string, elementSize int, emitBody func(element operand.Mem)) {
	pointer, remaining := loadParameter(array), loadParameter("count")
	asm.Label(label)
	emitBody(operand.Mem{Base: pointer})
	asm.ADDQ(operand.U32(elementSize), pointer)
	asm.DECQ(remaining)
	asm.JNZ(operand.LabelRef(label))
}

func generateFp2Kernels() {
	generateCombinationKernel()
	generateProductKernel()
	generateSlotScalingKernel()
	generateSlotCombinationKernel()
	generatePairProductKernel()
}

func generateCombinationKernel() {
	beginFunction("combineLanes", "func(output, registers *[2][8][8]uint64, selections *[4][8]int64, count int, constants *uint64)",
		"combineLanes sets output to the bias plus the sum of count selections.")
	output, constants := operand.Mem{Base: loadParameter("output")}, operand.Mem{Base: loadParameter("constants")}
	loadBias := func(index int) reg.Register { return broadcastWord(constants.Offset(biasOffset + 8*index)) }
	sums := []limbs{newLimbs(limbCount, loadBias), newLimbs(limbCount, loadBias)}
	emitCountedLoop("selection", "selections", 4*vectorSize, func(selection operand.Mem) {
		fields := newLimbs(3, func(index int) reg.Register { return loadVector(selection.Offset(index * vectorSize)) })
		coefficients, sourceLanes, source := fields[:2], fields[2], loadParameter("registers")
		asm.ADDQ(selection.Offset(3*vectorSize), source)
		for index := range 2 * limbCount {
			sourcePart, value := index/limbCount, asm.ZMM()
			asm.VPERMQ(operand.Mem{Base: source, Disp: index * vectorSize}, sourceLanes, value)
			for part, coefficient := range coefficients {
				term, sum := asm.ZMM(), sums[part^sourcePart][index%limbCount]
				asm.VPMULLQ(coefficient, value, term)
				if part&sourcePart == 1 { // u^2 = -1.
					asm.VPSUBQ(term, sum, sum)
				} else {
					asm.VPADDQ(term, sum, sum)
				}
			}
		}
	})
	for part, sum := range sums {
		sum.emitNormalizedStore(output.Offset(part*integerSize), constants)
	}
	endFunction()
}

func generateProductKernel() {
	beginFunction("sumProducts", "func(output, factors *[2][8][8]uint64, count int, constants *uint64)",
		"sumProducts sets output to the Montgomery reduction of the sum of",
		"factors[2i] * factors[2i+1] for i below count.")
	output, constants := operand.Mem{Base: loadParameter("output")}, operand.Mem{Base: loadParameter("constants")}
	loadModulus := func(index int) reg.Register { return broadcastWord(constants.Offset(modulusOffset + 8*index)) }
	zero := loadModulus(0)
	asm.VPXORQ(zero, zero, zero)
	copyZero := func(int) reg.Register {
		register := asm.ZMM()
		asm.VMOVDQA64(zero, register)
		return register
	}
	emitReduction := func(sum limbs, output operand.Mem) {
		modulus := newLimbs(limbCount, loadModulus)
		for index := range limbCount {
			quotient := copyZero(0)
			asm.VPMADD52LUQ_BCST(constants.Offset(negativeInverseOffset), sum[index], quotient)
			sum[index:].emitMultiplyAdd(modulus, quotient)
			sum.emitCarry(index)
			// Adding the modulus once more makes a negative result positive.
			asm.VPADDQ(modulus[index], sum[limbCount+index], sum[limbCount+index])
		}
		sum[limbCount:].emitNormalizedStore(output, constants)
	}

	sum := newLimbs(2*limbCount, copyZero)
	sum.emitProducts("imaginaryByImaginary", 1, 1)
	for _, limb := range sum {
		asm.VPSUBQ(limb, zero, limb)
	}
	sum.emitProducts("realByReal", 0, 0)
	emitReduction(sum, output)

	sum = newLimbs(2*limbCount, copyZero)
	sum.emitProducts("realByImaginary", 0, 1)
	sum.emitProducts("imaginaryByReal", 1, 0)
	emitReduction(sum, output.Offset(integerSize))
	endFunction()
}

// emitProducts adds the product of the given parts of each pair of factors to l.
func (l limbs) emitProducts(label string, leftPart, rightPart int) {
	emitCountedLoop(label, "factors", 4*integerSize, func(pair operand.Mem) {
		left := newLimbs(limbCount, func(index int) reg.Register { return loadVector(pair.Offset(leftPart*integerSize + index*vectorSize)) })
		for index := range limbCount {
			l[index:].emitMultiplyAdd(left, loadVector(pair.Offset((2+rightPart)*integerSize+index*vectorSize)))
		}
	})
}
