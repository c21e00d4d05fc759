package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestEarlierReportDoesNotExcuseASilentEntry(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	entryIndex := s.getEntryIndex()
	_, reported := s.newFraud(13)
	s.deliverFraud(entryIndex, reported)
	s.relays[entryIndex].alterMessage = dropAll
	_, concealed := s.newFraud(14)
	s.deliverMessage(slices.Index(s.connections.RelayRanks, 5), concealed.NewNotice())
	s.advanceClock(step.AnswerTimeout + step.EntryTimeout)
	if s.getEntryIndex() == entryIndex {
		t.Errorf("entry %d, expected another", entryIndex)
	}
}

func TestStandbysThatRepeatTheNoticeOfTheEntryCauseNoPoll(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	_, fraud := s.newFraud(13)
	entry := s.connections.Entry()
	initialStatusAt := entry.StatusAt
	for rank := range s.connections.TargetCount {
		s.deliverMessage(slices.Index(s.connections.RelayRanks, rank), fraud.NewNotice())
	}
	if s.advanceClock(time.Second); entry.StatusAt != initialStatusAt {
		t.Error("the entry was polled, expected no poll while it owes the proof")
	}
}
