package sampler

import (
	"testing"
	"time"
)

func TestReloadKeepsTheFirstAvailableHeaderOfAnotherNode(t *testing.T) {
	s := newSimulation(t, 6)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	late, second := s.publishBlock(s.newBlock(1)), s.publishBlock(s.newBlock(2))
	s.performActions(s.Suspend())
	suspended, first := s.Sampler, s.newBlock(1)

	s.published, s.serveSamples = []*testBlock{first, second}, serveHonestly
	s.restartNode()
	s.advanceClock(5 * time.Second)
	s.performActions(s.Suspend())

	s.Sampler, s.published = suspended, []*testBlock{late, second}
	s.requireNoError(s.ReloadStore())
	s.requireProgress(1, 2, 0)
	if len(s.Sampler.verdicts) != 2 {
		t.Errorf("reported verdicts = %+v, expected the two loaded ones", s.Sampler.verdicts)
	}
	s.advanceClock(5 * time.Second)
	s.requireStatus(late, StatusAvailable)
	if verdict := s.GetVerdict(1); verdict.HeaderHash != first.hash || len(s.ListVerdicts()) != 3 {
		t.Errorf("verdict = %+v of %+v, expected header %v of three", verdict, s.ListVerdicts(), first.hash)
	}
}
