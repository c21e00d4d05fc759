package square

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/square/erasure"
)

// commitModifiedCells commits to the extension of block after modify changed its cells.
func commitModifiedCells(t testing.TB, block []byte, modify func(g Geometry, cells []byte)) *Square {
	g, cells, err := ExtendCells(block)
	requireSuccess(t, err)
	modify(g, cells)
	s := CommitCells(g, cells)
	t.Cleanup(s.Release)
	return s
}

// commitModifiedRoots commits to the roots of block after modify changed them.
func commitModifiedRoots(t testing.TB, block []byte, modify func(*RootList)) *Square {
	s := extendBlock(t, block)
	modify(s.roots)
	s.commitment, s.rowRoots = s.roots.ComputeCommitment(s.geometry), buildTree(s.roots.Rows)
	return s
}

// commitNonZeroPadding commits to a valid encoding of block followed by padding.
func commitNonZeroPadding(t testing.TB, block, padding []byte) *Square {
	s := extendBlock(t, slices.Concat(block, padding))
	s.commitment.BlockLength = len(block)
	return s
}

func corruptCell(g Geometry, cells []byte, rowIndex, column int) {
	g.getCell(cells, rowIndex*g.Width()+column)[0]++
}

// replaceRow makes a row another valid codeword, which breaks only columns.
func replaceRow(g Geometry, cells []byte, rowIndex int) {
	corruptCell(g, cells, rowIndex, 0)
	erasure.Encode(g.K, getChunk(cells, 2*rowIndex+1, g.HalfRowSize()), getChunk(cells, 2*rowIndex, g.HalfRowSize()))
}

// replaceColumn makes a column another valid codeword, which breaks only rows.
func replaceColumn(g Geometry, cells []byte, column int) {
	for fullRow := range slices.Chunk(cells, 2*g.HalfRowSize()) {
		copy(g.getCell(fullRow, column), g.getCell(fullRow, column^1))
	}
}

// receiveRows offers a decoder the rows of s in a seeded order until rowCount are accepted.
func receiveRows(t testing.TB, s *Square, seed, rowCount int) *Decoder {
	decoder := openDecoder(t, s.Commitment())
	for _, rowIndex := range newRandom(seed).Perm(s.Geometry().Width()) {
		if decoder.HalfRowCount() < rowCount {
			_ = decoder.AddHalfRow(s.HalfRow(rowIndex)) // A row that is not a codeword is refused.
		}
	}
	return decoder
}

func listBadEncodings(block []byte, k int) map[string]func(testing.TB) *Square {
	encodings := map[string]func(testing.TB) *Square{
		"first padding byte": func(t testing.TB) *Square { return commitNonZeroPadding(t, block, []byte{1}) },
		"later padding byte": func(t testing.TB) *Square { return commitNonZeroPadding(t, block, []byte{2000: 1}) },
	}
	addCase := func(name string, modify func(Geometry, []byte)) {
		encodings[name] = func(t testing.TB) *Square { return commitModifiedCells(t, block, modify) }
	}
	for _, line := range []int{1, 2*k - 1} {
		for _, column := range []int{k - 1, k} {
			addCase(fmt.Sprint("cell ", line, column), func(g Geometry, cells []byte) { corruptCell(g, cells, line, column) })
		}
		addCase(fmt.Sprint("row ", line), func(g Geometry, cells []byte) { replaceRow(g, cells, line) })
		addCase(fmt.Sprint("column ", line), func(g Geometry, cells []byte) { replaceColumn(g, cells, line) })
		encodings[fmt.Sprint("row root ", line)] = func(t testing.TB) *Square {
			return commitModifiedRoots(t, block, func(roots *RootList) { roots.Rows[line][0]++ })
		}
		encodings[fmt.Sprint("column root ", line)] = func(t testing.TB) *Square {
			return commitModifiedRoots(t, block, func(roots *RootList) { roots.Columns[line][0]++ })
		}
	}
	return encodings
}

// receiveCells offers a decoder a seeded random percentage of the cells of s.
func receiveCells(decoder *Decoder, s *Square, seed, percentage int) (accepted []int) {
	width := s.Geometry().Width()
	for _, index := range newRandom(seed).Perm(width * width)[:width*width*percentage/100] {
		if decoder.AddCell(s.ProveCell(index/width, index%width)) == nil {
			accepted = append(accepted, index)
		}
	}
	return accepted
}

func TestEachBadEncodingYieldsFraudProof(t *testing.T) {
	for _, length := range []int{10_000, 100_000, 3<<20 + 1} {
		honest := extendBlock(t, newBlock(length))
		k := honest.Geometry().K
		for name, commit := range listBadEncodings(honest.AppendBlock(nil), k) {
			t.Run(fmt.Sprintf("k=%d/%s", k, name), func(t *testing.T) {
				s := commit(t)
				decoders := []*Decoder{receiveRows(t, s, length, k)}
				if k <= 32 {
					decoders = append(decoders, receiveRows(t, s, 1, 2*k), openDecoder(t, s.Commitment()))
					receiveCells(decoders[2], s, 1, 55)
				}
				for _, decoder := range decoders {
					if decoder.HalfRowCount() < k { // Too few rows are codewords: offer cells of one row.
						addCells(t, decoder, s, listRange(0, k))
					}
					requireSuccess(t, decoder.SetRootList(s.RootList()))
					if VerifyFraudProof(honest.Commitment(), requireFraudProof(t, decoder)) == nil {
						t.Error("the fraud proof also verifies for the honest block")
					}
				}
			})
		}
	}
}

func TestRandomBadEncodingNeverDecodesAndIsProvenWhenRecoverable(t *testing.T) {
	block := newBlock(16 << 10)
	for seed := range 300 {
		random := newRandom(seed)
		s := commitModifiedCells(t, block, func(g Geometry, cells []byte) {
			for range 1 + random.IntN(3) {
				switch line := random.IntN(g.Width()); random.IntN(6) {
				case 0:
					replaceRow(g, cells, line)
				case 1:
					replaceColumn(g, cells, line)
				default:
					corruptCell(g, cells, line, random.IntN(g.Width()))
				}
			}
		})
		decoder := receiveRows(t, s, seed, random.IntN(2)*random.IntN(20))
		accepted := receiveCells(decoder, s, seed, 25+random.IntN(35))
		if _, err := decoder.Decode(); err == nil {
			t.Fatalf("seed %d: a bad encoding decoded without the root list", seed)
		}
		requireSuccess(t, decoder.SetRootList(s.RootList()))
		if _, err := decoder.Decode(); !errors.Is(err, ErrNotEnoughCells) || isRecoverable(s.Geometry().K, accepted) {
			requireFraudProof(t, decoder)
		}
	}
}

func TestUnopenedColumnRootIsUnprovableUntilRootListArrives(t *testing.T) {
	s := commitModifiedRoots(t, newBlock(2<<20), func(roots *RootList) { roots.Columns[3][0]++ })
	decoder := receiveRows(t, s, 1, s.Geometry().K)
	requireDecodeError(t, decoder, ErrUnprovable)
	requireSuccess(t, decoder.SetRootList(s.RootList()))
	requireFraudProof(t, decoder)
}

func TestRootListReplacesFallbackProof(t *testing.T) {
	s := commitModifiedRoots(t, newBlock(100_000), func(roots *RootList) { roots.Rows[40][0]++ })
	decoder := openDecoder(t, s.Commitment())
	addRows(t, decoder, s, listRange(0, s.Geometry().K))
	fallback := FraudError{requireFraudProof(t, decoder)}
	requireSuccess(t, decoder.SetRootList(s.RootList()))
	if final := (FraudError{requireFraudProof(t, decoder)}); !fallback.IsFallback() || final.IsFallback() {
		t.Errorf("proofs have kinds %d and %d, expected %d and %d", fallback.Proof[1], final.Proof[1], kindSubtree, kindLine)
	}
}

func TestRefusedRowYieldsProofUnderTheColumnsOwnRoot(t *testing.T) {
	for _, rowIndex := range []int{3, 40} {
		s := commitModifiedCells(t, newBlock(100_000), func(g Geometry, cells []byte) { corruptCell(g, cells, rowIndex, 5) })
		g := s.Geometry()
		decoder := receiveRows(t, s, 1, g.Width())
		requireSuccess(t, decoder.SetRootList(s.RootList()))
		if size, limit := len(requireFraudProof(t, decoder)), g.K*(g.CellSize+hashSize); size > limit {
			t.Errorf("row %d: proof has %d bytes, expected at most %d", rowIndex, size, limit)
		}
	}
}

type provenFraud struct {
	commitment Commitment
	proof      []byte
}

// buildProofOfEachKind returns the proofs that decoders find without a root list.
func buildProofOfEachKind(t testing.TB) (frauds []provenFraud) {
	block := newVectorBlock(16_000)
	for index, s := range []*Square{
		commitNonZeroPadding(t, block, []byte{1}),
		commitModifiedCells(t, block, func(g Geometry, cells []byte) { replaceRow(g, cells, 2) }),
		commitModifiedRoots(t, block, func(roots *RootList) { roots.Rows[2][0]++; roots.Rows[3][0]++ }),
		commitModifiedRoots(t, block, func(roots *RootList) { roots.Columns[2][0]++ }),
	} {
		proof := requireFraudProof(t, receiveRows(t, s, 1, s.Geometry().Width()))
		if int(proof[1]) != kindPadding+index {
			t.Fatalf("fraud proof has kind %d, expected %d", proof[1], kindPadding+index)
		}
		frauds = append(frauds, provenFraud{s.Commitment(), proof})
	}
	return frauds
}

func TestEveryByteOfFraudProofIsVerified(t *testing.T) {
	for _, fraud := range buildProofOfEachKind(t) {
		requireEveryByteChecked(t, fmt.Sprint("proof of kind ", fraud.proof[1]), fraud.proof, func(proof []byte) error {
			return VerifyFraudProof(fraud.commitment, proof)
		})
	}
}
