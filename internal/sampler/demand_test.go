package sampler

import (
	"testing"
	"time"
)

// newLateSimulation returns a node that was installed at height 50.
func newLateSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 12)
	for height := range uint64(50) {
		s.published = append(s.published, s.newBlock(height+1))
	}
	clear(s.store)
	s.restartNode()
	return s
}

func TestRequestSamplesOnlyThatOldBlock(t *testing.T) {
	s := newLateSimulation(t)
	s.RequestHeight(s.clock, 7)
	s.RequestHeader(s.clock, s.published[19].hash)
	s.settleEvents()
	s.requireStatus(s.published[6], StatusAvailable)
	s.requireStatus(s.published[19], StatusAvailable)
	if progress := s.GetProgress(); len(s.verdicts) != 3 || progress.FirstHeight != 50 || progress.AvailableThrough != 50 {
		t.Errorf("verdicts %+v and progress %+v, expected the head and two requested blocks", s.verdicts, progress)
	}
}

func TestOnDemandNodeIsDisconnectedWhileIdle(t *testing.T) {
	s := newLateSimulation(t)
	s.SetOnDemand(true)
	skipped := s.publishBlocks(10)
	if len(s.connections.List()) > 0 {
		t.Fatalf("the idle node holds %d connections", len(s.connections.List()))
	}
	s.RequestHeight(s.clock, 55)
	s.settleEvents()
	s.requireStatus(skipped[4], StatusAvailable)
	s.publishBlocks(10)
	if len(s.connections.List()) > 0 || len(s.verdicts) != 2 {
		t.Fatalf("%d connections and verdicts %+v after the request", len(s.connections.List()), s.verdicts)
	}
	s.SetOnDemand(false)
	s.settleEvents()
	s.publishBlocks(2)
	s.requireAvailableThrough(72)
	s.requireStatus(skipped[9], StatusUnknown)
}

func TestOnDemandNodeReportsIgnoredQueriesWithin15Seconds(t *testing.T) {
	runWithSeeds(t, 3, nil, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, 6, seed)
		s.SetOnDemand(true)
		s.publishBlocks(6)
		s.RequestHeight(s.clock, 15)
		s.advanceClock(10 * time.Second)
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
		s.RequestHeight(s.clock, 16)
		s.advanceClock(15 * time.Second)
		if progress := s.GetProgress(); progress.Connected || !progress.IsUnanswered {
			t.Errorf("progress = %+v, expected an unanswered node that is not connected", progress)
		}
	})
}
