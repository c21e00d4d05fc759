package sampler

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestPendingSkipOfTheBacklogSurvivesARestart(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.killRelays(selectAll)
	for range 20 {
		s.published = append(s.published, s.newBlock(s.getNextHeight()))
	}
	s.SkipBacklog()
	s.settleEvents()
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
	s.restartNode()
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(21)
	if firstHeight := s.GetProgress().FirstHeight; firstHeight != 21 {
		t.Errorf("FirstHeight = %d, expected 21", firstHeight)
	}
}

func TestCompletedSkipIsNotRepeatedAfterARestart(t *testing.T) {
	for _, isDeleteLost := range []bool{false, true} {
		s := newSimulation(t, 6)
		s.publishBlocks(2)
		s.performActions(s.Suspend())
		s.SkipBacklog()
		s.performActions(s.Suspend())
		pending := s.store["skip"]
		if s.advanceClock(time.Second); pending == nil || s.store["skip"] != nil {
			t.Fatalf("stored skip = %x before and %x after the connection, expected only the first", pending, s.store["skip"])
		}
		if isDeleteLost {
			s.store["skip"] = pending
		}
		for range 3 {
			s.published = append(s.published, s.newBlock(s.getNextHeight()))
		}
		s.restartNode()
		s.advanceClock(5 * time.Second)
		s.requireProgress(2, 5, 0)
	}
}

func TestRestartRepeatsOnlyAPendingSkip(t *testing.T) {
	for name, test := range map[string]struct {
		runSession func(*simulation)
		isPending  bool
	}{
		"silent entry": {func(s *simulation) {
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
			s.SkipBacklog()
			s.advanceClock(step.AnswerTimeout)
		}, true},
		"stop within a round trip": {func(s *simulation) { s.SkipBacklog(); s.performActions(s.Advance(s.clock)) }, false},
		"skip on demand":           {func(s *simulation) { s.SetOnDemand(true); s.SkipBacklog() }, true},
		"on demand without a skip": {func(s *simulation) { s.SetOnDemand(true); s.advanceClock(time.Second) }, false},
		"session of a release that ignores the key": {func(s *simulation) {
			s.performActions(s.Suspend())
			s.SkipBacklog()
			writes := s.TakeSkipWrites()
			s.restartNode()
			s.publishBlocks(1)
			s.performActions(s.Suspend())
			s.store["skip"] = writes[0].Value
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 6)
			s.publishBlocks(1)
			test.runSession(s)
			s.performActions(s.Suspend())
			s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
			s.restartAfterMissing(3)
			s.advanceClock(time.Second)
			if progress := s.GetProgress(); (progress.FirstHeight > 1) != test.isPending {
				t.Errorf("progress = %+v with isPending = %t", progress, test.isPending)
			}
		})
	}
}

func TestSkipDirectlyBeforeAPauseSparesItsBlocks(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.SkipBacklog()
	s.performActions(s.Suspend())
	for range 3 {
		s.clock = s.clock.Add(blockInterval)
		b := s.newBlock(s.getNextHeight())
		s.published, b.publishedAt = append(s.published, b), s.clock
	}
	s.advanceClock(5 * time.Second)
	s.requireProgress(2, 4, 0)
}

func TestSkipOnDeadConnectionsSurvivesAnImmediateStop(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	s.SkipBacklog()
	s.settleEvents()
	s.performActions(s.Suspend())
	var violation error
	if s.store["skip"] == nil {
		violation = errors.New("the skip is not stored")
	}
	knownissuetest.ExpectFailure(t, violation)
}
