package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// BLAKE3 domain flags.
const (
	flagChunkStart = 1
	flagChunkEnd   = 2
	flagRoot       = 8
	flagKeyedHash  = 16
)

// Each group has these vector slots on the stack.
const (
	messageSlot  = 0
	chainingSlot = 16
	spillSlot    = 24
	slotCount    = 25
)

var messagePermutation = [16]int{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8}

// hashKernel generates a function that hashes one single-chunk input per lane.
// A group is 16 registers with the 16 state words of its lanes. Two interleaved
// groups hide the 2-cycle latency of vector instructions on recent processors.
type hashKernel struct {
	instructionSet
	groupCount int
	// constants holds state words 8 to 14: IV, counter and block length.
	constants operand.Mem
	frame     reg.Register
}

func generateHashKernels() {
	constants := asm.GLOBL("stateConstants", asm.RODATA|asm.NOPTR)
	for index, word := range []operand.U32{0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0, 0, 64} {
		asm.DATA(4*index, word)
	}
	hashKernel{instructionSet: newAVX2(), groupCount: 1, constants: constants}.emitFunction("hash8AVX2")
	hashKernel{instructionSet: avx512{}, groupCount: 1, constants: constants}.emitFunction("hash16AVX512")
	hashKernel{instructionSet: avx512{}, groupCount: 2, constants: constants}.emitFunction("hash32AVX512")
}

func (k hashKernel) getState(group, word int) reg.Register { return k.getRegister(16*group + word) }

func (k hashKernel) getSlot(group, slot int) operand.Mem {
	return operand.Mem{Base: k.frame, Disp: (group*slotCount + slot) * 4 * k.getLaneCount()}
}

func (k hashKernel) emitFunction(name string) {
	beginFunction(name, "func(hashes *[32]byte, key *[8]uint32, low, high *byte, stride, lastOffset, blockCount int)",
		fmt.Sprintf("%s writes the hashes of %d inputs, laid out as in batch. Lane i", name, k.groupCount*k.getLaneCount()),
		"reads the input at offset min(i*stride, lastOffset).")
	k.frame = asm.GP64()
	asm.LEAQ(asm.AllocLocal(k.getSlot(k.groupCount, 0).Disp+64).Offset(63), k.frame)
	asm.ANDQ(operand.I8(-64), k.frame)
	key, halves := loadParameter("key"), []reg.Register{loadParameter("low"), loadParameter("high")}
	stride, lastOffset, blockCount := loadParameter("stride"), loadParameter("lastOffset"), loadParameter("blockCount")
	for word := range 8 {
		asm.VPBROADCASTD(operand.Mem{Base: key, Disp: 4 * word}, k.getRegister(0))
		for group := range k.groupCount {
			k.emitMove(k.getRegister(0), k.getSlot(group, chainingSlot+word))
		}
	}
	flags := asm.GP32()
	asm.MOVL(operand.U32(flagKeyedHash|flagChunkStart), flags)

	asm.Label("block")
	asm.DECQ(blockCount)
	asm.JNZ(operand.LabelRef("compress"))
	asm.ORL(operand.U8(flagChunkEnd|flagRoot), flags)
	asm.Label("compress")
	for half, pointer := range halves {
		k.emitMessageLoad(messageSlot+8*half, pointer, stride, lastOffset)
		asm.ADDQ(operand.U8(64), pointer)
	}
	k.emitCompression(flags)
	asm.TESTQ(blockCount, blockCount)
	asm.JZ(operand.LabelRef("output"))
	for index := range 8 * k.groupCount {
		k.emitMove(k.getState(index/8, index%8), k.getSlot(index/8, chainingSlot+index%8))
	}
	asm.MOVL(operand.U32(flagKeyedHash), flags)
	asm.JMP(operand.LabelRef("block"))

	asm.Label("output")
	output := operand.Mem{Base: loadParameter("hashes")}
	for group := range k.groupCount {
		k.emitTransposedStore(16*group, output.Offset(32*group*k.getLaneCount()))
	}
	endFunction()
}

// emitMessageLoad stores 8 transposed message words of every group from firstSlot.
func (k hashKernel) emitMessageLoad(firstSlot int, pointer, stride, lastOffset reg.Register) {
	nextOffset := asm.GP64()
	asm.XORQ(nextOffset, nextOffset)
	for group := range k.groupCount {
		k.emitTransposedLoad(func() operand.Mem {
			offset := asm.GP64()
			asm.MOVQ(nextOffset, offset)
			asm.CMPQ(offset, lastOffset)
			asm.CMOVQGT(lastOffset, offset)
			asm.ADDQ(stride, nextOffset)
			return operand.Mem{Base: pointer, Index: offset, Scale: 1}
		})
		for word := range 8 {
			k.emitMove(k.getRegister(word), k.getSlot(group, firstSlot+word))
		}
	}
}

// emitCompression leaves the next chaining value in state words 0 to 7.
func (k hashKernel) emitCompression(flags reg.Register) {
	asm.MOVL(flags, k.getSlot(0, spillSlot))
	for group := range k.groupCount {
		for word := range 8 {
			k.emitMove(k.getSlot(group, chainingSlot+word), k.getState(group, word))
		}
		for index := range 7 {
			asm.VPBROADCASTD(k.constants.Offset(4*index), k.getState(group, 8+index))
		}
		asm.VPBROADCASTD(k.getSlot(0, spillSlot), k.getState(group, 15))
	}
	schedule := [16]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	for round := range 7 {
		asm.Commentf("Round %d", round+1)
		for diagonal := range 2 {
			k.emitHalfMix(diagonal, schedule[8*diagonal:], 16, 12)
			k.emitHalfMix(diagonal, schedule[8*diagonal+1:], 8, 7)
		}
		for index, word := range schedule {
			schedule[index] = messagePermutation[word]
		}
	}
	for index := range 8 * k.groupCount {
		k.emitXor(k.getState(index/8, 8+index%8), k.getState(index/8, index%8))
	}
}

// emitHalfMix emits half of the function G on the four columns (diagonal = 0)
// or diagonals (1) of every group. Mix i adds message word words[2i].
func (k hashKernel) emitHalfMix(diagonal int, words []int, firstRotation, secondRotation int) {
	var rows [4][]reg.Register
	for group := range k.groupCount {
		for mix := range 4 {
			for row := range rows {
				rows[row] = append(rows[row], k.getState(group, 4*row+(mix+diagonal*row)%4))
			}
			a := k.getState(group, mix)
			asm.VPADDD(k.getSlot(group, messageSlot+words[2*mix]), a, a)
		}
	}
	emitStep := func(sums, addends, targets []reg.Register, bitCount int) {
		for index, sum := range sums {
			asm.VPADDD(addends[index], sum, sum)
		}
		for index, sum := range sums {
			k.emitXor(sum, targets[index])
		}
		k.emitRotations(bitCount, targets, addends[0], k.getSlot(0, spillSlot))
	}
	emitStep(rows[0], rows[1], rows[3], firstRotation)
	emitStep(rows[2], rows[3], rows[1], secondRotation)
}
