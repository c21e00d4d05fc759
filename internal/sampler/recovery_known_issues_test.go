package sampler

import (
	"fmt"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestExitCannotLinkUploadedCellsOfFiveBlocks(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	exitIndices, cellCounts := s.callForBlocks(s.published[:5]...)
	var violation error
	if cellCount := len(cellCounts) * cellCounts[0]; cellCount > len(exitIndices) {
		violation = fmt.Errorf("%d uploads carried %d cells, so exits know pairs of cells with one owner", len(exitIndices), cellCount)
	}
	knownissuetest.ExpectFailure(t, violation)
}
