package sampler

import (
	"fmt"
	"testing"
	"time"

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

func TestPendingSkipOfTheBacklogSurvivesARestart(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.killRelays(selectAll)
	for range 20 {
		s.published = append(s.published, s.newBlock(s.getNextHeight()))
	}
	s.SkipBacklog()
	s.settleEvents()
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.restartNode()
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(21)
	var violation error
	if firstHeight := s.GetProgress().FirstHeight; firstHeight != 21 {
		violation = fmt.Errorf("FirstHeight = %d, expected 21", firstHeight)
	}
	knownissuetest.ExpectFailure(t, violation)
}
