package sampler

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// discreditOtherRelays makes the selected relays claim, in hints and statuses, that all others are down.
func (s *simulation) discreditOtherRelays(isFaulty func(relayIndex int) bool) {
	others := slices.DeleteFunc(s.Random.Perm(len(s.relays)), isFaulty)
	s.configureRelays(isFaulty, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			switch typed := message.(type) {
			case *lightproto.Hints:
				for _, relayIndex := range others {
					typed.Incarnations[relayIndex] = 0
				}
			case *lightproto.Status:
				typed.DownRelays = wire.NewBitmap(len(s.relays), others)
			}
			return message
		}
	})
}

// runObstructionTest runs test once a third of the relays have begun to drop all replies without a dummy.
func runObstructionTest(t *testing.T, test func(s *simulation, isFaulty func(relayIndex int) bool)) {
	runWithSeeds(t, 8, nil, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, 21, seed)
		s.publishBlocks(3) // Renewals through faulty relays are now waiting for their first height.
		entryIndex := s.getEntryIndex()
		isFaulty := func(relayIndex int) bool { return (relayIndex+int(seed))%3 == entryIndex%3 }
		s.configureRelays(isFaulty, func(relay *testRelay) { relay.endsNoReply = true })
		s.isObstructing = isFaulty
		s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.usesRelay(isFaulty) })
		test(s, isFaulty)
	})
}

func TestRelaysThatEndNoReplyDelayFewBlocks(t *testing.T) {
	runObstructionTest(t, func(s *simulation, isFaulty func(int) bool) {
		s.publishBlocks(2)
		s.reportDown(isFaulty) // Relays exclude a peer that omits its pushes.
		s.publishBlocks(3)
		s.requireAvailableThrough(20)
		s.requirePromptVerdicts(20)
	})
}

// No relay excludes a peer that sends invalid replies in time.
func TestObstructingRelaysThatAreNotExcludedDelayFewBlocks(t *testing.T) {
	runObstructionTest(t, func(s *simulation, _ func(int) bool) {
		s.publishBlocks(6)
		s.requireAvailableThrough(21)
		for range 3 * step.Lookahead { // Each renewal that was sent before the attack may cost one retry.
			s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
		}
		s.requirePromptVerdicts(20)
	})
}

func TestOnlyHonestConnectionStaysTheEntryDespiteFalseHints(t *testing.T) {
	s := newSteadySimulation(t, 6, 1)
	entryIndex, getWork := s.getEntryIndex(), s.measureWork()
	s.discreditOtherRelays(func(relayIndex int) bool { return relayIndex != entryIndex && s.connections.IsPreferred(relayIndex) })
	s.publishBlocks(6)
	s.requireAvailableThrough(18)
	if _, circuitCount := getWork(); s.getEntryIndex() != entryIndex || circuitCount > 24 {
		t.Errorf("entry %d after %d circuits, expected %d after at most 24", s.getEntryIndex(), circuitCount, entryIndex)
	}
}
