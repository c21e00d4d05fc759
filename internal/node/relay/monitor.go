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
	// A peer gets probeTimeout to answer a probe after a missed deadline, and idleProbeTimeout after two missed heartbeats.
	probeTimeout, idleProbeTimeout = 1500 * time.Millisecond, 2 * time.Second
	// A peer that misses a deadline is excluded for firstExclusion. From its second fault of either kind, that is
	// minExclusion, which doubles each time up to maxExclusion, until the peer has had no fault for longer than that.
	firstExclusion, minExclusion, maxExclusion = 6 * time.Second, time.Minute, 16 * time.Minute
	// startUpTimeout is how long a new relay waits for all other relays before it settles for a quorum. Hints
	// about relays that are merely still starting would push circuits onto exits that saw the light node's address.
	startUpTimeout = 2 * time.Second
)

// monitor is the failure detector. A peer is down while its link is closed, and from an unanswered probe until
// its next heartbeat. It is excluded for a while if it misses a deadline. Both require that it trails
// half of the relays, so lateness that most share marks nobody.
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
	// churnEndsAt is churnTimeout after the most recent end of a link.
	churnEndsAt roundTime
}

// livenessTable is an immutable view of the relays that carry circuits.
type livenessTable struct {
	incarnations []onion.Incarnation // By relay index; 0 for a relay that is down or excluded.
	// silentRelays are those of downRelays that have ignored a probe, and so read no replies either.
	downRelays, silentRelays wire.Bitmap
	// isSelfExcluded is set while half of the relays exclude this one.
	isSelfExcluded bool
}

type peerState struct {
	incarnation   onion.Incarnation // 0 until the link's first heartbeat.
	excludesSelf  bool
	probeDeadline roundTime
	// firstHeardAt and heardAt are the times of the first and the last frame on the link.
	firstHeardAt, heardAt roundTime
	isSilent              bool
	faultHistory
	// trailedHeight is 0 unless the peer's push of the last block trailed, at trailedAt.
	trailedHeight uint64
	trailedAt     roundTime
	hasBeenTimely bool
}

// faultHistory is the part of peerState that outlives a link.
type faultHistory struct {
	// An excluded peer returns once excludedUntil has passed and, after a repeated fault, it has pushed the newest block.
	excludedUntil roundTime
	pushedHeight  uint64
	// nextExclusion is 0 unless the peer has had a fault, most recently at faultAt.
	nextExclusion time.Duration
	faultAt       roundTime
	// An incarnation other than lastIncarnation clears the history, but not before nextResetAt.
	lastIncarnation onion.Incarnation
	nextResetAt     roundTime
}

// startLink clears the faults of a restarted peer at most once per maxExclusion, because any peer can claim a restart.
func (h *faultHistory) startLink(now roundTime, incarnation onion.Incarnation, head uint64) {
	if incarnation != h.lastIncarnation && h.nextExclusion != 0 && now >= h.nextResetAt {
		*h = faultHistory{nextResetAt: now + maxExclusion}
	}
	h.lastIncarnation, h.pushedHeight = incarnation, head // The peer could not push without a link.
}

func (p *peerState) isUp() bool { return p.incarnation != 0 && !p.isSilent && p.excludedUntil == 0 }

func (p *peerState) isExcludedAgain() bool {
	return p.excludedUntil != 0 && p.nextExclusion > minExclusion
}

// exclude records a fault of a peer that is up. A first fault excludes it for firstDuration.
func (p *peerState) exclude(now roundTime, firstDuration time.Duration) {
	if !p.isUp() || (p.faultAt != 0 && now-p.faultAt <= probeTimeout+checkInterval) { // One fault has several symptoms.
		return
	}
	p.startExclusion(now, cmp.Or(p.nextExclusion, firstDuration))
}

// startExclusion only records the fault if duration is 0.
func (p *peerState) startExclusion(now roundTime, duration time.Duration) {
	if duration > 0 {
		p.excludedUntil = now + duration
	}
	p.nextExclusion, p.faultAt = min(max(2*duration, minExclusion), maxExclusion), now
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
	links.onLinkChange(false, func(relayIndex int) {
		m.update(func() {
			m.relays[relayIndex] = peerState{faultHistory: m.relays[relayIndex].faultHistory}
			m.churnEndsAt = m.now + churnTimeout
		})
	})
	links.registerGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int {
		return m.liveness.Load().downRelays.Count()
	})
	return m
}

// isPeerUp is false for this relay itself.
func (m *monitor) isPeerUp(relayIndex int) bool {
	return relayIndex != m.runtime.Self.Index && m.liveness.Load().incarnations[relayIndex] != 0
}

func (m *monitor) isSilent(relayIndex int) bool {
	return m.liveness.Load().silentRelays.Has(relayIndex)
}

// isSettled reports whether a peer is up, and has been connected for long enough to have received the newest block.
func (m *monitor) isSettled(relayIndex int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.relays[relayIndex]
	return state.isUp() && state.firstHeardAt != 0 && m.now-state.firstHeardAt >= settledTickCount*tickInterval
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
		if incarnation != previous.incarnations[relayIndex] || table.silentRelays.Has(relayIndex) != previous.silentRelays.Has(relayIndex) {
			for _, subscriber := range m.subscribers {
				subscriber(relayIndex, incarnation != 0)
			}
		}
	}
}

// limitExclusions ends the newest exclusions while over a third of the relays carry no circuits.
// A producer that starves one set of relays after another thus causes no further failover. A cancelled exclusion does not double the next.
func (m *monitor) limitExclusions() {
	for {
		downCount, newest := 0, (*peerState)(nil)
		for index := range m.relays {
			state := &m.relays[index]
			if !state.isUp() {
				downCount++
			}
			if state.excludedUntil != 0 && state.incarnation != 0 && (newest == nil || state.faultAt >= newest.faultAt) {
				newest = state
			}
		}
		if newest == nil || downCount <= len(m.relays)/3 {
			return
		}
		newest.excludedUntil, newest.nextExclusion = 0, max(newest.nextExclusion/2, minExclusion)
	}
}

func (m *monitor) buildTable() *livenessTable {
	table := &livenessTable{incarnations: make([]onion.Incarnation, len(m.relays))}
	var down, silent []int
	excludingCount := 0
	for index := range m.relays {
		state := &m.relays[index]
		if state.isUp() {
			table.incarnations[index] = state.incarnation
		} else {
			down = append(down, index)
		}
		if state.isSilent {
			silent = append(silent, index)
		}
		if state.excludesSelf {
			excludingCount++
		}
	}
	table.downRelays, table.silentRelays = wire.NewBitmap(len(m.relays), down), wire.NewBitmap(len(m.relays), silent)
	table.isSelfExcluded = excludingCount >= m.runtime.Network.RelayQuorum()
	return table
}

func (m *monitor) queueHeartbeat(relayIndex int, isProbe bool) {
	state := &m.relays[relayIndex]
	heartbeat := relayproto.Heartbeat{Incarnation: m.incarnation, IsProbe: isProbe, ExcludesReceiver: state.incarnation != 0 && state.isExcludedAgain()}
	m.queueControl(relayIndex, relayproto.KindHeartbeat, true, relayproto.EncodeHeartbeat(heartbeat))
}

// sendHeartbeat does not wait for a step, whose delay would count toward the probe's timeout.
func (m *monitor) sendHeartbeat(relayIndex int, isProbe bool) {
	m.queueHeartbeat(relayIndex, isProbe)
	m.rounds.writeFrames(relayIndex)
}

// handleHeartbeat rebuilds the liveness table only if the heartbeat changes something, because every peer sends one per tick.
func (m *monitor) handleHeartbeat(relayIndex int, heartbeat relayproto.Heartbeat) {
	head := m.getHead()
	m.mutex.Lock()
	state := &m.relays[relayIndex]
	previous := *state
	// A link keeps its first incarnation, so that a relay cannot cause new hints with each heartbeat.
	if state.incarnation == 0 && heartbeat.Incarnation != 0 {
		state.incarnation = heartbeat.Incarnation
		state.startLink(m.now, heartbeat.Incarnation, head)
	}
	state.excludesSelf, state.isSilent = heartbeat.ExcludesReceiver, false
	hasChanged := *state != previous
	if heartbeat.IsProbe {
		m.sendHeartbeat(relayIndex, false)
	}
	m.mutex.Unlock()
	if hasChanged {
		m.update(func() {})
	}
}

func (m *monitor) startProbe(relayIndex int, timeout time.Duration) {
	if state := &m.relays[relayIndex]; state.probeDeadline == 0 && state.incarnation != 0 && !state.isSilent {
		state.probeDeadline = m.now + timeout
		m.sendHeartbeat(relayIndex, true)
	}
}

// recordMiss notes that a peer has missed the deadline of a certified block. That takes effect at the next check.
// Only a push excludes it, because a light node can make the replies of new circuits late.
func (m *monitor) recordMiss(relayIndex int, isPush bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isPush {
		m.relays[relayIndex].exclude(m.now, firstExclusion)
	}
	m.startProbe(relayIndex, probeTimeout)
}

func (m *monitor) recordPush(relayIndex int, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.relays[relayIndex].pushedHeight = max(m.relays[relayIndex].pushedHeight, height)
}

func (m *monitor) checkDeadlines(now roundTime) (hasDeadline bool) {
	head := m.getHead()
	m.update(func() {
		m.now = now
		for index := range m.relays {
			if m.isHeard[index].Swap(false) {
				state := &m.relays[index]
				state.firstHeardAt, state.heardAt, state.probeDeadline = cmp.Or(state.firstHeardAt, now), now, 0
			}
		}
		quorumHeardAt := m.findQuorumValue(func(relayIndex int) roundTime { return m.relays[relayIndex].heardAt })
		for index := range m.relays {
			state := &m.relays[index]
			if index != m.runtime.Self.Index && quorumHeardAt-state.heardAt > tickInterval*3/2 {
				m.startProbe(index, idleProbeTimeout)
			}
			state.checkDeadlines(now, head)
			hasDeadline = hasDeadline || state.probeDeadline != 0
		}
	})
	return hasDeadline
}

func (p *peerState) checkDeadlines(now roundTime, head uint64) {
	if now-p.faultAt > p.nextExclusion+minExclusion {
		p.nextExclusion = 0
	}
	if now >= p.excludedUntil && (p.pushedHeight >= head || !p.isExcludedAgain()) {
		p.excludedUntil = 0
	}
	if p.probeDeadline == 0 || now < p.probeDeadline {
		return
	}
	p.exclude(now, 0)
	p.probeDeadline, p.isSilent = 0, true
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
