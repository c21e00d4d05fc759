package sampler

import (
	"testing"
	"time"
)

// deliverDummiesAtOnce makes invalid replies arrive without a deadline, as those of relays that corrupt them do.
func (s *simulation) deliverDummiesAtOnce() {
	for len(s.timers) > 0 {
		for index := range s.timers {
			s.timers[index].dueAt = s.clock
		}
		s.settleEvents()
	}
}

func TestSeriesOfCorruptingEntriesDoesNotMakeABlockSeemWithheld(t *testing.T) {
	runWithSeeds(t, 4, nil, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, 21, seed)
		s.isObstructing = func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] < 6 }
		s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(s.isObstructing) })
		for range 5 {
			s.publishBlock(s.newBlock(s.getNextHeight()))
			for range 20 {
				s.deliverDummiesAtOnce()
				s.advanceClock(100 * time.Millisecond)
			}
		}
		s.requireAvailableThrough(17)
	})
}
