package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// requireWatchCount checks the number of standbys that have had a watch for height.
func (s *simulation) requireWatchCount(height uint64, expected int) {
	s.t.Helper()
	if count := countElements(s.connections, func(c *connection) bool { return c.watchedHeight == height }); count != expected {
		s.t.Fatalf("%d watches for height %d, expected %d", count, height, expected)
	}
}

// delayRelays makes all relays announce new blocks without delivering them.
func (s *simulation) delayRelays() {
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isLate = true })
}

func TestWatchCountGrowsOnlyWithTheDelayOfACertifiedBlock(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"regular block": 0, "after an idle period": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newSteadySimulation(t, 36, 1)
			s.advanceClock(idleDuration)
			s.delayRelays()
			s.publishBlock(s.newBlock(13))
			s.advanceClock(retryInterval - time.Millisecond)
			s.requireWatchCount(13, 2)
			s.advanceClock(retryInterval)
			s.requireWatchCount(13, 5)
		})
	}
}

func TestNoWatchIsAddedOnceTwoStandbysHaveDelivered(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	s.relays[s.entry.relayIndex].isSilent = true
	b := s.publishBlock(s.newBlock(13))
	s.advanceClock(2*overdueMargin + entryTimeout)
	s.requireWatchCount(13, 2)
	s.requireStatus(b, StatusAvailable)
}

func TestLateNodeReadsItsEntryBeforeItPolls(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	s.pollAllConnections() // No keepalive is due in the test.
	s.settleEvents()
	initialPollCount, entryRelay := s.pollCount, s.relays[s.entry.relayIndex]
	entryRelay.isSilent = true
	b := s.publishBlock(s.newBlock(13))
	s.clock = s.entry.overdueAt.Add(time.Second)
	s.settleEvents()
	entryRelay.isSilent = false
	s.settleEvents()
	s.requireStatus(b, StatusAvailable)
	if pollCount := s.pollCount - initialPollCount; pollCount != 0 {
		t.Errorf("%d polls for a block that was unread, expected 0", pollCount)
	}
}

func TestLateNodeReadsItsStandbysBeforeItAddsWatches(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	s.delayRelays()
	s.publishBlock(s.newBlock(13))
	s.advanceClock(retryInterval)
	s.clock = s.entry.delay.startedAt.Add(retryInterval + time.Second)
	s.settleEvents()
	s.requireWatchCount(13, 2)
	s.advanceClock(latenessFactor * time.Second)
	s.requireWatchCount(13, 6)
}

func TestLatenessPostponesAFailoverInProportion(t *testing.T) {
	const lateness = 300 * time.Millisecond
	s := newSteadySimulation(t, 36, 1)
	entryIndex := s.entry.relayIndex
	s.relays[entryIndex].isSilent = true
	b := s.publishBlock(s.newBlock(13))
	s.advanceClock(2 * overdueMargin)
	deadline := s.clock.Add(entryTimeout + latenessFactor*lateness + retryInterval)
	for ; s.entry.relayIndex == entryIndex && s.tickAt.Before(deadline); s.settleEvents() {
		s.clock = s.tickAt.Add(lateness)
	}
	s.requireStatus(b, StatusAvailable)
}

func TestOnlyCurrentDenialsOutvoteAReportThatARelayIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		denialAge, reportAge time.Duration
		isAvoided            bool
	}{
		"simultaneous denials": {time.Second, time.Second, false},
		"newer denials":        {time.Second, 5 * time.Second, false},
		"older denials":        {5 * time.Second, time.Second, true},
		"aged report":          {9 * time.Second, 5 * time.Second, true},
		"expired report":       {2 * blockTimeout, blockTimeout, false},
	} {
		s := newSimulation(t, 12)
		s.entry.failedAt = s.now
		preferred := s.chooseEntry()
		for _, c := range s.connections {
			c.statusAt = s.now.Add(-test.denialAge)
		}
		s.relays[preferred.relayIndex].isReportedDown = true
		report := s.newStatus(s.relays[s.entry.relayIndex])
		s.entry.downRelays, s.entry.statusAt = report.DownRelays, s.now.Add(-test.reportAge)
		if isAvoided := s.chooseEntry() != preferred; isAvoided != test.isAvoided {
			t.Errorf("%s: isAvoided = %t, expected %t", name, isAvoided, test.isAvoided)
		}
	}
}

func TestLateNodeLeavesAnEntryThatOmitsOneBlock(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	omitted := s.newBlock(13)
	s.relays[s.entry.relayIndex].alterMessage = func(message lightproto.Message) lightproto.Message {
		if replies, isReplies := message.(*lightproto.Replies); isReplies && replies.HeaderHash == omitted.hash {
			return nil
		}
		return message
	}
	s.publishBlock(omitted)
	for range 7 {
		nextBlockAt := s.clock.Add(blockInterval)
		for ; s.tickAt.Add(time.Second).Before(nextBlockAt); s.settleEvents() {
			s.clock = s.tickAt.Add(time.Second)
		}
		s.clock = nextBlockAt
		s.publishBlock(s.newBlock(s.getNextHeight()))
	}
	s.requireStatus(omitted, StatusAvailable)
}
