package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// dropReplies makes the network drop the replies for which shouldDrop is true.
func (s *simulation) dropReplies(shouldDrop func(testCircuit, *testBlock) bool) {
	s.serveSample = func(c testCircuit, b *testBlock) []byte {
		if shouldDrop(c, b) {
			return nil
		}
		return serveHonestly(c, b)
	}
}

func (s *simulation) listOpened(shardIndex int, height uint64) []testCircuit {
	return slices.DeleteFunc(slices.Clone(s.opened), func(c testCircuit) bool { return c.ShardIndex != shardIndex || !c.Heights.Contains(height) })
}

func TestRetriesReconnectsAndRestartsRequestTheSameCell(t *testing.T) {
	s := newSimulation(t, 12)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.ShardIndex == 7 })
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(5 * time.Second)
	if tried := s.listOpened(7, 1); tried[1].Exit != tried[0].Exit || tried[1].Middle == tried[0].Middle || tried[2].Exit == tried[0].Exit {
		t.Errorf("paths %+v, %+v, %+v: expected a new middle, and only then a new exit", tried[0].Path, tried[1].Path, tried[2].Path)
	}
	s.HandleDisconnect(s.clock, s.primary.relayIndex)
	s.advanceClock(time.Second)
	s.restartNode()
	tried := s.listOpened(7, 1)
	if len(tried) < 5 || slices.ContainsFunc(tried, func(c testCircuit) bool { return c.getCellIndex(b) != s.Secret.DeriveCellIndex(b.Header, 7) }) {
		t.Errorf("%d requests, expected at least 5 and all for one cell", len(tried))
	}
}

func TestSuccessfulRetryReplacesTheFailedSubscription(t *testing.T) {
	s := newSimulation(t, 64)
	failed := s.listOpened(20, 1)[0]
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Path == failed.Path })
	b := s.publishBlock(s.newBlock(1))
	s.requireStatus(b, StatusUnknown)
	s.advanceClock(2 * time.Second)
	s.requireStatus(b, StatusAvailable)
	s.requireStatus(s.publishBlock(s.newBlock(2)), StatusAvailable)
}

func TestWithheldBlockCostsFewCircuitsAndDelaysNoOther(t *testing.T) {
	s := newSimulation(t, 64)
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height == 1 })
	initialCount := len(s.opened)
	s.publishBlock(s.newBlock(1))
	s.advanceClock(time.Minute)
	if count := len(s.opened) - initialCount; count > 16 || s.dialCount != 1 {
		t.Errorf("%d circuits and %d dials, expected at most 16 and 1", count, s.dialCount)
	}
	s.requireStatus(s.publishBlock(s.newBlock(2)), StatusAvailable)
}

func TestHintsAreBelievedForAThirdOfTheRoster(t *testing.T) {
	s := newSimulation(t, 64)
	hints := removeElement(s.Random.Perm(64), s.primary.relayIndex)
	s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{RelayIndices: hints})
	s.settleEvents()
	s.dropReplies(func(c testCircuit, _ *testBlock) bool {
		return slices.Contains(hints[:22], c.Middle) || slices.Contains(hints[:22], c.Exit)
	})
	s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
}

func TestEntryThatDropsOneHeightIsReplaced(t *testing.T) {
	s := newSimulation(t, 6)
	entryIndex := s.primary.relayIndex
	s.dropReplies(func(c testCircuit, b *testBlock) bool { return c.Entry == entryIndex && b.Header.Height == 1 })
	b := s.publishBlock(s.newBlock(1))
	s.publishBlock(s.newBlock(2))
	s.claims = lightproto.Beacon{Head: 2, VerifiedMask: 0b11}
	s.advanceClock(starvationTimeout + 9*time.Second)
	s.requireStatus(b, StatusAvailable)
}

func TestEntryWithStaleBeaconsIsReplacedDespiteVerdicts(t *testing.T) {
	s := newSimulation(t, 12)
	entryIndex := s.primary.relayIndex
	s.beaconDelay[entryIndex] = 3 * time.Second
	for height := uint64(1); height <= 5; height++ {
		s.publishBlock(s.newBlock(height))
		s.advanceClock(time.Second)
	}
	if s.primary.relayIndex == entryIndex {
		t.Errorf("node still uses entry %d", entryIndex)
	}
}

func TestHiddenFraudClaimMakesTheNodeAskOtherEntries(t *testing.T) {
	s := newSimulation(t, 20)
	misencoded, fraud := s.newFraud(1)
	s.claims.Frauds = []lightproto.FraudClaim{lightproto.NewFraudClaim(1, misencoded.hash)}
	if s.advanceClock(5500 * time.Millisecond); s.dialCount < 7 {
		t.Fatalf("%d dials, expected at least 1 + 2 + 4", s.dialCount)
	}
	s.deliverMessage(s.primary.relayIndex, fraud)
	s.advanceClock(9 * time.Second)
	if s.requireStatus(misencoded, StatusRejected); len(s.entries) != 1 {
		t.Errorf("%d connections after the proof arrived, expected 1", len(s.entries))
	}
}

func TestWrongClockSettlesOnOneEntry(t *testing.T) {
	for _, skew := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		s := newSimulation(t, 12)
		s.skew = skew
		s.advanceClock(20 * time.Second)
		dialCount := s.dialCount
		s.advanceClock(20 * time.Second)
		if s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable); s.dialCount != dialCount {
			t.Errorf("skew %v: dials rose from %d to %d", skew, dialCount, s.dialCount)
		}
	}
}

func TestOutageBacksOff(t *testing.T) {
	s := newSimulation(t, 12)
	s.isOffline = true
	s.HandleDisconnect(s.clock, s.primary.relayIndex)
	if s.advanceClock(time.Minute); s.dialCount > maxFastDialCount+20 || s.GetVerdict(1).Reason != reasonDisconnected {
		t.Errorf("%d dials in a minute, verdict %+v", s.dialCount, s.GetVerdict(1))
	}
	s.isOffline = false
	if s.advanceClock(maxDialInterval * 3 / 2); !s.GetProgress().Subscribed {
		t.Error("node is not subscribed one dial interval after the outage")
	}
}

func TestNewNodeLeavesAHugeCertifiedHeight(t *testing.T) {
	for _, hugeHeight := range []uint64{1_000_000, header.MaxHeight} {
		s := newSimulation(t, 6)
		s.deliverMessage(s.primary.relayIndex, &s.newBlock(hugeHeight).Announcement)
		b := s.publishBlock(s.newBlock(5))
		s.claims = lightproto.Beacon{Head: 5, VerifiedMask: 1}
		s.requireStatus(b, StatusUnknown)
		s.advanceClock(starvationTimeout + 9*time.Second)
		s.requireStatus(b, StatusAvailable)
		s.deliverMessage(s.primary.relayIndex, &s.newBlock(hugeHeight).Announcement)
		s.requireStatus(s.publishBlock(s.newBlock(6)), StatusAvailable)
	}
}

func TestEntryCannotRewindAnAvailableHead(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(100))
	s.published = []*testBlock{s.newBlock(5)}
	s.HandleDisconnect(s.clock, s.primary.relayIndex)
	if s.advanceClock(time.Second); s.primary == nil || s.head != 100 {
		t.Errorf("progress = %+v, expected a connection and head 100", s.GetProgress())
	}
}

func TestBeaconWithTheMaximumOfFraudClaimsFailsTheAudit(t *testing.T) {
	for claimCount, shouldFail := range map[int]bool{lightproto.MaxFraudClaimCount - 1: false, lightproto.MaxFraudClaimCount: true} {
		s := newSimulation(t, 6)
		misencoded, fraud := s.newFraud(1)
		s.deliverMessage(s.primary.relayIndex, fraud)
		s.claims.Frauds = slices.Repeat([]lightproto.FraudClaim{lightproto.NewFraudClaim(1, misencoded.hash)}, claimCount)
		if s.advanceClock(5500 * time.Millisecond); s.primary.hasFailedAudit != shouldFail {
			t.Errorf("%d known claims: hasFailedAudit = %t, expected %t", claimCount, !shouldFail, shouldFail)
		}
	}
}

func TestHintsLeaveEnoughDistinctExits(t *testing.T) {
	for relayCount := 6; relayCount <= 10; relayCount++ {
		s := newSimulation(t, relayCount)
		s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{RelayIndices: removeElement(s.Random.Perm(relayCount), s.primary.relayIndex)})
		s.settleEvents()
		s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
	}
}

func TestHintsCloseCircuitsThroughOneThirdPerPeriod(t *testing.T) {
	s := newSimulation(t, 12)
	others := removeElement(s.Random.Perm(12), s.primary.relayIndex)
	countReplacements := func(hints []int) int {
		openedCount := len(s.opened)
		s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{RelayIndices: hints})
		s.settleEvents()
		return len(s.opened) - openedCount
	}
	if first, second := countReplacements(others[:4]), countReplacements(others[4:8]); first == 0 || second != 0 {
		t.Errorf("hints replaced %d and %d circuits, expected some and none", first, second)
	}
}

func TestSamplesFromTooFewExitsCauseNoFurtherRetries(t *testing.T) {
	s := newSimulation(t, 9)
	colluding := s.entryOrder[5:]
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return !slices.Contains(colluding, c.Exit) })
	initialCount := len(s.opened)
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(10 * time.Second)
	if s.requireStatus(b, StatusUnknown); len(s.opened)-initialCount > 1+3*probeCount {
		t.Errorf("%d circuits, expected at most a renewal and three rounds of probes", len(s.opened)-initialCount)
	}
}

func TestBurstInAnyOrderCostsOneCircuitPerBlock(t *testing.T) {
	const blockCount = 30
	s := newSimulation(t, 6)
	initialCount := len(s.opened)
	for _, index := range s.Random.Perm(blockCount) {
		s.requireStatus(s.publishBlock(s.newBlock(uint64(index+1))), StatusAvailable)
	}
	if count := len(s.opened) - initialCount; count > 2*blockCount {
		t.Errorf("%d circuits for %d blocks", count, blockCount)
	}
}

func TestHintsOverTheQuotaApplyOnceSamplesAreMissing(t *testing.T) {
	s := newSimulation(t, 64)
	others := removeElement(s.Random.Perm(64), s.primary.relayIndex)
	for _, hints := range [][]int{others[22:44], others[:22]} {
		s.deliverMessage(s.primary.relayIndex, &lightproto.Hints{RelayIndices: hints})
		s.settleEvents()
	}
	s.dropReplies(func(c testCircuit, _ *testBlock) bool {
		return slices.Contains(others[:22], c.Middle) || slices.Contains(others[:22], c.Exit)
	})
	s.retryQuota.SetBurst(0)
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(sampleTimeout)
	s.requireStatus(b, StatusAvailable)
}
