package sampler

import (
	"testing"
	"time"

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
