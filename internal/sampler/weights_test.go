package sampler

import (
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

func TestOpenCircuitsAndTheEntryFollowALowerWeight(t *testing.T) {
	const nodeCount = 20
	network, keys := newTestNetwork(t, weightedRelayCount)
	isSlow := func(relayIndex int) bool { return relayIndex%6 == 0 }
	countSlow := func(s *simulation) int {
		return step.CountElements(s.listCircuits(), func(c testCircuit) bool { return c.usesRelay(isSlow) })
	}
	var counts [3]int
	for seed := range byte(nodeCount) {
		s := newSimulationOn(t, network, keys, seed)
		s.publishBlocks(1)
		counts[0] += countSlow(s)
		s.setWeight(lightproto.FullWeight/2, isSlow)
		counts[1] += countSlow(s)
		s.opened = nil
		if s.setWeight(lightproto.FullWeight/2, isSlow); len(s.opened) != 0 {
			t.Errorf("seed %d: the same weights cause %d circuits, expected none", seed, len(s.opened))
		}
		s.setWeight(0, isSlow)
		counts[2] += countSlow(s)
		s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
	}
	if counts[1] < counts[0]/4 || counts[1] > counts[0]*7/8 || counts[2] != 0 {
		t.Errorf("%v circuits use a slow relay at its full, half and no weight, expected about half as many, and then none", counts)
	}
}

func TestMoveFromASlowRelayRequestsNoBlockAgain(t *testing.T) {
	s := newSimulation(t, weightedRelayCount)
	s.publishBlocks(1)
	entryIndex, slow := s.getEntryIndex(), s.findCovering(0, 2)
	s.relays[entryIndex].isLate = true
	pending, circuits := s.publishBlock(s.newBlock(2)), slices.Clone(s.listCircuits())
	s.opened = nil
	s.setWeight(0, func(relayIndex int) bool { return relayIndex == slow.Exit || relayIndex == entryIndex })
	if s.getEntryIndex() != entryIndex || len(s.listOpened(0, 2)) != 0 || len(s.listOpened(0, 3)) != 1 {
		t.Fatalf("the node opened %v at entry %d, expected a circuit from height 3 at entry %d", s.opened, s.getEntryIndex(), entryIndex)
	}
	s.relays[entryIndex].isLate = false
	s.deliverReplies(entryIndex, pending, circuits...)
	s.settleEvents()
	if s.requireStatus(pending, StatusAvailable); s.getEntryIndex() == entryIndex {
		t.Errorf("the node keeps entry %d after the verdict, expected another", entryIndex)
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
