package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func (s *simulation) fillRelays() {
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isFull = true })
}

func (s *simulation) waitForEntry(timeout time.Duration) {
	s.t.Helper()
	for deadline := s.clock.Add(timeout); !s.connections.HasEntry(); s.advanceClock(s.getNextEventTime().Sub(s.clock)) {
		if s.clock.After(deadline) {
			s.t.Fatalf("no entry after %v", timeout)
		}
	}
}

func TestRefusedNodeFindsTheRelayWithCapacity(t *testing.T) {
	for rank, timeout := range map[int]time.Duration{1: time.Second, 6: 20 * time.Second, 23: 8 * time.Minute} {
		s := newSimulation(t, 24)
		s.fillRelays()
		freeIndex := slices.Index(s.connections.RelayRanks, rank)
		s.relays[freeIndex].isFull = false
		getWork := s.measureWork()
		s.restartNode()
		s.waitForEntry(timeout)
		s.advanceClock(10 * time.Second)
		// One dial for each full relay before it, and one for each standing connection.
		if dialCount, _ := getWork(); s.getEntryIndex() != freeIndex || dialCount != rank+s.connections.TargetCount {
			t.Errorf("entry %d after %d dials, expected %d after %d", s.getEntryIndex(), dialCount, freeIndex, rank+s.connections.TargetCount)
		}
		// The exits of the node's first circuits may displace preferred relays, but the refusals must not.
		for relayIndex, relayRank := range s.connections.RelayRanks {
			if relayRank < s.connections.TargetCount-1 && s.connections.Find(relayIndex) == nil && !s.circuits.IsUnscheduledExit(relayIndex) {
				t.Errorf("entry of rank %d: the full relay of rank %d is not a standby", rank, relayRank)
			}
		}
		s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
	}
}

func TestRefusedNodeHoldsNoConnectionAndRarelyDials(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.fillRelays()
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	getWork := s.measureWork()
	missed := s.publishBlocks(2)
	s.advanceClock(5*step.RepairDelay - 2*blockInterval)
	if dialCount, _ := getWork(); len(s.connections.List()) != 0 || dialCount > 5 {
		t.Errorf("%d connections after %d dials, expected none after at most 5", len(s.connections.List()), dialCount)
	}
	if reason := s.GetHeaderVerdict(missed[0].hash).Reason; reason != ReasonRelaysFull || !s.GetProgress().IsRefused {
		t.Errorf("reason %q and progress %+v, expected %q", reason, s.GetProgress(), ReasonRelaysFull)
	}

	s.configureRelays(selectAll, func(relay *testRelay) { relay.isKilled = true })
	s.advanceClock(2 * time.Minute)
	if reason := s.GetHeaderVerdict(missed[0].hash).Reason; reason != reasonDisconnected {
		t.Errorf("reason %q without a reachable relay, expected %q", reason, reasonDisconnected)
	}

	s.configureRelays(selectAll, func(relay *testRelay) { relay.isKilled, relay.isFull = false, false })
	s.advanceClock(time.Minute)
	for _, b := range missed {
		s.requireStatus(b, StatusAvailable)
	}
}

func TestNodeKeepsItsStandbysUnlessAllAreFull(t *testing.T) {
	s := newSimulation(t, 24)
	s.fillRelays()
	s.relays[s.connections.List()[1].RelayIndex].alterMessage = func(message lightproto.Message) lightproto.Message {
		if _, isRefusal := message.(*lightproto.Refusal); isRefusal {
			return &lightproto.Refusal{RetryDelay: time.Second}
		}
		return message
	}
	s.disconnectEntry()
	s.advanceClock(10 * time.Second)
	if count := s.connections.CountOpen(); count != s.connections.TargetCount-1 {
		t.Errorf("%d open connections, expected %d", count, s.connections.TargetCount-1)
	}
}

func TestNodeWithAPendingSkipRejectsMisencodedBlocks(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.fillRelays()
	s.configureRelays(selectAll, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if _, isRefusal := message.(*lightproto.Refusal); isRefusal {
				return &lightproto.Refusal{RetryDelay: time.Second} // The node keeps its connections.
			}
			return message
		}
	})
	s.disconnectEntry()
	s.SkipBacklog()
	misencoded, fraud := s.newFraud(s.getNextHeight())
	s.publishFraud(fraud)
	s.advanceClock(3 * time.Second)
	s.requireStatus(misencoded, StatusRejected)
}
