package pacing

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	pollInterval = 100 * time.Millisecond
	// deliveryPollCount intervals give one delivery rate. Together they exceed the differences between round trips.
	deliveryPollCount = 3
	roundDuration     = time.Second
	// feedbackDelay is how long after a write the kernel may report its loss.
	feedbackDelay = 500 * time.Millisecond
	// Polling begins when minBurstSize bytes are written without a pause of feedbackDelay.
	minBurstSize = 1 << 20
	// A peer is far away from minFarRoundTrip on.
	minFarRoundTrip = 20 * time.Millisecond
)

// Counters are the totals of one connection.
type Counters struct {
	AckedBytes uint64
	// LostPackets excludes the retransmissions that the peer has reported as duplicates.
	SentPackets, LostPackets uint32
	// SinceLastAck is the time since the peer's last packet.
	SinceLastAck time.Duration
	MinRoundTrip time.Duration
}

// Socket is a link to a roster member.
type Socket struct {
	// ReadCounters returns the zero value on failure.
	ReadCounters func() Counters
	// Role is that of the peer, and RoleSize the number of members with it.
	Role     roster.Role
	RoleSize int
}

// monitoredSocket belongs to the polling goroutine.
type monitoredSocket struct {
	Socket
	previous, latest Counters
	// lostPackets counts within the round.
	lostPackets int64
}

// deliverySample is the bytes acknowledged from the start of polling until a poll.
type deliverySample struct {
	time       time.Time
	ackedBytes uint64
}

// monitor combines the sockets' counters into rounds. It reads no clock.
type monitor struct {
	sockets   map[*monitoredSocket]struct{}
	isPolling bool
	burstSize int
	lastWrite time.Time // It may be in the future.

	samples    []deliverySample // the latest ones; empty while not polling
	round      round
	roundStart time.Time
	// Losses before ignoreUntil belong to an earlier rate.
	ignoreUntil time.Time
}

func (m *monitor) listSockets() []*monitoredSocket { return slices.Collect(maps.Keys(m.sockets)) }

func (m *monitor) areMostPeersFar() bool {
	farCount := 0
	for s := range m.sockets {
		if s.ReadCounters().MinRoundTrip >= minFarRoundTrip {
			farCount++
		}
	}
	return 2*farCount > len(m.sockets)
}

// addWrite reports whether the caller must begin to poll.
func (m *monitor) addWrite(size int, now, writeTime time.Time) bool {
	if now.Sub(m.lastWrite) > feedbackDelay {
		m.burstSize = 0
	}
	m.burstSize, m.lastWrite = m.burstSize+size, writeTime
	if m.isPolling || m.burstSize < minBurstSize || len(m.sockets) == 0 {
		return false
	}
	m.isPolling, m.round, m.roundStart = true, round{}, now
	return true
}

func (m *monitor) ignoreLosses(now time.Time) { m.ignoreUntil = now.Add(feedbackDelay) }

// addPoll takes the latest counters of sockets. It returns the round if that has ended, and whether to poll again.
func (m *monitor) addPoll(sockets []*monitoredSocket, now time.Time) (finished *round, isActive bool) {
	sample := deliverySample{time: now}
	for _, s := range sockets {
		// The retransmissions to a silent peer say nothing about the uplink.
		if len(m.samples) > 0 && s.previous != (Counters{}) && s.latest != (Counters{}) && s.latest.SinceLastAck < feedbackDelay {
			sample.ackedBytes += s.latest.AckedBytes - s.previous.AckedBytes
			m.round.sentPackets += int64(s.latest.SentPackets - s.previous.SentPackets)
			if now.After(m.ignoreUntil) {
				s.lostPackets += int64(int32(s.latest.LostPackets - s.previous.LostPackets)) // It falls when a duplicate is reported.
			}
		}
		s.previous = s.latest
	}
	m.round.ackedBytes += sample.ackedBytes
	if len(m.samples) > 0 {
		sample.ackedBytes += m.samples[len(m.samples)-1].ackedBytes
	}
	if m.samples = append(m.samples[max(0, len(m.samples)-deliveryPollCount):], sample); len(m.samples) > deliveryPollCount {
		first := m.samples[0]
		m.round.deliveryRate = max(m.round.deliveryRate, float64(sample.ackedBytes-first.ackedBytes)/now.Sub(first.time).Seconds())
	}
	if m.isPolling = len(sockets) > 0 && now.Sub(m.lastWrite) <= feedbackDelay; !m.isPolling {
		m.samples = nil
	} else if now.Sub(m.roundStart) < roundDuration {
		return nil, true
	}
	return m.finishRound(sockets, now), m.isPolling
}

func (m *monitor) finishRound(sockets []*monitoredSocket, now time.Time) *round {
	finished, lossyCounts := m.round, map[roster.Role]int{}
	for _, s := range sockets {
		if s.lostPackets > 0 {
			lossyCounts[s.Role]++
			finished.lostPackets += s.lostPackets
			finished.isLossWidespread = finished.isLossWidespread || 3*lossyCounts[s.Role] > s.RoleSize
		}
		s.lostPackets = 0
	}
	m.round, m.roundStart = round{}, now
	return &finished
}
