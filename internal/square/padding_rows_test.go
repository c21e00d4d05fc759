package square

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func openPaddingDecoder(t *testing.T, commitment Commitment) *Decoder {
	decoder := openDecoder(t, commitment)
	decoder.SkipPaddingRows()
	return decoder
}

// shuffleSentRows returns the rows that are not padding rows, in a seeded order.
func shuffleSentRows(g Geometry, seed int) []int {
	return slices.DeleteFunc(newRandom(seed).Perm(g.Width()), g.IsPaddingRow)
}

func TestAnyDataRowCountRowsDetermineAPaddedBlock(t *testing.T) {
	for _, length := range []int{1, 1025, 9 << 10, 15 << 10, 16 << 10, 100_000, 4<<20 + 1} {
		block := newBlock(length)
		s := extendBlock(t, block)
		g := s.Geometry()
		rowCount := g.DataRowCount()
		for seed, rows := range [][]int{listRange(0, rowCount), listRange(g.K, g.K+rowCount), shuffleSentRows(g, 1), shuffleSentRows(g, 2)} {
			decoder := openPaddingDecoder(t, s.Commitment())
			if seed%2 == 1 {
				decoder.KeepFullRows()
			}
			addRows(t, decoder, s, rows[:rowCount-1])
			requireDecodeError(t, decoder, ErrNotEnoughCells)
			if count := decoder.MissingRowCount(); count != 1 || !decoder.NeedsRow(rows[rowCount-1]) {
				t.Fatalf("block of %d bytes lacks %d rows, expected only row %d", length, count, rows[rowCount-1])
			}
			addRows(t, decoder, s, rows[rowCount-1:rowCount])
			decoded := requireBlock(t, decoder, block)
			checkCellProofs(t, decoded, RequiredShardCount-1, g.CellsPerShard()-1)
			lastRow, _ := decoder.GetHalfRow(g.K - 1)
			requireSuccess(t, lastRow.Verify(s.Commitment()))
		}
	}
}

func TestSkippedPaddingRowsHideNoBadEncoding(t *testing.T) {
	block := newBlock(9<<10 + 100)
	for name, commit := range listBadEncodings(block, minK) {
		for seed := range 4 {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				s := commit(t)
				decoder := openPaddingDecoder(t, s.Commitment())
				for _, rowIndex := range slices.Concat(shuffleSentRows(s.Geometry(), seed), listRange(0, minK)) {
					_ = decoder.AddHalfRow(s.HalfRow(rowIndex)) // A row that is not a codeword is refused.
					_, err := decoder.Decode()
					if err == nil || errors.Is(err, ErrNotEnoughCells) && decoder.MissingRowCount() == 0 {
						t.Fatalf("Decode returned %v with %d missing rows", err, decoder.MissingRowCount())
					}
					if !errors.Is(err, ErrNotEnoughCells) {
						requireSuccess(t, decoder.SetRootList(s.RootList()))
						requireFraudProof(t, decoder)
						return
					}
				}
				if count := receiveRows(t, s, seed, minK).HalfRowCount(); count == minK {
					t.Errorf("no fraud proof, although %d rows are codewords", count)
				}
			})
		}
	}
}

func TestNonZeroPaddingRowIsRequestedAfterAFailedDecode(t *testing.T) {
	s := commitNonZeroPadding(t, newBlock(9<<10), []byte{5 << 10: 1})
	const badRow = 14
	decoder := openPaddingDecoder(t, s.Commitment())
	addRows(t, decoder, s, listRange(0, 9))
	requireDecodeError(t, decoder, ErrNotEnoughCells)
	requireSuccess(t, decoder.SetRootList(s.RootList()))
	if count := decoder.MissingRowCount(); count != 1 || !decoder.NeedsRow(badRow) {
		t.Fatalf("%d rows are missing, expected only row %d", count, badRow)
	}
	addRows(t, decoder, s, []int{badRow})
	requireFraudProof(t, decoder)
}

func TestDataRowsAloneProveAWrongParityRoot(t *testing.T) {
	s := commitModifiedRoots(t, newBlock(9<<10), func(roots *RootList) { roots.Rows[20][0]++ })
	decoder := openPaddingDecoder(t, s.Commitment())
	addRows(t, decoder, s, listRange(0, 9))
	requireFraudProof(t, decoder)
}
