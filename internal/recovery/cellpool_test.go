package recovery

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/square"
)

func TestCellPoolReleasesOnlyLargeSortedDeduplicatedBatches(t *testing.T) {
	extended, err := square.Extend([]byte("block"))
	if err != nil {
		t.Fatal(err)
	}
	pool := newCellPool(extended.Geometry(), 6)
	var expected []byte
	for order, rowIndex := range rand.New(rand.NewPCG(1, 2)).Perm(pool.minReleaseCount) {
		if batch, _ := pool.readBatch(Cursor{}); batch != nil {
			t.Fatalf("%d cells released, minimum %d", order, pool.minReleaseCount)
		}
		cell := extended.ProveCell(rowIndex, 3)
		if !pool.addCell(cell, cell.Append(nil)) || pool.addCell(cell, cell.Append(nil)) {
			t.Fatalf("cell of row %d was not accepted exactly once", rowIndex)
		}
		pool.releasePending()
		expected = extended.ProveCell(order, 3).Append(expected)
	}
	batch, next := pool.readBatch(Cursor{PoolID: pool.id + 1, BatchIndex: 5})
	if !bytes.Equal(batch, expected) {
		t.Error("a stale cursor did not return the first batch in row-major order")
	}
	if batch, _ := pool.readBatch(next); batch != nil {
		t.Errorf("%d bytes after the last batch", len(batch))
	}
}

func TestCellPoolHoldsLaterReleasesUntilFullOrTimeout(t *testing.T) {
	geometry := square.Geometry{BlockLength: 1, K: 16, CellSize: 64}
	// The minimum is 8 cells, and a full pool has 42.
	for cellsPerTick, expectedReleaseCount := range map[int]int{8: 3, 21: 5, 42: 9} {
		pool := newCellPool(geometry, 6)
		for index := range (2*maxHoldTickCount + 1) * cellsPerTick {
			pool.addCell(square.ProvenCell{Row: index / geometry.Width(), Column: index % geometry.Width()}, nil)
			if (index+1)%cellsPerTick == 0 {
				pool.releasePending()
			}
		}
		if len(pool.batches) != expectedReleaseCount {
			t.Errorf("%d cells per tick gave %d releases, expected %d", cellsPerTick, len(pool.batches), expectedReleaseCount)
		}
	}
}
