package sampler

import (
	"math"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const weightedRelayCount = 36

// setWeight sends hints that give weight to the selected relays, and the full one to all others.
func (s *simulation) setWeight(weight uint8, isSelected func(relayIndex int) bool) {
	s.weights = slices.Repeat([]uint8{lightproto.FullWeight}, len(s.relays))
	for relayIndex := range s.weights {
		if isSelected(relayIndex) {
			s.weights[relayIndex] = weight
		}
	}
	s.deliverMessage(s.getEntryIndex(), s.newHints())
	s.settleEvents()
}

func TestOnlyZeroWeightMovesAnOpenCircuit(t *testing.T) {
	for weight, isMoved := range map[uint8]bool{0: true, 1: false} {
		s := newSimulation(t, weightedRelayCount)
		s.publishBlocks(1)
		entryIndex, slow := s.getEntryIndex(), s.findCovering(0, 2)
		usesSlowRelay := func(c testCircuit) bool { return c.Middle == slow.Exit || c.Exit == slow.Exit }
		expectedCount := step.CountElements(s.listCircuits(), usesSlowRelay) * step.EncodePenalties(isMoved)
		s.opened = nil
		s.setWeight(weight, func(relayIndex int) bool { return relayIndex == slow.Exit || relayIndex == entryIndex })
		if s.requireEntry(entryIndex); len(s.opened) != expectedCount || slices.ContainsFunc(s.listCircuits(), usesSlowRelay) == isMoved {
			t.Errorf("weight %d: the node opened %d circuits, expected %d, and has %v", weight, len(s.opened), expectedCount, s.listCircuits())
		}
		for _, c := range s.opened {
			if c.Heights.First < 2 {
				t.Errorf("a new circuit covers %v, expected only heights above the head 1", c.Heights)
			}
		}
	}
}

func TestDrainedCircuitSharesAnExitIfTheRosterHasNoUnusedOne(t *testing.T) {
	s := newSimulation(t, 18)
	s.publishBlocks(1)
	slowIndex := s.findCovering(0, 2).Exit
	s.setWeight(0, func(relayIndex int) bool { return relayIndex == slowIndex })
	if circuits := s.listCircuits(); slices.ContainsFunc(circuits, func(c testCircuit) bool { return c.Exit == slowIndex || c.Middle == slowIndex }) {
		t.Errorf("the circuits are %v, expected none through relay %d", circuits, slowIndex)
	}
}

// Exits avoid the node's contacts, and middles the exit, so the expected share is that among the remaining relays.
func TestPathsFollowTheWeights(t *testing.T) {
	const trialCount, relayCount = 100_000, 18
	for name, test := range map[string]struct {
		weight, othersWeight uint8
		// expected is the share of the observed relay as an exit, relative to the uniform one.
		expected float64
	}{
		"one slow relay": {4, 16, 4.0 * 11 / 164},
		"one colluder":   {16, 0, 1.25},
	} {
		s := newSimulation(t, relayCount)
		observedIndex, exitCount, middleCount := slices.Index(s.connections.RelayRanks, relayCount-1), 0, 0
		s.weights = slices.Repeat([]uint8{test.othersWeight}, relayCount)
		s.weights[observedIndex] = test.weight
		s.deliverMessage(s.getEntryIndex(), s.newHints())
		for range trialCount {
			path := s.circuits.DrawPath(onion.Subscription{Heights: onion.HeightRange{First: 100, Last: 131}}, true)
			exitCount, middleCount = exitCount+step.EncodePenalties(path.Exit == observedIndex), middleCount+step.EncodePenalties(path.Middle == observedIndex)
		}
		exitShare := float64(exitCount*(relayCount-s.connections.TargetCount)) / trialCount
		middleShare := float64(middleCount*(relayCount-2)) / float64(trialCount-exitCount)
		if math.Abs(exitShare-test.expected) > 0.05 || math.Abs(middleShare-test.expected) > 0.05 {
			t.Errorf("%s: %.2f times the uniform share of the exits and %.2f of the middles, expected %.2f", name, exitShare, middleShare, test.expected)
		}
	}
}

func TestHintThatAnExitIsDownReplacesItsCircuit(t *testing.T) {
	s := newSimulation(t, weightedRelayCount)
	s.publishBlocks(1)
	lost := s.findCovering(0, 2)
	s.relays[lost.Exit].isReportedDown = true
	s.deliverMessage(lost.Entry, s.newHints())
	s.settleEvents()
	if circuits := s.listCircuits(); len(circuits) < onion.ClassCount || slices.ContainsFunc(circuits, func(c testCircuit) bool { return c.Exit == lost.Exit }) {
		t.Errorf("the circuits are %v, expected one per class and none with exit %d", circuits, lost.Exit)
	}
}
