package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// hideFraud makes a relay claim to be busy, and send notices but no proofs.
func hideFraud(relay *testRelay) {
	relay.isBusy = true
	relay.alterMessage = func(message lightproto.Message) lightproto.Message {
		if _, isFraud := message.(*lightproto.Fraud); isFraud {
			return nil
		}
		return message
	}
}

func TestOneHonestConnectionSufficesForARejection(t *testing.T) {
	for honestPosition := 1; honestPosition < maxConnectionCount; honestPosition++ {
		s := newSimulation(t, 64)
		honestIndex := s.connections[honestPosition].relayIndex
		s.configureRelays(func(relayIndex int) bool { return relayIndex != honestIndex }, hideFraud)
		// An overload has exhausted the budget, and the colluders add false notices.
		s.relays[honestIndex].isBusy = true
		s.retryBudget.ReserveN(s.clock, retryBurst)
		misencoded, fraud := s.newFraud(1)
		for index := range 1000 {
			if relayIndex := s.connections[index%maxConnectionCount].relayIndex; relayIndex != honestIndex {
				s.deliverMessage(relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{byte(index), byte(index >> 8)}})
			}
		}
		getWork := s.measureWork()
		s.publishFraud(fraud)
		s.advanceClock(4500 * time.Millisecond)
		s.requireStatus(misencoded, StatusRejected)
		if dialCount, _ := getWork(); dialCount > 0 {
			t.Errorf("the rejection took %d dials", dialCount)
		}
	}
}

func TestProofIsDownloadedOnce(t *testing.T) {
	s := newSimulation(t, 64)
	_, fraud := s.newFraud(1)
	s.publishFraud(fraud)
	s.restartNode()
	s.advanceClock(10 * time.Second)
	s.configureRelays(func(relayIndex int) bool { return relayIndex == s.entry.relayIndex }, hideFraud)
	hidden, fraud := s.newFraud(2)
	s.publishFraud(fraud)
	s.advanceClock(10 * time.Second)
	s.requireStatus(hidden, StatusRejected)
	if s.recordRequestCount != 1 {
		t.Errorf("%d requests for one pushed and one hidden proof, expected 1", s.recordRequestCount)
	}
}

func TestConnectionsIncludeAnHonestRelay(t *testing.T) {
	for relayCount := roster.MinRelayCount; relayCount <= roster.MaxRelayCount; relayCount++ {
		probability := 1.0
		for index := range GetConnectionCount(relayCount) {
			probability *= float64((relayCount+2)/3-index) / float64(relayCount-index)
		}
		if probability > 4e-6 {
			t.Fatalf("%d relays: all connections collude with probability %g", relayCount, probability)
		}
	}
}
