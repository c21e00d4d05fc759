package sampler

import "slices"

// retentionEvidence shows that honest servers still hold a block. A certificate proves only that they once did, and
// retries could lead a node to the few colluding exits that kept a pruned block. It is cleared with the last connection.
type retentionEvidence struct {
	// retainedHeight is the lowest height that most of targetCount relays have not pruned, or 0 before that many have reported.
	retainedHeight uint64
	// prunedHeight is the highest height that as many relays have pruned.
	prunedHeight uint64
	// liveHeight is the first recent height that was found available, or 0. Higher blocks are younger than that one.
	liveHeight uint64
	// hasLostCircuit is false while every path is a first random draw, which colluders cannot influence.
	hasLostCircuit bool
}

func (s *Sampler) isLive(b *block) bool {
	return !b.isOld && s.liveHeight > 0 && b.height >= s.liveHeight
}

// IsPruned reports whether most of the node's relays say that height has left the network's retention.
func (s *Sampler) IsPruned(height uint64) bool { return height > 0 && height <= s.prunedHeight }

func (s *Sampler) isPruned(b *block) bool { return s.IsPruned(b.height) && !s.isLive(b) }

func (s *Sampler) isRetained(b *block) bool {
	if s.retainedHeight == 0 {
		return s.isLive(b) || !s.hasLostCircuit
	}
	return s.isLive(b) || b.height >= s.retainedHeight
}

func (s *Sampler) updateRetainedHeight() {
	prunedHeights := make([]uint64, 0, maxConnectionCount)
	for _, c := range s.connections {
		if c.isOpen() {
			prunedHeights = append(prunedHeights, c.prunedHeight)
		}
	}
	if len(prunedHeights) <= s.targetCount/2 {
		return
	}
	slices.Sort(prunedHeights)
	s.retainedHeight = prunedHeights[s.targetCount/2] + 1
	s.prunedHeight = prunedHeights[len(prunedHeights)-1-s.targetCount/2]
	if s.prunedHeight > 0 && s.firstHeight > 0 {
		s.raiseFirstHeight(min(s.prunedHeight, s.head) + 1)
	}
	for _, b := range slices.Backward(s.pending) {
		s.decideVerdict(b)
	}
}
