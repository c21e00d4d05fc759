package sampler

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/upload"
)

func TestCellsAreUploadedThroughAStandbyDespiteTheEntry(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	lost, answeredStandbys := s.published[0], map[int]bool{}
	unknown := slices.Repeat([]*testBlock{s.newBlock(100)}, onion.MaxCalledBlockCount)
	for range 8 {
		// The entry gets an answer, which it discards, and spends its quota.
		for _, unknown[0] = range s.published {
			s.callForBlocks(unknown...)
		}
		cellCount := 0
		for _, c := range step.RemoveElement(slices.Clone(s.connections.List()), s.connections.Entry()) {
			if _, cellCounts := s.callFromRelay(c.RelayIndex, lost); cellCounts[0] > 0 {
				cellCount, answeredStandbys[c.RelayIndex] = cellCount+cellCounts[0], true
			}
			if exitIndices, _ := s.callFromRelay(c.RelayIndex, lost); len(exitIndices) > 0 {
				t.Fatalf("standby %d got a second answer at once", c.RelayIndex)
			}
		}
		if cellCount != retained.MaxCellCount {
			t.Fatalf("all standbys together got %d cells, expected %d", cellCount, retained.MaxCellCount)
		}
		s.advanceClock(upload.CallLifetime)
	}
	if len(answeredStandbys) < 3 {
		t.Errorf("answered standbys %v, expected at least 3", answeredStandbys)
	}
}
