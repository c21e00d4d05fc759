package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// Each node takes up to maxBeaconAgeJitter off MaxBeaconAge, which spreads the dials when many entries hide a fraud proof.
	maxBeaconAgeJitter = time.Second
	// maxClockLead is how far a beacon's time may lie in the future.
	maxClockLead = 2 * time.Second

	// stallTimeout is how long after the last new head or fraud proof the node asks for the relays' heads, which only signed beacons have.
	stallTimeout = 5500 * time.Millisecond
	// auditInterval is the least time between two of those audits, unless beacons fail to vouch for the primary.
	auditInterval, auditRetryDelay = 8 * time.Second, time.Second
	// maxAuditInterval bounds how long an entry can pass blocks on more slowly than they are produced.
	maxAuditInterval = 5 * time.Minute
	// maxStaleRenewalCount bounds the renewals of stale answers to audits, whose heads may be much older than their tokens.
	maxStaleRenewalCount = 6
)

// auditState detects an entry that hides or delays headers, fraud proofs or samples. The entry
// must keep showing fresh beacons, of relays that include an honest one, which claim nothing
// that the node lacks. This tells a silent entry from a silent producer without a new connection.
type auditState struct {
	maxBeaconAge time.Duration
	stalledAt    time.Time
	// verifiedBeacons holds the last verified beacons from any entry, whose token chains authenticate later ones from another.
	verifiedBeacons map[int]*heldBeacon
	// trustedUntil is the latest connectionAudit.trustedUntil of any entry.
	trustedUntil time.Time
	// Up to unauditedHeight, beacons may have claimed fraud proofs while the node saw none.
	unauditedHeight uint64
	attestedHead    uint64 // The lowest Head of the beacons that last vouched for an entry.
	clockState
	chosenWitnesses   []int
	witnessesExpireAt time.Time
	starvationState
}

type connectionAudit struct {
	auditedAt    time.Time
	awaitsAnswer bool // No signed beacons have arrived since auditedAt.
	// requestedWitnesses become the witnesses with the answer.
	witnesses, requestedWitnesses []int
	beacons                       map[int]*heldBeacon // From the last message, by relay index.
	claimedHead                   uint64              // The highest Head of those beacons.
	// trustedUntil is when the beacons that last vouched for the entry are maxBeaconAge old.
	trustedUntil time.Time
	// Those beacons arrived at vouchedAt, and were then beaconAge old.
	vouchedAt time.Time
	beaconAge time.Duration
	// hasFailedAudit is set if the last message did not vouch for the entry.
	hasFailedAudit bool
	// lacksFreshAnswer is set from an audit until signed beacons vouch. staleRenewalCount renewals have vouched meanwhile.
	lacksFreshAnswer  bool
	staleRenewalCount int
	// hasEmptyAnswer is set if the entry answered its first audit promptly, but had no usable beacons.
	hasEmptyAnswer bool
	// freshCount is the number of consecutive messages whose beacons arrived promptly.
	freshCount int
}

func (s *Sampler) observeAvailable(b *block) {
	if b.height == s.head {
		s.scheduleRenewal(renewalDelay)
	}
	s.raiseHighestAvailable(b.height)
	if s.now.Sub(b.startedAt) > starvationTimeout {
		s.starvationCount = 0
	}
}

// auditPrimary runs after queryOpenHeights, so that the fraud proofs of missed heights arrive before the beacons that claim them.
// It schedules no tick: audits are not urgent, and this spreads those of many nodes.
func (s *Sampler) auditPrimary() {
	c, interval := s.primary, maxAuditInterval
	switch {
	case c.awaitsAnswer:
		return
	case c.hasFailedAudit && !s.isCongested(), // The entry may be selecting beacons for a wrong time.
		!c.hasFailedAudit && c.staleRenewalCount > 0:
		interval = auditRetryDelay + lagFactor*s.lag
	case !s.now.Before(s.stalledAt) || len(s.listStarvedHeights()) > 0 || s.hasNewBlockTimedOut() || s.needsClaims || c.staleRenewalCount > 0:
		interval = auditInterval
	}
	if s.now.Sub(c.auditedAt) >= interval {
		s.startAudit(c)
	}
}

func (s *Sampler) hasNewBlockTimedOut() bool {
	return slices.ContainsFunc(s.pending[s.findPending(s.highestAvailable+1):], func(b *block) bool { return b.hasTimedOut })
}

func (s *Sampler) startAudit(c *connection) {
	c.auditedAt, c.awaitsAnswer, c.lacksFreshAnswer, c.requestedWitnesses = s.now, true, true, s.chooseWitnesses()
	s.sendMessage(c, &lightproto.Audit{Time: s.estimateNetworkTime(), Witnesses: c.requestedWitnesses})
}

// chooseWitnesses returns nil if a quorum is no larger. They expire, so that entries cannot recognize the node by them for long.
func (s *Sampler) chooseWitnesses() []int {
	if lightproto.GetBeaconQuorum(len(s.Network.Relays)) > lightproto.WitnessCount && !s.now.Before(s.witnessesExpireAt) {
		s.chosenWitnesses, s.witnessesExpireAt = s.Random.Perm(len(s.Network.Relays))[:lightproto.WitnessCount], s.now.Add(maxAuditInterval)
	}
	return slices.Clone(s.chosenWitnesses)
}

// getHonestSampleSize returns how many random relays include an honest one.
func (s *Sampler) getHonestSampleSize() int {
	return min(lightproto.WitnessCount, lightproto.GetBeaconQuorum(len(s.Network.Relays)))
}

func (s *Sampler) handleBeacons(c *connection, message *lightproto.Beacons) error {
	if len(message.Beacons)+len(message.Renewals) == 0 {
		c.hasEmptyAnswer = c.hasEmptyAnswer || (c.awaitsAnswer && s.now.Sub(c.dialedAt) < greetingTimeout)
		return nil
	}
	if err := s.updateBeacons(c, message); err != nil {
		return err
	}
	isSigned := len(message.Renewals) == 0
	if isSigned {
		c.awaitsAnswer, c.witnesses = false, c.requestedWitnesses
	}
	beacons, age := s.listVouchingBeacons(c)
	if beacons == nil {
		s.revokeTrust(c)
		return nil
	}
	if err := s.verifyBeacons(c); err != nil {
		return err
	}
	if isSigned {
		c.lacksFreshAnswer, c.staleRenewalCount = false, 0
	} else if c.lacksFreshAnswer {
		c.staleRenewalCount++
	}
	// A beacon can overtake the announcement of its head, so the entry has until the next message.
	if c.claimedHead > s.head || c.staleRenewalCount > maxStaleRenewalCount || (c.awaitsAnswer && s.now.Sub(c.auditedAt) > lightproto.MaxBeaconAge) {
		s.revokeTrust(c)
	} else {
		s.extendTrust(c, age)
	}
	s.handleHeadClaims(c, beacons)
	if c == s.primary && isSigned {
		s.handleVerificationClaims(beacons, age)
		s.markClaimedHeights(beacons)
		s.checkStarvation(beacons)
	}
	return nil
}

func (s *Sampler) handleHeadClaims(c *connection, beacons []*lightproto.Beacon) {
	c.claimedHead, s.attestedHead = 0, header.MaxHeight
	for _, beacon := range beacons {
		c.claimedHead, s.attestedHead = max(c.claimedHead, beacon.Head), min(s.attestedHead, beacon.Head)
	}
}
