package sampler

import (
	"slices"
	"testing"
	"time"
)

// liveTimeout is that of package verdict.
const liveTimeout = time.Minute

// reconnectToBusyRelays leaves the node with one connection for at least 5 s, and with a lost circuit.
func (s *simulation) reconnectToBusyRelays() {
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{greetingDelay: slowDialDuration} })
	s.published = nil
	for !s.connections.HasEntry() {
		s.advanceClock(100 * time.Millisecond)
	}
	s.loseCircuits(func(circuit testCircuit) bool { return circuit.Class == 0 })
	s.settleEvents()
}

// countSamplingRounds publishes the block at height, and returns how many messages of replies precede its verdict if the entry joins concurrent ones.
func (s *simulation) countSamplingRounds(height uint64) (roundCount int) {
	entry := s.relays[s.getEntryIndex()]
	entry.isLate = true
	b := s.publishBlock(s.newBlock(height))
	for ; s.GetHeaderVerdict(b.hash).Status != StatusAvailable && roundCount < 100; roundCount++ {
		entry.isLate = false
		s.deliverReplies(s.getEntryIndex(), b, entry.circuits...)
		entry.isLate = true
		s.settleEvents()
	}
	return roundCount
}

func TestBlockAfterAShortOutageNeedsOneConnectionAndNoFurtherCircuit(t *testing.T) {
	s := newSteadySimulation(t, 192, 1)
	s.killRelays(selectAll)
	s.advanceClock(30 * time.Second)
	s.reconnectToBusyRelays()
	if roundCount := s.countSamplingRounds(13); roundCount != 1 || s.connections.CountOpen() != 1 {
		t.Errorf("%d rounds with %d connections, expected 1 and 1", roundCount, s.connections.CountOpen())
	}
}

func TestBlockAfterALongOutageNeedsFewRoundsOfCircuits(t *testing.T) {
	for relayCount, maxRoundCount := range map[int]int{64: 2, 192: 5} {
		s := newSteadySimulation(t, relayCount, 1)
		s.killRelays(selectAll)
		s.advanceClock(liveTimeout)
		s.reconnectToBusyRelays()
		if roundCount := s.countSamplingRounds(13); roundCount < 2 || roundCount > maxRoundCount {
			t.Errorf("%d rounds with %d relays, expected 2 to %d", roundCount, relayCount, maxRoundCount)
		}
	}
}

func TestColludersCannotMakeABlockAvailableThatWasPrunedDuringAnOutage(t *testing.T) {
	for name, pause := range map[string]func(*simulation){
		"offline":                   func(s *simulation) { s.advanceClock(liveTimeout) },
		"asleep":                    func(s *simulation) { s.skew += liveTimeout },
		"offline, wall clock reset": func(s *simulation) { s.advanceClock(liveTimeout); s.skew -= liveTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSteadySimulation(t, 12, 1)
			s.killRelays(selectAll)
			pause(s)
			s.reconnectToBusyRelays()
			colluders := []int{s.getEntryIndex()}
			for relayIndex := 0; len(colluders) < 4; relayIndex++ {
				if !slices.Contains(colluders, relayIndex) && !s.connections.IsPreferred(relayIndex) {
					colluders = append(colluders, relayIndex)
				}
			}
			isHonest := func(relayIndex int) bool { return !slices.Contains(colluders, relayIndex) }
			s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(isHonest) })
			s.configureRelays(isHonest, func(relay *testRelay) { relay.isSilent = true })
			s.steerToColluders(isHonest)
			s.requireAllSamplesWithoutVerdict(s.publishBlock(s.newBlock(13)))
		})
	}
}
