package sampler

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/retained"
)

func TestExitCannotLinkUploadedCellsOfTwoBlocks(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	for _, blocks := range [][]*testBlock{s.published[:2], s.published[2:6]} {
		exitIndices, cellCounts := s.callForBlocks(blocks...)
		if slices.Min(cellCounts) != retained.MaxCellCount || len(exitIndices) != len(blocks)*retained.MaxCellCount {
			t.Errorf("%d uploads carried %v cells, expected one upload for each of %d cells per block", len(exitIndices), cellCounts, retained.MaxCellCount)
		}
	}
}

func TestUploadsKeepTheirExitsAcrossARestart(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	expected := s.callForCells(s.published[0])
	s.restartNode()
	if exitIndices := s.callForCells(s.published[0]); len(expected) == 0 || !slices.Equal(exitIndices, expected) {
		t.Errorf("uploads went to %v after a restart, expected %v", exitIndices, expected)
	}
	s.restartNode()
	if exitIndices := s.callForCells(s.published[1]); slices.Equal(exitIndices, expected) {
		t.Errorf("uploads of another block also went to %v", exitIndices)
	}
}
