package recovery

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

func TestWaveGrowsWithTheRoster(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	for _, test := range []struct{ storageCount, relayCount, blockLength, expectedCount int }{
		{200, 128, 32 << 20, 16},
		{200, 64, 8 << 20, 16},
		{200, 64, 256 << 10, 64},
		{200, 6, 32 << 20, 2},
		{6, 128, 32 << 20, 2},
		{6, 6, 8 << 20, 8},
	} {
		network.Storage, network.Relays = make([]roster.Member, test.storageCount), make([]roster.Member, test.relayCount)
		geometry, err := square.NewGeometry(test.blockLength)
		if err != nil {
			t.Fatal(err)
		}
		if count := maxSlotCount / countSlots(network, geometry); count != test.expectedCount {
			t.Errorf("%+v: a wave has %d blocks", test, count)
		}
	}
}

func TestQueuedBlockKeepsItsFirstTakeoverAndPostponesTheSecond(t *testing.T) {
	r := &Recoverer{jobs: map[header.Hash]*job{}}
	start, entry := time.Now(), new(job)
	for height := uint64(1); height <= 15; height++ {
		entry = &job{
			header: header.Header{Height: height, Commitment: square.Commitment{BlockLength: 32 << 20}},
			state:  StateStandby, roundStartTime: start, rankedNodes: make([]roster.NodeID, 200),
		}
		r.jobs[entry.header.Hash()] = entry
	}
	if entry.takeoverDelay = r.getQueueDelay(entry); entry.takeoverDelay != 8*time.Second {
		t.Errorf("the last of 15 blocks waits for %v, expected 8s", entry.takeoverDelay)
	}
	for seconds, expectedCount := range map[time.Duration]int{6: 2, 7: 4, 21: 4, 22: 8} {
		if count := len(entry.listCollectors(start.Add(seconds * time.Second))); count != expectedCount {
			t.Errorf("%d collectors after %d s, expected %d", count, seconds, expectedCount)
		}
	}
}

// The bounds are 8 standard deviations from the mean of 256.
func TestFullExitKeepsEarlyAndLateCellsAlike(t *testing.T) {
	const keptCount, arrivalCount = 1024, 4096
	geometry := square.Geometry{BlockLength: 1, K: 32, CellSize: 64}
	buffer := newCellBuffer(geometry)
	buffer.maxKeptCount = keptCount
	for index := range arrivalCount {
		buffer.addCell(square.ProvenCell{Row: index / geometry.Width(), Column: index % geometry.Width()}, []byte{byte(4 * index / arrivalCount)})
	}
	var countsByQuarter [4]int
	cells := buffer.takeSorted()
	for _, cell := range cells {
		countsByQuarter[cell[0]]++
	}
	for _, count := range countsByQuarter {
		if len(cells) != keptCount || count < 160 || count > 352 {
			t.Fatalf("kept %v cells from the quarters of the arrivals, expected about %d each", countsByQuarter, keptCount/4)
		}
	}
}

func TestArrivingBlockPostponesOnlyTheCallsThatWereReleasedAfterItsOwnBegan(t *testing.T) {
	now := time.Now()
	delivered := &call{header: header.Header{Commitment: square.Commitment{BlockLength: 32 << 20}}, createdAt: now.Add(-10 * time.Second)}
	sameWave, earlierWave := &call{releaseTime: now.Add(-time.Second), deliveryTime: now}, &call{releaseTime: now.Add(-time.Minute), deliveryTime: now}
	gathering := &call{}
	p := &Pool{calls: map[header.Hash]*call{{1}: sameWave, {2}: earlierWave, {3}: gathering}}
	if p.postponeDeliveries(delivered); sameWave.deliveryTime.Sub(now) < 3*time.Second || !earlierWave.deliveryTime.Equal(now) || !gathering.deliveryTime.IsZero() {
		t.Errorf("delivery times are %v in the same wave, %v in an earlier one and %v before the release, expected only the first to be 3 s later",
			sameWave.deliveryTime, earlierWave.deliveryTime, gathering.deliveryTime)
	}
}

func TestSurplusOfUploadsLeavesRoomForScatteredCells(t *testing.T) {
	const poolSize = 1 << 20
	commitment := square.Commitment{BlockLength: 256 << 10}
	geometry := commitment.Geometry()
	p := &Pool{calls: map[header.Hash]*call{}, pooledBytes: budget.NewAccount(poolSize)}
	for index := range byte(4) {
		p.calls[header.Hash{index}] = &call{header: header.Header{Commitment: commitment}, cells: newCellPool(geometry, 6)}
	}
	heldSize := 0
	for _, entry := range p.calls {
		p.limitHeldCells(entry)
		for index := range geometry.Width() * geometry.Width() {
			entry.cells.addCell(square.ProvenCell{Row: index / geometry.Width(), Column: index % geometry.Width()}, nil, sourceBatchUpload)
		}
		heldSize += entry.cells.countBytes()
	}
	if fraction := float64(heldSize) / poolSize; fraction > heldFraction || fraction < heldFraction-0.01 {
		t.Errorf("exits hold %.3f of the pool, expected %v", fraction, heldFraction)
	}
}
