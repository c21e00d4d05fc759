package sampler

import (
	"testing"
	"time"
)

func TestUnknownBlockDoesNotOverwriteAnUnreadableRecord(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	s.Store = unreadableStore{s.store}
	s.restartNode()
	s.advanceClock(3 * time.Second)
	s.performActions(s.Suspend())
	s.Store = s.store
	s.restartNode()
	s.requireStatus(b, StatusAvailable)
}
