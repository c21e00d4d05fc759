package sampler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func dropAll(lightproto.Message) lightproto.Message { return nil }

func keepStatus(message lightproto.Message) lightproto.Message {
	if _, isStatus := message.(*lightproto.Status); isStatus {
		return message
	}
	return nil
}

// advanceLate handles every timer lateness after it is due.
func (s *simulation) advanceLate(duration, lateness time.Duration) {
	deadline := s.clock.Add(duration)
	for ; s.tickAt.Add(lateness).Before(deadline); s.settleEvents() {
		s.clock = s.tickAt.Add(lateness)
	}
	s.clock = deadline
}

func (s *simulation) requireEntry(expectedIndex int) {
	s.t.Helper()
	if s.getEntryIndex() != expectedIndex {
		s.t.Fatalf("the entry is %d, expected %d", s.getEntryIndex(), expectedIndex)
	}
}

func (s *simulation) requireMonitors() {
	s.t.Helper()
	count := step.CountElements(s.relays, func(relay *testRelay) bool {
		return !relay.isSilent && relay.monitor != nil && relay.monitor.EntryIndex == s.getEntryIndex()
	})
	if count != failover.MonitorCount {
		s.t.Fatalf("%d standbys monitor the entry, expected %d", count, failover.MonitorCount)
	}
}

func TestFourStandbysMonitorEachEntry(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.requireMonitors()
	s.disconnectEntry()
	s.publishBlocks(6)
	s.requireMonitors()
	s.configureRelays(func(relayIndex int) bool { return s.relays[relayIndex].monitor != nil }, func(relay *testRelay) { relay.isSilent = true })
	s.isStoppedAsHop = selectNone
	s.publishBlocks(20)
	s.requireMonitors()
}

func TestReportedEntryIsLeftWithinHalfASecond(t *testing.T) {
	for name, configureEntry := range map[string]func(*simulation, *testRelay){
		"paused": func(_ *simulation, relay *testRelay) { relay.isSilent = true },
		"cut off from the servers": func(s *simulation, relay *testRelay) {
			stale := s.newStatus(relay)
			relay.alterMessage = func(message lightproto.Message) lightproto.Message {
				if keepStatus(message) != nil {
					return stale
				}
				return nil
			}
		},
	} {
		for _, idleDuration := range []time.Duration{0, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, " after ", idleDuration), func(t *testing.T) {
				s := newSteadySimulation(t, 36, 1)
				s.advanceClock(idleDuration)
				entry := s.relays[s.getEntryIndex()]
				configureEntry(s, entry)
				b := s.publishBlock(s.newBlock(13))
				entry.isReportedDown = true
				s.advanceClock(500 * time.Millisecond)
				s.requireStatus(b, StatusAvailable)
			})
		}
	}
}

func TestReportedEntryThatIsSilentIsLeftBeforeTheNextBlock(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	entry := s.relays[s.getEntryIndex()]
	entry.isSilent, entry.isReportedDown = true, true
	s.advanceClock(step.EntryTimeout)
	s.requirePromptVerdicts(1)
}

// No standby reports an entry that is silent only toward this node.
func TestKeepalivesRevealAnEntryThatHidesBlocks(t *testing.T) {
	const deadline = connections.PollInterval + step.EntryTimeout
	for name, test := range map[string]struct {
		configureEntry func(*testRelay)
		deadline       time.Duration
	}{
		"entry is silent":         {func(relay *testRelay) { relay.alterMessage = dropAll }, deadline},
		"entry claims a delivery": {func(relay *testRelay) { relay.alterMessage = keepStatus }, deadline},
		"entry reports a backlog": {func(relay *testRelay) { relay.isLate = true }, deadline + step.EntryTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeeds(t, 3, nil, func(t *testing.T, seed byte) {
				s := newSteadySimulation(t, 21, seed)
				test.configureEntry(s.relays[s.getEntryIndex()])
				b := s.publishBlock(s.newBlock(13))
				s.advanceClock(test.deadline)
				s.requireStatus(b, StatusAvailable)
			})
		})
	}
}

func TestEntryThatHidesTheFirstBlockOfAnIdleNetworkIsLeftAfterTheNextKeepalives(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.advanceClock(2 * time.Minute)
	s.relays[s.getEntryIndex()].alterMessage = dropAll
	b := s.publishBlock(s.newBlock(13))
	s.advanceClock(lightproto.KeepaliveInterval + step.EntryTimeout)
	s.requireStatus(b, StatusAvailable)
}

// With six relays a node has three connections, of which two may collude.
func TestSilentEntryThatConcealsAFraudIsLeftBeforeTheNextBlock(t *testing.T) {
	for _, colluderPosition := range []int{1, 2} {
		s := newSteadySimulation(t, 6, 1)
		s.relays[s.getEntryIndex()].alterMessage = dropAll
		s.relays[s.connections.List()[colluderPosition].RelayIndex].alterMessage = dropAll
		_, fraud := s.newFraud(13)
		s.publishFraud(fraud)
		s.advanceClock(8 * time.Second)
		b := s.publishBlock(s.newBlock(14))
		s.advanceClock(time.Second)
		s.requireStatus(b, StatusAvailable)
	}
}

func TestOneHonestStandbySufficesAgainstAColluderThatClaimsABacklog(t *testing.T) {
	s := newSteadySimulation(t, 6, 1)
	s.configureRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] < 2 }, func(relay *testRelay) { relay.isLate = true })
	b := s.publishBlocks(1)[0]
	s.publishBlocks(20)
	s.requireStatus(b, StatusAvailable)
}

func TestFalseReportsCauseFewWritesAndNoFailover(t *testing.T) {
	const blockCount = 30
	s := newSteadySimulation(t, 36, 1)
	entryIndex, initialWriteCount := s.getEntryIndex(), s.writeCount
	s.configureRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex]%3 == 1 }, func(relay *testRelay) { relay.reportsFalsely = true })
	s.requirePromptVerdicts(blockCount)
	for range 100 { // A report without a Monitor causes nothing.
		s.deliverMessage(s.connections.List()[1].RelayIndex, &lightproto.EntryDown{EntryIndex: entryIndex, DownRelays: s.connections.List()[1].DownRelays})
		s.settleEvents()
	}
	if s.requireEntry(entryIndex); s.writeCount-initialWriteCount > 3*blockCount/2 {
		t.Errorf("%d writes in %d blocks, expected at most 1.5 per block", s.writeCount-initialWriteCount, blockCount)
	}
}

func TestEntryIsNotBlamedForTheLatenessOfTheNode(t *testing.T) {
	for name, hasDelivered := range map[string]bool{"replies are unread": true, "entry is silent": false} {
		t.Run(name, func(t *testing.T) {
			s := newSteadySimulation(t, 21, 1)
			entryIndex := s.getEntryIndex()
			s.relays[entryIndex].isSilent = true
			b := s.publishBlock(s.newBlock(13))
			s.connections.PollAll()
			s.advanceClock(step.EntryTimeout - time.Millisecond)
			s.clock = s.clock.Add(time.Second)
			s.settleEvents()
			s.requireEntry(entryIndex)
			s.relays[entryIndex].isSilent = !hasDelivered
			s.advanceLate(step.RepairDelay, time.Second)
			s.requireStatus(b, StatusAvailable)
			if isKept := s.getEntryIndex() == entryIndex; isKept != hasDelivered {
				t.Errorf("isKept = %t, expected %t", isKept, hasDelivered)
			}
		})
	}
}

func TestLatenessPostponesAFailoverInProportion(t *testing.T) {
	const lateness = 300 * time.Millisecond
	s := newSteadySimulation(t, 36, 1)
	s.relays[s.getEntryIndex()].isSilent = true
	b := s.publishBlock(s.newBlock(13))
	s.connections.PollAll()
	s.settleEvents()
	s.advanceLate(step.EntryTimeout+(step.LatenessFactor+2)*lateness, lateness)
	s.requireStatus(b, StatusAvailable)
}

func TestLaterVerdictsDoNotKeepAnEntryThatOmitsOneBlock(t *testing.T) {
	for lateness, blockCount := range map[time.Duration]int{0: 2, time.Second: 7} {
		s := newSteadySimulation(t, 36, 1)
		omitted := s.newBlock(13)
		s.relays[s.getEntryIndex()].alterMessage = func(message lightproto.Message) lightproto.Message {
			if replies, isReplies := message.(*lightproto.Replies); isReplies && replies.HeaderHash == omitted.hash {
				return nil
			}
			return message
		}
		s.publishBlock(omitted)
		for range blockCount {
			s.advanceLate(blockInterval, lateness)
			s.requireStatus(s.publishBlock(s.newBlock(s.getNextHeight())), StatusAvailable)
		}
		s.requireStatus(omitted, StatusAvailable)
	}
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
		"expired report":       {20 * time.Second, 10 * time.Second, false},
	} {
		s := newSimulation(t, 12)
		preferred, reporter := s.connections.List()[1], s.connections.List()[4]
		for _, c := range s.connections.List() {
			c.ReportedAt = s.clock.Add(-test.denialAge)
		}
		s.relays[preferred.RelayIndex].isReportedDown = true
		reporter.DownRelays, reporter.ReportedAt = s.newStatus(s.relays[reporter.RelayIndex]).DownRelays, s.clock.Add(-test.reportAge)
		s.disconnectEntry()
		if isAvoided := s.getEntryIndex() != preferred.RelayIndex; isAvoided != test.isAvoided {
			t.Errorf("%s: isAvoided = %t, expected %t", name, isAvoided, test.isAvoided)
		}
	}
}

// The node needs a block that the standbys delivered before the backlog began.
func TestNodeThatFailsOverIntoABacklogKeepsItsNewEntry(t *testing.T) {
	s := newSteadySimulation(t, 32, 1)
	s.relays[s.getEntryIndex()].isLate = true
	s.publishBlock(s.newBlock(13))
	s.connections.PollAll()
	s.settleEvents()
	s.delayRelays()
	s.publishBlock(s.newBlock(14))
	s.disconnectEntry()
	s.advanceClock(step.AnswerTimeout)
	entryIndex, getWork := s.getEntryIndex(), s.measureWork()
	s.publishBlocks(6)
	if _, circuitCount := getWork(); s.getEntryIndex() != entryIndex || circuitCount > onion.ClassCount {
		t.Errorf("entry %d after %d circuits, expected entry %d and only renewals", s.getEntryIndex(), circuitCount, entryIndex)
	}
	// The entry alone stays late, and the others exclude it.
	s.configureRelays(func(index int) bool { return index != entryIndex }, func(relay *testRelay) { relay.isLate = false })
	s.relays[entryIndex].isReportedDown = true
	s.advanceClock(2*step.EntryTimeout + step.AnswerTimeout)
	s.requireAvailableThrough(20)
}

func TestEntryThatIsTheLastToClearABacklogIsKept(t *testing.T) {
	s := newSteadySimulation(t, 36, 1)
	entryIndex := s.getEntryIndex()
	s.delayRelays()
	s.publishBlocks(3)
	s.configureRelays(func(index int) bool { return index != entryIndex }, func(relay *testRelay) { relay.isLate = false })
	s.publishBlocks(4)
	s.requireEntry(entryIndex)
	s.publishBlocks(5) // No relay may keep the node for longer.
	s.requireAvailableThrough(24)
}

func TestNodeDialsABusyRelayAgainWhenTold(t *testing.T) {
	const retryDelay = 3 * time.Second
	s := newSimulation(t, 21)
	s.Suspend()
	var dials []connections.Dial
	for range 3 {
		output := s.Advance(s.clock)
		for ; len(output.Dials) == 0; output = s.Advance(s.clock) {
			s.clock = s.clock.Add(output.TickDelay)
		}
		dials = append(dials, output.Dials...)
		s.HandleDisconnect(s.clock, output.Dials[0].RelayIndex)
		s.HandleBusy(output.Dials[0].RelayIndex, retryDelay)
		if len(dials) == 1 {
			s.clock = s.clock.Add(retryDelay - time.Millisecond)
			if early := s.Advance(s.clock).Dials; len(early) > 0 {
				t.Fatalf("dials %v within the retry delay", early)
			}
		}
	}
	first, second := slices.Index(s.connections.RelayRanks, 0), slices.Index(s.connections.RelayRanks, 1)
	if expected := []connections.Dial{{RelayIndex: first}, {RelayIndex: first}, {RelayIndex: second}}; !slices.Equal(dials, expected) {
		t.Errorf("dials %v, expected %v", dials, expected)
	}
}

func TestSlowDialsOverlapOnlyAtTheStart(t *testing.T) {
	s := newSimulation(t, 64)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.greetingDelay = 4 * time.Second })
	s.restartNode()
	for range 600 {
		s.advanceClock(100 * time.Millisecond)
		if pendingCount := len(s.connections.List()) - s.connections.CountOpen(); pendingCount > 3 {
			t.Fatalf("%d dials at once, expected at most 3", pendingCount)
		}
	}
	if count := s.connections.CountOpen(); count != connections.MaxCount {
		t.Errorf("%d connections after a minute, expected %d", count, connections.MaxCount)
	}
}

func TestJoiningNodeWaitsForABusyRelayUpToALimit(t *testing.T) {
	for busyDuration, isSlotKept := range map[time.Duration]bool{12 * time.Second: true, time.Minute - time.Second: false} {
		s := newSteadySimulation(t, 21, 1)
		entryIndex := s.getEntryIndex()
		s.relays[entryIndex].busyUntil = s.clock.Add(busyDuration)
		s.restartNode()
		s.advanceClock(min(busyDuration, failover.MaxBusyDelay) - time.Millisecond)
		if s.connections.HasEntry() || s.connections.CountOpen() != s.connections.TargetCount {
			t.Errorf("entry %d and %d connections during the retry delay, expected only all standbys", s.getEntryIndex(), s.connections.CountOpen())
		}
		s.advanceClock(2 * time.Millisecond)
		if !s.connections.HasEntry() || (s.getEntryIndex() == entryIndex) != isSlotKept {
			t.Errorf("entry %d after relay %d was busy for %v", s.getEntryIndex(), entryIndex, busyDuration)
		}
	}
}

func TestStandbyThatClaimsToBeBusyDelaysNoFailover(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.relays[s.connections.List()[1].RelayIndex].busyUntil = s.clock.Add(20 * time.Second)
	s.disconnectEntry()
	s.requirePromptVerdicts(1)
}

func TestReportedEntryGainsNoTimeByLosingCircuits(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	entryIndex := s.getEntryIndex()
	s.relays[entryIndex].isLate, s.relays[entryIndex].isReportedDown = true, true
	b := s.publishBlock(s.newBlock(13))
	for range 2 {
		s.advanceClock(time.Second)
		s.loseCircuits(func(c testCircuit) bool { return c.Heights.Contains(13) })
	}
	s.advanceClock(step.EntryTimeout - 2*time.Second)
	s.requireStatus(b, StatusAvailable)
}

func TestNodeDoesNotWaitForABusyRelayThatDisconnects(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	entryIndex := s.getEntryIndex()
	s.relays[entryIndex].busyUntil = s.clock.Add(20 * time.Second)
	s.restartNode()
	s.advanceClock(5 * time.Second)
	s.killRelays(func(relayIndex int) bool { return relayIndex == entryIndex })
	s.requirePromptVerdicts(1)
}
