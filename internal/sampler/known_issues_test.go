package sampler

import (
	"fmt"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestTwoLyingStandbysCannotMoveANodeDuringABacklog(t *testing.T) {
	s := newSteadySimulation(t, 12, 1)
	entryIndex := s.getEntryIndex()
	// Every relay is late, but two standbys report the block as delivered.
	s.configureRelays(func(relayIndex int) bool {
		return s.connections.RelayRanks[relayIndex] != 1 && s.connections.RelayRanks[relayIndex] != 2
	},
		func(relay *testRelay) { relay.isLate = true })
	s.publishBlocks(3)
	var violation error
	if !s.connections.HasEntry() || s.getEntryIndex() != entryIndex {
		violation = fmt.Errorf("the node left its honest entry %d", entryIndex)
	}
	knownissuetest.ExpectFailure(t, violation)
}
