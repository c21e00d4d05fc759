package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

func TestEntryThatFeignsCongestionIsLeftOnTime(t *testing.T) {
	for colluderCount := range 3 {
		t.Run(fmt.Sprint(colluderCount, " colluding standbys"), func(t *testing.T) {
			s := newSlowLink(newSimulation(t, 12), 3)
			// Only the entry and its colluders are slow, so the bottleneck is not the node's link.
			s.configureRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] > colluderCount },
				func(relay *testRelay) { relay.alterMessage = nil })
			const head = 40
			entryIndex := s.getEntryIndex()
			s.relays[entryIndex].endsNoReply = true
			s.dropReplies(func(c testCircuit, b *testBlock) bool {
				return c.Entry == entryIndex && b.Header.Height+verdict.RecentHeightCount > head
			})
			s.restartAfterMissing(head - 1)
			// The blocks are overdue after 7 s, and late standbys can double step.EntryTimeout.
			s.transferData(7*time.Second + 2*step.EntryTimeout + time.Duration(colluderCount)*step.RetryInterval)
			if s.getEntryIndex() == entryIndex {
				t.Errorf("the node still has entry %d, which has delivered no recent block", entryIndex)
			}
		})
	}
}
