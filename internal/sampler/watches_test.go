package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestOnlyKeepalivesArePolledWhileNoBlockExists(t *testing.T) {
	const keepaliveCount = 5
	s := newSteadySimulation(t, 64, 1)
	s.advanceClock(maxBlockGap) // The node leaves its watches.
	s.advanceClock(s.keepaliveAt.Sub(s.clock))
	getWork, initialPollCount := s.measureWork(), s.pollCount
	s.advanceClock(keepaliveCount * lightproto.KeepaliveInterval)
	dialCount, circuitCount := getWork()
	if pollCount := s.pollCount - initialPollCount; dialCount+circuitCount > 0 || pollCount != keepaliveCount*s.targetCount {
		t.Errorf("%d dials, %d circuits and %d polls, expected only %d keepalives", dialCount, circuitCount, pollCount, keepaliveCount*s.targetCount)
	}
	// The watches still reveal a block that the entry hides.
	s.relays[s.entry.relayIndex].isSilent = true
	b := s.publishBlock(s.newBlock(13))
	s.advanceClock(2*entryTimeout + answerTimeout)
	s.requireStatus(b, StatusAvailable)
}

func TestEntryIsNotBlamedForTheLatenessOfTheNode(t *testing.T) {
	for name, hasDelivered := range map[string]bool{"replies are unread": true, "entry is silent": false} {
		t.Run(name, func(t *testing.T) {
			s := newSteadySimulation(t, 21, 1)
			entryIndex := s.entry.relayIndex
			s.relays[entryIndex].isSilent = true
			b := s.publishBlock(s.newBlock(13))
			s.advanceClock(2 * overdueMargin)
			leaveAt := s.entry.delay.leaveAt
			if leaveAt.IsZero() {
				t.Fatal("the entry has no deadline after standbys have delivered the block")
			}
			s.clock = leaveAt.Add(time.Second)
			if s.settleEvents(); s.entry.relayIndex != entryIndex {
				t.Fatal("the node left its entry in a late step")
			}
			s.relays[entryIndex].isSilent = !hasDelivered
			for s.clock.Before(leaveAt.Add(repairDelay)) {
				s.clock = s.tickAt.Add(time.Second)
				s.settleEvents()
			}
			s.requireStatus(b, StatusAvailable)
			if isKept := s.entry.relayIndex == entryIndex; isKept != hasDelivered {
				t.Errorf("isKept = %t, expected %t", isKept, hasDelivered)
			}
		})
	}
}
