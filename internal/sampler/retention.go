package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// liveTimeout is how long after its certificate a block that arrived live needs no evidence of retention.
const liveTimeout = time.Minute

// retentionEvidence shows that honest servers still hold a block. A certificate proves only that they once did, and
// retries could lead a node to the few colluding exits that kept a pruned block. It is cleared with the last connection.
type retentionEvidence struct {
	// prunedHeight is the highest height that most of targetCount relays have pruned.
	prunedHeight uint64
	// expiredHeight is the highest height that all of them, and thus an honest one, have pruned.
	expiredHeight uint64
	// absentHeights holds the latest requested heights up to prunedHeight at which most relays have reported no block.
	absentHeights []uint64
	// liveHeight is the first recent height that was found available, or 0. Higher blocks are younger than that one.
	liveHeight uint64
	// hasLostCircuit is false while every path is a first random draw, which colluders cannot influence.
	hasLostCircuit bool
	// catchUpAt is when the node last became connected, or got a verdict on an old block after that.
	catchUpAt time.Time
}

func (s *Sampler) isLiveHeight(height uint64) bool {
	return s.liveHeight > 0 && height >= max(s.liveHeight, s.firstHeight)
}

// isLive reports whether b is too young to be pruned. The servers' retention may be shorter than the node's, so that ends with liveTimeout.
func (s *Sampler) isLive(b *block) bool {
	return !b.isOld && s.isLiveHeight(b.height) && !s.hasPassed(b.startedAt.Add(liveTimeout))
}

// IsPruned reports whether most of the node's relays say that height has left the network's retention.
// For a height that is above the head, or that the node samples as it arrives, all of them must.
func (s *Sampler) IsPruned(height uint64) bool {
	if s.mayBeRenewed(height) {
		return false
	}
	if height > s.head || s.isLiveHeight(height) {
		return height <= s.expiredHeight
	}
	return height > 0 && height <= s.prunedHeight
}

// isPruned lets first draws disprove a false report.
func (s *Sampler) isPruned(b *block) bool {
	return b.height <= s.expiredHeight && s.hasLostCircuit && !s.isLive(b) && !s.isRenewalCandidate(b)
}

// isRetained requires a set of relays that includes an honest one, of those that forwarded the block's samples, which an
// honest relay does only within retention, and those that report it unpruned. targetCount relays suffice only if they
// are a random draw: all connections, or first paths. After a retry colluders may have chosen them, so over a third must.
func (s *Sampler) isRetained(b *block) bool {
	if s.isLive(b) {
		return true
	}
	relayIndices := slices.Clone(b.servingRelays)
	for _, c := range s.connections {
		if c.isOpen() && c.prunedHeight < b.height {
			relayIndices = append(relayIndices, c.relayIndex)
		}
	}
	requiredCount := s.targetCount
	if reportCount := len(relayIndices) - len(b.servingRelays); s.hasLostCircuit && reportCount < s.targetCount {
		requiredCount = getFaultLimit(len(s.relayRanks)) + 1
	}
	return !s.isPruned(b) && wire.NewBitmap(len(s.relayRanks), relayIndices).Count() >= requiredCount
}

// requestThroughOtherRelays repeats one class of a block that has all samples but is not known to be retained.
// In a large roster, eight paths and the connections that do not lie are fewer than a third of the relays.
func (s *Sampler) requestThroughOtherRelays(b *block) {
	isRecent := !b.isOld && !s.hasPassed(b.startedAt.Add(liveTimeout))
	needsThird := s.hasLostCircuit && getFaultLimit(len(s.relayRanks)) >= s.targetCount && s.countOpenConnections() == s.targetCount
	if !needsThird || s.isPruned(b) || b.height <= s.prunedHeight && !isRecent && !s.isRenewalCandidate(b) {
		return
	}
	class := onion.Class(b.height % onion.ClassCount)
	b.lacksServingRelays = true
	b.verifiedShards &^= class.ShardMask()
	for c := s.findCovering(class, b.height); c != nil; c = s.findCovering(class, b.height) {
		c.abandonedMask |= c.getHeightBit(b.height)
	}
}

// avoidServingRelays makes the path of c add relays to those of a block that lacks some.
func (s *Sampler) avoidServingRelays(c *circuit, traits []relayTraits) {
	for _, b := range s.listPending(c.Heights) {
		if !b.lacksServingRelays {
			continue
		}
		for relayIndex := range traits {
			// Contacts must not become preferable to the relays that have served.
			if relay := &traits[relayIndex]; relay.isContact || relay.wasContact || slices.Contains(b.servingRelays, relayIndex) {
				relay.failureCount = max(relay.failureCount, 1)
			}
		}
	}
}

func (s *Sampler) updatePrunedHeight() {
	// A missing connection counts as one that has pruned nothing.
	heights := make([]uint64, s.targetCount, maxConnectionCount)
	for index, c := range s.connections {
		heights[index] = c.prunedHeight
	}
	slices.Sort(heights)
	s.prunedHeight = heights[(s.targetCount-1)/2]
	s.expiredHeight = heights[0]
	if s.firstHeight > 0 {
		s.raiseFirstHeight(min(s.expiredHeight, s.head) + 1)
	}
	for _, b := range slices.Backward(s.pending) {
		s.decideVerdict(b)
	}
}
