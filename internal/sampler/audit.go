package sampler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/lightproto"
)

const (
	auditInterval = 4 * time.Second
	// stallTimeout is how long after the last available block audits ask for the relays' heads too.
	stallTimeout = 5500 * time.Millisecond
	auditTimeout = time.Second
	// starvationTimeout is how long an entry may yield no available block while relays claim to have verified one.
	starvationTimeout, maxStarvationTimeout = 10 * time.Second, 10 * time.Minute
)

// auditState detects an entry that hides or delays headers, fraud proofs or
// samples. Each auditInterval the entry must show fresh beacons of more than a
// third of the relays that claim nothing the node lacks. This tells a silent
// entry from a silent producer without a new connection.
type auditState struct {
	auditAt, stalledAt time.Time
	clockOffsets       map[int]time.Duration // Each entry's clock minus the node's.

	highestAvailable uint64
	starvedAt        time.Time // When the entry counts as starving the node; zero if no newer block is certified.
	starvationCount  int       // Entries replaced since the last available block.
}

type pendingAudit struct {
	time, deadline  time.Time
	acceptsRenewals bool
}

func (s *Sampler) observeVerdict(b *block) {
	if b.status != StatusAvailable || b.height <= s.highestAvailable {
		return
	}
	s.highestAvailable, s.starvedAt, s.starvationCount = b.height, time.Time{}, 0
	s.stalledAt = s.now.Add(stallTimeout)
}

func (s *Sampler) observeCertified(b *block) {
	if b.height > s.highestAvailable && s.starvedAt.IsZero() {
		s.restartStarvationTimeout()
	}
}

func (s *Sampler) observeAdoption() {
	if s.auditAt.IsZero() {
		s.auditAt = s.now.Add(time.Duration(s.Random.Int64N(int64(auditInterval))))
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
		s.auditAt = s.now.Add(auditInterval)
		s.startAudit(s.primary)
	}
}

func (s *Sampler) startAudit(c *connection) {
	if c.audit == nil {
		c.audit = &pendingAudit{time: s.estimateNetworkTime(), deadline: s.now.Add(auditTimeout), acceptsRenewals: s.now.Before(s.stalledAt) && !c.hasFailedAudit}
		s.sendMessage(c, &lightproto.Audit{Time: c.audit.time, AcceptsRenewals: c.audit.acceptsRenewals})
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
	witnessCount, claimedHead := 0, uint64(0)
	for _, beacon := range c.beacons {
		if beacon.Time.Sub(c.audit.time).Abs() <= lightproto.BeaconTolerance && s.checkClaims(beacon) {
			witnessCount, claimedHead = witnessCount+1, max(claimedHead, beacon.Head)
		}
	}
	c.audit, c.hasFailedAudit = nil, witnessCount < quorum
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

// updateBeacons replaces the connection's beacons with those of answer, one for each relay.
func (s *Sampler) updateBeacons(c *connection, answer *lightproto.Beacons) error {
	previous := c.beacons
	c.beacons = make(map[int]*lightproto.Beacon, len(previous))
	for _, renewal := range answer.Renewals {
		beacon := previous[renewal.RelayIndex]
		if beacon != nil && c.audit.acceptsRenewals && beacon.Renew(renewal.Token) {
			c.beacons[renewal.RelayIndex] = beacon
		}
	}
	for _, beacon := range answer.Beacons {
		if err := beacon.Verify(s.Network); err != nil {
			return err
		}
		c.beacons[beacon.RelayIndex] = &beacon
	}
	return nil
}

// checkClaims reports whether the node knows all that beacon claims. It opens the height of each fraud proof that it lacks.
func (s *Sampler) checkClaims(beacon *lightproto.Beacon) bool {
	isKnown := beacon.Head <= s.head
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
