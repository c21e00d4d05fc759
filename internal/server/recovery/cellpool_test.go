package recovery

import (
	"bytes"
	"maps"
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
	for order, rowIndex := range rand.New(rand.NewPCG(1, 2)).Perm(pool.hold.minReleaseCount) {
		if batch, _ := pool.readBatch(Cursor{}); batch != nil {
			t.Fatalf("%d cells released, minimum %d", order, pool.hold.minReleaseCount)
		}
		cell := extended.ProveCell(rowIndex, 3)
		if !pool.addCell(cell, cell.Append(nil), sourceUpload) || pool.addCell(cell, cell.Append(nil), sourceUpload) {
			t.Fatalf("cell of row %d was not accepted exactly once", rowIndex)
		}
		for range longWindowTickCount + 1 {
			pool.advance(6, 0)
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
		arrivalCounts, backlogCounts []int // By tick.
		expected                     []time.Duration
	}{
		"enough at once":      {[]int{500}, nil, []time.Duration{2 * second}},
		"too few":             {[]int{100}, nil, []time.Duration{5 * second}},
		"two waves of dials":  {[]int{0: 200, 8: 300}, nil, []time.Duration{6 * second}},
		"slow reconnection":   {slices.Repeat([]int{50}, 17), nil, []time.Duration{9500 * time.Millisecond}},
		"arrivals for 13 s":   {slices.Repeat([]int{50}, 26), nil, []time.Duration{15500 * time.Millisecond}},
		"a late gap of 2 s":   {slices.Concat(slices.Repeat([]int{50}, 18), []int{1: 400, 6: 400}), nil, []time.Duration{15500 * time.Millisecond}},
		"a backlog for 5 s":   {[]int{0: 500, 12: 1000}, slices.Repeat([]int{1000}, 10), []time.Duration{8 * second}},
		"a small backlog":     {[]int{500}, slices.Repeat([]int{20}, 10), []time.Duration{2 * second}},
		"no end of arrivals":  {slices.Repeat([]int{50}, 38), nil, []time.Duration{gatherTimeout, gatherTimeout + releaseInterval}},
		"a few late arrivals": {[]int{0: 500, 6: 20}, nil, []time.Duration{2 * second}},
	} {
		pool := newCellPool(geometry, 6)
		var releaseTimes []time.Duration
		backlogCounts := slices.Concat(test.backlogCounts, make([]int, 100))
		for tick, arrivalCount := range append(test.arrivalCounts, make([]int, 20)...) {
			for range arrivalCount {
				pool.addCell(square.ProvenCell{Row: pool.hold.received.count / geometry.Width(), Column: pool.hold.received.count % geometry.Width()}, make([]byte, 1), sourceUpload)
			}
			if pool.advance(6, backlogCounts[tick]); len(pool.batches) > len(releaseTimes) {
				releaseTimes = append(releaseTimes, time.Duration(tick)*tickInterval)
			}
		}
		if !slices.Equal(releaseTimes, test.expected) {
			t.Errorf("%s: releases at %v, expected %v", name, releaseTimes, test.expected)
		}
	}
}

func TestMixerWaitsForNearlyAllExits(t *testing.T) {
	geometry := square.Geometry{BlockLength: 1, K: 16, CellSize: 64}
	for name, test := range map[string]struct{ scatterTicks, expectedTicks []int }{ // One scatter tick for each exit of 6.
		"all exits":          {[]int{0, 0, 0, 0, 1, 2}, []int{2}},
		"one silent exit":    {[]int{0, 0, 0, 0, 1}, []int{1 + stragglerTickCount}},
		"a few early exits":  {[]int{0, 0, 6, 6, 6, 6}, []int{6}},
		"three silent exits": {[]int{0, 0, 0}, []int{releaseTickCount}},
		"two late exits":     {[]int{0, 0, 0, 0, 5, 7}, []int{stragglerTickCount, 5 + releaseTickCount}},
	} {
		pool := newCellPool(geometry, 6)
		var releaseTicks []int
		for tick := range 30 {
			for exitIndex, scatterTick := range test.scatterTicks {
				if scatterTick == tick {
					pool.addCell(square.ProvenCell{Row: exitIndex}, make([]byte, 1), sourceScatter)
					pool.mixer.addSender(exitIndex)
				}
			}
			if pool.advance(6, 0); len(pool.batches) > len(releaseTicks) {
				releaseTicks = append(releaseTicks, tick)
			}
		}
		if !slices.Equal(releaseTicks, test.expectedTicks) {
			t.Errorf("%s: releases at ticks %v, expected %v", name, releaseTicks, test.expectedTicks)
		}
	}
}

func TestGatheringRelayFollowsOnlyAMajorityOfExits(t *testing.T) {
	pool := newCellPool(square.Geometry{BlockLength: 1, K: 16, CellSize: 64}, 6)
	for row := range 20 {
		pool.addCell(square.ProvenCell{Row: row}, make([]byte, 1), sourceBatchUpload)
	}
	const backlogCount = 100 // Keeps the exit gathering.
	for exitIndex := range 4 {
		for range releaseTickCount {
			if scattered := pool.advance(6, backlogCount); len(scattered)+len(pool.batches) > 0 {
				t.Fatalf("%d scattered and %d released batches after %d of 6 exits, expected none", len(scattered), len(pool.batches), exitIndex)
			}
		}
		pool.addCell(square.ProvenCell{Row: exitIndex}, make([]byte, 1), sourceScatter)
		pool.mixer.addSender(exitIndex)
	}
	if scattered := pool.advance(6, backlogCount); len(scattered) != 1 {
		t.Errorf("%d scattered batches after 4 of 6 exits, expected 1", len(scattered))
	}
}

func TestExitScattersCellsOfSharedUploadsAfterItsHoldAndOnceMore(t *testing.T) {
	pool := newCellPool(square.Geometry{BlockLength: 1, K: 16, CellSize: 64}, 6)
	for row := range 20 {
		pool.addCell(square.ProvenCell{Row: row}, make([]byte, 1), cellSource(row%2))
	}
	cellCounts := map[int]int{}
	for tick := range 100 {
		for _, batch := range pool.advance(6, 0) {
			cellCounts[tick] = len(batch.cells)
		}
	}
	if expected := map[int]int{longWindowTickCount: 20, longWindowTickCount + rescatterTickCount: 20}; !maps.Equal(cellCounts, expected) || len(pool.batches) > 0 {
		t.Errorf("scattered %v cells by tick and released %d batches, expected %v and none", cellCounts, len(pool.batches), expected)
	}
}
