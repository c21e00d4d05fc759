package sampler

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// mayBeRenewed reports whether the block at height may have outlived a higher one, after a late receipt or a refill:
// most relays have a record at or below height although they have pruned past it, and they have not reported it absent.
func (s *Sampler) mayBeRenewed(height uint64) bool {
	if height == 0 || height > min(s.prunedHeight, s.head) || slices.Contains(s.absentHeights, height) {
		return false
	}
	return 2*countElements(s.connections, func(c *connection) bool { return c.oldestHeight > 0 && c.oldestHeight <= height }) > s.targetCount
}

// isRenewalCandidate limits the retries below the pruned height to requested blocks, whose queries reveal their absence.
func (s *Sampler) isRenewalCandidate(b *block) bool {
	return s.mayBeRenewed(b.height) && s.isDemanded(b.height, b.hash)
}

// getDemandedHeight returns 0 for the hash of an unknown header.
func (s *Sampler) getDemandedHeight(d *demand) uint64 {
	if b := s.blocks[d.hash]; d.height == 0 && b != nil {
		return b.height
	}
	return d.height
}

// recordAbsentHeights counts reporter's claim that it has no block at heights. The first claim about
// a requested height makes the node ask its other relays, and a majority of claims ends mayBeRenewed.
func (s *Sampler) recordAbsentHeights(reporter *connection, heights onion.HeightRange) {
	for _, d := range s.demands {
		height := s.getDemandedHeight(d)
		if height < heights.First || height > heights.Last || !s.mayBeRenewed(height) || slices.Contains(d.unusedReporters, reporter.relayIndex) {
			continue
		}
		d.unusedReporters = append(d.unusedReporters, reporter.relayIndex)
		if 2*len(d.unusedReporters) > s.targetCount {
			s.absentHeights = append(s.absentHeights[max(0, len(s.absentHeights)+1-maxDemandCount):], height)
		} else if len(d.unusedReporters) == 1 {
			for _, c := range s.connections {
				if c != reporter && c.isOpen() {
					s.queryHeights(c, []uint64{height})
				}
			}
		}
	}
}
