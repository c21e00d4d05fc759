package sampler

import (
	"testing"
	"time"
)

// newPrunedDemandSimulation returns an on-demand node that has disconnected after finding height 7 pruned.
func newPrunedDemandSimulation(t *testing.T) *simulation {
	s := newLateSimulation(t)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.prunedHeight = 10 })
	s.SetOnDemand(true)
	s.advanceClock(time.Minute)
	s.RequestHeight(s.clock, 7)
	s.advanceClock(10 * time.Second)
	if !s.IsPruned(7) {
		t.Fatalf("reason = %q while the node is connected, expected %q", s.GetVerdict(7).Reason, ReasonPruned)
	}
	s.advanceClock(30 * time.Second)
	return s
}

func TestOnDemandNodeReportsAPrunedHeightToInfrequentRequests(t *testing.T) {
	s := newPrunedDemandSimulation(t)
	s.RequestHeight(s.clock, 7)
	if reason := s.GetVerdict(7).Reason; reason != ReasonPruned {
		t.Errorf("reason = %q at the second request, expected %q", reason, ReasonPruned)
	}
}

func TestPrunedDemandDoesNotPreventSampling(t *testing.T) {
	s := newPrunedDemandSimulation(t)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.prunedHeight = 0 })
	s.RequestHeight(s.clock, 7)
	s.advanceClock(10 * time.Second)
	s.requireStatus(s.published[6], StatusAvailable)
}

func TestPrunedHeightIsReportedUntilARequestFindsItRetained(t *testing.T) {
	s := newPrunedDemandSimulation(t)
	s.advanceClock(time.Hour)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.prunedHeight = 0 })
	s.RequestHeight(s.clock, 7)
	if reason := s.GetVerdict(7).Reason; reason != ReasonPruned {
		t.Errorf("reason = %q after an hour, expected %q", reason, ReasonPruned)
	}
	s.advanceClock(10 * time.Second)
	s.requireStatus(s.published[6], StatusAvailable)
}
