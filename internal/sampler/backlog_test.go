package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func (s *simulation) requireAvailableThrough(expected uint64) {
	s.t.Helper()
	if progress := s.GetProgress(); progress.AvailableThrough != expected {
		s.t.Fatalf("progress = %+v, expected heights up to %d to be available", progress, expected)
	}
}

func TestBlocksOfAnOutageShareTheirRetryCircuits(t *testing.T) {
	const blockCount = 40
	s := newSimulation(t, 6)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	for height := uint64(1); height <= blockCount; height++ {
		s.publishBlock(s.newBlock(height))
		s.advanceClock(time.Second)
	}
	s.serveSamples = serveHonestly
	s.publishBlock(s.newBlock(blockCount + 1))
	// The budget refills its reserve, and then pays for three circuits per class.
	s.advanceClock((step.RetryReserve + 3*onion.ClassCount) / step.RetryRate * time.Second)
	s.requireAvailableThrough(blockCount + 1)
}

func TestSkippedHeightIsQueriedAgainAtTheNextEntry(t *testing.T) {
	s := newSimulation(t, 6)
	s.skippedHeights = []uint64{1}
	s.publishBlock(s.newBlock(2))
	if s.advanceClock(2 * time.Minute); s.GetProgress().Backlog != 0 {
		t.Fatalf("progress = %+v, expected height 1 to count as skipped", s.GetProgress())
	}
	s.published = []*testBlock{s.newBlock(1), s.published[0]}
	s.HandleDisconnect(s.clock, s.getEntryIndex())
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(2)
}

func TestOldHeightThatTheEntryHidesComesFromAnother(t *testing.T) {
	const head = backlog.MaxActiveHeightCount + 2
	s := newSimulation(t, 6)
	for height := uint64(1); height <= head; height++ {
		s.published = append(s.published, s.newBlock(height))
	}
	s.relays[s.getEntryIndex()].alterMessage = func(message lightproto.Message) lightproto.Message {
		if message == &s.published[0].Announcement {
			return nil
		}
		return message
	}
	s.restartNode()
	s.advanceClock(time.Minute)
	s.requireAvailableThrough(head)
}

func TestSuspendedNodeDiscardsUnreadAnnouncements(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(1))
	entryIndex, unread, newest := s.getEntryIndex(), s.newBlock(2), s.newBlock(200)
	s.published, s.verdicts, s.clock = append(s.published, unread, newest), nil, s.clock.Add(5*time.Minute)
	s.deliverMessage(entryIndex, &unread.Announcement)
	if s.settleEvents(); len(s.verdicts) == 0 || s.verdicts[0].Height != newest.Header.Height || s.getEntryIndex() != entryIndex {
		t.Errorf("verdicts %+v from entry %d, expected the newest first, from entry %d", s.verdicts, s.getEntryIndex(), entryIndex)
	}
}
