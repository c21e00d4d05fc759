package sampler

import (
	"slices"
	"testing"
)

func TestCatchUpAvoidsTheContactsFromBeforeARestart(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	for _, c := range slices.Clone(s.connections[:7]) {
		s.relays[c.relayIndex].closeConnection()
		s.HandleDisconnect(s.now, c.relayIndex)
	}
	s.publishBlocks(4)
	var fallbacks []int
	for _, c := range s.connections {
		if !s.isPreferred(c.relayIndex) {
			fallbacks = append(fallbacks, c.relayIndex)
		}
	}
	s.opened = nil
	s.restartNode()
	if len(fallbacks) == 0 || len(s.opened) == 0 {
		t.Fatalf("%d contacts that are not preferred and %d circuits, expected some of each", len(fallbacks), len(s.opened))
	}
	for _, c := range s.opened {
		if slices.Contains(fallbacks, c.Exit) {
			t.Errorf("circuit %+v ends at one of the former contacts %v", c.Path, fallbacks)
		}
	}
}
