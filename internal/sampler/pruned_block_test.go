package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// steerToColluders ends each circuit with an honest relay, as a colluding entry can, and makes the node suspect all honest relays.
func (s *simulation) steerToColluders(isHonest func(relayIndex int) bool) {
	s.suspectRelays(isHonest, 8)
	s.loseCircuits(func(testCircuit) bool { return true })
	s.settleEvents()
}

func (s *simulation) requireAllSamplesWithoutVerdict(b *testBlock) {
	s.t.Helper()
	s.requireStatus(b, StatusUnknown)
	if sampled := s.blocks.Find(b.hash); sampled == nil || sampled.Sampling == nil || !sampled.HasAllSamples() {
		s.t.Fatalf("block %+v, expected the colluders to serve every sample", sampled)
	}
}

func TestThirdOfManyRelaysCannotMakeAPrunedBlockAvailable(t *testing.T) {
	const relayCount = 64
	s := newSimulation(t, relayCount)
	s.publishBlock(s.newBlock(20))
	s.SkipBacklog()
	// The entry, three standbys and 17 relays that are not contacts have kept the block.
	isHonest := func(relayIndex int) bool {
		return s.connections.RelayRanks[relayIndex] >= 4 && s.connections.RelayRanks[relayIndex] < relayCount-17
	}
	s.configureRelays(isHonest, func(relay *testRelay) { relay.prunedHeight = 5 })
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(isHonest) })
	s.advanceClock(time.Minute)
	s.steerToColluders(isHonest)
	pruned := s.newBlock(3)
	s.published = append(s.published, pruned)
	s.RequestHeader(s.clock, pruned.hash)
	s.advanceClock(30 * time.Second)
	s.requireAllSamplesWithoutVerdict(pruned)
}

func TestLateSamplesCannotMakeAPrunedHeadAvailable(t *testing.T) {
	s := newSteadySimulation(t, 12, 1)
	// The servers' retention is shorter than the node's, which then still awaits the samples of the head.
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	head := s.publishBlock(s.newBlock(s.getNextHeight()))
	s.advanceClock(2 * time.Minute)
	entryIndex := s.getEntryIndex()
	isHonest := func(relayIndex int) bool { return relayIndex != entryIndex && s.connections.RelayRanks[relayIndex] < 9 }
	s.configureRelays(isHonest, func(relay *testRelay) { relay.prunedHeight = head.Header.Height })
	s.advanceClock(time.Minute)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(isHonest) })
	s.blocks.Find(head.hash).RetryAt = time.Time{}
	s.steerToColluders(isHonest)
	s.advanceClock(30 * time.Second)
	s.requireAllSamplesWithoutVerdict(head)
}

func TestLyingStandbysAndALostCircuitDoNotKeepANewNodeUndecided(t *testing.T) {
	for _, liarCount := range []int{1, 4} {
		s := newSimulation(t, 120)
		isLying := func(relayIndex int) bool {
			return 1 <= s.connections.RelayRanks[relayIndex] && s.connections.RelayRanks[relayIndex] <= liarCount
		}
		s.configureRelays(isLying, func(relay *testRelay) { relay.prunedHeight = 1000 })
		s.connections.PollAll()
		s.deliverMessage(s.getEntryIndex(), &lightproto.CircuitStatus{CircuitID: s.listCircuits()[0].id})
		s.settleEvents()
		for _, b := range s.publishBlocks(3) {
			s.requireStatus(b, StatusAvailable)
		}
	}
}
