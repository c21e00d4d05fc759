package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestWaitPermitsNeitherAddDialsNorEndTheSearch(t *testing.T) {
	s := newSimulation(t, 24)
	s.fillRelays()
	for _, relay := range s.relays {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			if refusal, isRefusal := message.(*lightproto.Refusal); isRefusal {
				refusal.MayWait = true
				refusal.RetryDelay = time.Second // Repeated refusals of one relay must not postpone the next dial.
			}
			return message
		}
	}
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	getWork := s.measureWork()
	for range 5 {
		if s.advanceClock(2 * step.RepairDelay); len(s.connections.List()) != 1 {
			t.Fatalf("%d connections, expected 1", len(s.connections.List()))
		}
		s.HandleDisconnect(s.clock, s.connections.List()[0].RelayIndex)
	}
	if dialCount, _ := getWork(); dialCount < 6 || dialCount > 14 {
		t.Errorf("%d dials in %v, expected about one per %v", dialCount, 10*step.RepairDelay, step.RepairDelay)
	}
	s.advanceClock(2 * step.RepairDelay)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isFull = false })
	s.waitForEntry(2 * step.RepairDelay)
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}
