package sampler

import (
	"testing"
	"time"
)

func TestRunningTimeAfterTheNewestRecordCountsAcrossRestarts(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	s.killRelays(selectAll)
	for range 4 {
		s.requireStatus(b, StatusAvailable)
		s.advanceClock(testRetention/4 + 45*time.Second)
		s.restartNode()
	}
	s.requireStatus(b, StatusUnknown)
}

func TestStoreFromAClockThatWasAheadExpiresInShortSessions(t *testing.T) {
	s := newSimulation(t, 6)
	s.skew = 365 * 24 * time.Hour
	s.restartNode()
	s.advanceClock(5 * time.Second)
	b := s.publishBlock(s.newBlock(1))
	s.killRelays(selectAll)
	s.skew = 0
	for range 4 {
		s.requireStatus(b, StatusAvailable)
		s.advanceClock(testRetention/4 + 45*time.Second)
		s.restartNode()
	}
	s.requireStatus(b, StatusUnknown)
}
