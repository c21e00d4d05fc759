package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

func TestTwoLyingStandbysCannotMoveANodeDuringABacklog(t *testing.T) {
	var violation error
	for offset := range 4 { // The backlog begins before the keepalive of each standby.
		s := newSteadySimulation(t, 12, 1)
		s.advanceClock(time.Duration(offset) * connections.PollInterval)
		entryIndex := s.getEntryIndex()
		// Every relay is late, but two standbys report the block as delivered.
		s.configureRelays(func(relayIndex int) bool {
			return s.connections.RelayRanks[relayIndex] != 1 && s.connections.RelayRanks[relayIndex] != 2
		},
			func(relay *testRelay) { relay.isLate = true })
		if s.publishBlocks(3); s.getEntryIndex() != entryIndex {
			violation = fmt.Errorf("the node left its honest entry %d", entryIndex)
		}
	}
	knownissuetest.ExpectFailure(t, violation)
}
