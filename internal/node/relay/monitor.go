package relay

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// silentRoundLimit is the number of rounds without its heartbeat after which a relay is down. A round ends only
	// when most relays have been heard, so lateness that they share, or this relay's own, marks nobody as down.
	silentRoundLimit = 3
	// promptRoundWeight is the number of rounds in a congested network that count as one, because a false report adds load.
	promptRoundWeight = 4
	// startUpTimeout is how long a new relay waits for all other relays before it settles for a quorum. Hints
	// about relays that are merely still starting would push circuits onto exits that saw the light node's address.
	startUpTimeout = 2 * time.Second
)

// monitor decides which relays are up, from their heartbeats and from the timing of their pushes.
type monitor struct {
	*peers
	incarnation onion.Incarnation
	startedAt   time.Time
	// upIncarnations is indexed by relay, and is 0 for one that is down or slow.
	upIncarnations []atomic.Uint32
	// subscribers are called without locks after the element of upIncarnations at relayIndex has changed.
	subscribers []func(relayIndex int, isUp bool)
	isCongested atomic.Bool

	mutex  sync.Mutex
	relays []relayState
	pushes pushTracker
}

type relayState struct {
	incarnation  onion.Incarnation // 0 until the link's first heartbeat.
	isHeard      bool              // In the current round.
	silenceScore int               // The sum of the weights of the rounds since the last heartbeat.
}

func newMonitor(links *peers) *monitor {
	m := &monitor{
		peers: links, incarnation: onion.Incarnation(rand.Uint32() | 1), startedAt: time.Now(),
		upIncarnations: make([]atomic.Uint32, links.relayCount()),
		relays:         make([]relayState, links.relayCount()),
		pushes:         newPushTracker(links.relayCount()),
	}
	m.upIncarnations[links.runtime.Self.Index].Store(uint32(m.incarnation))
	handleFrames(links, relayproto.KindHeartbeat, relayproto.HeartbeatSize, relayproto.DecodeHeartbeat, m.handleHeartbeat)
	links.onLinkChange(true, m.sendHeartbeat)
	links.onLinkChange(false, m.handleLinkDown)
	links.registerGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int {
		return m.getDownRelays().Count()
	})
	return m
}

func (m *monitor) sendHeartbeat(relayIndex int) {
	m.send(relayIndex, relayproto.KindHeartbeat, true, relayproto.EncodeHeartbeat(m.incarnation))
}

func (m *monitor) handleHeartbeat(relayIndex int, incarnation onion.Incarnation) {
	m.updateRelay(relayIndex, func(state *relayState) {
		// A link keeps its first incarnation, so that a relay cannot cause new hints with each heartbeat.
		*state = relayState{incarnation: cmp.Or(state.incarnation, incarnation), isHeard: true}
	})
}

// handleLinkDown also ends any penalty for slowness, which does not apply to the relay's next process.
func (m *monitor) handleLinkDown(relayIndex int) {
	m.updateRelay(relayIndex, func(state *relayState) {
		*state = relayState{}
		m.pushes.clearScore(relayIndex)
	})
}

// updateRelay calls update under the mutex, and then reports any change to the subscribers.
func (m *monitor) updateRelay(relayIndex int, update func(*relayState)) {
	m.mutex.Lock()
	update(&m.relays[relayIndex])
	var incarnation uint32
	if m.isResponsive(relayIndex) && !m.pushes.isSlow(relayIndex) {
		incarnation = uint32(m.relays[relayIndex].incarnation)
	}
	hasChanged := m.upIncarnations[relayIndex].Swap(incarnation) != incarnation
	m.mutex.Unlock()
	if hasChanged {
		for _, subscriber := range m.subscribers {
			subscriber(relayIndex, incarnation != 0)
		}
	}
}

func (m *monitor) isResponsive(relayIndex int) bool {
	state := &m.relays[relayIndex]
	return state.incarnation != 0 && state.silenceScore < silentRoundLimit*promptRoundWeight
}

// isPeerUp is false for this relay itself.
func (m *monitor) isPeerUp(relayIndex int) bool {
	return relayIndex != m.runtime.Self.Index && m.upIncarnations[relayIndex].Load() != 0
}

func (m *monitor) getHints() *lightproto.Hints {
	hints := &lightproto.Hints{Incarnations: make([]onion.Incarnation, len(m.relays))}
	for index := range m.relays {
		hints.Incarnations[index] = onion.Incarnation(m.upIncarnations[index].Load())
	}
	return hints
}

func (m *monitor) getDownRelays() wire.Bitmap {
	var down []int
	for index := range m.relays {
		if m.upIncarnations[index].Load() == 0 {
			down = append(down, index)
		}
	}
	return wire.NewBitmap(len(m.relays), down)
}

// hasEnoughPeers reports whether enough relays are up for a light node to reach a verdict.
func (m *monitor) hasEnoughPeers() bool {
	downCount := m.getDownRelays().Count()
	if time.Since(m.startedAt) < startUpTimeout {
		return downCount == 0
	}
	return len(m.relays)-downCount >= m.runtime.Network.RelayQuorum()
}

// observePush records an exit's push, and reports whether every exit that is up has now pushed that block.
func (m *monitor) observePush(exitIndex int, hash header.Hash) (isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	arrivals := m.pushes.recordArrival(exitIndex, hash, time.Now())
	for index, arrival := range arrivals {
		if arrival.IsZero() && m.isPeerUp(index) {
			return false
		}
	}
	return arrivals != nil
}

// newTask returns the task that sends heartbeats, and calls onRound at the end of each round. It runs
// at multiples of heartbeatInterval, so that one wake-up of a relay receives the heartbeats of many.
func (m *monitor) newTask(onRound func()) task {
	return func(ctx context.Context) error {
		for timing.WaitForTick(ctx, heartbeatInterval) {
			for index := range m.relays {
				if m.isConnected(index) {
					m.sendHeartbeat(index)
				}
			}
			// A round ends between two ticks, so that it does not race with the other relays' heartbeats.
			if timing.Sleep(ctx, heartbeatInterval/2) && m.hasHeardMajority() {
				m.endRound()
				onRound()
			}
		}
		return nil
	}
}

func (m *monitor) hasHeardMajority() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	linkedCount, heardCount := 0, 0
	for _, state := range m.relays {
		if state.incarnation != 0 {
			linkedCount++
		}
		if state.isHeard {
			heardCount++
		}
	}
	return 2*heardCount > linkedCount
}

func (m *monitor) endRound() {
	weight := promptRoundWeight
	if m.isCongested.Load() {
		weight = 1
	}
	m.mutex.Lock()
	m.pushes.scoreRounds(time.Now(), m.isResponsive)
	m.mutex.Unlock()
	for index := range m.relays {
		if index == m.runtime.Self.Index {
			continue
		}
		m.updateRelay(index, func(state *relayState) {
			if !state.isHeard {
				state.silenceScore += weight
			}
			state.isHeard = false
		})
	}
}
