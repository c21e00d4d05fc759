package sampler

import (
	"slices"
	"testing"
	"time"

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

func TestEntryAfterAnOutageIsNoExitAfterARestart(t *testing.T) {
	s := newSimulation(t, 14) // A node with eight candidates uses them all.
	s.publishBlocks(2)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.published = nil
	s.advanceClock(8 * time.Second)
	formerEntryIndex := s.getEntryIndex()
	s.opened = nil
	if s.restartNode(); len(s.opened) == 0 {
		t.Fatal("no circuit after the restart")
	}
	for _, c := range s.opened {
		if c.Exit == formerEntryIndex {
			t.Errorf("circuit %+v ends at the former entry", c.Path)
		}
	}
}
