package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/square"
)

func TestErasureDecodingWaitsForTheUsualBroadcastUpToALimit(t *testing.T) {
	geometry, err := square.NewGeometry(expectedBlockSize)
	requireNoError(t, err)
	start := time.Now()
	decodableTime := start.Add(400 * time.Millisecond)
	state := progress{
		version: 1, rowCount: geometry.K, systematicCount: geometry.K - 1,
		decodableTime: decodableTime, lastData: decodableTime,
	}
	for usualMilliseconds, expectedMilliseconds := range map[int64]int64{100: 500, 600: 700, 1500: 800} {
		stall := newStallEstimator()
		stall.recordBroadcast(time.Duration(usualMilliseconds) * time.Millisecond)
		s := scheduler{
			replica:  &Replica{downloads: &downloadTable{stall: stall}},
			download: &download{start: start, geometry: geometry},
		}
		if decodeTime, _ := s.getDecodeTime(state); decodeTime.Sub(start).Milliseconds() != expectedMilliseconds {
			t.Errorf("after broadcasts of %d ms, decoding starts at %v, expected %d ms",
				usualMilliseconds, decodeTime.Sub(start), expectedMilliseconds)
		}
	}
}
