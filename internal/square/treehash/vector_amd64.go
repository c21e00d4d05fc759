//go:build !purego

package treehash

import "golang.org/x/sys/cpu"

//go:generate go run -C ../asmgen . -pkg treehash -out ../treehash/blake3_amd64.s -stubs ../treehash/blake3_amd64.go

// maxLaneCount is the lane count of the widest kernel that the processor runs,
// or 0 if it runs none.
var maxLaneCount = func() int {
	switch {
	case cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL:
		return 32
	case cpu.X86.HasAVX2:
		return 8
	}
	return 0
}()

// hashVectors hashes a prefix of the inputs and returns its length.
func (b *batch) hashVectors(hashes []Hash) int { return b.hashLanes(hashes, maxLaneCount) }

// hashLanes is hashVectors with kernels of at most laneCount lanes. It leaves a
// single last input to the scalar code, which is faster for it.
func (b *batch) hashLanes(hashes []Hash, laneCount int) (index int) {
	for laneCount > 0 && len(hashes)-index > 1 {
		count := min(len(hashes)-index, laneCount)
		if count == laneCount {
			b.runKernel(&hashes[index], index, count, laneCount)
		} else {
			var padded [32]Hash
			b.runKernel(&padded[0], index, count, laneCount)
			copy(hashes[index:], padded[:count])
		}
		index += count
	}
	return index
}

// runKernel hashes count inputs from index. output has room for laneCount hashes.
func (b *batch) runKernel(output *Hash, index, count, laneCount int) {
	low, high, lastOffset := &b.low[index*b.stride], &b.high[index*b.stride], (count-1)*b.stride
	switch {
	case laneCount == 8:
		hash8AVX2(output, b.key, low, high, b.stride, lastOffset, b.blockCount)
	case count <= 16:
		hash16AVX512(output, b.key, low, high, b.stride, lastOffset, b.blockCount)
	default:
		hash32AVX512(output, b.key, low, high, b.stride, lastOffset, b.blockCount)
	}
}
