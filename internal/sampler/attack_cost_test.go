package sampler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// selectRanks selects the relays whose rank is below count. The entry has rank 0, and the node moves to the next.
func (s *simulation) selectRanks(count int) func(relayIndex int) bool {
	return func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] < count }
}

// claimHalfAreDown makes the selected relays list half of the roster as down, in statuses and in hints.
func (s *simulation) claimHalfAreDown(isLying func(relayIndex int) bool) {
	var down []int
	for relayIndex, rank := range s.connections.RelayRanks {
		if rank >= len(s.relays)/2 {
			down = append(down, relayIndex)
		}
	}
	s.configureRelays(isLying, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			switch typed := message.(type) {
			case *lightproto.Status:
				typed.DownRelays = wire.NewBitmap(len(s.relays), down)
			case *lightproto.Hints:
				for _, relayIndex := range down {
					typed.Incarnations[relayIndex] = 0
				}
			}
			return message
		}
	})
}

func TestFalseHintsCostFewPollsAndOneFailover(t *testing.T) {
	for liarCount, maxPollCount := range map[int]int{1: 1, 2: 4, 4: 4, 11: 11} {
		s := newSteadySimulation(t, 64, 1)
		isLying := s.selectRanks(liarCount)
		s.claimHalfAreDown(isLying)
		s.advanceClock(time.Millisecond)
		initialPollCount := s.pollCount
		s.opened = nil
		s.deliverMessage(s.getEntryIndex(), s.newHints())
		s.loseCircuits(func(c testCircuit) bool { return c.Class == 0 })
		s.settleEvents()
		if pollCount := s.pollCount - initialPollCount; isLying(s.getEntryIndex()) || pollCount > maxPollCount {
			t.Errorf("%d liars: entry %d after %d polls, expected an honest one after at most %d", liarCount, s.getEntryIndex(), pollCount, maxPollCount)
		}
		if slices.ContainsFunc(s.opened, func(c testCircuit) bool { return isLying(c.Entry) }) {
			t.Errorf("%d liars: a circuit was opened through one of them", liarCount)
		}
		s.requirePromptVerdicts(1)
	}
}

func TestFalseHintsCauseNoWorkUntilTheNodeNeedsAPath(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	entryIndex, initialWriteCount := s.getEntryIndex(), s.writeCount
	s.claimHalfAreDown(s.selectRanks(1))
	s.deliverMessage(entryIndex, s.newHints())
	s.opened = nil
	s.advanceClock(3 * connections.PollInterval)
	s.requireEntry(entryIndex)
	downCount := step.CountElements(s.connections.RelayRanks, s.failover.IsDown)
	if writeCount := s.writeCount - initialWriteCount; writeCount > 4 || downCount != connections.GetFaultLimit(len(s.relays)) {
		t.Errorf("%d writes and %d avoided relays, expected at most 4 keepalives and a third of the roster", writeCount, downCount)
	}
	s.requirePromptVerdicts(13) // These include a renewal.
	if s.getEntryIndex() == entryIndex || slices.ContainsFunc(s.opened, func(c testCircuit) bool { return c.Entry == entryIndex }) {
		t.Errorf("entry %d after a renewal, expected another than %d, and no circuit through that", s.getEntryIndex(), entryIndex)
	}
}

func TestFailoverAfterAWithheldBlockRequestsNoBlockAgain(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	s.publishBlock(s.newUncertifiedBlock(13))
	s.publishBlocks(2)
	s.opened = nil
	s.disconnectEntry()
	if len(s.opened) == 0 || slices.ContainsFunc(s.opened, func(c testCircuit) bool { return c.Heights.First <= 15 }) {
		t.Errorf("%d circuits, expected some, and only for heights above 15", len(s.opened))
	}
	late := s.published[12]
	late.Certificate = headertest.CertifyJoint(t, s.Network, s.keys, late.hash)
	s.requireStatus(s.publishBlock(late), StatusAvailable)
}

func TestSilentStandbysDoNotEndTheCheckOfFalseHints(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	entryIndex := s.getEntryIndex()
	s.configureRelays(s.selectRanks(s.connections.TargetCount-1), func(relay *testRelay) { relay.alterMessage = dropAll })
	s.claimHalfAreDown(s.selectRanks(1))
	s.advanceClock(time.Millisecond)
	s.deliverMessage(entryIndex, s.newHints())
	s.opened = nil
	s.loseCircuits(func(testCircuit) bool { return true })
	s.advanceClock(2 * step.AnswerTimeout)
	if s.getEntryIndex() == entryIndex || slices.ContainsFunc(s.opened, func(c testCircuit) bool { return c.Entry == entryIndex }) {
		t.Errorf("entry %d and %d circuits, expected no circuit through the lying entry %d", s.getEntryIndex(), len(s.opened), entryIndex)
	}
}

// The first notice is that of a colluder, which delays the download from the honest standbys.
func TestSilentEntriesAreLeftBeforeTheFraudIsProven(t *testing.T) {
	for silentCount := 1; silentCount <= 3; silentCount++ {
		t.Run(fmt.Sprint(silentCount, " silent relays"), func(t *testing.T) {
			s := newSteadySimulation(t, 64, 1)
			s.configureRelays(s.selectRanks(silentCount), func(relay *testRelay) { relay.alterMessage = dropAll })
			misencoded, fraud := s.newFraud(13)
			s.deliverMessage(slices.Index(s.connections.RelayRanks, s.connections.TargetCount-1), fraud.NewNotice())
			s.advanceClock(time.Second)
			s.publishFraud(fraud)
			s.advanceClock(2 * time.Second)
			s.requireStatus(s.publishBlock(s.newBlock(14)), StatusAvailable)
			s.advanceClock(time.Second)
			s.requireStatus(misencoded, StatusRejected)
		})
	}
}

func TestFalseNoticesCauseFewWritesAndNoFailover(t *testing.T) {
	const blockCount, maxWritesPerBlock = 45, 1.2
	s := newSteadySimulation(t, 64, 1)
	entryIndex, initialWriteCount := s.getEntryIndex(), s.writeCount
	for blockIndex := range blockCount {
		for rank := 1; rank < s.connections.TargetCount; rank += 3 {
			notice := &lightproto.FraudNotice{Height: s.getNextHeight(), HeaderHash: header.Hash{byte(blockIndex), byte(rank)}, ProofSize: 1000}
			s.deliverMessage(slices.Index(s.connections.RelayRanks, rank), notice)
			s.advanceClock(blockInterval / 4)
		}
		s.requireStatus(s.publishBlock(s.newBlock(s.getNextHeight())), StatusAvailable)
	}
	writesPerBlock := float64(s.writeCount-initialWriteCount) / blockCount
	if s.requireEntry(entryIndex); writesPerBlock > maxWritesPerBlock {
		t.Errorf("%.2f writes per block, expected at most %v", writesPerBlock, maxWritesPerBlock)
	}
}

func TestManyWithheldHeightsExceedNoQuotaAndDelayNoHiddenBlock(t *testing.T) {
	const withheldCount, maxQueryCount = 150, 48
	s := newSteadySimulation(t, 6, 1)
	s.Retention = time.Hour
	s.restartNode()
	for range withheldCount { // No relay reports these heights unused.
		s.publishBlock(s.newBlock(s.getNextHeight() + 1))
		s.advanceClock(time.Second)
	}
	s.clock = s.clock.Add(step.RepairDelay) // All queries are due.
	output := s.Advance(s.clock)
	for _, sent := range output.Messages {
		queryCount := 0
		s.requireNoError(lightproto.Decode(sent.Data, func(message lightproto.Message) error {
			_, isQuery := message.(*lightproto.GetHeaders)
			queryCount += step.EncodePenalties(isQuery)
			return nil
		}))
		if queryCount > maxQueryCount {
			t.Errorf("%d queries in one write, expected at most %d", queryCount, maxQueryCount)
		}
	}
	if s.performActions(output); len(output.Messages) == 0 {
		t.Fatal("no write, expected a keepalive")
	}
	hidden := s.newBlock(s.getNextHeight())
	s.published = append(s.published, hidden)
	s.publishBlock(s.newBlock(s.getNextHeight()))
	s.advanceClock(2 * connections.PollInterval)
	if b := s.blocks.Find(hidden.hash); b == nil || !b.IsDecidedOrSampling() {
		t.Errorf("block %+v after two keepalives, expected the certified header that the entry hides", b)
	}
}
