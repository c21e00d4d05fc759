package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func (s *simulation) reportUnusedHeights(relayIndex int, heights onion.HeightRange) {
	for _, height := range s.skippedHeights {
		if heights.Contains(height) {
			s.deliverMessage(relayIndex, &lightproto.UnusedHeights{Heights: onion.HeightRange{First: height, Last: height}})
		}
	}
}

func (s *simulation) requireProgress(firstHeight, availableThrough uint64, backlog int) {
	s.t.Helper()
	if actual := s.GetProgress(); actual.FirstHeight != firstHeight || actual.AvailableThrough != availableThrough || actual.Backlog != backlog {
		s.t.Fatalf("progress = %+v, expected heights %d to %d and backlog %d", actual, firstHeight, availableThrough, backlog)
	}
}

// newGapSimulation returns a node that has found the heights 1, 3 and 4 available.
func newGapSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 12)
	for _, height := range []uint64{1, 3, 4} {
		s.publishBlock(s.newBlock(height))
	}
	return s
}

func TestHeightWithALateCertificateStaysInTheBacklog(t *testing.T) {
	s := newGapSimulation(t)
	for range 24 {
		s.advanceClock(10 * time.Second)
		s.requireProgress(1, 1, 1)
	}
	s.published = append(s.published, s.newBlock(2))
	s.advanceClock(step.RepairDelay + step.RetryInterval)
	s.requireProgress(1, 4, 0)
}

func TestAvailableRunRestartsAfterAnUnusedHeight(t *testing.T) {
	s := newGapSimulation(t)
	s.skippedHeights = []uint64{2}
	s.advanceClock(2 * time.Minute)
	for range 30 { // They include the queries after a rebalance.
		s.advanceClock(10 * time.Second)
		s.requireProgress(3, 4, 0)
	}
	if verdict := s.GetVerdict(2); verdict.Status != StatusUnknown {
		t.Errorf("verdict = %+v, expected unknown", verdict)
	}

	// The producer uses the height after all, and withholds the block at first.
	s.skippedHeights = nil
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	s.publishBlock(s.newBlock(2))
	s.requireProgress(1, 1, 1)
	s.serveSamples = serveHonestly
	s.advanceClock(10 * time.Second)
	s.requireProgress(1, 4, 0)
}

func TestHeightIsUnusedOnlyIfEveryConnectionSaysSo(t *testing.T) {
	s := newGapSimulation(t)
	s.skippedHeights = []uint64{2}
	s.relays[s.connections.List()[s.connections.TargetCount-1].RelayIndex].alterMessage = func(message lightproto.Message) lightproto.Message {
		if _, isUnused := message.(*lightproto.UnusedHeights); isUnused {
			return nil
		}
		return message
	}
	for range 48 {
		s.reportUnusedHeights(s.getEntryIndex(), onion.HeightRange{First: 2, Last: 2})
		s.advanceClock(10 * time.Second)
		s.requireProgress(1, 1, 1)
	}
}

func TestBacklogExcludesRejectedHeightsAfterARestart(t *testing.T) {
	s := newGapSimulation(t)
	_, fraud := s.newFraud(2)
	s.deliverFraud(s.getEntryIndex(), fraud)
	s.killRelays(selectAll)
	s.restartNode()
	s.requireProgress(1, 1, 0)
}

func TestNodeSamplesTheBlocksCertifiedBeforeItHasAnEntry(t *testing.T) {
	for name, start := range map[string]func(*simulation){
		"empty store":     func(s *simulation) { clear(s.store); s.restartNode() },
		"skipped backlog": func(s *simulation) { s.restartNode(); s.SkipBacklog(); s.settleEvents() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLateSimulation(t)
			s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
			s.relays[s.getEntryIndex()].omitsAges = true
			start(s)
			for range 3 {
				s.publishBlock(s.newBlock(s.getNextHeight()))
			}
			s.publishBlocks(2)
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
			s.advanceClock(5 * time.Second)
			s.requireAvailableThrough(55)
			if firstHeight := s.GetProgress().FirstHeight; firstHeight < 45 || firstHeight > 51 {
				t.Errorf("firstHeight = %d, expected 45 to 51", firstHeight)
			}
		})
	}
}

func TestNodeSamplesAFastBurstThatIsCertifiedWhileItConnects(t *testing.T) {
	s := newLateSimulation(t)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	clear(s.store)
	s.restartNode()
	var burst []*testBlock
	for range 3 {
		burst = append(burst, s.publishBlock(s.newBlock(s.getNextHeight())))
		s.advanceClock(50 * time.Millisecond)
	}
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(time.Minute)
	s.requireProgress(burst[0].Header.Height, burst[2].Header.Height, 0)
}

func TestBacklogIsSkippedAlthoughTheEntryHasDiedSilently(t *testing.T) {
	for name, silence := range map[string]time.Duration{"unnoticed": 0, "noticed": time.Minute} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 6)
			s.publishBlocks(1)
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
			s.advanceClock(silence)
			for range 20 {
				s.published = append(s.published, s.newBlock(s.getNextHeight()))
			}
			s.SkipBacklog()
			s.performActions(s.Suspend())
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
			s.advanceClock(5 * time.Second)
			s.requireProgress(21, 21, 0)
		})
	}
}

func TestBacklogIsSkippedAlthoughAStalledEntryResumes(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	s.publishBlocks(20)
	s.SkipBacklog()
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(5 * time.Second)
	s.requireProgress(21, 21, 0)
}

func TestBacklogIsSkippedDuringAnUnnoticedStall(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	for range 20 {
		s.published = append(s.published, s.newBlock(s.getNextHeight()))
	}
	s.SkipBacklog()
	s.advanceClock(step.AnswerTimeout)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(5 * time.Second)
	s.requireProgress(21, 21, 0)
}

func TestSlowStartSamplesNoBlockFromBeforeIt(t *testing.T) {
	for delay, expectedFirstHeight := range map[time.Duration]uint64{5 * time.Second: 50, 2 * time.Minute: 1} {
		s := newLateSimulation(t)
		s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
		clear(s.store)
		s.restartNode()
		s.advanceClock(delay) // Relays report no ages above a minute.
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
		s.advanceClock(time.Minute)
		s.requireProgress(expectedFirstHeight, 50, 0)
	}
}
