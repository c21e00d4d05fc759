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

func TestOnDemandNodeReportsAPrunedHeightToInfrequentRequests(t *testing.T) {
	s := newLateSimulation(t)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.prunedHeight = 10 })
	s.SetOnDemand(true)
	s.advanceClock(time.Minute)
	s.RequestHeight(s.clock, 7)
	s.advanceClock(10 * time.Second)
	expected := s.GetVerdict(7).Reason
	if !s.IsPruned(7) {
		t.Fatalf("reason = %q while the node is connected, expected that the block is pruned", expected)
	}
	s.advanceClock(30 * time.Second)
	s.RequestHeight(s.clock, 7)
	var violation error
	if reason := s.GetVerdict(7).Reason; reason != expected {
		violation = fmt.Errorf("reason = %q at the second request, expected %q", reason, expected)
	}
	knownissuetest.ExpectFailure(t, violation)
}
