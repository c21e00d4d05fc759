package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/sampler/fraud"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const rejectionDeadline = 10 * time.Second

// checkStatus is requireStatus for a test that is expected to fail.
func (s *simulation) checkStatus(b *testBlock, expected Status) error {
	if verdict := s.GetHeaderVerdict(b.hash); verdict.Status != expected {
		return fmt.Errorf("verdict at height %d is %+v, expected %v", b.Header.Height, verdict, expected)
	}
	return nil
}

func TestNodeThatStartedDuringALongUncertifiedRunRejects(t *testing.T) {
	const distantHeight = 1000
	s := newSimulation(t, 6)
	s.publishBlocks(1) // The node has only just learned this head, so it cannot know its age.
	misencoded, fraud := s.newFraud(distantHeight)
	s.publishFraud(fraud)
	s.requireStatus(misencoded, StatusRejected)

	hidden := s.newUncertifiedBlock(distantHeight + 1)
	s.deliverMessage(s.getEntryIndex(), s.newRejection(hidden))
	s.requireStatus(hidden, StatusRejected)
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}

func TestOneRelayFillsOnlyItsOwnQuotaOfDistantRejections(t *testing.T) {
	const distantHeight = 1000
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	for offset := range uint64(fraud.ExcessRejectionBurst + 8) {
		_, fraud := s.newFraud(distantHeight + offset)
		s.deliverFraud(s.getEntryIndex(), fraud)
	}
	if actual, expected := len(s.blocks.List()), 1+fraud.ExcessRejectionBurst; actual != expected {
		t.Errorf("the node holds %d blocks, expected %d", actual, expected)
	}
	misencoded, fraud := s.newFraud(2 * distantHeight)
	s.deliverFraud(s.connections.List()[1].RelayIndex, fraud)
	s.requireStatus(misencoded, StatusRejected)
}

// runBehindNAT publishes blocks for duration. A standby's connection carries nothing more once it has been idle for idleTimeout.
func (s *simulation) runBehindNAT(idleTimeout, duration time.Duration) {
	for deadline := s.clock.Add(duration); s.clock.Before(deadline); s.publishBlocks(1) {
		for relayIndex, relay := range s.relays {
			c := s.connections.Find(relayIndex)
			relay.isSilent = c != nil && c.IsOpen() && c != s.connections.Entry() && s.clock.Sub(c.StatusAt) >= idleTimeout
		}
	}
}

func (s *simulation) concealFraud() *testBlock {
	hideFraud(s.relays[s.getEntryIndex()])
	misencoded, fraud := s.newFraud(s.getNextHeight())
	s.publishFraud(fraud)
	s.advanceClock(rejectionDeadline)
	return misencoded
}

func TestNodeAdaptsItsKeepalivesToAShortNATTimeout(t *testing.T) {
	const idleTimeout = 30 * time.Second
	for _, relayCount := range []int{6, 36} {
		s := newSimulation(t, relayCount)
		s.runBehindNAT(idleTimeout, 3*time.Minute)
		getWork := s.measureWork()
		s.runBehindNAT(idleTimeout, 90*time.Second)
		if dialCount, _ := getWork(); dialCount > 0 || s.connections.CountOpen() != s.connections.TargetCount {
			t.Errorf("%d relays: %d dials and %d connections, expected 0 and %d", relayCount, dialCount, s.connections.CountOpen(), s.connections.TargetCount)
		}
		s.requireStatus(s.concealFraud(), StatusRejected)
	}
}

func TestSomeStandbysOutlastAShortNATTimeoutWhileBlocksArrive(t *testing.T) {
	for _, relayCount := range []int{6, 36} {
		for _, duration := range []time.Duration{38 * time.Second, time.Minute, 90 * time.Second} {
			s := newSimulation(t, relayCount)
			s.connections.PollAll()
			s.runBehindNAT(30*time.Second, duration)
			s.requireStatus(s.concealFraud(), StatusRejected)
		}
	}
}

func TestKnownIssueConcealedFraudBeforeTheNodeHasDetectedItsNATTimeout(t *testing.T) {
	const idleTimeout = 30 * time.Second
	s := newSimulation(t, 6)
	s.advanceClock(2 * time.Minute) // The network is idle.
	s.connections.PollAll()
	s.advanceClock(idleTimeout)
	s.runBehindNAT(idleTimeout, blockInterval)
	knownissuetest.ExpectFailure(t, s.checkStatus(s.concealFraud(), StatusRejected))
}

// The simulated relays let no refused node wait.
func TestKnownIssueRefusedNodeLearnsOfNoFraud(t *testing.T) {
	s := newSimulation(t, 24)
	s.fillRelays()
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	for dialCount := s.dialCount; s.dialCount == dialCount; { // The next attempt follows over 10 s after this one.
		s.advanceClock(s.getNextEventTime().Sub(s.clock))
	}
	misencoded, fraud := s.newFraud(1)
	s.publishFraud(fraud)
	s.advanceClock(rejectionDeadline)
	knownissuetest.ExpectFailure(t, s.checkStatus(misencoded, StatusRejected))
}

func TestKnownIssueConcealedFraudOnASlowNetworkIsRejectedLate(t *testing.T) {
	const roundTrip = 4 * time.Second
	p := newSimulation(t, 36).startProof(1)
	for index, c := range p.connections.List() {
		if isColluding := c == p.connections.Entry() || index < 4; isColluding {
			p.addSource(c, 0, 0, true)
		} else {
			p.addSource(c, time.Second, roundTrip, false)
		}
	}
	p.advanceClock(rejectionDeadline)
	knownissuetest.ExpectFailure(t, p.checkStatus(p.block, StatusRejected))
}

func TestKnownIssueBothQuorumsMakeAMisencodedBlockAvailable(t *testing.T) {
	s := newSimulation(t, 6)
	misencoded, _ := s.newFraud(1)
	misencoded.Certificate = headertest.CertifyJoint(t, s.Network, s.keys, misencoded.hash)
	s.publishBlock(misencoded)
	s.advanceClock(rejectionDeadline)
	knownissuetest.ExpectFailure(t, s.checkStatus(misencoded, StatusRejected))
}

func TestKnownIssueBothQuorumsRejectAValidBlock(t *testing.T) {
	s := newSimulation(t, 6)
	valid := s.newBlock(1)
	s.deliverMessage(s.getEntryIndex(), s.newRejection(valid))
	s.publishBlock(valid)
	s.advanceClock(rejectionDeadline)
	knownissuetest.ExpectFailure(t, s.checkStatus(valid, StatusAvailable))
}

func TestRejectedHeadersOfOneHeightAreBoundedAndExcludeNoCertifiedOne(t *testing.T) {
	const tokenCount, expectedCount = verdict.MaxHeadersPerHeight, 3 * verdict.MaxHeadersPerHeight
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	for offset := range uint64(fraud.ExcessRejectionBurst - tokenCount) {
		s.deliverMessage(s.getEntryIndex(), s.newRejection(s.newUncertifiedBlock(1000+offset)))
	}
	initialCount := len(s.blocks.List())
	for range expectedCount + 1 {
		s.deliverMessage(s.getEntryIndex(), s.newRejection(s.newUncertifiedBlock(2)))
	}
	if count := len(s.blocks.List()) - initialCount; count != expectedCount {
		t.Errorf("the node holds %d blocks of height 2, expected %d", count, expectedCount)
	}
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}
