package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

// publishFraud makes every connected relay announce fraud.
func (s *simulation) publishFraud(fraud *lightproto.Fraud) {
	s.frauds = append(s.frauds, fraud)
	for relayIndex, relay := range s.relays {
		if relay.isConnected {
			relay.unread = append(relay.unread, func() { s.deliverMessage(relayIndex, fraud.NewNotice()) })
		}
	}
	s.settleEvents()
}

// deliverFraud makes one relay announce fraud, and answer the request that follows at once.
func (s *simulation) deliverFraud(relayIndex int, fraud *lightproto.Fraud) {
	published := s.frauds
	s.frauds = []*lightproto.Fraud{fraud}
	s.deliverMessage(relayIndex, fraud.NewNotice())
	s.settleEvents()
	s.frauds = published
}

func (s *simulation) answerGetFraudParts(relayIndex int, request *lightproto.GetFraudParts) {
	for _, fraud := range s.frauds {
		if fraud.Header.Hash() == request.HeaderHash {
			for _, part := range fraud.ListParts()[request.FirstIndex:][:request.PartCount] {
				s.deliverMessage(relayIndex, part)
			}
		}
	}
}

// hideFraud makes a relay claim to be busy, and send notices but no proofs.
func hideFraud(relay *testRelay) {
	relay.isLate = true
	relay.alterMessage = func(message lightproto.Message) lightproto.Message {
		if _, isFraud := message.(*lightproto.FraudPart); isFraud {
			return nil
		}
		return message
	}
}

func TestOneHonestConnectionSufficesForARejection(t *testing.T) {
	for honestPosition := 1; honestPosition < connections.MaxCount; honestPosition++ {
		s := newSimulation(t, 64)
		honestIndex := s.connections.List()[honestPosition].RelayIndex
		s.configureRelays(func(relayIndex int) bool { return relayIndex != honestIndex }, hideFraud)
		// An overload has exhausted the budget, and the colluders add false notices.
		s.relays[honestIndex].isLate = true
		s.exhaustBudget()
		misencoded, fraud := s.newFraud(1)
		for index := range 1000 {
			if relayIndex := s.connections.List()[index%connections.MaxCount].RelayIndex; relayIndex != honestIndex {
				invented := header.Hash{byte(index), byte(index >> 8)}
				s.deliverMessage(relayIndex, fraud.NewNotice())
				s.deliverMessage(relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: invented, ProofSize: 1})
			}
		}
		s.settleEvents()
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
	copyCount := 0
	s.configureRelays(selectAll, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if part, isPart := message.(*lightproto.FraudPart); isPart && len(part.Data) == len(fraud.Proof) {
				copyCount++
			}
			return message
		}
	})
	s.publishFraud(fraud)
	s.restartNode()
	s.advanceClock(10 * time.Second)
	hideFraud(s.relays[s.getEntryIndex()])
	hidden, hiddenFraud := s.newFraud(2)
	s.deliverFraud(s.getEntryIndex(), hiddenFraud)
	s.publishFraud(hiddenFraud)
	s.requireStatus(hidden, StatusUnknown)
	s.advanceClock(10 * time.Second)
	s.requireStatus(hidden, StatusRejected)
	if copyCount != 2 {
		t.Errorf("%d copies of one delivered and one hidden proof, expected 2", copyCount)
	}
}

func TestRelayThatSendsFalseEvidenceIsAvoided(t *testing.T) {
	for name, misbehave := range map[string]func(s *simulation, relayIndex int, valid *testBlock, fraud *lightproto.Fraud){
		"proof of another block": func(s *simulation, relayIndex int, valid *testBlock, fraud *lightproto.Fraud) {
			s.deliverFraud(relayIndex, &lightproto.Fraud{Header: valid.Header, Proof: fraud.Proof})
		},
		"unrequested part": func(s *simulation, relayIndex int, _ *testBlock, fraud *lightproto.Fraud) {
			s.deliverMessage(relayIndex, fraud.ListParts()[0])
		},
		"header of another block": func(s *simulation, relayIndex int, valid *testBlock, fraud *lightproto.Fraud) {
			s.deliverMessage(relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: valid.hash, ProofSize: len(fraud.Proof)})
			s.settleEvents()
			for _, part := range fraud.ListParts() {
				s.deliverMessage(relayIndex, part)
			}
		},
		"part of a wrong size": func(s *simulation, relayIndex int, _ *testBlock, fraud *lightproto.Fraud) {
			s.deliverMessage(relayIndex, fraud.NewNotice())
			s.settleEvents()
			s.deliverMessage(relayIndex, &lightproto.FraudPart{Data: []byte{1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 9)
			forgerIndex := s.connections.List()[1].RelayIndex
			_, fraud := s.newFraud(1)
			misbehave(s, forgerIndex, s.newBlock(1), fraud)
			for range 20 {
				s.advanceClock(time.Minute)
				if s.connections.Find(forgerIndex) != nil || len(s.verdicts) > 0 {
					t.Fatalf("connected to the forger, or verdicts %+v, expected neither", s.verdicts)
				}
			}
		})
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
