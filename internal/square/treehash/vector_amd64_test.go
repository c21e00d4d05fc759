//go:build !purego

package treehash

import (
	"fmt"
	"slices"
	"testing"
)

func TestEachSupportedKernelEqualsKeyedBLAKE3(t *testing.T) {
	for laneCount := 8; laneCount <= maxLaneCount; laneCount *= 2 {
		for count := 2; count <= 66; count++ {
			for _, cellSize := range []int{64, 128, 384} {
				cells := newInput(count*cellSize + 1)[1:] // Unaligned.
				inputs, hashes := newLeafBatch(cells, cellSize), make([]Hash, count+1)
				hashedCount := inputs.hashLanes(hashes[:count], laneCount)
				expected := hashWithReference(LeafKey, cells, cellSize)
				if hashedCount < count-1 || !slices.Equal(hashes[:hashedCount], expected[:hashedCount]) || hashes[count] != (Hash{}) {
					t.Errorf("%d lanes: wrong output for %d cells of %d bytes", laneCount, count, cellSize)
				}
			}
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	for laneCount := 8; laneCount <= maxLaneCount; laneCount *= 2 {
		runNodeBenchmark(b, fmt.Sprintf("lanes=%d", laneCount), func(hashes []Hash, cells []byte) {
			inputs := newLeafBatch(cells, 64)
			inputs.hashLanes(hashes, laneCount)
		})
	}
}
