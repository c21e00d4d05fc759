package sampler

import (
	"slices"
	"time"
)

const prunedDemandLifetime = 5 * DemandLifetime

// prunedDemand is a request that ended because its height was pruned. It outlives the connections, because an on-demand
// node answers a repeated request before it has reconnected. It affects only a verdict's reason, so relays are asked again.
type prunedDemand struct {
	height    uint64
	expiresAt time.Time
}

// updatePrunedDemand replaces the record for the requested height with the current reports, if there are enough of them.
func (s *Sampler) updatePrunedDemand(height uint64) {
	if height == 0 || !s.hasConnectionMajority() {
		return
	}
	s.prunedDemands = slices.DeleteFunc(s.prunedDemands, func(d prunedDemand) bool { return d.height == height })
	if s.isOnDemand && s.IsPruned(height) {
		// The wall clock also runs while the device sleeps.
		added := prunedDemand{height: height, expiresAt: s.wallTime.Add(prunedDemandLifetime)}
		s.prunedDemands = append(s.prunedDemands[max(0, len(s.prunedDemands)+1-maxDemandCount):], added)
	}
}

func (s *Sampler) hasConnectionMajority() bool { return 2*s.countOpenConnections() > s.targetCount }

// isReportedPruned is IsPruned, or its recent result for a request while too few connections are open to repeat it.
func (s *Sampler) isReportedPruned(height uint64) bool {
	isMatch := func(d prunedDemand) bool { return d.height == height && s.wallTime.Before(d.expiresAt) }
	return s.IsPruned(height) || slices.ContainsFunc(s.prunedDemands, isMatch) && !s.hasConnectionMajority()
}
