package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// newSimulationAfterTotalLoss returns a node that has reconnected to relays without any block.
func newSimulationAfterTotalLoss(t *testing.T) *simulation {
	s := newSteadySimulation(t, 21, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.published = nil
	if s.advanceClock(5 * time.Second); !s.hasEntry() {
		t.Fatal("no entry 5 s after the relays restarted")
	}
	return s
}

// Otherwise all nodes open their circuits when the next block is announced, which overloads the relays of a large network.
func TestNodeIsReadyForTheNextBlockFiveSecondsAfterATotalLoss(t *testing.T) {
	var violation error
	if s := newSimulationAfterTotalLoss(t); len(s.circuits) < onion.ClassCount {
		violation = fmt.Errorf("%d circuits, expected %d", len(s.circuits), onion.ClassCount)
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestBlockIsRejectedDespiteAConcealingEntryAfterATotalLoss(t *testing.T) {
	s := newSimulationAfterTotalLoss(t)
	hideFraud(s.relays[s.entry.relayIndex])
	misencoded, fraud := s.newFraud(13)
	s.publishFraud(fraud)
	s.advanceClock(10 * time.Second)
	var violation error
	if status := s.GetHeaderVerdict(misencoded.hash).Status; status != StatusRejected {
		violation = fmt.Errorf("status %v after 10 s with %d connections, expected %v", status, s.countOpenConnections(), StatusRejected)
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestExitCannotLinkUploadedCellsOfFiveBlocks(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	exitIndices, cellCounts := s.callForBlocks(s.published[:5]...)
	var violation error
	if cellCount := len(cellCounts) * cellCounts[0]; cellCount > len(exitIndices) {
		violation = fmt.Errorf("%d uploads carried %d cells, so exits know pairs of cells with one owner", len(exitIndices), cellCount)
	}
	knownissuetest.ExpectFailure(t, violation)
}
