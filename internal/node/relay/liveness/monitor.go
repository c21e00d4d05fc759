// Package liveness decides which relays carry circuits. Without slack, it moves no subscribers and at most a fifth of the relays' weight.
//
// A peer is down while its link is closed, and from an unanswered probe until its next heartbeat. It is excluded
// for a while if it trails half of the relays by more than a timeout. Those timeouts grow with the other relays' load.
// A peer whose push trails by less at over a third of the relays loses its weight, so this relay's subscribers move their circuits from the next height on.
package liveness

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// settlingTime after its first frame, a peer receives new blocks as early as the others.
	settlingTime = 2 * rounds.TickInterval
	// startUpTimeout is how long a new relay waits for all other relays before it settles for a quorum. Hints
	// about relays that are merely still starting would push circuits onto exits that saw the light node's address.
	startUpTimeout = 2 * time.Second
)

// Monitor is the failure detector, and implements rounds.Monitor. It is safe for concurrent use.
type Monitor struct {
	links       *peers.Links
	incarnation onion.Incarnation
	startedAt   time.Time
	meter       loadMeter
	table       atomic.Pointer[Table]
	// networkLoad counts any cause, and networkCPULoad only busy cores. peakLoad follows networkLoad upward at once, and downward slowly.
	networkLoad, networkCPULoad, peakLoad atomic.Int32
	medianStallMargin, maxStallMargin     atomic.Int64
	deliveredHeight                       atomic.Uint64
	// trailingRelays holds the wire.Bitmap of the peers whose last push trailed.
	trailingRelays atomic.Value
	// These are indexed by relay.
	isProbeDue []atomic.Bool
	roundTrips []roundTripMeter

	changeHandlers []func(relayIndex int, isUp bool)
	dismiss        func()

	mutex    sync.Mutex
	now      rounds.Time
	relays   []peerState // By relay index, including this relay.
	period   blockPeriod
	failover Failover
	// decayingLoad is peakLoad with its fraction.
	decayingLoad float64
	// undecidedIndices holds the elements of trailingRelays that too few other relays have reported so far.
	undecidedIndices []int
}

// Table is an immutable view of the relays. Its slices are indexed by relay.
type Table struct {
	// Incarnations holds 0 for a relay that is down or excluded, as DownRelays does.
	Incarnations []onion.Incarnation
	DownRelays   wire.Bitmap
	Weights      []uint8

	// silentRelays have ignored a probe, and so read no replies either. suspectedRelays adds those that this relay alone cannot judge yet.
	silentRelays, suspectedRelays wire.Bitmap
	ratings                       []relayproto.Rating
	failover                      Failover
	ownRating                     relayproto.Rating
}

func (t *Table) countUndecided() int { return t.suspectedRelays.Count() - t.silentRelays.Count() }

type peerState struct {
	// These are from the peer's heartbeats. incarnation is 0 until the link's first one.
	incarnation                  onion.Incarnation
	ratingOfSelf                 relayproto.Rating
	load, cpuLoad                int
	silentRelays, trailingRelays wire.Bitmap

	// weight is the peer's share of the circuits of this relay's subscribers.
	weight float64
	// trailingSince is 0 unless the last push trailed, and dates the first of the consecutive ones that did.
	trailingSince rounds.Time
	// probationCount is the number of timely pushes that the peer owes before a late one counts as an exception.
	probationCount int

	// firstHeardAt and heardAt are the times of the first frame since the peer was down, and of the last.
	firstHeardAt, heardAt rounds.Time
	// heardHeight is the height of the block period at heardAt.
	heardHeight uint64
	// inStepAt is the last check at which the peer had been heard about as recently as half of the relays.
	inStepAt rounds.Time
	probe    probe
	isSilent bool
	faultHistory
}

func (p *peerState) isUp() bool { return p.incarnation != 0 && !p.isSilent && p.excludedUntil == 0 }

// NewMonitor registers the handlers and metrics of a Monitor.
func NewMonitor(links *peers.Links) *Monitor {
	m := &Monitor{
		links: links, incarnation: onion.Incarnation(rand.Uint32() | 1), startedAt: time.Now(),
		isProbeDue: make([]atomic.Bool, links.CountRelays()), roundTrips: make([]roundTripMeter, links.CountRelays()), relays: make([]peerState, links.CountRelays()),
	}
	selfIndex := links.Runtime.Self.Index
	m.relays[selfIndex] = peerState{incarnation: m.incarnation, weight: lightproto.FullWeight}
	m.table.Store(m.buildTable())
	peers.HandleFrames(links, relayproto.KindHeartbeat, relayproto.MaxHeartbeatSize, relayproto.DecodeHeartbeat, m.handleHeartbeat)
	links.OnLinkStart(links.Rounds.WriteFrames)
	links.OnLinkEnd(func(relayIndex int) {
		m.roundTrips[relayIndex].reset()
		m.update(func() {
			m.addFailover(&m.relays[relayIndex])
			m.relays[relayIndex] = peerState{faultHistory: m.relays[relayIndex].faultHistory}
		})
	})
	links.RegisterGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int { return m.GetTable().DownRelays.Count() })
	links.RegisterGauge("dasnet_relay_load_percent", "Share of recent time in which this relay had no slack.", m.meter.getLoad)
	links.RegisterGauge("dasnet_relay_peers_trailing", "Relays that have a reduced weight at this relay because their pushes trailed.", func() int {
		return len(slices.DeleteFunc(slices.Clone(m.GetTable().Weights), func(weight uint8) bool { return weight == lightproto.FullWeight }))
	})
	return m
}

// OnChange adds a handler that is called, without locks, after a relay has gone up or down. Call it before the mesh starts.
func (m *Monitor) OnChange(handler func(relayIndex int, isUp bool)) {
	m.changeHandlers = append(m.changeHandlers, handler)
}

// OnDismissal sets the handler that sends the subscribers to other entries. Call it before the mesh starts.
func (m *Monitor) OnDismissal(handler func()) { m.dismiss = handler }

// Run measures the relay's load until ctx ends. yield returns once the other runnable work has had its turn.
func (m *Monitor) Run(ctx context.Context, yield func()) {
	m.meter.run(ctx, yield, func() bool { return m.links.AreMostLinksQueued(0, math.MaxUint64) })
}

// Incarnation returns that of this relay.
func (m *Monitor) Incarnation() onion.Incarnation { return m.incarnation }

// GetTable returns the current view.
func (m *Monitor) GetTable() *Table { return m.table.Load() }

// IsPeerUp is false for this relay itself.
func (m *Monitor) IsPeerUp(relayIndex int) bool {
	return relayIndex != m.links.Runtime.Self.Index && m.GetTable().Incarnations[relayIndex] != 0
}

// IsSilent reports whether a peer is down although its link is open.
func (m *Monitor) IsSilent(relayIndex int) bool { return m.GetTable().silentRelays.Has(relayIndex) }

// IsSettled reports whether a peer is up, and has been connected for long enough to have received the newest block.
func (m *Monitor) IsSettled(relayIndex int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.relays[relayIndex]
	return state.isUp() && m.isConnectedForLong(state)
}

func (m *Monitor) isConnectedForLong(state *peerState) bool {
	return state.firstHeardAt != 0 && m.now-state.firstHeardAt >= settlingTime
}

// CanServe reports whether enough relays work with this one for a light node to reach a verdict.
func (m *Monitor) CanServe() bool {
	table := m.GetTable()
	if time.Since(m.startedAt) < startUpTimeout {
		return table.DownRelays.Count() == 0
	}
	return table.ownRating != relayproto.RatingExcluded && len(m.relays)-table.DownRelays.Count() >= m.links.Runtime.Network.RelayQuorum()
}

// FindQuorumValue returns the highest value that half of the relays reach. This relay reaches
// any, and one that is down none. It returns 0 if fewer than half are up.
func (m *Monitor) FindQuorumValue(getValue func(relayIndex int) rounds.Time) rounds.Time {
	values := make([]rounds.Time, len(m.relays))
	for relayIndex := range values {
		if m.IsPeerUp(relayIndex) {
			values[relayIndex] = getValue(relayIndex)
		}
	}
	slices.Sort(values)
	return values[len(values)-(m.links.Runtime.Network.RelayQuorum()-1)]
}

// update calls modify under the mutex, and then reports the changes to the handlers.
func (m *Monitor) update(modify func()) {
	m.mutex.Lock()
	modify()
	m.limitExclusions()
	table := m.buildTable()
	previous := m.table.Swap(table)
	m.mutex.Unlock()
	hasNewSuspect := table.countUndecided() > 0 && table.suspectedRelays.Count() > previous.suspectedRelays.Count()
	for relayIndex, incarnation := range table.Incarnations {
		before, after := previous.ratings[relayIndex], table.ratings[relayIndex]
		if (hasNewSuspect || after != before) && m.links.IsConnected(relayIndex) {
			m.links.Rounds.RequestWrite(relayIndex)
		}
		if incarnation != previous.Incarnations[relayIndex] || table.silentRelays.Has(relayIndex) != previous.silentRelays.Has(relayIndex) {
			for _, handler := range m.changeHandlers {
				handler(relayIndex, incarnation != 0)
			}
		}
	}
}

func (m *Monitor) buildTable() *Table {
	relayCount := len(m.relays)
	table := &Table{
		Incarnations: make([]onion.Incarnation, relayCount), Weights: make([]uint8, relayCount),
		ratings: make([]relayproto.Rating, relayCount), failover: m.failover, ownRating: m.findOwnRating(),
	}
	var down, silent, suspected []int
	for index := range m.relays {
		state := &m.relays[index]
		table.Weights[index], table.ratings[index] = lightproto.FullWeight, m.getRating(state)
		if state.isUp() {
			table.Incarnations[index], table.Weights[index] = state.incarnation, state.getWeight()
		} else {
			down = append(down, index)
		}
		if state.isSilent {
			silent = append(silent, index)
		}
		if state.isSilent || state.probe.isSuspected {
			suspected = append(suspected, index)
		}
	}
	if table.DownRelays = wire.NewBitmap(relayCount, down); len(suspected) > 0 {
		table.silentRelays, table.suspectedRelays = wire.NewBitmap(relayCount, silent), wire.NewBitmap(relayCount, suspected)
	}
	return table
}

// EncodeHeartbeat returns the heartbeat for the next write to a relay.
func (m *Monitor) EncodeHeartbeat(relayIndex int) []byte {
	table, clock := m.GetTable(), m.readClock()
	trailingRelays, _ := m.trailingRelays.Load().(wire.Bitmap)
	return relayproto.EncodeHeartbeat(relayproto.Heartbeat{
		Incarnation: m.incarnation, IsProbe: m.isProbeDue[relayIndex].Swap(false), Rating: table.ratings[relayIndex],
		Load: uint8(m.meter.getLoad()), CPULoad: uint8(m.meter.getCPULoad()),
		SentAt: clock, Echo: m.roundTrips[relayIndex].getEcho(clock), SilentRelays: table.suspectedRelays, TrailingRelays: trailingRelays,
	})
}

// handleHeartbeat rebuilds the table only if the sender comes up. Other changes wait for the next check.
func (m *Monitor) handleHeartbeat(relayIndex int, heartbeat relayproto.Heartbeat) {
	m.roundTrips[relayIndex].addHeartbeat(m.readClock(), heartbeat)
	m.mutex.Lock()
	state := &m.relays[relayIndex]
	wasDown := state.incarnation == 0 || state.isSilent
	if state.isSilent {
		state.firstHeardAt = 0 // It has missed blocks, like a peer with a new link.
	}
	// A link keeps its first incarnation, so that a relay cannot cause new hints with each heartbeat.
	if state.incarnation == 0 {
		state.incarnation, state.weight, state.probationCount = heartbeat.Incarnation, lightproto.FullWeight, 1
		state.startLink(m.now, heartbeat.Incarnation)
	}
	state.load, state.cpuLoad = int(heartbeat.Load), int(heartbeat.CPULoad)
	state.ratingOfSelf, state.isSilent = heartbeat.Rating, false
	needsAnswer := heartbeat.IsProbe && state.probe.deadline == 0 // Probes that cross answer each other.
	state.silentRelays, state.trailingRelays, state.probe = heartbeat.SilentRelays, heartbeat.TrailingRelays, probe{}
	m.mutex.Unlock()
	if needsAnswer {
		m.links.Rounds.WriteFrames(relayIndex) // The delay of a step would count toward the probe's timeout.
	}
	if wasDown {
		m.update(func() {})
	}
}

// CheckDeadlines implements rounds.Participant.
func (m *Monitor) CheckDeadlines(now rounds.Time) (hasDeadline bool) {
	var mustDismiss bool
	m.update(func() {
		m.updateLoads(now - m.now)
		m.now = now
		for index := range m.relays {
			if state := &m.relays[index]; m.links.ConsumeActivity(index) {
				state.firstHeardAt, state.heardAt, state.heardHeight, state.probe = cmp.Or(state.firstHeardAt, now), now, m.period.height, probe{}
			}
		}
		isWatching, isProbing := m.startProbes(), m.expireProbes()
		hasDeadline = isWatching || isProbing
		for index := range m.relays {
			m.relays[index].expireFaults(now)
		}
		m.clearWeights()
		mustDismiss = m.mustDismiss()
	})
	if mustDismiss {
		m.dismiss()
	}
	return hasDeadline
}

// QueueFrames implements rounds.Participant.
func (m *Monitor) QueueFrames(s *rounds.Step) {
	if !s.IsTick {
		return
	}
	m.updateStallMargins()
	m.update(m.raiseWeights)
}
