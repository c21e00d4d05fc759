package sampler

import (
	"slices"
	"time"
)

// ReasonRelaysFull is the reason of an "unknown" verdict while no relay has capacity for the node.
const ReasonRelaysFull = "the relays that the node has tried are full"

// For refusalLifetime after a refusal, a failed dial counts as another, because full relays limit their handshakes.
const refusalLifetime = 90 * time.Second

// admissionState is the search for a relay with capacity. During it the node holds at most one connection, with a WaitPermit,
// because any number of refused nodes must leave the relays' connection limits to the admitted ones.
type admissionState struct {
	// refusalCount counts the failed attempts of the search.
	refusalCount int
	// refusedAt is when the node last left full relays, and admittedAt when the last search ended.
	refusedAt, admittedAt time.Time
	// waitingConnection reports frauds until an attempt reaches another relay. It may be nil.
	waitingConnection *connection
}

// isRefused is false once no relay has answered for refusalLifetime.
func (s *Sampler) isRefused() bool {
	return s.refusalCount > 0 && s.now.Sub(s.refusedAt) < refusalLifetime
}

// leaveFullRelays closes the open connections if all of their relays are full, so no relay can make the node leave another.
func (s *Sampler) leaveFullRelays() {
	mayAdmit := func(c *connection) bool { return c.isOpen() && (!c.isFull || s.hasPassed(c.refusedUntil)) }
	if slices.ContainsFunc(s.connections, mayAdmit) {
		return
	}
	s.waitingConnection = nil
	for _, c := range slices.Backward(s.connections) {
		if c.hasWaitPermit && s.waitingConnection == nil {
			s.waitingConnection, c.refusedUntil = c, s.now.Add(refusalLifetime) // The next attempt must go to another relay.
		} else if c.isOpen() {
			s.closeConnection(c)
		}
	}
	s.refusedAt, s.hasLostAll = s.now, false
	s.scheduleAttempt()
}

// scheduleAttempt has a wide jitter, so that nodes that were refused together do not return together.
func (s *Sampler) scheduleAttempt() {
	meanDelay := computeBackoff(answerTimeout/2, repairDelay, s.refusalCount)
	s.dialAt = s.now.Add(meanDelay/2 + s.drawDuration(meanDelay))
	s.refusalCount++
}

// recordAdmission ends a search, and makes the node dial its standbys.
func (s *Sampler) recordAdmission() {
	s.entry.isFull = false
	if s.refusalCount > 0 {
		s.closePermittedConnections()
		s.admissionState, s.dialAt = admissionState{admittedAt: s.now}, s.now
	}
}

// getDialRank rotates the ranks during a search, so that it reaches every relay.
func (s *Sampler) getDialRank(relayIndex int) int {
	relayCount := len(s.relayRanks)
	return (s.relayRanks[relayIndex] + relayCount - s.refusalCount%relayCount) % relayCount
}

// getCloseTime returns zero for a relay that was closed before the last search ended. Avoiding
// the full relays as standbys would favor colluding ones, which need never be full.
func (s *Sampler) getCloseTime(relayIndex int) time.Time {
	if closedAt := s.closedAt[relayIndex]; !closedAt.Before(s.admittedAt) {
		return closedAt
	}
	return time.Time{}
}
