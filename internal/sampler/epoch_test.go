package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

func TestConnectionsToTheLastThirdOfARosterConfirmNothing(t *testing.T) {
	s := newSimulation(t, 64)
	s.killRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] < 5 })
	s.advanceClock(4 * time.Minute)
	if !s.HasHonestConnection() {
		t.Errorf("%d connections do not count although only five preferred relays are down", s.connections.CountOpen())
	}
	s.killRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex]%3 != 2 })
	s.restartNode()
	s.advanceClock(2 * time.Minute)
	if summary := s.GetSummary(); !summary.HasAllConnections || s.HasHonestConnection() {
		t.Errorf("summary = %+v with an honest connection: %t, expected all connections and no such guarantee", summary, s.HasHonestConnection())
	}
}

func TestEndOfTheEpochRevokesHigherBlocksAndOpensNoCircuitBeyondIt(t *testing.T) {
	s := newSimulation(t, 18)
	blocks := s.publishBlocks(4)
	s.EndEpoch(4)
	s.requireStatus(blocks[2], verdict.StatusAvailable)
	s.requireStatus(blocks[3], verdict.StatusUnknown)
	s.uplink = nil
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	s.requireStatus(s.publishBlock(s.newBlock(5)), verdict.StatusUnknown)
	if progress := s.GetProgress(); progress.Head != 3 || progress.AvailableThrough != 3 || progress.Backlog != 0 || !progress.Connected {
		t.Errorf("progress = %+v, expected a connected node at height 3", progress)
	}
	for _, message := range s.uplink {
		if open, isOpen := message.(*lightproto.Open); isOpen && open.Heights.Last >= 4 {
			t.Errorf("opened a circuit for the heights %v", open.Heights)
		}
	}
}
