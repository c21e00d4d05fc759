package sampler

import (
	"testing"
	"time"
)

func TestPendingSkipOfTheBacklogSurvivesARestart(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.killRelays(selectAll)
	for range 20 {
		s.published = append(s.published, s.newBlock(s.getNextHeight()))
	}
	s.SkipBacklog()
	s.settleEvents()
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.restartNode()
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(21)
	if firstHeight := s.GetProgress().FirstHeight; firstHeight != 21 {
		t.Errorf("FirstHeight = %d, expected 21", firstHeight)
	}
}

func TestCompletedSkipIsNotRepeatedAfterARestart(t *testing.T) {
	for _, isDeleteLost := range []bool{false, true} {
		s := newSimulation(t, 6)
		s.publishBlocks(2)
		s.performActions(s.Suspend())
		s.SkipBacklog()
		s.performActions(s.Suspend())
		pending := s.store[skipKey]
		if s.advanceClock(time.Second); pending == nil || s.store[skipKey] != nil {
			t.Fatalf("stored skip = %x before and %x after the connection, expected only the first", pending, s.store[skipKey])
		}
		if isDeleteLost {
			s.store[skipKey] = pending
		}
		for range 3 {
			s.published = append(s.published, s.newBlock(s.getNextHeight()))
		}
		s.restartNode()
		s.advanceClock(5 * time.Second)
		s.requireProgress(2, 5, 0)
	}
}
