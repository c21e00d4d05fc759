package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// rejectionTimeout leaves 2.5 s of the promised 10 s for finding and transferring the fraud proof.
const rejectionTimeout = 7500 * time.Millisecond

// fraudSimulation has 64 relays, of which colluders hide a fraud proof.
type fraudSimulation struct {
	*simulation
	colluders  []int
	misencoded *testBlock
	fraud      *lightproto.Fraud
	// provenAt is when the honest relays learn the fraud proof.
	provenAt         time.Time
	answerAsColluder func(entryIndex int)
}

// newFraudSimulation makes the node's first colluderCount entries collude.
func newFraudSimulation(t *testing.T, colluderCount int) *fraudSimulation {
	s := &fraudSimulation{simulation: newSimulation(t, 64)}
	s.colluders, s.provenAt = slices.Clone(s.entryOrder[:colluderCount]), s.clock.Add(time.Hour)
	s.maxBeaconAge = lightproto.MaxBeaconAge
	s.misencoded, s.fraud = s.newFraud(1)
	s.answerAsColluder = func(entryIndex int) {
		if !s.clock.After(s.provenAt) {
			s.deliverMessage(entryIndex, s.signQuorum(nil))
		}
	}
	s.ignoresAudits = func(entryIndex int) bool {
		if slices.Contains(s.colluders, entryIndex) {
			s.answerAsColluder(entryIndex)
		} else {
			s.deliverFraudProof()
			s.deliverMessage(entryIndex, s.signQuorum(nil))
		}
		return true
	}
	return s
}

// signQuorum returns the current beacons of the first quorum of relays. Those of colluders carry falseClaims.
func (s *fraudSimulation) signQuorum(falseClaims []lightproto.FraudClaim) *lightproto.Beacons {
	beacons := s.listBeacons(nil, 0)
	for index := range beacons {
		if slices.Contains(s.colluders, index) {
			beacons[index].Frauds = falseClaims
		}
	}
	return s.signBeacons(beacons)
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
			s.deliverMessage(entryIndex, s.signQuorum([]lightproto.FraudClaim{{Height: 2}}))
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
			withheld = s.signQuorum(nil)
		}
	}
	s.advanceUntilAuditPasses() // On another entry.
	s.requireTimelyRejection(func() {
		if withheld != nil && s.clock.Sub(s.provenAt) >= lightproto.MaxBeaconAge-500*time.Millisecond {
			s.deliverMessage(s.colluders[0], withheld)
			withheld = nil
		}
	})
}

func TestDisconnectingColludersDoNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, 3)
	s.advanceUntilAuditPasses()
	s.requireTimelyRejection(func() {
		if c := s.primary; c != nil && c.trustedUntil.Sub(s.clock) <= 100*time.Millisecond {
			s.HandleDisconnect(s.clock, c.relayIndex)
		}
	})
}

func TestBeaconsOfColludersDoNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, 1)
	s.advanceUntilAuditPasses()
	witnesses := removeElement(s.chooseWitnesses(), s.colluders[0])
	others := slices.DeleteFunc(slices.Clone(s.entryOrder[32:]), func(relayIndex int) bool { return slices.Contains(witnesses, relayIndex) })
	s.colluders = slices.Concat(s.colluders, witnesses[1:], others)[:lightproto.GetFaultLimit(64)]
	s.answerAsColluder = func(entryIndex int) { s.deliverMessage(entryIndex, s.signBeacons(s.listBeacons(s.colluders, 0))) }
	s.requireTimelyRejection(func() {})
}

func TestRepeatedRenewalsFromElevenColludersDoNotDelayARejection(t *testing.T) {
	s := newFraudSimulation(t, maxFastDialCount)
	s.advanceUntilAuditPasses()
	s.answerAsColluder = func(entryIndex int) {
		s.deliverMessage(entryIndex, s.signBeacons(s.listBeacons(nil, s.clock.Sub(s.provenAt))))
	}
	s.requireTimelyRejection(func() {
		s.deliverMessage(s.colluders[0], newRenewals(s.listBeacons(nil, s.clock.Sub(s.provenAt))))
	})
}

func TestRenewalsDoNotAnswerAnAudit(t *testing.T) {
	s := newSimulation(t, 64)
	entryIndex := s.primary.relayIndex
	s.ignoresAudits = func(relayIndex int) bool {
		if relayIndex == entryIndex {
			s.deliverMessage(entryIndex, newRenewals(s.listBeacons(s.chooseWitnesses(), 0)))
		}
		return relayIndex == entryIndex
	}
	if s.advanceClock(auditInterval); s.dialCount != 1 {
		t.Errorf("%d dials while renewals suffice, expected 1", s.dialCount)
	}
	if s.advanceClock(2 * lightproto.MaxBeaconAge); s.primary.relayIndex == entryIndex {
		t.Errorf("node still uses entry %d", entryIndex)
	}
}

// The entry starts and ends searches at will, and each search begins with the same two colluders, which never greet.
func TestThreeColludersCannotSimulateCongestion(t *testing.T) {
	s := newFraudSimulation(t, 3)
	s.answerAsColluder, s.silentRelays = func(int) {}, s.colluders[1:]
	entryIndex := s.colluders[0]
	sendValidBeacons := func() { s.deliverMessage(entryIndex, s.signBeacons(s.listBeacons(nil, greetingTimeout))) }
	for range maxFastDialCount {
		for range greetingTimeout / (100 * time.Millisecond) {
			sendValidBeacons() // Resets fastDialCount.
			s.deliverMessage(entryIndex, s.signBeacons(s.listBeacons([]int{entryIndex}, 0)))
			s.settleEvents()
			s.clock = s.clock.Add(100 * time.Millisecond)
		}
		sendValidBeacons()
		s.settleEvents()
	}
	if s.isCongested() {
		t.Error("node assumes congestion, although only two relays were slow")
	}
	s.requireTimelyRejection(func() {})
}

func TestTwoColludersCannotDelayTheNetworkTime(t *testing.T) {
	const clockDelay = 30 * time.Second
	s := newFraudSimulation(t, 2)
	s.helloDelay = map[int]time.Duration{s.colluders[0]: clockDelay, s.colluders[1]: clockDelay}
	s.answerAsColluder = func(entryIndex int) {
		if entryIndex == s.colluders[1] && !s.clock.Add(-clockDelay).After(s.provenAt) {
			s.deliverMessage(entryIndex, s.signBeacons(s.listBeacons(nil, clockDelay)))
		}
	}
	s.restartNode()
	delete(s.entries, s.colluders[0])
	s.HandleDisconnect(s.clock, s.colluders[0])
	s.advanceClock(10 * time.Second)
	s.requireTimelyRejection(func() {})
}

func TestSmallLagDoesNotAccumulateOverFastDials(t *testing.T) {
	s := newFraudSimulation(t, 8)
	s.advanceUntilAuditPasses()
	s.requireTimelyRejection(func() { s.SetLag(50 * time.Millisecond) })
}

func TestRenewalsDoNotAuthenticateForgedStaleBeacons(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		s := newSimulation(t, 64)
		entryIndex, quorum := s.primary.relayIndex, s.Random.Perm(64)[:lightproto.GetBeaconQuorum(64)]
		forge := func(age time.Duration) *lightproto.Beacons {
			message := s.signBeacons(s.listBeacons(quorum, age))
			message.Beacons[slices.IndexFunc(quorum, func(relayIndex int) bool { return !slices.Contains(s.chosenWitnesses, relayIndex) })].Signature[0]++
			return message
		}
		s.deliverMessage(entryIndex, forge(2*lightproto.MaxBeaconAge))
		fresh := forge(0)
		if isRenewed {
			fresh = newRenewals(fresh.Beacons)
		}
		if s.deliverMessage(entryIndex, fresh); s.connections[entryIndex] != nil {
			t.Errorf("renewals %t: the connection is still open", isRenewed)
		}
	}
}

// Entries omit the certificate of a rejected block, although it raises their own height limit.
func TestRejectedHeightRaisesTheHeightLimitByABoundedCount(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlock(s.newBlock(1))
	for index, expected := range []Status{StatusRejected, StatusRejected, StatusUnknown} {
		misencoded, fraud := s.newFraud(1 + uint64(index+1)*header.HeightWindow)
		s.deliverMessage(s.primary.relayIndex, fraud)
		s.requireStatus(misencoded, expected)
	}
}

func TestRenewalsThatCrossAnAuditWithNewWitnessesCauseNoDial(t *testing.T) {
	s := newSimulation(t, 64)
	previous := s.primary.witnesses
	s.witnessesExpireAt = s.now
	s.startAudit(s.primary)
	if s.deliverMessage(s.primary.relayIndex, newRenewals(s.listBeacons(previous, 0))); s.isPrimarySuspect() {
		t.Error("renewals of the previous witnesses made the entry suspect")
	}
	if s.settleEvents(); s.dialCount != 1 || slices.Equal(s.primary.witnesses, previous) {
		t.Errorf("%d dials and witnesses %v, expected 1 dial and new witnesses", s.dialCount, s.primary.witnesses)
	}
}
