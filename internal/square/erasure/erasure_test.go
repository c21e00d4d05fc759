package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// newCodeword returns a seeded codeword that the library encoded.
func newCodeword(k, size int) []byte {
	codeword := make([]byte, 2*k*size)
	_, _ = rand.NewChaCha8([32]byte{byte(k), byte(size)}).Read(codeword[:k*size])
	encodeWithLibrary(k, codeword[k*size:], codeword[:k*size])
	return codeword
}

func runForEachShape(t *testing.T, ks []int, test func(t *testing.T, k, size int)) {
	for _, k := range ks {
		for _, size := range []int{64, 128, 192, 512} {
			t.Run(fmt.Sprintf("k=%d/size=%d", k, size), func(t *testing.T) { test(t, k, size) })
		}
	}
}

func TestFFTEncodingEqualsLibrary(t *testing.T) {
	runForEachShape(t, []int{256, 512}, func(t *testing.T, k, size int) {
		codeword := newCodeword(k, size)
		data, expected, parity := codeword[:k*size], codeword[k*size:], make([]byte, k*size)
		encodeWithFFT(k, parity, data)
		if !bytes.Equal(parity, expected) {
			t.Error("parity of the selected kernels differs from the library's")
		}
		for index, kernels := range listKernels() {
			clear(parity)
			kernels.interpolate(parity, data, size, dataCoset)
			kernels.evaluate(parity, size, parityCoset)
			if !bytes.Equal(parity, expected) {
				t.Errorf("parity of kernel set %d differs from the library's", index)
			}
		}
	})
}

func TestRepairRestoresErasuresAndDetectsWrongSurplus(t *testing.T) {
	runForEachShape(t, []int{16, 32, 128, 256, 512}, func(t *testing.T, k, size int) {
		codeword := newCodeword(k, size)
		shuffled := rand.New(rand.NewPCG(uint64(k), uint64(size))).Perm(2 * k)
		ascending := slices.Sorted(slices.Values(shuffled))
		for _, indices := range [][]int{ascending[:k], ascending[k:], ascending[:k+3], ascending, shuffled[:k], shuffled[:k+5]} {
			checkRepair(t, getKernels(), (*Pattern).repairWithLibrary, codeword, size, indices)
			if k > maxGF8K {
				for _, kernels := range listKernels() {
					checkRepair(t, kernels, (*Pattern).repairWithFFT, codeword, size, indices)
				}
			}
		}
	})
}

func checkRepair(t *testing.T, kernels kernelSet, repair func(*Pattern, Codeword) bool, codeword []byte, size int, presentIndices []int) {
	t.Helper()
	present := make([]bool, len(codeword)/size)
	line := bytes.Repeat([]byte{0xA5}, len(codeword))
	elements := newContiguousCodeword(line, size)
	for _, index := range presentIndices {
		present[index] = true
		copy(elements.get(index), codeword[index*size:])
	}
	pattern := newPatternWithKernels(present, kernels)
	if !repair(pattern, elements) || !bytes.Equal(line, codeword) {
		t.Fatalf("repair from %d elements did not restore the codeword", len(presentIndices))
	}
	if len(presentIndices) > pattern.k {
		surplus := elements.get(slices.Max(presentIndices))
		surplus[size-1] ^= 1
		expected := slices.Clone(surplus)
		if repair(pattern, elements) || !bytes.Equal(surplus, expected) {
			t.Fatal("repair accepted or overwrote a wrong surplus element")
		}
	}
}

func TestLibraryWorkBuffersFitTheElements(t *testing.T) {
	const bufferCount, requestedSize, elementSize = 2 * maxGF8K, 32 << 10, 128
	allocator := workAllocator{elementSize: elementSize}
	buffers := allocator.Get(bufferCount, requestedSize)
	defer allocator.Put(buffers)
	if size, limit := len(allocator.buffer.Bytes), 2*(bufferCount*elementSize+requestedSize); size > limit {
		t.Errorf("allocated %d bytes, expected at most %d", size, limit)
	}
	for index, buffer := range buffers {
		copy(buffer, bytes.Repeat([]byte{byte(index)}, elementSize))
	}
	for index, buffer := range buffers {
		if len(buffer) != requestedSize || bytes.Count(buffer[:elementSize], []byte{byte(index)}) != elementSize {
			t.Errorf("buffer %d has %d bytes, expected %d, or overlaps another within elementSize", index, len(buffer), requestedSize)
		}
	}
}
