package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/lightproto"
)

const rejectionTimeout = 10 * time.Second

// fraudSimulation has 64 relays with token chains, of which colluders hide a fraud proof.
type fraudSimulation struct {
	*simulation
	colluders  []int
	misencoded *testBlock
	fraud      *lightproto.Fraud
	// provenAt is when the honest relays learn the fraud proof.
	startedAt, provenAt time.Time
	tokens              []lightproto.Token
	answerAsColluder    func(entryIndex int)
}

// newFraudSimulation makes the node's first colluderCount entries collude.
func newFraudSimulation(t *testing.T, colluderCount int) *fraudSimulation {
	s := &fraudSimulation{simulation: newSimulation(t, 64), tokens: make([]lightproto.Token, 2048)}
	s.colluders, s.startedAt, s.provenAt = slices.Clone(s.entryOrder[:colluderCount]), s.clock, s.clock.Add(time.Hour)
	s.misencoded, s.fraud = s.newFraud(1)
	for index := len(s.tokens) - 1; index > 0; index-- {
		s.tokens[index-1] = s.tokens[index].ComputePrevious()
	}
	s.answerAsColluder = func(entryIndex int) {
		if !s.clock.After(s.provenAt) {
			s.deliverMessage(entryIndex, s.signBeacons(nil))
		}
	}
	s.ignoresAudits = func(entryIndex int) bool {
		if slices.Contains(s.colluders, entryIndex) {
			s.answerAsColluder(entryIndex)
		} else {
			s.deliverFraudProof()
			s.deliverMessage(entryIndex, s.signBeacons(nil))
		}
		return true
	}
	return s
}

// signBeacons returns the current beacons of the first quorum of relays. Those of colluders carry falseClaims.
func (s *fraudSimulation) signBeacons(falseClaims []lightproto.FraudClaim) *lightproto.Beacons {
	answer, stepCount := &lightproto.Beacons{}, s.clock.Sub(s.startedAt)/lightproto.BeaconInterval
	for relayIndex := range lightproto.GetBeaconQuorum(len(s.Network.Relays)) {
		beacon := lightproto.Beacon{RelayIndex: relayIndex, Time: s.startedAt.Add(stepCount * lightproto.BeaconInterval), Token: s.tokens[stepCount]}
		if slices.Contains(s.colluders, relayIndex) {
			beacon.Frauds = falseClaims
		}
		beacon.Sign(s.Network, s.getRelayKey(relayIndex).Identity)
		answer.Beacons = append(answer.Beacons, beacon)
	}
	return answer
}

func (s *fraudSimulation) deliverFraudProof() {
	for entryIndex := range s.entries {
		if s.clock.After(s.provenAt) && !slices.Contains(s.colluders, entryIndex) {
			s.deliverMessage(entryIndex, s.fraud)
		}
	}
}

// requireTimelyRejection proves the fraud now, and calls afterStep every 100 ms until the node rejects the block.
func (s *fraudSimulation) requireTimelyRejection(afterStep func()) {
	s.t.Helper()
	for s.provenAt = s.clock; s.GetHeaderVerdict(s.misencoded.hash).Status != StatusRejected && s.clock.Sub(s.provenAt) < time.Minute; s.deliverFraudProof() {
		s.advanceClock(100 * time.Millisecond)
		afterStep()
	}
	if elapsed := s.clock.Sub(s.provenAt); elapsed > rejectionTimeout {
		s.t.Errorf("no rejection for %v, expected one within %v", elapsed, rejectionTimeout)
	}
}

// advanceUntilAuditPasses gives up after a minute.
func (s *fraudSimulation) advanceUntilAuditPasses() {
	for previous, deadline := s.trustedUntil, s.clock.Add(time.Minute); !s.trustedUntil.After(previous) && s.clock.Before(deadline); {
		s.advanceClock(100 * time.Millisecond)
	}
}

func TestFalseClaimsFromOneEntryDoNotFailTheAuditsOfOthers(t *testing.T) {
	s := newFraudSimulation(t, 1)
	s.colluders = append(s.colluders, s.entryOrder[44:]...)
	s.answerAsColluder = func(entryIndex int) {
		if !s.clock.After(s.provenAt) {
			s.deliverMessage(entryIndex, s.signBeacons([]lightproto.FraudClaim{{Height: 2}}))
		}
	}
	s.advanceClock(8 * time.Second)
	if s.isCongested() || slices.Contains(s.colluders, s.primary.relayIndex) {
		t.Errorf("entry %d after %d dials (congested: %t), expected an honest entry", s.primary.relayIndex, s.dialCount, s.isCongested())
	}
}

func TestPastOverloadDoesNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, 2)
	answerAudit := s.ignoresAudits
	s.ignoresDials, s.ignoresAudits = true, func(int) bool { return true }
	if s.advanceClock(30 * time.Second); !s.isCongested() {
		t.Fatal("node did not detect the overload")
	}
	s.ignoresDials = false
	s.ignoresAudits, s.answerAsColluder = answerAudit, func(int) {}
	s.advanceUntilAuditPasses()
	s.requireTimelyRejection(func() {})
}

func TestStaleLateAnswerDoesNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, 1)
	s.advanceUntilAuditPasses()
	var withheld *lightproto.Beacons
	s.answerAsColluder = func(int) {
		if !s.clock.After(s.provenAt) {
			withheld = s.signBeacons(nil)
		}
	}
	s.advanceUntilAuditPasses() // On another entry.
	s.requireTimelyRejection(func() {
		if withheld != nil && s.clock.Sub(s.provenAt) >= maxBeaconAge-500*time.Millisecond {
			s.deliverMessage(s.colluders[0], withheld)
			withheld = nil
		}
	})
}

func TestDisconnectingColludersDoNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, 3)
	s.advanceUntilAuditPasses()
	s.requireTimelyRejection(func() {
		if c := s.primary; c != nil && c.audit != nil && c.audit.deadline.Sub(s.clock) <= 100*time.Millisecond {
			s.HandleDisconnect(s.clock, c.relayIndex)
		}
	})
}
