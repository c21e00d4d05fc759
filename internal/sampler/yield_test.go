package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// newSimulationAfterTotalLoss returns a node that has reconnected to relays without any block.
func newSimulationAfterTotalLoss(t *testing.T, greetingDelay time.Duration) *simulation {
	s := newSteadySimulation(t, 21, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{greetingDelay: greetingDelay} })
	s.published = nil
	if s.advanceClock(5 * time.Second); !s.hasEntry() {
		t.Fatal("no entry 5 s after the relays restarted")
	}
	return s
}

// checkConcealedFraud returns an error unless the node rejects, within 10 s, a block whose fraud all of its connections conceal.
func (s *simulation) checkConcealedFraud() error {
	s.configureRelays(func(relayIndex int) bool { return s.findConnection(relayIndex) != nil }, hideFraud)
	misencoded, fraud := s.newFraud(13)
	s.publishFraud(fraud)
	s.advanceClock(10 * time.Second)
	if status := s.GetHeaderVerdict(misencoded.hash).Status; status != StatusRejected {
		return fmt.Errorf("status %v after 10 s with %d connections, expected %v", status, s.countOpenConnections(), StatusRejected)
	}
	return nil
}

// Otherwise all nodes open their circuits when the next block is announced, which overloads the relays of a large network.
func TestNodeIsReadyForTheNextBlockFiveSecondsAfterATotalLoss(t *testing.T) {
	if s := newSimulationAfterTotalLoss(t, 0); len(s.circuits) < onion.ClassCount || s.countOpenConnections() < s.targetCount {
		t.Errorf("%d circuits and %d connections, expected %d and %d", len(s.circuits), s.countOpenConnections(), onion.ClassCount, s.targetCount)
	}
}

func TestBlockIsRejectedDespiteAConcealingEntryAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t, overloadedDialExcess)
	s.requireNoError(s.checkConcealedFraud())
}

func TestKnownIssueNodeIsLateForTheNextBlockAfterATotalLossWithSlowRelays(t *testing.T) {
	var violation error
	if s := newSimulationAfterTotalLoss(t, overloadedDialExcess); len(s.circuits) < onion.ClassCount {
		violation = fmt.Errorf("%d circuits, expected %d", len(s.circuits), onion.ClassCount)
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestKnownIssueTwoSlowRelaysConcealAFraudAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t, overloadedDialExcess)
	s.advanceClock(5 * time.Second)
	knownissuetest.ExpectFailure(t, s.checkConcealedFraud())
}
