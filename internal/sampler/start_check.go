package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// startCheck compares the first height of a new node, which rests on its entry's report, with the reports of its standbys.
type startCheck struct {
	// startedAt is the followedSince of a node without a first height, and zero in any other node.
	startedAt time.Time
	// checkedHeight is the first height under test, or 0 before there is one. minHeight bounds the work that a false report causes.
	checkedHeight, minHeight uint64
	queriedRelays            []int
}

// isStartCheckActive is false once a skip or pruning has moved the first height, or relays no longer report the ages.
func (s *Sampler) isStartCheckActive() bool {
	check := &s.startCheck
	return check.startedAt.Equal(s.followedSince) && check.checkedHeight == s.firstHeight && s.firstHeight > check.minHeight &&
		s.isFollowed(s.firstHeight) && !s.hasPassed(check.startedAt.Add(lightproto.MaxCertificateAge))
}

// queryStandbyAges asks each standby of a new node once.
func (s *Sampler) queryStandbyAges() {
	check := &s.startCheck
	if s.firstHeight == 0 {
		check.startedAt = s.followedSince
	} else if check.checkedHeight == 0 {
		burstCount := min(uint64(s.Network.BurstBlockCount), header.HeightWindow)
		check.checkedHeight, check.minHeight = s.firstHeight, max(s.firstHeight, burstCount+1)-burstCount
	}
	if !s.isStartCheckActive() {
		return
	}
	for _, c := range s.connections {
		if c.isOpen() && c != s.entry.connection && !slices.Contains(check.queriedRelays, c.relayIndex) {
			check.queriedRelays = append(check.queriedRelays, c.relayIndex)
			s.sendMessage(c, &lightproto.GetAges{})
		}
	}
}

// handleStandbyAges lowers the first height to the lowest one that was certified after the node's start.
func (s *Sampler) handleStandbyAges(ages []lightproto.CertificateAge) {
	lowest := s.firstHeight
	for _, age := range ages {
		if age.Age <= s.now.Sub(s.followedSince) {
			lowest = min(lowest, max(age.Height, s.startCheck.minHeight, s.prunedHeight+1))
		}
	}
	if previous := s.firstHeight; lowest < previous && s.isStartCheckActive() {
		s.firstHeight, s.startCheck.checkedHeight, s.availableThrough = lowest, lowest, 0
		s.queueHeights(lowest, previous-1)
		s.updateAvailableThrough()
		s.storeProgress()
	}
}
