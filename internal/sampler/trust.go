package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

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

// hasTrustExpired ignores the node's lag once a search has begun, which may itself cause lag.
func (s *Sampler) hasTrustExpired() bool {
	return s.hasTimedOut(s.primary.trustedUntil) || (s.search.dialCount > 0 && s.isDue(s.primary.trustedUntil))
}
