package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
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
	witnesses    []int
	beacons      map[int]*heldBeacon // From the last message, by relay index.
	claimedHead  uint64              // The highest Head of those beacons.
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
	c.auditedAt, c.awaitsAnswer, c.lacksFreshAnswer, c.witnesses = s.now, true, true, s.chooseWitnesses()
	s.sendMessage(c, &lightproto.Audit{Time: s.estimateNetworkTime(), Witnesses: c.witnesses})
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
	c.awaitsAnswer = c.awaitsAnswer && !isSigned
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

// listVouchingBeacons returns the connection's beacons and the age of the oldest. It returns nil
// unless they include an honest relay's, and all are fresh and claim only known fraud proofs.
func (s *Sampler) listVouchingBeacons(c *connection) (beacons []*lightproto.Beacon, maxAge time.Duration) {
	networkTime := s.estimateNetworkTime()
	beacons = make([]*lightproto.Beacon, 0, len(c.beacons))
	for _, beacon := range c.beacons {
		if age := networkTime.Sub(beacon.Time); age < s.maxBeaconAge && age >= -maxClockLead && s.checkFraudClaims(beacon.Frauds) {
			beacons, maxAge = append(beacons, &beacon.Beacon), max(maxAge, age)
		}
	}
	hasWitnesses := c.witnesses != nil && !slices.ContainsFunc(c.witnesses, func(relayIndex int) bool { return c.beacons[relayIndex] == nil })
	if len(beacons) < len(c.beacons) || (!hasWitnesses && len(beacons) < lightproto.GetBeaconQuorum(len(s.Network.Relays))) {
		return nil, 0
	}
	return beacons, maxAge
}

func (s *Sampler) revokeTrust(c *connection) {
	if c.hasFailedAudit, c.freshCount = true, 0; c == s.primary && c.trustedUntil.After(s.now) {
		c.trustedUntil, s.trustedUntil = s.now, s.now
	}
}

func (s *Sampler) extendTrust(c *connection, beaconAge time.Duration) {
	isFirst := c.vouchedAt.IsZero()
	c.hasFailedAudit, c.trustedUntil, c.vouchedAt, c.beaconAge = false, s.now.Add(s.maxBeaconAge-beaconAge), s.now, beaconAge
	if isFirst {
		s.observeDial(c)
	}
	if s.now.Sub(s.trustedUntil) > lightproto.FraudClaimLifetime-2*lightproto.MaxBeaconAge {
		s.unauditedHeight = s.head + 1
	}
	if c.trustedUntil.After(s.trustedUntil) {
		s.trustedUntil, s.search.fastDialCount = c.trustedUntil, 0
	}
	if c.freshCount++; beaconAge >= greetingTimeout {
		c.freshCount = 0
	} else if c.freshCount >= promptBeaconCount {
		s.observePromptAnswer()
	}
	switch {
	case c == s.primary || !c.adoptAt.IsZero():
	case !s.isPrimaryLost() && !s.isPrimarySilent() && (s.isCongested() || s.isPrimaryAsPrompt(c)):
		s.primary.trustedUntil = s.trustedUntil
	default:
		c.adoptAt = s.now.Add(min(s.now.Sub(c.dialedAt), s.maxBeaconAge-beaconAge))
	}
}

// isPrimaryAsPrompt reports whether the primary still sends beacons, and they are about as old as those of c.
func (s *Sampler) isPrimaryAsPrompt(c *connection) bool {
	return !s.primary.hasFailedAudit && s.now.Sub(s.primary.vouchedAt) < silenceTimeout && s.primary.beaconAge < c.beaconAge+time.Second
}

func (s *Sampler) handleHeadClaims(c *connection, beacons []*lightproto.Beacon) {
	s.attestedHead = header.MaxHeight
	for _, beacon := range beacons {
		c.claimedHead, s.attestedHead = max(c.claimedHead, beacon.Head), min(s.attestedHead, beacon.Head)
	}
}
