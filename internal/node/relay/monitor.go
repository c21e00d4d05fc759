package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// minProbeTimeout is the least time that a peer gets to answer a probe.
	minProbeTimeout = 600 * time.Millisecond
	// A peer is slow if it misses the deadlines of two blocks that were certified minMissGap to maxMissGap apart.
	minMissGap, maxMissGap = time.Second, 30 * time.Second
	// A slow peer, or one that falls silent repeatedly, is excluded for minExclusion. That doubles
	// with each repetition up to maxExclusion, until the peer has had no fault for twice as long.
	minExclusion, maxExclusion = time.Minute, 16 * time.Minute
	// startUpTimeout is how long a new relay waits for all other relays before it settles for a quorum. Hints
	// about relays that are merely still starting would push circuits onto exits that saw the light node's address.
	startUpTimeout = 2 * time.Second
)

// monitor is the failure detector. A peer is down while its link is closed, and from an unanswered probe until
// its next frame. It is probed only if it trails half of the relays, so lateness that most share marks nobody.
type monitor struct {
	*peers
	incarnation onion.Incarnation
	startedAt   time.Time
	liveness    atomic.Pointer[livenessTable]
	// subscribers are called without locks after a relay's element of the liveness table has changed.
	subscribers []func(relayIndex int, isUp bool)

	mutex  sync.Mutex
	now    roundTime
	relays []peerState
}

// livenessTable is an immutable view of the relays that carry circuits.
type livenessTable struct {
	incarnations []onion.Incarnation // By relay index; 0 for a relay that is down or excluded.
	downRelays   wire.Bitmap
	// isSelfExcluded is set while half of the relays exclude this one.
	isSelfExcluded bool
}

type peerState struct {
	incarnation            onion.Incarnation // 0 until the link's first heartbeat.
	excludesSelf           bool
	heardAt, probeDeadline roundTime
	isSilent               bool
	// missedAt is when the last block whose deadline the peer missed was certified.
	missedAt roundTime
	// An excluded peer returns once excludedUntil has passed and it has pushed the newest block.
	excludedUntil roundTime
	pushedHeight  uint64
	// nextExclusion is 0 unless the peer has had a fault, most recently at faultAt.
	nextExclusion time.Duration
	faultAt       roundTime
}

func (p *peerState) isUp() bool { return p.incarnation != 0 && !p.isSilent && p.excludedUntil == 0 }

func (p *peerState) exclude(now roundTime) {
	duration := max(p.nextExclusion, minExclusion)
	p.excludedUntil, p.nextExclusion, p.faultAt = now+duration, min(2*duration, maxExclusion), now
}

func newMonitor(links *peers) *monitor {
	m := &monitor{
		peers: links, incarnation: onion.Incarnation(rand.Uint32() | 1), startedAt: time.Now(),
		relays: make([]peerState, links.relayCount()),
	}
	m.relays[links.runtime.Self.Index].incarnation = m.incarnation
	m.liveness.Store(m.buildTable())
	handleFrames(links, relayproto.KindHeartbeat, relayproto.HeartbeatSize, relayproto.DecodeHeartbeat, m.handleHeartbeat)
	links.onLinkChange(true, func(relayIndex int) { m.update(func() { m.sendHeartbeat(relayIndex, false) }) })
	// No fault of a process counts against the next one.
	links.onLinkChange(false, func(relayIndex int) { m.update(func() { m.relays[relayIndex] = peerState{} }) })
	links.registerGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int {
		return m.liveness.Load().downRelays.Count()
	})
	return m
}

// isPeerUp is false for this relay itself.
func (m *monitor) isPeerUp(relayIndex int) bool {
	return relayIndex != m.runtime.Self.Index && m.liveness.Load().incarnations[relayIndex] != 0
}

// canServe reports whether enough relays work with this one for a light node to reach a verdict.
func (m *monitor) canServe() bool {
	table := m.liveness.Load()
	if time.Since(m.startedAt) < startUpTimeout {
		return table.downRelays.Count() == 0
	}
	return !table.isSelfExcluded && len(m.relays)-table.downRelays.Count() >= m.runtime.Network.RelayQuorum()
}

// findQuorumValue returns the highest value that half of the relays reach. This relay reaches
// any, and one that is down none. It returns 0 if fewer than half are up.
func (m *monitor) findQuorumValue(getValue func(relayIndex int) roundTime) roundTime {
	values := make([]roundTime, m.relayCount())
	for relayIndex := range values {
		if m.isPeerUp(relayIndex) {
			values[relayIndex] = getValue(relayIndex)
		}
	}
	slices.Sort(values)
	return values[len(values)-(m.runtime.Network.RelayQuorum()-1)]
}

// update calls modify under the mutex, and then reports the changes to the subscribers.
func (m *monitor) update(modify func()) {
	m.mutex.Lock()
	modify()
	m.limitExclusions()
	table := m.buildTable()
	previous := m.liveness.Swap(table)
	m.mutex.Unlock()
	for relayIndex, incarnation := range table.incarnations {
		if incarnation != previous.incarnations[relayIndex] {
			for _, subscriber := range m.subscribers {
				subscriber(relayIndex, incarnation != 0)
			}
		}
	}
}

// limitExclusions ends the newest exclusions while over a third of the relays carry no circuits.
// A producer that starves one set of relays after another thus causes no further failover.
func (m *monitor) limitExclusions() {
	for {
		downCount, newest := 0, (*peerState)(nil)
		for index := range m.relays {
			state := &m.relays[index]
			if !state.isUp() {
				downCount++
			}
			if state.excludedUntil != 0 && (newest == nil || state.faultAt >= newest.faultAt) {
				newest = state
			}
		}
		if newest == nil || downCount <= len(m.relays)/3 {
			return
		}
		newest.excludedUntil = 0
	}
}

func (m *monitor) buildTable() *livenessTable {
	table := &livenessTable{incarnations: make([]onion.Incarnation, len(m.relays))}
	var down []int
	excludingCount := 0
	for index := range m.relays {
		state := &m.relays[index]
		if state.isUp() {
			table.incarnations[index] = state.incarnation
		} else {
			down = append(down, index)
		}
		if state.excludesSelf {
			excludingCount++
		}
	}
	table.downRelays = wire.NewBitmap(len(m.relays), down)
	table.isSelfExcluded = excludingCount >= m.runtime.Network.RelayQuorum()
	return table
}

func (m *monitor) queueHeartbeat(relayIndex int, isProbe bool) {
	heartbeat := relayproto.Heartbeat{Incarnation: m.incarnation, IsProbe: isProbe, ExcludesReceiver: m.relays[relayIndex].excludedUntil != 0}
	m.queueControl(relayIndex, relayproto.KindHeartbeat, true, relayproto.EncodeHeartbeat(heartbeat))
}

// sendHeartbeat does not wait for a step, whose delay would count toward the probe's timeout.
func (m *monitor) sendHeartbeat(relayIndex int, isProbe bool) {
	m.queueHeartbeat(relayIndex, isProbe)
	m.rounds.writeFrames(relayIndex)
}

func (m *monitor) handleHeartbeat(relayIndex int, heartbeat relayproto.Heartbeat) {
	m.update(func() {
		state := &m.relays[relayIndex]
		// A link keeps its first incarnation, so that a relay cannot cause new hints with each heartbeat.
		state.incarnation = cmp.Or(state.incarnation, heartbeat.Incarnation)
		state.excludesSelf, state.isSilent = heartbeat.ExcludesReceiver, false
		if heartbeat.IsProbe {
			m.sendHeartbeat(relayIndex, false)
		}
	})
}

// probePeer probes a peer that has been silent for age, while half of the relays have delivered what was due.
func (m *monitor) probePeer(relayIndex int, age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.now-m.relays[relayIndex].heardAt >= age/2 {
		m.startProbe(relayIndex, max(minProbeTimeout, age))
	}
}

func (m *monitor) startProbe(relayIndex int, timeout time.Duration) {
	if state := &m.relays[relayIndex]; state.probeDeadline == 0 && state.isUp() {
		state.probeDeadline = m.now + timeout
		m.sendHeartbeat(relayIndex, true)
	}
}

// recordMiss notes that a peer has missed the deadline of a block that was certified at certifiedAt.
// An exclusion takes effect at the next check.
func (m *monitor) recordMiss(relayIndex int, certifiedAt roundTime) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.relays[relayIndex]
	if gap := certifiedAt - state.missedAt; state.missedAt == 0 || gap > maxMissGap {
		state.missedAt = certifiedAt
	} else if gap >= minMissGap && state.excludedUntil == 0 {
		state.exclude(m.now)
	}
}

func (m *monitor) recordPush(relayIndex int, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.relays[relayIndex].pushedHeight = height
}

func (m *monitor) checkDeadlines(now roundTime) (hasDeadline bool) {
	head := m.getHead()
	m.update(func() {
		m.now = now
		for index := range m.relays {
			if m.isHeard[index].Swap(false) {
				m.relays[index].heardAt, m.relays[index].probeDeadline = now, 0
			}
		}
		quorumHeardAt := m.findQuorumValue(func(relayIndex int) roundTime { return m.relays[relayIndex].heardAt })
		for index := range m.relays {
			state := &m.relays[index]
			if index != m.runtime.Self.Index && quorumHeardAt-state.heardAt > tickInterval*3/2 {
				m.startProbe(index, tickInterval)
			}
			state.checkDeadlines(now, head)
			hasDeadline = hasDeadline || state.probeDeadline != 0
		}
	})
	return hasDeadline
}

func (p *peerState) checkDeadlines(now roundTime, head uint64) {
	if now-p.faultAt > 2*maxExclusion {
		p.nextExclusion = 0
	}
	if now >= p.excludedUntil && p.pushedHeight >= head {
		p.excludedUntil = 0
	}
	if p.probeDeadline == 0 || now < p.probeDeadline {
		return
	}
	p.probeDeadline, p.isSilent = 0, true
	if p.nextExclusion == 0 {
		p.nextExclusion, p.faultAt = minExclusion, now
	} else {
		p.exclude(now)
	}
}

func (m *monitor) queueFrames(s *step) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.relays {
		if s.isTick && m.isConnected(index) {
			m.queueHeartbeat(index, false)
		}
	}
}
