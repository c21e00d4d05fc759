package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/sampler/store"
)

// newExpiredSimulation returns a node that has followed 22 blocks and pruned them all.
func newExpiredSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 12)
	s.publishBlocks(22)
	s.advanceClock(s.Retention + 2*store.MaxPruneInterval)
	s.requireProgress(23, 22, 0)
	return s
}

func TestNodeFollowsRestoredServersThatUseHeightsAgain(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			s := newExpiredSimulation(t)
			s.restoreServers(2)
			if isRestarted {
				s.restartNode()
			}
			s.advanceClock(10 * time.Second)
			for _, b := range s.publishBlocks(5) {
				s.requireStatus(b, StatusAvailable)
			}
			s.restartNode()
			s.requireProgress(3, 7, 0)
		})
	}
}

func TestEntryAloneCannotLowerTheFirstHeight(t *testing.T) {
	s := newExpiredSimulation(t)
	s.connections.Entry().Head = 0 // As if the entry had understated its head since its greeting.
	initialPollCount := s.pollCount
	s.deliverMessage(s.getEntryIndex(), &s.published[2].Announcement)
	if s.settleEvents(); s.pollCount-initialPollCount != s.connections.TargetCount {
		t.Errorf("%d polls, expected one per connection", s.pollCount-initialPollCount)
	}
	s.advanceClock(time.Minute)
	s.requireProgress(23, 22, 0)
}

func TestRecoveredBlockBelowTheFirstHeightIsNoRollback(t *testing.T) {
	s := newExpiredSimulation(t)
	s.restoreServers(2)
	s.advanceClock(10 * time.Second)
	entryIndex, recovered := s.getEntryIndex(), s.newBlock(3)
	s.callForBlocks(recovered)
	s.published = append(s.published, recovered)
	s.deliverMessage(entryIndex, &recovered.Announcement)
	s.advanceClock(5 * time.Second)
	if s.requireProgress(23, 22, 0); s.getEntryIndex() != entryIndex {
		t.Errorf("the entry is relay %d, expected %d as before", s.getEntryIndex(), entryIndex)
	}
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable) // No call has listed it.
}

// restoreServers disconnects the node, and keeps only the first blockCount blocks.
func (s *simulation) restoreServers(blockCount int) {
	s.published = s.published[:blockCount]
	for relayIndex, relay := range s.relays {
		relay.closeConnection()
		s.HandleDisconnect(s.clock, relayIndex)
	}
}

func TestNodeFollowsReusedHeightsThatReachItsOldHeadAtOnce(t *testing.T) {
	s := newExpiredSimulation(t)
	s.restoreServers(20)
	s.advanceClock(10 * time.Second)
	s.published = append(s.published, s.newBlock(21)) // The entry announces the higher block first.
	s.publishBlocks(2)
	s.requireProgress(21, 23, 0)
}

func TestNodeFollowsHeightsThatWereReusedWhileItWasOffline(t *testing.T) {
	s := newExpiredSimulation(t)
	s.restoreServers(20)
	s.restartAfterMissing(2)
	s.publishBlocks(2)
	var violation error
	if verdict := s.GetVerdict(21); verdict.Status != StatusAvailable {
		violation = fmt.Errorf("verdict = %+v, expected available", verdict)
	}
	knownissuetest.ExpectFailure(t, violation)
}
