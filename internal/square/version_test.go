package square

import (
	"errors"
	"testing"
)

func TestVersionsDifferOnlyAboveTwelveMiB(t *testing.T) {
	const step, paddingStep = minK * minK * cellAlignment, 4 << 20
	for length := step; length <= MaxBlockLength; length += step {
		current, version1 := Commitment{BlockLength: length}.Geometry(), Commitment{BlockLength: length, IsVersion1: true}.Geometry()
		if isSame := current.K == version1.K && current.CellSize == version1.CellSize; isSame != (length <= 12<<20) {
			t.Fatalf("geometries are %+v and %+v", current, version1)
		}
		if current.K > 256 || current.QuadrantSize() >= length+paddingStep {
			t.Fatalf("geometry %+v has K above 256, or %d bytes of padding", current, paddingStep)
		}
	}
}

func TestCommitmentExtendsOnlyItsBlock(t *testing.T) {
	block := newBlock(12<<20 + 1)
	for _, extend := range []func([]byte) (*Square, error){Extend, ExtendVersion1} {
		original, err := extend(block)
		requireSuccess(t, err)
		commitment := original.Commitment()
		decoder := openDecoder(t, commitment)
		addRows(t, decoder, original, listRange(1, original.Geometry().K+1))
		original.Release()
		requireBlock(t, decoder, block)
		extended, err := commitment.Extend(block)
		requireSuccess(t, err)
		extended.Release()
		for _, other := range [][]byte{block[1:], make([]byte, len(block))} {
			if _, err := commitment.Extend(other); !errors.Is(err, ErrBlockMismatch) {
				t.Errorf("another block of %d bytes gave %v, expected ErrBlockMismatch", len(other), err)
			}
		}
	}
}

// Cells in alternate rows need the longest multiproof.
func TestLongestLineProofOfTheLargestBlockIsCompact(t *testing.T) {
	s := commitModifiedRoots(t, newBlock(MaxBlockLength), func(roots *RootList) { roots.Columns[1][0]++ })
	decoder := openDecoder(t, s.Commitment())
	for rowIndex := 0; rowIndex < s.Geometry().Width(); rowIndex += 2 {
		requireSuccess(t, decoder.AddHalfRow(s.HalfRow(rowIndex)))
	}
	requireSuccess(t, decoder.SetRootList(s.RootList()))
	if proof := requireFraudProof(t, decoder); proof[1] != kindLine || !IsCompactProofSize(len(proof)) {
		t.Errorf("proof has kind %d and %d bytes, expected a line proof of at most %d", proof[1], len(proof), MaxCompactProofSize)
	}
}
