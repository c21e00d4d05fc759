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
