package sampler

import (
	"slices"
	"testing"
)

func TestCatchUpAvoidsTheContactsFromBeforeARestart(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	for _, c := range slices.Clone(s.connections.List()[:7]) {
		s.relays[c.RelayIndex].closeConnection()
		s.HandleDisconnect(s.clock, c.RelayIndex)
	}
	s.publishBlocks(4)
	var fallbacks []int
	for _, c := range s.connections.List() {
		if !s.connections.IsPreferred(c.RelayIndex) {
			fallbacks = append(fallbacks, c.RelayIndex)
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
