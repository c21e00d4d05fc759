package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// starvationTimeout is how long an entry may fail to deliver the samples of a block that a relay claims to have verified.
	starvationTimeout, maxStarvationTimeout = 10 * time.Second, 4 * time.Minute
	// congestionFactor multiplies that timeout while samples arrive but complete no block, which suggests a slow network.
	congestionFactor = 4
)

// starvationState detects an entry that drops the samples of a block.
type starvationState struct {
	starvationCount  int // Entries replaced since that last made a block available.
	highestAvailable uint64
	sampleReceivedAt time.Time
}

// checkStarvation marks the primary as faulty if one of beacons shows that it should have delivered a starved height.
func (s *Sampler) checkStarvation(beacons []*lightproto.Beacon) {
	heights := s.listStarvedHeights()
	if !s.primary.isFaulty && len(heights) > 0 && slices.ContainsFunc(beacons, func(beacon *lightproto.Beacon) bool {
		return slices.ContainsFunc(heights, beacon.ClaimsVerified) || s.isHeadContradicted(beacon.Head)
	}) {
		s.primary.isFaulty = true
		s.starvationCount++
	}
}

// listStarvedHeights returns the recent certified heights whose samples the primary has failed to deliver for too long.
func (s *Sampler) listStarvedHeights() (heights []uint64) {
	for _, b := range s.pending {
		if b.roundCount <= stalledRoundCount || b.height+lightproto.ClaimedHeightCount <= s.head || s.primary == nil || s.isCongested() {
			continue
		}
		timeout := computeBackoff(starvationTimeout, maxStarvationTimeout, s.starvationCount)
		isSlow := b.height > s.highestAvailable && s.now.Sub(s.sampleReceivedAt) < starvationTimeout
		if s.now.Sub(s.primary.adoptedAt) > timeout && (!isSlow || s.now.Sub(b.startedAt) > congestionFactor*timeout) {
			heights = append(heights, b.height)
		}
	}
	return heights
}
