package sampler

import (
	"fmt"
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

// With six relays a node has three connections, of which two may collude.
func TestOneStandbySufficesOnlyIfTheEntryConfirmsItsDelay(t *testing.T) {
	const verdictLimit = 4 * time.Second // That of the scenario slow-fraud-proofs.
	dropAll := func(lightproto.Message) lightproto.Message { return nil }
	keepStatus := func(message lightproto.Message) lightproto.Message {
		if _, isStatus := message.(*lightproto.Status); isStatus {
			return message
		}
		return nil
	}
	for name, test := range map[string]struct {
		configureEntry func(*testRelay)
		expected       Status
	}{
		"entry is silent":         {func(relay *testRelay) { relay.alterMessage = dropAll }, StatusAvailable},
		"entry claims a delivery": {func(relay *testRelay) { relay.alterMessage = keepStatus }, StatusAvailable},
		"entry reports a backlog": {func(relay *testRelay) { relay.isLate = true }, StatusUnknown},
	} {
		for _, colluderPosition := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", standby ", colluderPosition), func(t *testing.T) {
				s := newSteadySimulation(t, 6, 1)
				test.configureEntry(s.relays[s.entry.relayIndex])
				s.relays[s.connections[colluderPosition].relayIndex].alterMessage = dropAll
				_, fraud := s.newFraud(13)
				s.publishFraud(fraud)
				s.advanceClock(8 * time.Second)
				b := s.publishBlock(s.newBlock(14))
				s.advanceClock(verdictLimit - time.Millisecond)
				s.requireStatus(b, test.expected)
				s.advanceClock(entryTimeout)
				s.requireStatus(b, StatusAvailable)
			})
		}
	}
}

func TestLaterVerdictDoesNotRestartTheTimeoutOfAnOmittedBlock(t *testing.T) {
	s := newSteadySimulation(t, 6, 1)
	entryRelay := s.relays[s.entry.relayIndex]
	dropAll := func(lightproto.Message) lightproto.Message { return nil }
	entryRelay.alterMessage, s.relays[s.connections[1].relayIndex].alterMessage = dropAll, dropAll
	_, fraud := s.newFraud(13)
	s.publishFraud(fraud)
	s.advanceClock(8 * time.Second)
	omitted := s.publishBlock(s.newBlock(14))
	s.advanceClock(2 * time.Second)
	entryRelay.alterMessage = nil
	s.requireStatus(s.publishBlock(s.newBlock(15)), StatusAvailable)
	s.advanceClock(time.Second)
	s.requireStatus(omitted, StatusAvailable)
}
