package sampler

import (
	"fmt"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestTwoLyingStandbysCannotMoveANodeDuringABacklog(t *testing.T) {
	s := newSteadySimulation(t, 12, 1)
	entryIndex := s.entry.relayIndex
	// Every relay is late, but two standbys report the block as delivered.
	s.configureRelays(func(relayIndex int) bool { return s.relayRanks[relayIndex] != 1 && s.relayRanks[relayIndex] != 2 },
		func(relay *testRelay) { relay.isLate = true })
	s.publishBlocks(3)
	var violation error
	if !s.hasEntry() || s.entry.relayIndex != entryIndex {
		violation = fmt.Errorf("the node left its honest entry %d", entryIndex)
	}
	knownissuetest.ExpectFailure(t, violation)
}
