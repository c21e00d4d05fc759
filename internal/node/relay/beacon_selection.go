package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// beaconSelection chooses the beacons of one message.
type beaconSelection struct {
	clientTime        time.Time
	newest, previous  []*storedBeacon
	unverifiedHeights []uint64
	needsSignatures   bool
}

// selectBeacons prefers the beacons of witnesses to those of a quorum.
func (s *beaconSelection) selectBeacons(witnesses []int) []*storedBeacon {
	if selected := s.selectWitnesses(witnesses, ageTolerance); selected != nil {
		return selected
	}
	if renewed := s.renewQuorum(); renewed != nil {
		return renewed
	}
	quorum := s.selectQuorum()
	quorumAge := s.getMaxAge(quorum)
	if selected := s.selectWitnesses(witnesses, max(min(quorumAge+ageTolerance, renewalAge), quorumAge+minRenewalInterval)); selected != nil {
		return selected
	}
	return quorum
}

// selectWitnesses returns nil unless every witness has a usable beacon of at most maxAge.
func (s *beaconSelection) selectWitnesses(witnesses []int, maxAge time.Duration) (selected []*storedBeacon) {
	selected = slices.Grow(selected, len(witnesses))
	for _, relayIndex := range witnesses {
		stored := s.newest[relayIndex]
		if stored == nil || s.getAge(stored) > maxAge || s.isMisleading(stored) || !s.isAuthentic(stored) {
			return nil
		}
		selected = append(selected, stored)
	}
	return selected
}

// renewQuorum returns nil unless the previous beacons are a quorum that is still fresh. It saves the sorting of selectQuorum.
func (s *beaconSelection) renewQuorum() []*storedBeacon {
	if len(s.previous) < lightproto.GetBeaconQuorum(len(s.newest)) {
		return nil
	}
	relayIndices := make([]int, len(s.previous))
	for index, previous := range s.previous {
		relayIndices[index] = previous.RelayIndex
	}
	return s.selectWitnesses(relayIndices, ageTolerance)
}

// selectQuorum returns nil while a new relay has too few beacons.
func (s *beaconSelection) selectQuorum() []*storedBeacon {
	type candidate struct {
		stored *storedBeacon
		cost   time.Duration
	}
	candidates := make([]candidate, 0, len(s.newest))
	for _, stored := range s.newest {
		if stored != nil {
			candidates = append(candidates, candidate{stored, s.computeCost(stored)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	selected := make([]*storedBeacon, 0, lightproto.GetBeaconQuorum(len(s.newest)))
	for _, next := range candidates {
		if s.isAuthentic(next.stored) {
			selected = append(selected, next.stored)
		}
		if len(selected) == cap(selected) {
			return selected
		}
	}
	return nil
}

func (s *beaconSelection) computeCost(stored *storedBeacon) time.Duration {
	switch {
	case s.isMisleading(stored):
		return s.getAge(stored) + 2*ageTolerance
	case !s.isChainKnown(stored):
		return s.getAge(stored) + ageTolerance
	}
	return s.getAge(stored)
}

// getAge counts a time in the future twice, because clients tolerate less of that.
func (s *beaconSelection) getAge(stored *storedBeacon) time.Duration {
	age := s.clientTime.Sub(stored.Time)
	return max(age, -2*age)
}

func (s *beaconSelection) getMaxAge(beacons []*storedBeacon) (maxAge time.Duration) {
	for _, stored := range beacons {
		maxAge = max(maxAge, s.getAge(stored))
	}
	return maxAge
}

func (s *beaconSelection) isChainKnown(stored *storedBeacon) bool {
	return slices.ContainsFunc(s.previous, func(previous *storedBeacon) bool { return previous.chainID == stored.chainID })
}

func (s *beaconSelection) canRenew(stored *storedBeacon) bool {
	return !s.needsSignatures && s.isChainKnown(stored)
}

func (s *beaconSelection) isAuthentic(stored *storedBeacon) bool {
	return s.canRenew(stored) || stored.verify() == nil
}

// isMisleading reports whether the beacon would make the client leave this entry: it
// may omit fraud claims, or it shows a minority's claim to a block that cannot be delivered.
func (s *beaconSelection) isMisleading(stored *storedBeacon) bool {
	return len(stored.Frauds) >= lightproto.MaxFraudClaimCount || (slices.ContainsFunc(s.unverifiedHeights, stored.ClaimsVerified) && !s.canRenew(stored))
}
