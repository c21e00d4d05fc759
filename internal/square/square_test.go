package square

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"
	"lukechampine.com/blake3"

	"github.com/baltra/dasnet/internal/square/treehash"
)

func TestEveryBlockLengthHasBoundedGeometry(t *testing.T) {
	// The geometry changes only after a multiple of step.
	const step = minK * minK * cellAlignment
	for end := step; end <= MaxBlockLength; end += step {
		for _, length := range []int{end - step + 1, end} {
			g, err := NewGeometry(length)
			requireSuccess(t, err)
			requireSuccess(t, g.validate())
			if g.SampleSize() > MaxSampleSize || g.ProvenCellSize() > MaxProvenCellSize ||
				g.K*g.HalfRowSize() > max(step, 2*length) || g.subtreeProofSize(0) > MaxFraudProofSize {
				t.Fatalf("geometry %+v exceeds a size limit", g)
			}
		}
	}
	for _, length := range []int{-1, 0, MaxBlockLength + 1} {
		if _, err := NewGeometry(length); err == nil {
			t.Errorf("block length %d was accepted", length)
		}
	}
}

var leafHasher, nodeHasher = blake3.New(hashSize, []byte(treehash.LeafKey)), blake3.New(hashSize, []byte(treehash.NodeKey))

func hashWithReference(hasher *blake3.Hasher, input []byte) []byte {
	hasher.Reset()
	_, _ = hasher.Write(input)
	return hasher.Sum(nil)
}

func computeReferenceRoot(leaves [][]byte) []byte {
	if len(leaves) == 1 {
		return leaves[0]
	}
	half := len(leaves) / 2
	return hashWithReference(nodeHasher, slices.Concat(computeReferenceRoot(leaves[:half]), computeReferenceRoot(leaves[half:])))
}

func transposeMatrix(matrix [][]byte, width int) [][]byte {
	transposed := make([][]byte, len(matrix))
	for index, value := range matrix {
		transposed[index%width*width+index/width] = value
	}
	return transposed
}

// computeReferenceCommitment follows docs/formats/square.md using only libraries.
// Unlike Extend, it encodes the rows first.
func computeReferenceCommitment(t *testing.T, g Geometry, block []byte) Commitment {
	encoder, err := reedsolomon.New(g.K, g.K, reedsolomon.WithLeopardGF(true))
	requireSuccess(t, err)
	width := g.Width()
	memory := make([]byte, width*width*g.CellSize)
	cells := slices.Collect(slices.Chunk(memory, g.CellSize))
	for rowIndex, halfRow := range slices.Collect(slices.Chunk(block, g.HalfRowSize())) {
		copy(memory[rowIndex*width*g.CellSize:], halfRow)
		requireSuccess(t, encoder.Encode(getChunk(cells, rowIndex, width)))
	}
	for column := range slices.Chunk(transposeMatrix(cells, width), width) {
		requireSuccess(t, encoder.Encode(column))
	}
	for index, cell := range cells {
		cells[index] = hashWithReference(leafHasher, cell)
	}
	return Commitment{
		BlockLength: len(block), RowRoot: Hash(computeReferenceRoot(cells)), ColumnRoot: Hash(computeReferenceRoot(transposeMatrix(cells, width))),
	}
}

func TestCommitmentEqualsReferenceImplementation(t *testing.T) {
	for _, length := range []int{1, 16<<10 + 1, 80 << 10, 200_000, 700_000, 1<<20 + 1, 3<<20 + 1} {
		block := newBlock(length)
		s := extendBlock(t, block)
		if expected := computeReferenceCommitment(t, s.Geometry(), block); s.Commitment() != expected {
			t.Errorf("commitment is %+v, expected %+v", s.Commitment(), expected)
		}
	}
}

func TestProofsVerifyForRandomLengthOfEachMagnitude(t *testing.T) {
	for limit := 1; limit <= MaxBlockLength; limit *= 2 {
		random := newRandom(limit)
		block := newBlock(limit - random.IntN((limit+1)/2))
		t.Run(fmt.Sprint(len(block)), func(t *testing.T) {
			s := extendBlock(t, block)
			g := s.Geometry()
			roots, err := DecodeRootList(g, s.RootList().Encode())
			requireSuccess(t, err)
			requireSuccess(t, roots.Verify(s.Commitment()))
			if !bytes.Equal(s.AppendBlock(nil), block) || roots.ShardRoots().ComputeRowRoot() != s.Commitment().RowRoot {
				t.Fatal("block or shard roots differ from the committed ones")
			}
			for _, shardIndex := range []int{0, random.IntN(ShardCount), ShardCount - 1} {
				requireSuccess(t, VerifyShard(g, roots, shardIndex, s.AppendShard(nil, shardIndex)))
				for _, cellIndex := range []int{0, random.IntN(g.CellsPerShard()), g.CellsPerShard() - 1} {
					checkCellProofs(t, s, shardIndex, cellIndex)
				}
			}
		})
	}
}

func TestRestoredSquareServesValidProofs(t *testing.T) {
	for _, length := range []int{1, 100_000, 3<<20 + 1} {
		block := newBlock(length)
		extended := extendBlock(t, block)
		restored, err := Restore(extended.Geometry(), block, extended.RootList())
		requireSuccess(t, err)
		for shardIndex, cellIndex := range newRandom(length).Perm(restored.Geometry().CellsPerShard())[:ShardCount] {
			checkCellProofs(t, restored, shardIndex, cellIndex)
		}
		restored.Release()
	}
}

// checkCellProofs verifies every form of proof of one cell after encoding and decoding it.
func checkCellProofs(t *testing.T, s *Square, shardIndex, cellIndex int) {
	g, shardRoots := s.Geometry(), s.RootList().ShardRoots()
	rowIndex, column := g.LocateCell(shardIndex, cellIndex)
	sample := s.AppendSample(nil, shardIndex, cellIndex)
	requireSuccess(t, verifySample(g, shardRoots[shardIndex], cellIndex, sample))

	halfRow, err := DecodeHalfRow(g, s.HalfRow(rowIndex).Append(nil))
	requireSuccess(t, err)
	requireSuccess(t, halfRow.Verify(s.Commitment()))
	sampler := NewRowSampler(g)
	defer sampler.Release()
	requireSuccess(t, sampler.LoadRow(s.RootList(), rowIndex, halfRow.Data))
	recomputed := sampler.AppendSample(nil, column)

	encoded := NewProvenCell(g, shardIndex, cellIndex, sample, shardRoots.ComputeShardPath(shardIndex)).Append(nil)
	cell, err := DecodeProvenCell(g, encoded)
	requireSuccess(t, err)
	requireSuccess(t, cell.Verify(s.Commitment()))
	if !bytes.Equal(recomputed, sample) || !bytes.Equal(encoded, s.ProveCell(rowIndex, column).Append(nil)) {
		t.Errorf("proofs of cell (%d, %d) depend on how they were computed", rowIndex, column)
	}
}

// requireEveryByteChecked flips a bit of each byte of valid, and changes its length.
func requireEveryByteChecked(t *testing.T, name string, valid []byte, verify func([]byte) error) {
	t.Helper()
	requireSuccess(t, verify(valid))
	for offset := range valid {
		corrupted := slices.Clone(valid)
		if corrupted[offset] ^= 1 << (offset % 8); verify(corrupted) == nil {
			t.Fatalf("%s was accepted with byte %d changed", name, offset)
		}
	}
	for _, resized := range [][]byte{nil, valid[:len(valid)-1], append(slices.Clone(valid), 0)} {
		if verify(resized) == nil {
			t.Fatalf("%s of %d bytes was accepted with %d bytes", name, len(valid), len(resized))
		}
	}
}

func TestProofsForAnotherPositionOrBlockAreRefused(t *testing.T) {
	s, other := extendBlock(t, newBlock(256<<10)), extendBlock(t, newBlock(256<<10-1))
	g, shardRoots := s.Geometry(), s.RootList().ShardRoots()
	sample, cell, halfRow := s.AppendSample(nil, 1, 5), s.ProveCell(2, 5), s.HalfRow(2)
	halfRowError := NewRowSampler(g).LoadRow(s.RootList(), 0, halfRow.Data)
	results := map[string]error{
		"sample of another shard":   verifySample(g, shardRoots[2], 5, sample),
		"sample of another block":   verifySample(g, other.RootList().ShardRoots()[1], 5, sample),
		"sample from another row":   halfRowError,
		"cell of another block":     cell.Verify(other.Commitment()),
		"cell of an empty block":    ProvenCell{}.Verify(Commitment{}),
		"half-row of another block": halfRow.Verify(other.Commitment()),
		"shard at another index":    VerifyShard(g, s.RootList(), 2, s.AppendShard(nil, 1)),
	}
	// All offsets but the first keep the low bits of a valid index.
	for _, offset := range []int{1, g.Width(), g.CellsPerShard(), -g.CellsPerShard(), 1 << 16} {
		results[fmt.Sprint("cellIndex offset ", offset)] = verifySample(g, shardRoots[1], 5+offset, sample)
		results[fmt.Sprint("row offset ", offset)] = ProvenCell{2 + offset, 5, cell.Data, cell.Proof}.Verify(s.Commitment())
		results[fmt.Sprint("column offset ", offset)] = ProvenCell{2, 5 + offset, cell.Data, cell.Proof}.Verify(s.Commitment())
		results[fmt.Sprint("half-row offset ", offset)] = HalfRow{2 + offset, halfRow.Data, halfRow.Proof}.Verify(s.Commitment())
	}
	for name, err := range results {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestVerifySamplesMarksExactlyTheUnmodifiedSamples(t *testing.T) {
	s, random := extendBlock(t, newBlock(256<<10)), newRandom(1)
	g, shardRoots := s.Geometry(), s.RootList().ShardRoots()
	for count := range 100 {
		checks, expected := make([]SampleCheck, count), make([]bool, count)
		for index := range checks {
			shardIndex, cellIndex := random.IntN(ShardCount), random.IntN(g.CellsPerShard())
			checks[index] = SampleCheck{shardRoots[shardIndex], cellIndex, s.AppendSample(nil, shardIndex, cellIndex), true}
			switch check := &checks[index]; random.IntN(10) {
			case 0:
				check.Sample[random.IntN(g.SampleSize())] ^= 1
			case 1:
				check.Sample = check.Sample[1:]
			case 2:
				check.CellIndex ^= 1 << random.IntN(12)
			default:
				expected[index] = true
			}
		}
		VerifySamples(g, checks)
		for index, check := range checks {
			if check.Valid != expected[index] {
				t.Fatalf("sample %d of %d has Valid %t, expected %t", index, count, check.Valid, expected[index])
			}
		}
	}
}
