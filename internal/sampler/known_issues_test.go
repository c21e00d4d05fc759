package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestNodeSamplesAFastBurstThatIsCertifiedWhileItConnects(t *testing.T) {
	s := newLateSimulation(t)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	clear(s.store)
	s.restartNode()
	var burst []*testBlock
	for range 3 {
		burst = append(burst, s.publishBlock(s.newBlock(s.getNextHeight())))
		s.advanceClock(50 * time.Millisecond)
	}
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(time.Minute)
	s.requireStatus(burst[2], StatusAvailable)
	var violation error
	if verdict := s.GetHeaderVerdict(burst[0].hash); verdict.Status != StatusAvailable {
		violation = fmt.Errorf("the first block after the start has the verdict %+v", verdict)
	}
	knownissuetest.ExpectFailure(t, violation)
}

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
