package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/store"
)

func TestLateVerdictIsKeptForTheWholeRetention(t *testing.T) {
	for name, publishLate := range map[string]func(s *simulation, b *testBlock){
		"late certificate": func(s *simulation, b *testBlock) {
			uncertified := b.Announcement
			uncertified.Certificate = nil
			s.deliverMessage(s.getEntryIndex(), &uncertified)
			s.advanceClock(s.Retention / 2)
			s.publishBlock(b)
		},
		"late samples": func(s *simulation, b *testBlock) {
			s.dropReplies(func(testCircuit, *testBlock) bool { return true })
			s.publishBlock(b)
			s.advanceClock(s.Retention / 2)
			s.serveSamples = serveHonestly
			s.restartNode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 12)
			b := s.newBlock(1)
			publishLate(s, b)
			s.advanceClock(s.Retention / 4)
			s.requireStatus(b, StatusAvailable)
			s.restartNode()
			s.advanceClock(3*s.Retention/4 - time.Second)
			s.requireStatus(b, StatusAvailable)
			s.advanceClock(3 * store.MaxPruneInterval)
			s.requireStatus(b, StatusUnknown)
		})
	}
}
