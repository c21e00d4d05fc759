package sampler

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
)

const (
	spotCheckCount = 2

	// An audit is sent up to auditAdvance early if it can share a packet with a renewal.
	auditInterval, auditAdvance = 4500 * time.Millisecond, 2 * time.Second
	// stallTimeout is how long after the last available block audits ask for the relays' heads too.
	stallTimeout = 5500 * time.Millisecond
	// signedAuditInterval is the least time between two of those, which carry and check signatures.
	signedAuditInterval = 8 * time.Second
	// maxSignedAuditInterval bounds how long an entry can pass blocks on more slowly than they are produced.
	maxSignedAuditInterval = 5 * time.Minute
	// maxLateAuditCount is the number of consecutive audits that faster entries may pass for a primary that is merely slow.
	maxLateAuditCount = 3
	// fraudPriorityDuration delays a change of entry after a fraud proof, while the relays serve that proof to other nodes.
	fraudPriorityDuration = 3 * time.Second
	// An audit times out after auditTimeout, or later while the beacons of the last one are younger than maxBeaconAge.
	// That leaves time for the fast dials within 10 s of a hidden fraud proof.
	auditTimeout, maxBeaconAge = time.Second, 7 * time.Second
)

// auditState detects an entry that hides or delays headers, fraud proofs or
// samples. Each auditInterval the entry must show fresh beacons of more than a
// third of the relays that claim nothing the node lacks. This tells a silent
// entry from a silent producer without a new connection.
type auditState struct {
	auditAt, stalledAt, signedAuditAt, rejectedAt time.Time
	// witnesses holds the beacons of the last answer, whose token chains authenticate later ones from any entry.
	witnesses    map[int]*lightproto.Beacon
	trustedUntil time.Time             // When the beacons of the last passed audit are maxBeaconAge old.
	attestedHead uint64                // The lowest Head of those beacons.
	clockOffsets map[int]time.Duration // Each entry's clock minus the node's.
	auditLatency time.Duration         // Of the primary's last passed audit.
	starvationState
}

type pendingAudit struct {
	lightproto.Audit
	deadline       time.Time
	followsFailure bool
}

func (s *Sampler) observeAvailable(b *block) {
	if b.height == s.head {
		s.stalledAt = s.now.Add(stallTimeout)
		s.scheduleRenewal(renewalDelay)
		if advance := s.auditAt.Sub(s.renewAt); advance > 0 && advance < auditAdvance {
			s.auditAt = s.renewAt
		}
	}
	s.raiseHighestAvailable(b.height)
	if s.now.Sub(b.startedAt) > starvationTimeout {
		s.starvationCount = 0
	}
}

func (s *Sampler) expireAudits() {
	for _, c := range s.connections {
		if c.audit != nil && s.hasTimedOut(c.audit.deadline) {
			c.hasFailedAudit = true // A late answer still counts.
		}
	}
}

// auditPrimary runs after queryOpenHeights, so that the fraud proofs of missed heights arrive before the beacons that claim them.
func (s *Sampler) auditPrimary() {
	// A slow entry, or a change of entry, can leave beacons that expire before the answer to an audit at auditAt.
	if s.isDue(s.auditAt) || (s.primary.audit == nil && !s.primary.hasFailedAudit && !s.isCongested() && s.hasTimedOut(s.trustedUntil.Add(-auditTimeout-2*s.auditLatency))) {
		s.auditAt = s.addAligned(auditInterval)
		s.startAudit(s.primary)
	}
}

func (s *Sampler) startAudit(c *connection) {
	if c.audit == nil {
		isOverdue := s.now.Sub(s.signedAuditAt) > maxSignedAuditInterval
		needsHeads := !s.now.Before(s.signedAuditAt) && (isOverdue || !s.now.Before(s.stalledAt) || len(s.listStarvedHeights()) > 0)
		if needsHeads {
			s.signedAuditAt = s.now.Add(signedAuditInterval)
		}
		acceptsRenewals := !needsHeads && !c.hasFailedAudit
		c.audit = &pendingAudit{lightproto.Audit{Time: s.estimateNetworkTime(), AcceptsRenewals: acceptsRenewals}, s.now.Add(auditTimeout), c.hasFailedAudit}
		if c == s.primary && s.trustedUntil.After(c.audit.deadline) {
			c.audit.deadline = s.trustedUntil
		}
		s.sendMessage(c, &c.audit.Audit)
	}
}

// estimateNetworkTime returns the median of the node's clock and those of its entries so far.
// Of two middle values it takes the later, because only an earlier time admits stale beacons.
func (s *Sampler) estimateNetworkTime() time.Time {
	offsets := slices.AppendSeq([]time.Duration{0}, maps.Values(s.clockOffsets))
	slices.Sort(offsets)
	if len(offsets) == 2 {
		return s.WallClock()
	}
	return s.WallClock().Add(offsets[len(offsets)/2])
}

func (s *Sampler) handleBeacons(c *connection, answer *lightproto.Beacons) error {
	quorum := lightproto.GetBeaconQuorum(len(s.Network.Relays))
	if count := len(answer.Beacons) + len(answer.Renewals); c.audit == nil || count > quorum {
		return fmt.Errorf("%d beacons without an audit, or more than the quorum of %d", count, quorum)
	}
	if err := s.updateBeacons(c, answer); err != nil {
		return err
	}
	witnesses := make([]*lightproto.Beacon, 0, quorum)
	// A beacon can overtake the announcement of its head, so the entry has until the next audit.
	networkTime, isHeadHidden := s.estimateNetworkTime(), c.claimedHead > s.head
	c.claimedHead = 0
	beaconAge, lowestHead := time.Duration(0), header.MaxHeight
	for _, beacon := range c.beacons {
		if beacon.IsFresh(c.audit.Time, networkTime) && s.checkFraudClaims(beacon.Frauds) {
			witnesses, c.claimedHead = append(witnesses, beacon), max(c.claimedHead, beacon.Head)
			beaconAge, lowestHead = max(beaconAge, networkTime.Sub(beacon.Time)), min(lowestHead, beacon.Head)
		}
	}
	latency := networkTime.Sub(c.audit.Time)
	if c.promptAuditCount++; latency < auditTimeout && len(witnesses) == quorum {
		c.lateAuditCount = 0
	} else {
		c.promptAuditCount = 0
	}
	if c == s.primary && len(witnesses) == quorum {
		s.handleVerificationClaims(witnesses, beaconAge)
	}
	c.audit, c.hasFailedAudit = nil, len(witnesses) < quorum || isHeadHidden
	if !c.hasFailedAudit {
		s.trustedUntil, s.attestedHead = s.now.Add(maxBeaconAge-beaconAge), lowestHead
		if c.promptAuditCount >= 2 {
			s.observePromptAnswer()
		}
	}
	switch {
	case c == s.primary && c.hasFailedAudit:
		if !s.isCongested() {
			s.auditAt = s.now.Add(auditTimeout)
		}
	case c == s.primary:
		s.search, s.auditLatency = entrySearch{}, max(latency, 0)
		if !c.isFaulty && s.isStarved(witnesses) {
			c.isFaulty = true
			s.starvationCount++
		}
	case c.hasFailedAudit:
	case s.isPrimaryMerelySlow():
		if s.now.Sub(c.dialedAt) < 2*auditTimeout {
			s.primary.lateAuditCount++
		}
		s.primary.hasFailedAudit, s.search = false, entrySearch{}
		if s.primary.audit != nil {
			s.primary.audit.deadline = s.now.Add(max(auditTimeout, maxBeaconAge-beaconAge))
		}
	case s.now.Sub(s.rejectedAt) < fraudPriorityDuration:
		c.adoptAt = s.addJitter(fraudPriorityDuration)
	default:
		c.adoptAt = s.now.Add(s.now.Sub(c.dialedAt))
	}
	return nil
}

// isPrimaryMerelySlow reports whether the primary still sends although its audit is overdue. Leaving it would add 32 circuits to a busy network.
func (s *Sampler) isPrimaryMerelySlow() bool {
	c := s.primary
	return !s.isPrimaryLost() && !s.isPrimarySilent() && c.hasFailedAudit && (s.isCongested() || (c.audit != nil && !c.audit.followsFailure && c.lateAuditCount < maxLateAuditCount))
}

// updateBeacons replaces the connection's beacons with those of answer, one for each relay.
// Freshness and fraud claims always rest on a verified signature or token. The other
// claims of a renewed beacon affect only progress, so a random few of those are verified, and any that would raise the height limit.
func (s *Sampler) updateBeacons(c *connection, answer *lightproto.Beacons) error {
	previous := c.beacons
	c.beacons = make(map[int]*lightproto.Beacon, len(previous))
	for _, renewal := range answer.Renewals {
		if known := previous[renewal.RelayIndex]; known != nil && c.audit.AcceptsRenewals && known.Renew(renewal.Token) {
			c.beacons[renewal.RelayIndex] = known
		}
	}
	var unverified []*lightproto.Beacon
	for checkIndex, index := range s.Random.Perm(len(answer.Beacons)) {
		beacon := &answer.Beacons[index]
		known := cmp.Or(previous[beacon.RelayIndex], s.witnesses[beacon.RelayIndex])
		isChecked := checkIndex < spotCheckCount || beacon.Head > s.head+header.HeightWindow
		if isChecked || known == nil || !slices.Equal(beacon.Frauds, known.Frauds) || !beacon.IsRenewalOf(*known) {
			unverified = append(unverified, beacon)
		}
		c.beacons[beacon.RelayIndex] = new(*beacon)
	}
	if err := lightproto.VerifyBeacons(s.Network, unverified...); err != nil {
		return err
	}
	s.witnesses = c.beacons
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
