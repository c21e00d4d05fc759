package celestia

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/baltra/dasnet/internal/square"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newBlock() []byte {
	block := make([]byte, blockLength)
	rand.Read(block)
	return block
}

// One changed data share changes k+1 rows and k+1 columns, the code's minimum distance.
func TestRootsCommitToValidEncoding(t *testing.T) {
	s, err := newExtendedSquare()
	requireSuccess(t, err)
	block := newBlock()
	requireSuccess(t, s.commitBlock(block))
	previousRoots, changedCount := s.roots, 0
	block[100_000]++
	requireSuccess(t, s.commitBlock(block))
	for lineIndex, root := range s.roots {
		if valid, err := s.encoder.Verify(s.lines[lineIndex][:]); !valid {
			t.Fatalf("line %d is not a codeword (error %v)", lineIndex, err)
		}
		if !bytes.Equal(root, previousRoots[lineIndex]) {
			changedCount++
		}
	}
	if changedCount != 2*(k+1) {
		t.Errorf("%d roots changed, expected %d", changedCount, 2*(k+1))
	}
}

func BenchmarkCommit(b *testing.B) {
	block := newBlock()
	b.Run("celestia", func(b *testing.B) {
		s, err := newExtendedSquare()
		requireSuccess(b, err)
		b.ResetTimer()
		for range b.N {
			requireSuccess(b, s.commitBlock(block))
		}
	})
	runDasnet := func(name string, serializedShardCount int) {
		b.Run(name, func(b *testing.B) {
			sample := make([]byte, 0, square.MaxSampleSize)
			for range b.N {
				s, err := square.Extend(block)
				requireSuccess(b, err)
				for shardIndex := range serializedShardCount {
					for cellIndex := range s.Geometry().CellsPerShard() {
						s.AppendSample(sample, shardIndex, cellIndex)
					}
				}
				s.Release()
			}
		})
	}
	runDasnet("dasnet", 0)
	runDasnet("dasnet-serializing-all-samples", square.ShardCount)
}
