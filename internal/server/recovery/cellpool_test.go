package recovery

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
		for range longWindowTickCount + 1 {
			pool.releasePending()
		}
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

func TestFirstReleaseWaitsUntilArrivalsSubside(t *testing.T) {
	const second = time.Second
	geometry := square.Geometry{BlockLength: 1, K: 32, CellSize: 64} // A pool releases 21 cells or more, and 409 are its share.
	for name, test := range map[string]struct {
		arrivalCounts []int // By tick.
		expected      []time.Duration
	}{
		"enough at once":      {[]int{500}, []time.Duration{2 * second}},
		"too few":             {[]int{100}, []time.Duration{5 * second}},
		"two waves of dials":  {[]int{0: 200, 8: 300}, []time.Duration{6 * second}},
		"slow reconnection":   {slices.Repeat([]int{50}, 17), []time.Duration{9500 * time.Millisecond}},
		"no end of arrivals":  {slices.Repeat([]int{50}, 26), []time.Duration{gatherTimeout, gatherTimeout + releaseInterval}},
		"a few late arrivals": {[]int{0: 500, 6: 20}, []time.Duration{2 * second}},
	} {
		pool := newCellPool(geometry, 6)
		var releaseTimes []time.Duration
		for tick, arrivalCount := range append(test.arrivalCounts, make([]int, 20)...) {
			for range arrivalCount {
				pool.addCell(square.ProvenCell{Row: pool.received.count / geometry.Width(), Column: pool.received.count % geometry.Width()}, nil)
			}
			if pool.releasePending(); len(pool.batches) > len(releaseTimes) {
				releaseTimes = append(releaseTimes, time.Duration(tick)*tickInterval)
			}
		}
		if !slices.Equal(releaseTimes, test.expected) {
			t.Errorf("%s: releases at %v, expected %v", name, releaseTimes, test.expected)
		}
	}
}
