package sampler

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// clockState estimates the network's time, which dates beacons.
type clockState struct {
	clockOffsets map[int]time.Duration // Each entry's clock minus the node's.
	clockOffset  time.Duration         // The network's time minus the node's.
	// needsClockOffsets is set while most entries say that the node's clock is ahead, but too few have been asked to correct it.
	needsClockOffsets bool
}

func (s *Sampler) estimateNetworkTime() time.Time { return s.WallClock().Add(s.clockOffset) }

// observeClockOffset sets clockOffset to the median of the node's clock and those of its entries so far. An
// earlier time admits stale beacons, so it needs the agreement of so many entries that one of them is honest.
func (s *Sampler) observeClockOffset(relayIndex int, offset time.Duration) {
	if s.clockOffsets[relayIndex] = offset; len(s.clockOffsets) < 2 {
		return
	}
	offsets, lowestOffset := slices.Sorted(maps.Values(s.clockOffsets)), time.Duration(0)
	if count := s.getHonestSampleSize(); len(offsets) >= count {
		lowestOffset = min(0, offsets[count-1])
	}
	offsets = append(offsets, 0)
	slices.Sort(offsets)
	s.clockOffset = max(offsets[len(offsets)/2], lowestOffset)
	s.needsClockOffsets = s.clockOffset-offsets[len(offsets)/2] > lightproto.BeaconInterval
}
