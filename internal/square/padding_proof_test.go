package square

import (
	"reflect"
	"testing"
)

func TestOneProofYieldsEveryRowOfPadding(t *testing.T) {
	lengths := []int{300_000, 4<<20 + 1}
	for rowCount := range minK {
		lengths = append(lengths, rowCount*minK*cellAlignment+1)
	}
	for _, length := range lengths {
		s := extendBlock(t, newBlock(length))
		g, proof := s.Geometry(), s.RootList().ProvePadding(s.Geometry())
		if proof == nil {
			if g.IsPaddingRow(g.K - 1) {
				t.Errorf("block length %d has padding rows but no proof", length)
			}
			continue
		}
		rows, err := ListPaddingRows(g, proof)
		if err != nil || len(rows) != g.K-g.DataRowCount() {
			t.Fatalf("block length %d: %d rows and error %v, expected %d rows", length, len(rows), err, g.K-g.DataRowCount())
		}
		for _, row := range rows {
			if !g.IsPaddingRow(row.Row) || !reflect.DeepEqual(row, s.HalfRow(row.Row)) {
				t.Fatalf("block length %d: row %d differs from that of the square", length, row.Row)
			}
		}
		if _, err := ListPaddingRows(g, proof[1:]); err == nil {
			t.Errorf("block length %d: a proof of %d hashes was accepted", length, len(proof)-1)
		}
	}
}
