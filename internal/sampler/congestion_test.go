package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestUnverifiedHeightIsRetriedOnlyOnceRelaysVerifyIt(t *testing.T) {
	s := newSimulation(t, 64)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	b := s.publishBlock(s.newBlock(1))
	s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{UnverifiedHeights: []uint64{1}})
	openedCount := len(s.opened)
	if s.advanceClock(20 * time.Second); len(s.opened) > openedCount+1 {
		t.Errorf("%d circuits, expected only a renewal", len(s.opened)-openedCount)
	}
	s.serveSample = serveHonestly
	s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{})
	s.advanceClock(2 * time.Second)
	s.requireStatus(b, StatusAvailable)
}

func TestFalseUnverifiedHintOnlyDelaysRetries(t *testing.T) {
	s := newSimulation(t, 64)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	b := s.publishBlock(s.newBlock(1))
	s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{UnverifiedHeights: []uint64{1}})
	s.serveSample = serveHonestly
	s.advanceClock(time.Minute)
	s.requireStatus(b, StatusAvailable)
}

func TestEntryThatSendsNoBeaconsIsReplacedWithOneDial(t *testing.T) {
	s := newSimulation(t, 20)
	entryIndex := s.primary.relayIndex
	s.ignoresAudits = func(relayIndex int) bool { return relayIndex == entryIndex }
	s.opened = nil
	if s.advanceClock(lightproto.MaxBeaconAge); s.primary.relayIndex == entryIndex || s.dialCount != 2 || len(s.opened) > 0 {
		t.Errorf("entry %d after %d dials and %d circuits, expected another entry than %d, 2 and 0", s.primary.relayIndex, s.dialCount, len(s.opened), entryIndex)
	}
}

func TestFastDialsReachAnHonestEntryInTimeForARejection(t *testing.T) {
	s := newSimulation(t, 64)
	s.advanceClock(lightproto.MaxBeaconAge)
	deadline := s.trustedUntil.Add(rejectionTimeout - lightproto.MaxBeaconAge)
	s.ignoresAudits = func(relayIndex int) bool { return slices.Contains(s.entryOrder[:maxFastDialCount], relayIndex) }
	if s.advanceClock(deadline.Sub(s.clock) - 100*time.Millisecond); !s.trustedUntil.After(deadline) {
		t.Errorf("no audit passed after %d dials", s.dialCount)
	}
}

func TestNodeBehindAStaleHeadCatchesUp(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(1))
	newest := s.publishBlock(s.newBlock(5000))
	s.requireStatus(newest, StatusUnknown)
	s.claims = lightproto.Beacon{Head: 5000, VerifiedMask: 1}
	s.advanceClock(20 * time.Second)
	s.requireStatus(newest, StatusAvailable)
}

func TestEntryThatDropsOneSampleOfEveryBlockIsReplaced(t *testing.T) {
	s := newSimulation(t, 6)
	entryIndex := s.primary.relayIndex
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Entry == entryIndex && c.ShardIndex == 3 })
	for height := uint64(1); height <= 16; height++ {
		s.publishBlock(s.newBlock(height))
		s.claims = lightproto.Beacon{Head: height, VerifiedMask: 1<<height - 1}
		if s.advanceClock(4 * time.Second); height <= 8 && s.primary.relayIndex != entryIndex {
			t.Fatalf("node left its entry at height %d, while the network may only have been slow", height)
		}
	}
	s.requireAvailableThrough(16)
}

func TestOverloadedRelaysGetOneRoundOfFastDials(t *testing.T) {
	s := newSimulation(t, 64)
	entryIndex := s.primary.relayIndex
	s.ignoresDials, s.ignoresAudits = true, func(int) bool { return true }
	if s.advanceClock(congestionDuration); s.dialCount > 1+maxFastDialCount+int(congestionDuration/congestedDialInterval) || s.primary.relayIndex != entryIndex {
		t.Errorf("%d dials and entry %d, expected few dials and entry %d", s.dialCount, s.primary.relayIndex, entryIndex)
	}
}

func TestGraduallyGrowingLagKeepsTheConnection(t *testing.T) {
	s := newSimulation(t, 6)
	for _, lag := range []time.Duration{5 * time.Second, 2 * maxLag} {
		s.SetLag(lag)
	}
	if s.settleEvents(); s.dialCount != 1 {
		t.Errorf("%d dials, expected 1", s.dialCount)
	}
}

func TestIncompleteBlocksCostFewCircuitsAndCompleteAfterwards(t *testing.T) {
	const blockCount = 30
	s := newSimulation(t, 64)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.ShardIndex%2 == 0 })
	openedCount := len(s.opened)
	for height := uint64(1); height <= blockCount; height++ {
		s.claims = lightproto.Beacon{Head: height, VerifiedMask: 1<<height - 1}
		s.starvationCount = 8 // No other entry would do better.
		s.publishBlock(s.newBlock(height))
		s.advanceClock(4 * time.Second)
	}
	if retryCount := len(s.opened) - openedCount - blockCount; retryCount > retryBurst+4*backlogBlockCount*retryRate+blockCount {
		t.Errorf("%d retries, expected at most the full quota until the backlog, and then one per block", retryCount)
	}
	s.serveSample = serveHonestly
	s.publishBlock(s.newBlock(blockCount + 1))
	s.advanceClock(time.Minute)
	s.requireAvailableThrough(blockCount + 1)
}

func TestLateBeaconsAtEveryEntryDoNotCauseEndlessMoves(t *testing.T) {
	s := newSimulation(t, 64)
	s.publishBlock(s.newBlock(1))
	for relayIndex := range 64 {
		s.beaconDelay[relayIndex] = 2600 * time.Millisecond
	}
	s.opened = nil
	entries := map[int]bool{}
	for range 600 {
		s.advanceClock(100 * time.Millisecond)
		entries[s.primary.relayIndex] = true
	}
	if len(entries) > 4 {
		t.Errorf("%d entries, %d dials and %d new circuits in a minute, expected at most 4 entries", len(entries), s.dialCount, len(s.opened))
	}
}

func TestLagDuringASearchDoesNotDiscardItsResult(t *testing.T) {
	s := newSimulation(t, 64)
	s.ignoresAudits = func(int) bool { return true }
	for s.dialCount == 1 {
		s.advanceClock(100 * time.Millisecond)
	}
	s.SetLag(time.Second)
	s.ignoresAudits = nil
	s.sendBeacons(s.entryOrder[1])
	if s.settleEvents(); s.primary.relayIndex != s.entryOrder[1] {
		t.Errorf("entry %d, expected %d, which passed its audit", s.primary.relayIndex, s.entryOrder[1])
	}
}

func TestPromptGreetingsWithStaleBeaconsGetOneRoundOfFastDials(t *testing.T) {
	s := newSimulation(t, 64)
	for relayIndex := range 64 {
		s.beaconDelay[relayIndex] = 2 * lightproto.MaxBeaconAge
	}
	if s.advanceClock(congestionDuration); s.dialCount > 3+maxFastDialCount+int(congestionDuration/congestedDialInterval) {
		t.Errorf("%d dials, expected the fast ones and then one per %v", s.dialCount, congestedDialInterval)
	}
	clear(s.beaconDelay)
	if s.advanceClock(2 * congestedDialInterval); s.isCongested() {
		t.Error("node assumes congestion although beacons are fresh")
	}
}

// With MaxFraudClaimCount recent fraud proofs, honest entries have no usable quorum and answer audits with no beacons.
func TestFloodOfFraudProofsDoesNotSimulateCongestion(t *testing.T) {
	s := newFraudSimulation(t, 1)
	s.ignoresAudits = func(entryIndex int) bool {
		s.deliverMessage(entryIndex, &lightproto.Beacons{})
		return true
	}
	if s.advanceClock(15 * time.Second); s.isCongested() {
		t.Error("node assumes congestion, although every entry answered at once")
	}
	s.requireTimelyRejection(func() {})
}

func TestClockAFewSecondsAheadDoesNotCauseEndlessDials(t *testing.T) {
	for _, skew := range []time.Duration{3 * time.Second, 4 * time.Second} {
		s := newSimulation(t, 64)
		s.skew = skew
		s.restartNode()
		s.maxBeaconAge = lightproto.MaxBeaconAge
		s.advanceClock(time.Minute)
		dialCount := s.dialCount
		if s.advanceClock(30 * time.Second); s.dialCount != dialCount {
			t.Errorf("skew %v: dials rose from %d to %d", skew, dialCount, s.dialCount)
		}
	}
}
