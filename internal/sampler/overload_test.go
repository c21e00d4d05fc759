package sampler

import (
	"bytes"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func selectAll(int) bool  { return true }
func selectNone(int) bool { return false }

// selectThird selects the entry, and other relays up to a third of the roster.
func (s *simulation) selectThird() func(relayIndex int) bool {
	selected := []int{s.getEntryIndex()}
	selected = append(selected, step.RemoveElement(s.Random.Perm(len(s.relays)), selected[0])[:len(s.relays)/3-1]...)
	return func(relayIndex int) bool { return slices.Contains(selected, relayIndex) }
}

// measureWork returns a function that reports the dials and circuits since this call.
func (s *simulation) measureWork() func() (dialCount, circuitCount int) {
	initialDialCount, initialCircuitCount := s.dialCount, len(s.opened)
	return func() (int, int) { return s.dialCount - initialDialCount, len(s.opened) - initialCircuitCount }
}

// newSteadySimulation returns a node at height 12.
func newSteadySimulation(t testing.TB, relayCount int, seed byte) *simulation {
	s := newSeededSimulation(t, relayCount, seed)
	s.publishBlocks(12)
	return s
}

func TestStallOfAllRelaysCausesNoDialAndNoCircuit(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.connections.PollAll() // No keepalive is due during the stall.
	s.settleEvents()
	getWork, initialPollCount := s.measureWork(), s.pollCount
	announced := s.newBlock(13)
	s.deliverMessage(s.getEntryIndex(), &announced.Announcement)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	s.publishBlock(announced)
	s.publishBlocks(3)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.settleEvents()
	s.requireAvailableThrough(16)
	if dialCount, circuitCount := getWork(); dialCount+circuitCount > 0 || s.pollCount-initialPollCount > 10 {
		t.Errorf("%d dials, %d circuits and %d polls in 12 s", dialCount, circuitCount, s.pollCount-initialPollCount)
	}
}

func TestBurstThatMakesAllRelaysLateCausesNoRetry(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.connections.PollAll()
	s.settleEvents()
	getWork, initialPollCount := s.measureWork(), s.pollCount
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isLate = true })
	for height := range uint64(5) {
		s.publishBlock(s.newBlock(13 + height))
	}
	s.advanceClock(40 * time.Second)
	dialCount, circuitCount := getWork()
	retryCount := step.CountElements(s.opened[len(s.opened)-circuitCount:], func(c testCircuit) bool {
		return c.Heights.First <= 17 || len(s.listOpened(c.Class, c.Heights.First)) > 1
	})
	if dialCount+retryCount > 0 || s.pollCount-initialPollCount > 10 {
		t.Errorf("%d dials, %d circuits besides renewals and %d polls in 40 s", dialCount, retryCount, s.pollCount-initialPollCount)
	}
	// The entry alone stays late, and the others exclude it.
	entryIndex := s.getEntryIndex()
	s.configureRelays(func(index int) bool { return index != entryIndex }, func(relay *testRelay) { relay.isLate = false })
	s.relays[entryIndex].isReportedDown = true
	s.advanceClock(6 * time.Second)
	s.requireAvailableThrough(17)
}

func TestOneBudgetBoundsDialsAndCircuits(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation){
		"no sample arrives":      func(s *simulation) { s.dropReplies(func(testCircuit, *testBlock) bool { return true }) },
		"all circuits are lost":  func(s *simulation) { s.circuitState = lightproto.CircuitLost },
		"relays are overloaded":  func(s *simulation) { s.circuitState = lightproto.CircuitOverloaded },
		"entries disconnect":     func(s *simulation) { s.disconnectEntry() },
		"producer skips heights": func(s *simulation) { s.publishBlock(s.newBlock(s.getNextHeight() + 20)) },
		"samples are corrupt": func(s *simulation) {
			s.serveSamples = func(c testCircuit, b *testBlock) []byte { return make([]byte, len(serveHonestly(c, b))) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const blockCount = 50
			network, keys := newTestNetwork(t, 21)
			network.MinBlockInterval = 3 * time.Second // The budget's rate, and thus limit, depends on it.
			s := newSimulationOn(t, network, keys, 1)
			s.publishBlocks(12)
			getWork := s.measureWork()
			for range blockCount {
				injectFault(s)
				s.publishBlocks(1)
			}
			limit := 128 + 0.6*blockCount*blockInterval.Seconds()
			if dialCount, circuitCount := getWork(); float64(dialCount+circuitCount) > limit || circuitCount < 50 {
				t.Errorf("%d dials and %d circuits, expected 50 to %.0f in all", dialCount, circuitCount, limit)
			}
			s.serveSamples, s.circuitState = serveHonestly, lightproto.CircuitEstablished
			blocks := s.publishBlocks(12)
			s.requireStatus(blocks[len(blocks)-1], StatusAvailable)
		})
	}
}

func TestFailoverNeedsNoDialAndNoKeyAgreement(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	getWork, missed := s.measureWork(), s.newBlock(13)
	s.published = append(s.published, missed)
	initialKeyCount := s.countCachedKeys()
	s.killRelays(s.selectThird())
	s.requireStatus(missed, StatusAvailable)
	if usedCount := initialKeyCount - s.countCachedKeys(); usedCount != 2*onion.ClassCount {
		t.Errorf("%d layers used a cached key, expected all %d", usedCount, 2*onion.ClassCount)
	}
	s.advanceClock(4 * time.Second)
	// One class is due for its renewal at height 16, which a failover does not postpone.
	if dialCount, circuitCount := getWork(); dialCount != 0 || circuitCount != onion.ClassCount+1 {
		t.Errorf("%d dials and %d circuits, expected 0 and %d", dialCount, circuitCount, onion.ClassCount+1)
	}
	if last := s.opened[len(s.opened)-1]; last.Heights.First != 16 {
		t.Errorf("the last circuit covers %v, expected the renewal from height 16", last.Heights)
	}
}

func TestSilentThirdDelaysOneBlockBriefly(t *testing.T) {
	runWithSeeds(t, 8, []byte{249}, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, 21, seed)
		isSelected := s.selectThird()
		s.configureRelays(isSelected, func(relay *testRelay) { relay.isSilent = true })
		b := s.publishBlock(s.newBlock(13))
		s.advanceClock(2 * time.Second)
		s.reportDown(isSelected)
		s.advanceClock(3 * time.Second)
		s.requireStatus(b, StatusAvailable)
		s.requireStatus(s.publishBlock(s.newBlock(14)), StatusAvailable)
	})
}

func TestNodeReturnsToHealedRelays(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	entryIndex := s.getEntryIndex()
	s.killRelays(s.selectThird())
	s.advanceClock(3 * time.Minute)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isKilled = false })
	s.reportDown(func(int) bool { return false })
	s.advanceClock(time.Hour)
	preferredCount := step.CountElements(s.connections.List(), func(c *connections.Connection) bool { return s.connections.IsPreferred(c.RelayIndex) })
	if s.getEntryIndex() != entryIndex || preferredCount != s.connections.TargetCount {
		t.Errorf("entry %d and %d preferred relays, expected %d and %d", s.getEntryIndex(), preferredCount, entryIndex, s.connections.TargetCount)
	}
}

func TestOverloadedCircuitWaitsForItsRetryDelay(t *testing.T) {
	s := newSteadySimulation(t, 12, 1)
	s.circuitState = lightproto.CircuitOverloaded
	getWork := s.measureWork()
	s.disconnectEntry()
	s.advanceClock(lightproto.OverloadRetryDelay - time.Millisecond)
	if _, circuitCount := getWork(); circuitCount != onion.ClassCount {
		t.Errorf("%d circuits within the retry delay, expected %d", circuitCount, onion.ClassCount)
	}
	s.circuitState = lightproto.CircuitEstablished
	s.advanceClock(lightproto.OverloadRetryDelay)
	s.requireStatus(s.publishBlock(s.newBlock(13)), StatusAvailable)
}

func TestOutageBacksOff(t *testing.T) {
	s := newSimulation(t, 21)
	getWork := s.measureWork()
	s.killRelays(selectAll)
	s.advanceClock(2 * time.Minute)
	if dialCount, _ := getWork(); dialCount > 60 {
		t.Errorf("%d dials in 2 minutes, expected at most 60", dialCount)
	}
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.advanceClock(3 * time.Second)
	s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
}

// A change of address leaves connections that never answer and never close.
func TestNodeReplacesConnectionsThatDiedSilently(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = relay.isConnected })
	s.isStoppedAsHop = func(int) bool { return false }
	s.publishBlocks(8)
	s.requireAvailableThrough(20)
}

func TestOneSeedGivesOneMessageTrace(t *testing.T) {
	network, keys := newTestNetwork(t, 21)
	recordTrace := func() []byte {
		cryptotest.SetGlobalRandom(t, 1)
		s := newSimulationOn(t, network, keys, 1)
		s.Retention = time.Minute
		s.restartNode()
		s.publishBlocks(5)
		s.killRelays(s.selectThird())
		s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Middle%3 == 0 })
		s.publishBlock(s.newBlock(20))
		s.publishBlocks(20)
		return s.trace.Sum(nil)
	}
	if first, second := recordTrace(), recordTrace(); !bytes.Equal(first, second) {
		t.Errorf("two runs have the traces %x and %x", first, second)
	}
}
