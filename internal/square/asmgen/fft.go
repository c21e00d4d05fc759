package main

import (
	"fmt"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func generateFFTKernels() {
	for _, radix := range []int{2, 4, 8} {
		generateButterflyKernel(gfniField{}, fmt.Sprintf("evaluateRadix%dGFNI", radix), radix, false)
		generateButterflyKernel(gfniField{}, fmt.Sprintf("interpolateRadix%dGFNI", radix), radix, true)
	}
	generateMultiplyKernel(gfniField{}, "multiplyGFNI")
	avx2 := newAVX2Field()
	// One AVX2 multiplier occupies 9 of the 16 registers, which excludes higher radices.
	generateButterflyKernel(avx2, "evaluateRadix2AVX2", 2, false)
	generateButterflyKernel(avx2, "interpolateRadix2AVX2", 2, true)
	generateMultiplyKernel(avx2, "multiplyAVX2")
	generateDerivativeKernel(avx2, "addDerivativeAVX2")
	generatePrefetchKernel("prefetchLines")
}

func generatePrefetchKernel(name string) {
	beginFunction(name, "func(data *byte, size int)", name+" starts to load size bytes into the cache.")
	data := loadParameter("data")
	emitVectorLoop("line", loadParameter("size"), []reg.Register{data}, func() { asm.PREFETCHT1(operand.Mem{Base: data}) })
	asm.RET()
}

// butterfly combines the values at two indices.
type butterfly struct {
	multiplier
	low, high int
}

// emit emits low += multiplier*high, then high += low; or the inverse.
func (b butterfly) emit(field fieldEmitter, values []symbols, inverse bool) {
	low, high := values[b.low], values[b.high]
	if inverse {
		field.emitAdd(low, high)
	}
	b.multiplier(high, low)
	if !inverse {
		field.emitAdd(low, high)
	}
}

// loadButterflies loads the twiddle factors of a transform of radix values on
// coset, and returns its butterflies in evaluation order.
func loadButterflies(field fieldEmitter, radix, twiddleLimit int, twiddles, coset reg.Register) (butterflies []butterfly) {
	for groupCount := 1; groupCount < radix; groupCount *= 2 {
		offset, distance := asm.GP64(), radix/groupCount/2
		asm.IMUL3Q(operand.U32(groupCount*field.getMultiplierSize()), coset, offset)
		for group := range groupCount {
			m := field.loadMultiplier(operand.Mem{Base: twiddles, Index: offset, Scale: 1, Disp: group * field.getMultiplierSize()}, twiddleLimit)
			for index := range distance {
				low := 2*group*distance + index
				butterflies = append(butterflies, butterfly{m, low, low + distance})
			}
		}
	}
	return butterflies
}

func generateButterflyKernel(field fieldEmitter, name string, radix int, inverse bool) {
	beginFunction(name, "func(output, input *byte, partSize, cosetCount, firstCoset int, twiddles *byte)",
		fmt.Sprintf("%s applies the butterflies between the %d parts of partSize", name, radix),
		"bytes in each of cosetCount consecutive cosets. output may equal input.")
	output, input, partSize := loadParameter("output"), loadParameter("input"), loadParameter("partSize")
	cosetCount, coset, twiddles := loadParameter("cosetCount"), loadParameter("firstCoset"), loadParameter("twiddles")
	oddMultiples := map[int]reg.Register{1: partSize}
	for factor := 3; factor < radix; factor += 2 {
		oddMultiples[factor] = asm.GP64()
		asm.IMUL3Q(operand.U8(factor), partSize, oddMultiples[factor])
	}
	getPart := func(base reg.Register, part int) operand.Mem {
		if part == 0 {
			return operand.Mem{Base: base}
		}
		scale := part & -part
		return operand.Mem{Base: base, Index: oddMultiples[part/scale], Scale: uint8(scale)}
	}

	emitCosetLoops(field, coset, cosetCount, func(label string, twiddleLimit int) {
		butterflies := loadButterflies(field, radix, twiddleLimit, twiddles, coset)
		if inverse {
			slices.Reverse(butterflies)
		}
		emitVectorLoop(label+"Vector", partSize, []reg.Register{input, output}, func() {
			values := make([]symbols, radix)
			for part := range values {
				values[part] = loadSymbols(field, getPart(input, part))
			}
			for _, b := range butterflies {
				b.emit(field, values, inverse)
			}
			for part, value := range values {
				value.emitStore(getPart(output, part))
			}
		})
		asm.ADDQ(oddMultiples[radix-1], input)
		asm.ADDQ(oddMultiples[radix-1], output)
	})
	endFunction()
}

// emitCosetLoops runs the body for cosetCount consecutive cosets, in one loop
// per limit of the field on the twiddle factor, which is 2*coset.
func emitCosetLoops(field fieldEmitter, coset, cosetCount reg.Register, emitBody func(label string, twiddleLimit int)) {
	for _, limit := range field.listConstantLimits() {
		label := fmt.Sprintf("below%d", limit)
		asm.Label(label)
		asm.CMPQ(coset, operand.U32((limit+1)/2))
		asm.JAE(operand.LabelRef(label + "End"))
		emitBody(label, limit)
		asm.INCQ(coset)
		asm.DECQ(cosetCount)
		asm.JNZ(operand.LabelRef(label))
		asm.JMP(operand.LabelRef("done"))
		asm.Label(label + "End")
	}
	asm.Label("done")
}

// emitVectorLoop runs the body once per 64 bytes of size, advancing pointers.
func emitVectorLoop(label string, size reg.Register, pointers []reg.Register, emitBody func()) {
	remaining := asm.GP64()
	asm.MOVQ(size, remaining)
	asm.Label(label)
	emitBody()
	for _, pointer := range pointers {
		asm.ADDQ(operand.U8(vectorSize), pointer)
	}
	asm.SUBQ(operand.U8(vectorSize), remaining)
	asm.JNZ(operand.LabelRef(label))
}

func generateMultiplyKernel(field fieldEmitter, name string) {
	beginFunction(name, "func(output, input *byte, size int, factor *byte)",
		name+" multiplies size bytes by factor. output may equal input.")
	output, input := loadParameter("output"), loadParameter("input")
	m := field.loadMultiplier(operand.Mem{Base: loadParameter("factor")}, fieldSize)
	emitVectorLoop("vector", loadParameter("size"), []reg.Register{input, output}, func() {
		product := field.allocateSymbols()
		field.emitAdd(product, product) // Sets product to zero.
		m(loadSymbols(field, operand.Mem{Base: input}), product)
		product.emitStore(operand.Mem{Base: output})
	})
	endFunction()
}

func generateDerivativeKernel(field fieldEmitter, name string) {
	beginFunction(name, "func(coefficients *byte, size, count int)",
		name+" is kernelSet.addDerivative for count >= 2 coefficients.")
	current, size, count := loadParameter("coefficients"), loadParameter("size"), loadParameter("count")
	index, length, input, output := asm.GP64(), asm.GP64(), asm.GP64(), asm.GP64()
	asm.MOVQ(operand.U32(1), index)
	asm.Label("coefficient")
	asm.ADDQ(size, current)
	asm.MOVQ(index, length)
	asm.NEGQ(length)
	asm.ANDQ(index, length)
	asm.IMULQ(size, length)
	asm.MOVQ(current, input)
	asm.MOVQ(current, output)
	asm.SUBQ(length, output)
	emitVectorLoop("vector", length, []reg.Register{input, output}, func() {
		sum := loadSymbols(field, operand.Mem{Base: output})
		field.emitAdd(loadSymbols(field, operand.Mem{Base: input}), sum)
		sum.emitStore(operand.Mem{Base: output})
	})
	asm.INCQ(index)
	asm.CMPQ(index, count)
	asm.JNE(operand.LabelRef("coefficient"))
	endFunction()
}
