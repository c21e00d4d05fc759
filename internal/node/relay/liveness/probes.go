package liveness

import (
	"time"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
)

const (
	// During a block, a peer is probed once it has been silent for blockSilence, stretched up to idleSilence.
	// At any time it is probed once it has been silent for idleSilence longer than half of the relays.
	blockSilence, idleSilence = 600 * time.Millisecond, rounds.HeartbeatInterval + time.Second
	// It is also probed writeSpread after half of the relays were heard blockSilence later than it. Only busy cores stretch that.
	writeSpread = 300 * time.Millisecond
	// probeTimeout, stretched up to maxProbeTimeout, is the time in which a peer must answer a probe.
	probeTimeout, maxProbeTimeout = 1200 * time.Millisecond, 6 * time.Second
	// A block lasts from the pushes of half of the relays until deliveryMargin after its delivery, and at most maxBlockDuration without one.
	deliveryMargin, maxBlockDuration = 250 * time.Millisecond, 2 * time.Second
)

// blockPeriod is the time in which verdicts depend on every relay. It needs no certificate, which the same failure may delay.
type blockPeriod struct {
	height           uint64
	startsAt, endsAt rounds.Time
	// remaining, unless it is 0, replaces endsAt at the next check, which knows the time.
	remaining time.Duration
}

// probe is the zero value unless an answer is due. At suspectAt this relay reports the peer to the others, and
// it is overdue from half of that time. Only the later deadline, which allows for a stall of this one link, needs no other reports.
type probe struct {
	sentAt, overdueAt, suspectAt, deadline rounds.Time
	isSuspected                            bool
}

func (m *Monitor) setBlockPeriod(height uint64, duration time.Duration) {
	if height >= m.period.height {
		m.period.height, m.period.remaining = height, duration
		m.links.Rounds.WakeUp()
	}
}

// RecordPushQuorum follows the pushes of a block by half of the relays.
func (m *Monitor) RecordPushQuorum(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setBlockPeriod(height, maxBlockDuration)
}

// RecordDelivery follows the last reply of a block at this entry. An entry that fails after its last frame misses no deadline,
// although its subscribers may lack the block. Finding it costs a write per peer, so only a relay with slack does.
func (m *Monitor) RecordDelivery(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.GetStretch() == 1 {
		m.setBlockPeriod(height, deliveryMargin)
	} else if height >= m.period.height {
		m.period = blockPeriod{height: height}
	}
}

// ProbeLatePeer finds out whether a peer whose replies are late is dead, unless it was heard just now.
func (m *Monitor) ProbeLatePeer(relayIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.now-m.relays[relayIndex].heardAt >= m.stretchByCPULoad(blockSilence, idleSilence) {
		m.startProbe(relayIndex)
	}
}

func (m *Monitor) startProbe(relayIndex int) {
	if state := &m.relays[relayIndex]; state.probe.deadline == 0 && state.incarnation != 0 && !state.isSilent {
		// The stretch is that of now, because the failover from other dead peers would prolong it.
		timeout, deadline := m.stretchByCPULoad(probeTimeout, maxProbeTimeout), m.now+m.StretchLag(probeTimeout, maxProbeTimeout)+m.GetStallMargin(relayIndex)
		state.probe = probe{sentAt: m.now, overdueAt: m.now + timeout/2, suspectAt: m.now + timeout, deadline: deadline}
		m.isProbeDue[relayIndex].Store(true)
		m.links.Rounds.WriteFrames(relayIndex)
	}
}

// startProbes reports whether a peer has yet to be heard after the block's period.
func (m *Monitor) startProbes() (isWatching bool) {
	period, silence, relativeSilence := &m.period, m.StretchTimeout(blockSilence, idleSilence), m.stretchByCPULoad(blockSilence, idleSilence)
	if period.remaining != 0 {
		if m.now > period.endsAt {
			period.startsAt = m.now
		}
		period.endsAt, period.remaining = m.now+period.remaining, 0
	}
	quorumHeardAt := m.FindQuorumValue(func(relayIndex int) rounds.Time { return m.relays[relayIndex].heardAt })
	for index := range m.relays {
		state := &m.relays[index]
		if index == m.links.Runtime.Self.Index {
			continue
		}
		isWatched, silentSince := state.isUp() && state.heardAt < period.endsAt, max(state.heardAt, period.startsAt)
		if quorumHeardAt-silentSince < relativeSilence {
			state.inStepAt = m.now
		}
		if isWatched && (m.now-silentSince >= silence || m.now-state.inStepAt >= writeSpread) || quorumHeardAt-state.heardAt > idleSilence {
			m.startProbe(index)
		}
		isWatching = isWatching || isWatched
	}
	return isWatching
}

// expireProbes expires none while half of the relays are overdue, because this relay is then the one that is cut off.
// A peer that over a third of the relays find silent gets no timeout of its own, so the busiest relays learn of a failure with the others.
func (m *Monitor) expireProbes() (isProbing bool) {
	timelyCount, reporters := 0, []*peerState(nil)
	for index := range m.relays {
		state := &m.relays[index]
		if state.incarnation != 0 && !state.isSilent && (state.probe.deadline == 0 || m.now < state.probe.overdueAt) {
			if timelyCount++; len(state.silentRelays) > 0 && !state.silentRelays.Has(m.links.Runtime.Self.Index) {
				reporters = append(reporters, state)
			}
		}
	}
	var minTimeout time.Duration
	if m.GetTable().DownRelays.Count() >= len(m.relays)/3 { // No relay can take the load of a further one that is merely busy.
		minTimeout = m.StretchTimeout(probeTimeout, maxProbeTimeout)
	}
	for index := range m.relays {
		state := &m.relays[index]
		isProbed := state.probe.deadline != 0
		switch isProbing = isProbing || isProbed; {
		case timelyCount < m.links.Runtime.Network.RelayQuorum():
			if isProbed {
				state.probe.suspectAt, state.probe.deadline = max(state.probe.suspectAt, m.now+probeTimeout/2), max(state.probe.deadline, m.now+probeTimeout/2)
			}
		case isProbed && m.now >= max(state.probe.deadline, state.probe.sentAt+minTimeout) || m.isReportedSilent(index, reporters):
			m.links.Runtime.Logger.Warn("a relay is silent", "relay", index, "is_reported", !isProbed || m.now < state.probe.deadline)
			m.addFailover(state)
			state.recordFault(m.now, 0)
			state.probe, state.isSilent = probe{}, true
		case isProbed && m.now >= max(state.probe.suspectAt, state.probe.sentAt+minTimeout):
			state.probe.isSuspected = true
		}
	}
	return isProbing
}

// isReportedSilent also requires that this relay has expected the peer for as long as one with slack would have.
// After a partition, reports are outdated if they precede the peer's return or list this relay too.
func (m *Monitor) isReportedSilent(relayIndex int, reporters []*peerState) bool {
	state, count := &m.relays[relayIndex], 0
	isExpected := state.probe.deadline != 0 || state.heardAt < m.period.endsAt
	if len(reporters) <= len(m.relays)/3 || state.incarnation == 0 || state.isSilent || !isExpected || relayIndex == m.links.Runtime.Self.Index ||
		m.now-max(state.heardAt, m.period.startsAt) < blockSilence {
		return false
	}
	for _, reporter := range reporters {
		if reporter.silentRelays.Has(relayIndex) && reporter.heardAt-state.heardAt >= blockSilence {
			count++
		}
	}
	return count > len(m.relays)/3
}
