package treehash

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"lukechampine.com/blake3"
)

func newInput(size int) []byte {
	input := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size >> 6)}).Read(input)
	return input
}

// hashWithReference returns the keyed hash of each inputSize bytes of inputs.
func hashWithReference(key string, inputs []byte, inputSize int) (hashes []Hash) {
	for input := range slices.Chunk(inputs, inputSize) {
		hasher := blake3.New(Size, []byte(key))
		_, _ = hasher.Write(input)
		hashes = append(hashes, Hash(hasher.Sum(nil)))
	}
	return hashes
}

func TestLeafHashesEqualKeyedBLAKE3(t *testing.T) {
	for cellSize := 64; cellSize <= MaxLeafSize; cellSize += 64 {
		for _, count := range []int{1, 2, 15, 33, 70} {
			cells, hashes := newInput(count*cellSize), make([]Hash, count)
			expected := hashWithReference(LeafKey, cells, cellSize)
			HashLeaves(hashes, cells, cellSize)
			if !slices.Equal(hashes, expected) || HashLeaf(cells[:cellSize]) != expected[0] {
				t.Errorf("hashes of %d cells of %d bytes differ from the reference", count, cellSize)
			}
		}
	}
}

func TestNodeHashesEqualKeyedBLAKE3InPlace(t *testing.T) {
	for count := 1; count <= 70; count++ {
		children := AsHashes(newInput(2 * count * Size))
		expected := hashWithReference(NodeKey, AsBytes(children), 2*Size)
		var left, right []Hash
		for pair := range slices.Chunk(children, 2) {
			left, right = append(left, pair[0]), append(right, pair[1])
		}
		single := HashNode(&left[0], &right[0])
		HashLevel(children[:count], children)
		HashPairs(left, left, right)
		if single != expected[0] || !slices.Equal(children[:count], expected) || !slices.Equal(left, expected) {
			t.Errorf("hashes of %d nodes differ from the reference", count)
		}
	}
}

func TestShortInputPanicsBeforeKernelReadsIt(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("HashLeaves accepted 31 cells for 32 hashes")
		}
	}()
	HashLeaves(make([]Hash, 32), make([]byte, 31*64), 64)
}

// runNodeBenchmark reports the time per hash of 64 bytes, with inputs in cache.
func runNodeBenchmark(b *testing.B, name string, hashAll func(hashes []Hash, inputs []byte)) {
	b.Run(name, func(b *testing.B) {
		hashes, inputs := make([]Hash, 256), newInput(256*64)
		for b.Loop() {
			hashAll(hashes, inputs)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(hashes)), "ns/hash")
	})
}

func BenchmarkScalar(b *testing.B) {
	for name, hash := range map[string]func([]byte) Hash{"portable": HashLeaf, "library": blake3.Sum256, "sha256": sha256.Sum256} {
		runNodeBenchmark(b, name, func(hashes []Hash, inputs []byte) {
			for index := range hashes {
				hashes[index] = hash(inputs[64*index:][:64])
			}
		})
	}
}
