package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestNodeLeavesANewEntryThatIsFoundDownAfterTheFirst(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	firstIndex := s.getEntryIndex()
	isFoundFirst := func(relayIndex int) bool {
		return relayIndex == firstIndex || s.connections.RelayRanks[relayIndex] > 50
	}
	s.configureRelays(s.selectRanks(2), func(relay *testRelay) { relay.isSilent = true })
	s.reportDown(isFoundFirst)
	s.advanceClock(step.AnswerTimeout + 100*time.Millisecond)
	secondIndex := s.getEntryIndex()
	if secondIndex == firstIndex || !s.relays[secondIndex].isSilent {
		t.Fatalf("the node has subscribed at relay %d, expected the other silent one than %d", secondIndex, firstIndex)
	}
	s.reportDown(func(relayIndex int) bool { return isFoundFirst(relayIndex) || relayIndex == secondIndex })
	if s.advanceClock(time.Second); !s.connections.HasEntry() || s.relays[s.getEntryIndex()].isSilent {
		t.Errorf("the entry is %d after 1.5 s, expected a working one", s.getEntryIndex())
	}
}

// The node learns the head from a standby, and must ask its next entry for all headers below that too.
func TestFailoverInABurstRequestsAllMissedBlocksAtOnce(t *testing.T) {
	const missedCount = lightproto.MaxRecentHeightCount - 2
	s := newSteadySimulation(t, 64, 1)
	entryIndex := s.getEntryIndex()
	s.relays[entryIndex].isSilent = true
	var missed []*testBlock
	for range missedCount {
		missed = append(missed, s.publishBlock(s.newBlock(s.getNextHeight())))
	}
	s.opened = nil
	s.reportDown(func(relayIndex int) bool { return relayIndex == entryIndex })
	s.advanceClock(2 * step.AnswerTimeout)
	for _, b := range missed {
		s.requireStatus(b, StatusAvailable)
	}
	// Each class needs one more circuit if its span has ended meanwhile.
	if len(s.opened) > 2*onion.ClassCount {
		t.Errorf("%d circuits, expected at most %d", len(s.opened), 2*onion.ClassCount)
	}
}
