package sampler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
)

// slowDialDuration is that of a dial to an overloaded relay.
const slowDialDuration = 400 * time.Millisecond

// newSimulationAfterTotalLoss returns a node that has reconnected to relays without any block.
func newSimulationAfterTotalLoss(t *testing.T, greetingDelay time.Duration) *simulation {
	s := newSteadySimulation(t, 21, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{greetingDelay: greetingDelay} })
	s.published = nil
	if s.advanceClock(5 * time.Second); !s.connections.HasEntry() {
		t.Fatal("no entry 5 s after the relays restarted")
	}
	return s
}

// checkConcealedFraud returns an error unless the node rejects, within 10 s, a block whose fraud all of its connections conceal.
func (s *simulation) checkConcealedFraud() error {
	s.configureRelays(func(relayIndex int) bool { return s.connections.Find(relayIndex) != nil }, hideFraud)
	misencoded, fraud := s.newFraud(13)
	s.publishFraud(fraud)
	s.advanceClock(10 * time.Second)
	if status := s.GetHeaderVerdict(misencoded.hash).Status; status != StatusRejected {
		return fmt.Errorf("status %v after 10 s with %d connections, expected %v", status, s.connections.CountOpen(), StatusRejected)
	}
	return nil
}

// Otherwise all nodes open their circuits when the next block is announced, which overloads the relays of a large network.
func TestNodeIsReadyForTheNextBlockFiveSecondsAfterATotalLoss(t *testing.T) {
	if s := newSimulationAfterTotalLoss(t, 0); len(s.listCircuits()) < onion.ClassCount || s.connections.CountOpen() < s.connections.TargetCount {
		t.Errorf("%d circuits and %d connections, expected %d and %d", len(s.listCircuits()), s.connections.CountOpen(), onion.ClassCount, s.connections.TargetCount)
	}
}

func TestBlockIsRejectedDespiteAConcealingEntryAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t, slowDialDuration)
	s.requireNoError(s.checkConcealedFraud())
}

func TestSlowDialsPostponeOnlyTheStandbysAfterATotalLoss(t *testing.T) {
	if s := newSimulationAfterTotalLoss(t, slowDialDuration); len(s.listCircuits()) < onion.ClassCount || s.connections.CountOpen() != 1 {
		t.Errorf("%d circuits and %d connections, expected %d and 1", len(s.listCircuits()), s.connections.CountOpen(), onion.ClassCount)
	}
}

// In a large roster, one connection and eight paths are fewer than the third of the relays that must then vouch for a block.
func TestNextBlockAfterATotalLossAndALostCircuitNeedsNoStandby(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{greetingDelay: slowDialDuration} })
	s.published = nil
	s.advanceClock(5 * time.Second)
	s.loseCircuits(func(circuit testCircuit) bool { return circuit.Class == 0 })
	next := s.publishBlock(s.newBlock(13))
	s.advanceClock(2 * time.Second)
	if s.requireStatus(next, StatusAvailable); s.connections.CountOpen() == s.connections.TargetCount {
		t.Errorf("all %d connections are open, expected postponed standbys", s.connections.TargetCount)
	}
}

func TestOneBusyRelayGetsTheOffersAndUploadsAfterATotalLoss(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) {
		*relay = testRelay{greetingDelay: slowDialDuration, busyUntil: s.clock.Add(10 * time.Second)}
	})
	lost, getWork := s.published[11], s.measureWork()
	s.published, s.uplink = nil, nil
	offerCount := s.collectOffers(8 * time.Second)[lost.hash]
	exitIndices, _ := s.callFromRelay(s.connections.List()[0].RelayIndex, lost)
	if dialCount, circuitCount := getWork(); dialCount != 1 || circuitCount != 0 || offerCount != 1 || len(exitIndices) != retained.MaxCellCount {
		t.Errorf("%d dials, %d circuits, %d offers and %d uploads, expected one dial, one offer and all uploads", dialCount, circuitCount, offerCount, len(exitIndices))
	}
	next := s.publishBlock(s.newBlock(13))
	s.advanceClock(2100 * time.Millisecond)
	s.requireStatus(next, StatusAvailable)
	s.advanceClock(time.Minute)
	if count := s.GetProgress().Connections; count != s.connections.TargetCount {
		t.Errorf("%d connections a minute later, expected %d", count, s.connections.TargetCount)
	}
}

func TestRelaysThatAreNotReadyGetOneAnswerBetweenThem(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.readyAt = s.clock.Add(time.Minute) })
	s.disconnectEntry()
	uploadCount := 0
	for _, c := range slices.Clone(s.connections.List()) {
		exitIndices, _ := s.callFromRelay(c.RelayIndex, s.published[11])
		uploadCount += len(exitIndices)
	}
	if uploadCount != retained.MaxCellCount {
		t.Errorf("%d uploads, expected %d", uploadCount, retained.MaxCellCount)
	}
}

func TestThreeRelaysThatFeignOverloadCannotConcealAFraudAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t, slowDialDuration)
	s.colludeForNextDials(2)
	s.requireNoError(s.checkConcealedFraud())
}

func TestKnownIssueFiveSlowRelaysConcealAFraudAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t, slowDialDuration)
	for s.connections.CountOpen() < 4 {
		s.advanceClock(100 * time.Millisecond)
	}
	s.colludeForNextDials(1)
	knownissuetest.ExpectFailure(t, s.checkConcealedFraud())
}

// colludeForNextDials makes the relays of the next count dials send no fraud notice.
func (s *simulation) colludeForNextDials(count int) {
	lastDialNumber := s.dialCount + count
	for _, relay := range s.relays {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if _, isNotice := message.(*lightproto.FraudNotice); isNotice && s.dialCount <= lastDialNumber {
				return nil
			}
			return message
		}
	}
}
