package sampler

import "time"

// backgroundSchedule times the work that no verdict awaits: renewals, keepalives and spare keys.
// It follows a block, so that it shares the wake-up of the node's radio.
type backgroundSchedule struct {
	backgroundAt time.Time // Zero unless a run is scheduled.
	keepaliveAt  time.Time
	// No renewal is sent before renewAt, and no spare key before prepareAt.
	renewAt, prepareAt time.Time
}

// scheduleBackground is called when a block arrives.
func (s *Sampler) scheduleBackground() {
	if s.backgroundAt.IsZero() && (s.isKeepaliveNear() || s.lacksSpareKeys() || len(s.planRenewals()) > 0) {
		s.backgroundAt = s.addJitter(backgroundDelay)
	}
}

// isKeepaliveNear reports whether the keepalives are due before the next block.
func (s *Sampler) isKeepaliveNear() bool {
	return s.keepaliveAt.Sub(s.now) < minBlockGap+2*backgroundDelay
}

func (s *Sampler) runBackground() {
	if !s.hasPassed(s.keepaliveAt) && (s.backgroundAt.IsZero() || !s.hasPassed(s.backgroundAt)) {
		return
	}
	s.backgroundAt = time.Time{}
	isIdle := s.hasEntry() && !s.isAwaitingSamples()
	if s.hasPassed(s.keepaliveAt) || (isIdle && s.isKeepaliveNear()) {
		s.pollAllConnections()
	}
	for _, plan := range s.planRenewals() {
		s.executePlan(plan)
	}
	s.addSpareKeys(1)
}
