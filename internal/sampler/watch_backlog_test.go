package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// The node needs a block that the standbys delivered before the backlog began.
func TestNodeThatFailsOverIntoABacklogKeepsItsNewEntry(t *testing.T) {
	s := newSteadySimulation(t, 32, 1)
	s.relays[s.entry.relayIndex].isLate = true
	s.publishBlock(s.newBlock(13))
	s.pollAllConnections()
	s.settleEvents()
	s.delayRelays()
	s.publishBlock(s.newBlock(14))
	s.disconnectEntry()
	s.advanceClock(answerTimeout)
	entryIndex, getWork := s.entry.relayIndex, s.measureWork()
	s.publishBlocks(6)
	if _, circuitCount := getWork(); s.entry.relayIndex != entryIndex || circuitCount > onion.ClassCount {
		t.Errorf("entry %d after %d circuits, expected entry %d and only renewals", s.entry.relayIndex, circuitCount, entryIndex)
	}
	// The entry alone stays late.
	s.configureRelays(func(index int) bool { return index != s.entry.relayIndex }, func(relay *testRelay) { relay.isLate = false })
	s.advanceClock(2*entryTimeout + answerTimeout)
	s.requireAvailableThrough(20)
}
