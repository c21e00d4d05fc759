package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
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
	s.serveSample, s.claims = serveHonestly, lightproto.Beacon{Head: blockCount + 1, VerifiedMask: 1<<(blockCount+1) - 1}
	s.publishBlock(s.newBlock(blockCount + 1))
	s.advanceClock(3 * square.ShardCount / retryRate * time.Second) // The heights touch up to 3 spans of each shard.
	s.requireAvailableThrough(blockCount + 1)
}

func TestNewerVerdictEndsTheSlowNetworkTimeout(t *testing.T) {
	s := newSimulation(t, 6)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	b := s.publishBlock(s.newBlock(1))
	s.serveSample, s.claims = serveHonestly, lightproto.Beacon{Head: 1, VerifiedMask: 1}
	for shardIndex := range 4 {
		s.advanceClock(4 * time.Second)
		s.deliverMessage(s.primary.relayIndex, s.newReplies(b, s.listOpened(shardIndex, 1)...))
	}
	s.publishBlock(s.newBlock(2))
	s.advanceClock(7 * time.Second)
	s.requireAvailableThrough(2)
}

func TestSkippedHeightIsQueriedAgainAtTheNextEntry(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(2))
	if s.advanceClock(5 * time.Minute); s.GetProgress().Backlog != 0 {
		t.Fatalf("progress = %+v, expected height 1 to count as skipped", s.GetProgress())
	}
	s.published = []*testBlock{s.newBlock(1), s.published[0]}
	s.HandleDisconnect(s.clock, s.primary.relayIndex)
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(2)
}

func TestOldHeightThatTheEntryHidesComesFromAnother(t *testing.T) {
	const head = maxActiveHeightCount + 2
	s := newSimulation(t, 6)
	for height := uint64(1); height <= head; height++ {
		s.published = append(s.published, s.newBlock(height))
	}
	s.hiddenHeights[s.primary.relayIndex] = 1
	s.restartNode()
	s.advanceClock(time.Minute)
	s.requireAvailableThrough(head)
}

func TestSuspendedNodeDiscardsUnreadAnnouncements(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(1))
	entryIndex, unread, newest := s.primary.relayIndex, s.newBlock(2), s.newBlock(200)
	s.published, s.verdicts, s.clock = append(s.published, unread, newest), nil, s.clock.Add(5*time.Minute)
	s.SetLag(5 * time.Minute)
	s.deliverMessage(entryIndex, &unread.Announcement)
	if s.settleEvents(); len(s.verdicts) == 0 || s.verdicts[0].Height != newest.Header.Height || s.primary.relayIndex != entryIndex {
		t.Errorf("verdicts %+v from entry %d, expected the newest first, from entry %d", s.verdicts, s.primary.relayIndex, entryIndex)
	}
}

func TestMissingHeightCostsADialOnlyIfABeaconClaimsIt(t *testing.T) {
	for verifiedMask, expectedDialCount := range map[uint64]int{0b01: 1, 0b11: 2} {
		s := newSimulation(t, 12)
		s.published, s.hiddenHeights[s.primary.relayIndex] = []*testBlock{s.newBlock(1)}, 1
		s.claims = lightproto.Beacon{Head: 2, VerifiedMask: verifiedMask}
		s.publishBlock(s.newBlock(2))
		if s.advanceClock(20 * time.Second); s.dialCount != expectedDialCount || (s.availableThrough == 2) != (expectedDialCount == 2) {
			t.Errorf("mask %b: %d dials and heights available through %d, expected %d dials", verifiedMask, s.dialCount, s.availableThrough, expectedDialCount)
		}
	}
}
