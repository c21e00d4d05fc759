package sampler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
)

const (
	// stallTimeout is how long after a verdict the first audit is due, and auditInterval how often it repeats.
	stallTimeout, auditInterval = 5500 * time.Millisecond, 4 * time.Second
	// gapAuditDelay is how long after a height was skipped an audit is due.
	gapAuditDelay = 1500 * time.Millisecond
	auditTimeout  = time.Second
	// starvationTimeout is how long an entry may yield no available block while relays claim to have verified one.
	starvationTimeout, maxStarvationTimeout = 10 * time.Second, 10 * time.Minute
)

// auditState detects an entry that hides headers, fraud proofs or samples. When
// verdicts stall, the entry must show fresh beacons of more than a third of the
// relays that claim nothing the node lacks. This tells a silent entry from a
// silent producer without a new connection.
type auditState struct {
	auditAt      time.Time
	hasGap       bool                  // A recent height was skipped since the last audit.
	clockOffsets map[int]time.Duration // Each entry's clock minus the node's.

	highestAvailable uint64
	starvedAt        time.Time // When the entry counts as starving the node; zero if no newer block is certified.
	starvationCount  int       // Entries replaced since the last available block.
}

type pendingAudit struct {
	time, deadline time.Time
}

func (s *Sampler) observeVerdict(b *block) {
	if b.status != StatusAvailable || b.height <= s.highestAvailable {
		return
	}
	s.highestAvailable, s.starvedAt, s.starvationCount = b.height, time.Time{}, 0
	if !s.hasGap && !s.isPrimarySuspect() {
		s.auditAt, s.search = s.now.Add(stallTimeout), entrySearch{}
	}
}

func (s *Sampler) observeCertified(b *block) {
	if b.height > s.highestAvailable && s.starvedAt.IsZero() {
		s.restartStarvationTimeout()
	}
}

func (s *Sampler) observeGap(height uint64) {
	if deadline := s.now.Add(gapAuditDelay); height+header.HeightWindow > s.head && deadline.Before(s.auditAt) {
		s.auditAt, s.hasGap = deadline, true
	}
}

func (s *Sampler) observeAdoption() {
	if s.auditAt.IsZero() {
		s.auditAt = s.now.Add(stallTimeout)
	}
	if !s.starvedAt.IsZero() {
		s.restartStarvationTimeout()
	}
}

func (s *Sampler) restartStarvationTimeout() {
	s.starvedAt = s.addJitter(computeBackoff(starvationTimeout, maxStarvationTimeout, s.starvationCount))
}

func (s *Sampler) auditPrimary() {
	for _, c := range s.connections {
		if c.audit != nil && s.now.After(c.audit.deadline) {
			c.hasFailedAudit = true // A late answer still counts.
		}
	}
	if s.primary != nil && !s.now.Before(s.auditAt) {
		s.auditAt, s.hasGap = s.now.Add(auditInterval), false
		s.startAudit(s.primary)
	}
}

func (s *Sampler) startAudit(c *connection) {
	if c.audit == nil {
		c.audit = &pendingAudit{time: s.estimateNetworkTime(), deadline: s.now.Add(auditTimeout)}
		s.sendMessage(c, &lightproto.Audit{Time: c.audit.time})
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

func (s *Sampler) handleBeacons(c *connection, beacons []lightproto.Beacon) error {
	quorum := lightproto.GetBeaconQuorum(len(s.Network.Relays))
	if c.audit == nil || len(beacons) > quorum {
		return fmt.Errorf("%d beacons without an audit, or more than the quorum of %d", len(beacons), quorum)
	}
	witnesses, claimedHead := map[int]bool{}, uint64(0)
	for _, beacon := range beacons {
		if err := beacon.Verify(s.Network); err != nil {
			return err
		}
		if beacon.Time.Sub(c.audit.time).Abs() <= lightproto.BeaconTolerance && s.checkClaims(beacon) {
			witnesses[beacon.RelayIndex], claimedHead = true, max(claimedHead, beacon.Head)
		}
	}
	c.audit, c.hasFailedAudit = nil, len(witnesses) < quorum
	switch {
	case c == s.primary && c.hasFailedAudit:
		s.auditAt = s.now.Add(auditTimeout)
	case c == s.primary:
		s.search = entrySearch{}
		if claimedHead > s.highestAvailable && !s.starvedAt.IsZero() && s.now.After(s.starvedAt) && !c.isFaulty {
			c.isFaulty = true
			s.starvationCount++
		}
	case !c.hasFailedAudit && s.isPrimarySuspect():
		s.adoptPrimary(c)
	}
	return nil
}

// checkClaims reports whether the node knows all that beacon claims. It opens the height of each fraud proof that it lacks.
func (s *Sampler) checkClaims(beacon lightproto.Beacon) bool {
	isKnown := beacon.Head <= s.head || s.hasEntryPruned(beacon.Head)
	for _, claim := range beacon.Frauds {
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

// hasEntryPruned covers a node that connects after a silence longer than the network's retention.
func (s *Sampler) hasEntryPruned(height uint64) bool {
	return s.primary != nil && height == s.primary.hello.Head && height < s.primary.hello.Oldest
}
