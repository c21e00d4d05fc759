package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// rollbackSuspicion records that the entry announced a new certified block below firstHeight. Servers that were
// restored from a backup use those heights again, unless a light node still has a higher block to offer.
type rollbackSuspicion struct {
	// passedHeight is the height below firstHeight at announcedAt.
	height, passedHeight uint64
	announcedAt          time.Time
}

// suggestsRollback reports whether a certified height from c would start a rollbackSuspicion. It must precede the update of c.head.
func (s *Sampler) suggestsRollback(c *connection, height uint64) bool {
	if c != s.entry.connection || !s.hasEntry() || s.isOnDemand || s.entry.rollback.height > 0 || height <= c.head || height >= s.firstHeight {
		return false
	}
	return !s.hasFollowedAvailableBlock()
}

func (s *Sampler) hasFollowedAvailableBlock() bool {
	for _, b := range s.blocks {
		if b.status == StatusAvailable && b.height >= s.firstHeight {
			return true
		}
	}
	return false
}

func (s *Sampler) suspectRollback(height uint64) {
	s.entry.rollback = rollbackSuspicion{height: height, passedHeight: s.firstHeight - 1, announcedAt: s.now}
	s.pollAllConnections()
}

func (s *Sampler) recordGreetingHead(c *connection) {
	if passedHeight := max(s.firstHeight, 1) - 1; c.head < passedHeight {
		c.lackedHeights = onion.HeightRange{First: max(c.head, min(c.prunedHeight, passedHeight)) + 1, Last: passedHeight}
	}
}

// confirmRollback follows the network from the first reused height on, once most of targetCount relays
// have reported a head below a height that the node has passed, or lacked the suspected height at their greeting.
func (s *Sampler) confirmRollback() {
	suspicion := s.entry.rollback
	if suspicion.height == 0 {
		return
	}
	var firstHeights []uint64
	for _, c := range s.connections {
		if c.lackedHeights.Contains(suspicion.height) {
			firstHeights = append(firstHeights, c.lackedHeights.First)
		} else if !c.statusAt.Before(suspicion.announcedAt) && c.head < suspicion.passedHeight {
			firstHeights = append(firstHeights, suspicion.height)
		}
	}
	if len(firstHeights) <= s.targetCount/2 || s.hasFollowedAvailableBlock() {
		return
	}
	slices.Sort(firstHeights)
	for _, c := range s.connections {
		c.lackedHeights = onion.HeightRange{}
	}
	s.Logger.Warn("the network uses heights again", "height", suspicion.height, "first_height", s.firstHeight)
	s.leaveEntry("the circuits are for heights above the head")
	s.dropBacklog()
	s.head, s.headAdvancedAt, s.firstHeight = suspicion.height, s.wallTime, firstHeights[s.targetCount/2]
	s.availableThrough, s.liveHeight = 0, 0
	clear(s.unusedHeights)
	s.storeProgress()
}
