package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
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
	s.deliverMessage(s.entry.relayIndex, s.newRejection(hidden))
	s.requireStatus(hidden, StatusRejected)
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}

func TestOneRelayFillsOnlyItsOwnQuotaOfDistantRejections(t *testing.T) {
	const distantHeight = 1000
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	for offset := range uint64(distantRejectionBurst + 8) {
		_, fraud := s.newFraud(distantHeight + offset)
		s.deliverFraud(s.entry.relayIndex, fraud)
	}
	if actual, expected := len(s.blocks), 1+distantRejectionBurst; actual != expected {
		t.Errorf("the node holds %d blocks, expected %d", actual, expected)
	}
	misencoded, fraud := s.newFraud(2 * distantHeight)
	s.deliverFraud(s.connections[1].relayIndex, fraud)
	s.requireStatus(misencoded, StatusRejected)
}

// runBehindNAT publishes blocks for duration. A standby's connection carries nothing more once it has been idle for idleTimeout.
func (s *simulation) runBehindNAT(idleTimeout, duration time.Duration) {
	for deadline := s.clock.Add(duration); s.clock.Before(deadline); s.publishBlocks(1) {
		for relayIndex, relay := range s.relays {
			c := s.findConnection(relayIndex)
			relay.isSilent = c != nil && c.isOpen() && c != s.entry.connection && s.clock.Sub(c.statusAt) >= idleTimeout
		}
	}
}

func (s *simulation) concealFraud() *testBlock {
	hideFraud(s.relays[s.entry.relayIndex])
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
		if dialCount, _ := getWork(); dialCount > 0 || s.countOpenConnections() != s.targetCount {
			t.Errorf("%d relays: %d dials and %d connections, expected 0 and %d", relayCount, dialCount, s.countOpenConnections(), s.targetCount)
		}
		s.requireStatus(s.concealFraud(), StatusRejected)
	}
}

func TestKnownIssueConcealedFraudBeforeTheNodeHasDetectedItsNATTimeout(t *testing.T) {
	const idleTimeout = 30 * time.Second
	s := newSimulation(t, 6)
	s.pollAllConnections()
	s.runBehindNAT(idleTimeout, idleTimeout+2*blockInterval)
	knownissuetest.ExpectFailure(t, s.checkStatus(s.concealFraud(), StatusRejected))
}

// The simulated relays grant no WaitPermit.
func TestKnownIssueRefusedNodeLearnsOfNoFraud(t *testing.T) {
	s := newSimulation(t, 24)
	s.fillRelays()
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	for len(s.connections) > 0 || s.dialAt.Sub(s.clock) <= rejectionDeadline {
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
	for index, c := range p.connections {
		if isColluding := c == p.entry.connection || index < 4; isColluding {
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
	s.deliverMessage(s.entry.relayIndex, s.newRejection(valid))
	s.publishBlock(valid)
	s.advanceClock(rejectionDeadline)
	knownissuetest.ExpectFailure(t, s.checkStatus(valid, StatusAvailable))
}

func TestRejectedHeadersOfOneHeightAreBoundedAndExcludeNoCertifiedOne(t *testing.T) {
	const tokenCount, expectedCount = maxHeadersPerHeight, 3 * maxHeadersPerHeight
	s := newSimulation(t, 6)
	s.getDistantQuota(s.entry.connection).AllowN(s.clock, distantRejectionBurst-tokenCount)
	for range expectedCount + 1 {
		s.deliverMessage(s.entry.relayIndex, s.newRejection(s.newUncertifiedBlock(1)))
	}
	if len(s.blocks) != expectedCount {
		t.Errorf("the node holds %d blocks, expected %d", len(s.blocks), expectedCount)
	}
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}
