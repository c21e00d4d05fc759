package sampler

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestFewColludersCannotMakeAPrunedBlockAvailable(t *testing.T) {
	s := newSimulation(t, 12)
	// The entry and three relays that are not contacts have kept the block.
	isHonest := func(relayIndex int) bool {
		return s.connections.RelayRanks[relayIndex] > 0 && s.connections.RelayRanks[relayIndex] < 9
	}
	s.configureRelays(isHonest, func(relay *testRelay) { relay.prunedHeight = 5 })
	s.serveSamples = func(c testCircuit, b *testBlock) []byte {
		if c.usesRelay(isHonest) {
			return make([]byte, len(serveHonestly(c, b)))
		}
		return serveHonestly(c, b)
	}
	pruned := s.newBlock(3)
	s.configureRelays(isHonest, func(relay *testRelay) { relay.isSilent = true })
	s.restartNode()
	// Before any honest relay has greeted the node, failures have steered it toward the colluders.
	s.suspectRelays(isHonest, onion.ClassCount)
	s.published = []*testBlock{pruned}
	s.deliverMessage(s.getEntryIndex(), &pruned.Announcement)
	for _, c := range slices.Clone(s.listCircuits()) {
		s.deliverMessage(s.getEntryIndex(), &lightproto.CircuitStatus{CircuitID: c.id})
	}
	s.settleEvents()
	s.configureRelays(isHonest, func(relay *testRelay) { relay.isSilent = false })
	if b := s.blocks.Find(pruned.hash); b.Sampling == nil || !b.HasAllSamples() {
		t.Fatalf("block %+v, expected the colluders to serve every sample, but no verdict", b)
	}
	s.advanceClock(time.Minute)
	if verdict := s.GetVerdict(3); verdict.Status != StatusUnknown || verdict.Reason != ReasonPruned {
		t.Errorf("verdict = %+v, expected unknown because it is pruned", verdict)
	}
}

func TestFalseReportsOfPruningDoNotStopALiveNode(t *testing.T) {
	s := newSteadySimulation(t, 12, 1)
	s.configureRelays(selectAll, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if status, isStatus := message.(*lightproto.Status); isStatus {
				status.Pruned = header.MaxHeight
			}
			return message
		}
	})
	s.publishBlocks(40)
	s.requireAvailableThrough(52)
}

func TestNewNodeIsReadyOnANetworkThatPrunedEveryBlock(t *testing.T) {
	s := newSimulation(t, 6)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.prunedHeight = 500 })
	clear(s.store)
	s.restartNode()
	s.advanceClock(20 * time.Second)
	getWork := s.measureWork()
	if !s.GetProgress().Subscribed {
		t.Fatal("the node is not subscribed")
	}
	s.publishBlock(s.newBlock(501))
	dialCount, circuitCount := getWork()
	if progress := s.GetProgress(); progress.AvailableThrough != 501 || progress.Backlog != 0 || dialCount+circuitCount > 0 {
		t.Errorf("progress %+v after %d dials and %d circuits, expected height 501 and no work", progress, dialCount, circuitCount)
	}
}

func TestClockStepDeletesNothing(t *testing.T) {
	s := newSteadySimulation(t, 6, 1)
	stored := maps.Clone(s.store)
	s.skew = 2 * time.Hour
	s.advanceClock(50 * time.Second)
	s.restartNode()
	s.advanceClock(50 * time.Second)
	s.skew = 0
	s.advanceClock(time.Minute)
	s.requireStatus(s.published[0], StatusAvailable)
	for key := range stored {
		if s.store[key] == nil {
			t.Errorf("key %q was deleted", key)
		}
	}
}

func TestSleepThatStopsTheMonotonicClockReconnects(t *testing.T) {
	s := newSimulation(t, 6)
	getWork := s.measureWork()
	s.skew = 5 * time.Minute
	s.settleEvents()
	if dialCount, _ := getWork(); dialCount != 1 || len(s.connections.List()) != 1 || !s.circuits.IsSubscribed() {
		t.Errorf("%d dials and %d connections after the sleep, expected one new, subscribed connection", dialCount, len(s.connections.List()))
	}
}

func TestFewColludersCannotMakeThePrunedHeadOfAnIdleNetworkAvailable(t *testing.T) {
	s := newSimulation(t, 12)
	b := s.publishBlocks(3)[2]
	s.advanceClock(2 * testRetention)
	colluders := []int{s.getEntryIndex()}
	for relayIndex := range s.relays {
		if !s.connections.IsPreferred(relayIndex) && len(colluders) < 4 {
			colluders = append(colluders, relayIndex)
		}
	}
	isHonest := func(relayIndex int) bool { return !slices.Contains(colluders, relayIndex) }
	s.configureRelays(isHonest, func(relay *testRelay) { relay.prunedHeight = 3 })
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(isHonest) })
	s.advanceClock(2 * time.Minute)
	s.requireStatus(b, StatusUnknown)
	hints := s.newHints() // The entry reports the honest relays that are not contacts as down.
	for relayIndex := range s.relays {
		if isHonest(relayIndex) && !s.connections.IsPreferred(relayIndex) {
			hints.Incarnations[relayIndex] = 0
		}
	}
	s.deliverMessage(colluders[0], hints)
	s.RequestHeader(s.clock, b.hash)
	for range 10 {
		for _, c := range slices.Clone(s.relays[colluders[0]].circuits) {
			if c.usesRelay(isHonest) && c.Heights.Contains(3) {
				s.deliverMessage(colluders[0], &lightproto.CircuitStatus{CircuitID: c.id})
			}
		}
		s.settleEvents()
	}
	s.advanceClock(time.Minute)
	s.requireStatus(b, StatusUnknown)
}

func TestFalseReportsOfPruningDoNotStopAStartingNode(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(2)
	isColluding := func(relayIndex int) bool {
		return s.connections.IsPreferred(relayIndex) && s.connections.RelayRanks[relayIndex] > 0
	}
	s.configureRelays(isColluding, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if status, isStatus := message.(*lightproto.Status); isStatus {
				status.Pruned = 1 << 40
			}
			return message
		}
	})
	s.restartNode()
	s.advanceClock(3 * time.Second)
	s.deliverMessage(s.getEntryIndex(), &lightproto.CircuitStatus{CircuitID: s.listCircuits()[0].id})
	blocks := s.publishBlocks(20)
	s.requireStatus(blocks[19], StatusAvailable)
	if s.IsPruned(s.blocks.Head()) || s.IsPruned(s.blocks.Head()+1) {
		t.Error("the head or the next height counts as pruned")
	}
}
