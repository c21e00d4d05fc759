package recovery

import (
	"maps"
	"testing"

	"github.com/baltra/dasnet/internal/square"
)

func TestEarlyExitScattersTheOnlyCalledBlockBeforeReleasingIt(t *testing.T) {
	const relayCount, cellCount, scatterTick = 20, 500, shortWindowTickCount
	for name, test := range map[string]struct {
		peerScatterTick int
		expected        map[int]int // Released cells by tick.
	}{
		"other exits are 1 s later": {scatterTick + 2, map[int]int{scatterTick + 2: relayCount, scatterTick + 2 + releaseTickCount: cellCount}},
		"other exits are silent":    {-1, map[int]int{scatterTick + rescatterTickCount: cellCount}},
	} {
		geometry := square.Geometry{BlockLength: 1, K: 32, CellSize: 64}
		pool := newCellPool(geometry, relayCount)
		for index := range cellCount {
			pool.addCell(square.ProvenCell{Row: index / geometry.Width(), Column: index % geometry.Width()}, make([]byte, 1), sourceUpload)
		}
		scatteredCounts, releasedCounts, cursor := map[int]int{}, map[int]int{}, Cursor{}
		for tick := range 60 {
			if tick == test.peerScatterTick {
				for exitIndex := range relayCount {
					pool.addCell(square.ProvenCell{Row: exitIndex}, make([]byte, 1), sourceScatter)
					pool.mixer.addSender(exitIndex)
				}
			}
			for _, batch := range pool.advance(relayCount, 0) {
				scatteredCounts[tick] = len(batch.cells)
			}
			if batch, next := pool.readBatch(cursor); batch != nil {
				releasedCounts[tick], cursor = len(batch), next
			}
		}
		if expected := map[int]int{scatterTick: cellCount}; !maps.Equal(scatteredCounts, expected) || !maps.Equal(releasedCounts, test.expected) {
			t.Errorf("%s: scattered %v and released %v cells by tick, expected %v and %v", name, scatteredCounts, releasedCounts, expected, test.expected)
		}
	}
}
