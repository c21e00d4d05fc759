package sampler

import "testing"

func TestStallOfTwentySecondsCausesNoDial(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	getWork := s.measureWork()
	for offset := range 14 { // The stalls start at different times between two keepalives.
		s.publishBlocks(1 + offset)
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
		s.publishBlocks(5)
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	}
	s.publishBlocks(5)
	if dialCount, _ := getWork(); dialCount != 0 {
		t.Errorf("%d dials, expected none", dialCount)
	}
}
