package sampler

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const spotCheckCount = 2

// heldBeacon is a relay's beacon as of its last renewal.
type heldBeacon struct {
	lightproto.Beacon
	// unverified is the beacon as it was signed, until its signature has been checked.
	unverified *lightproto.Beacon
}

// updateBeacons replaces the connection's beacons with those of message, one for each relay.
// Freshness and fraud claims always rest on a verified signature or token. The other
// claims of a renewed beacon affect only progress, so a random few of those are verified, and any that would raise the height limit.
func (s *Sampler) updateBeacons(c *connection, message *lightproto.Beacons) error {
	if count, quorum := len(message.Beacons)+len(message.Renewals), lightproto.GetBeaconQuorum(len(s.Network.Relays)); c.auditedAt.IsZero() || count > quorum {
		return fmt.Errorf("%d beacons without an audit, or more than the quorum of %d", count, quorum)
	}
	previous := c.beacons
	c.beacons = make(map[int]*heldBeacon, len(previous))
	for _, renewal := range message.Renewals {
		if known := previous[renewal.RelayIndex]; known != nil && known.Renew(renewal.Token) {
			c.beacons[renewal.RelayIndex] = known
		}
	}
	for checkIndex, index := range s.Random.Perm(len(message.Beacons)) {
		held := &heldBeacon{Beacon: message.Beacons[index]}
		known := cmp.Or(previous[held.RelayIndex], s.verifiedBeacons[held.RelayIndex])
		isChecked := checkIndex < spotCheckCount || held.Head > s.head+header.HeightWindow
		if isChecked || known == nil || known.unverified != nil || !slices.Equal(held.Frauds, known.Frauds) || !held.IsRenewalOf(known.Beacon) {
			held.unverified = &message.Beacons[index]
		}
		c.beacons[held.RelayIndex] = held
	}
	return nil
}

// verifyBeacons checks the outstanding signatures. It is called only for beacons that would vouch for c, so stale ones cost little.
func (s *Sampler) verifyBeacons(c *connection) error {
	var unverified []*lightproto.Beacon
	for _, held := range c.beacons {
		if held.unverified != nil {
			unverified, held.unverified = append(unverified, held.unverified), nil
		}
	}
	if err := lightproto.VerifyBeacons(s.Network, unverified...); err != nil {
		return err // The connection and its beacons are discarded.
	}
	s.verifiedBeacons = c.beacons
	return nil
}

// checkFraudClaims reports whether the node has every fraud proof of claims. It opens the height of each that it lacks.
func (s *Sampler) checkFraudClaims(claims []lightproto.FraudClaim) bool {
	isKnown := len(claims) < lightproto.MaxFraudClaimCount
	for _, claim := range claims {
		isRejected := slices.ContainsFunc(s.blocksByHeight[claim.Height], func(b *block) bool {
			return b.status == StatusRejected && lightproto.NewFraudClaim(b.height, b.hash) == claim
		})
		if isRejected || !s.canAdmit(claim.Height, 2*maxHeadersPerHeight) {
			continue
		}
		isKnown = false
		if s.openHeights[claim.Height] == nil {
			s.openHeights[claim.Height] = &openHeight{}
		}
	}
	return isKnown
}

// isClaimed reports whether one of beacons claims a verified block at height.
func isClaimed(beacons []*lightproto.Beacon, height uint64) bool {
	return slices.ContainsFunc(beacons, func(beacon *lightproto.Beacon) bool { return beacon.ClaimsVerified(height) })
}
