package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	monitorInterval = 100 * time.Millisecond
	// silenceTickCount is the number of monitor intervals without a beacon after which a relay counts
	// as down. Counting ticks, not time, keeps a relay that was itself paused from blaming its peers.
	silenceTickCount = 12
	// That limit grows to twice a relay's own longest silence, and to commonLatenessFactor times the lateness that an eighth of the
	// relays reach, because a false hint replaces the circuits through a busy relay. A silence beyond maxSilenceTickCount was an outage.
	commonLatenessFactor = 6
	beaconTickCount      = float64(lightproto.BeaconInterval / monitorInterval)
	maxSilenceTickCount  = 60
	congestionTickCount  = 40
	// silenceDecay halves a relay's longest silence in 20 s.
	silenceDecay = 0.9965
	// startUpTickCount is how long a new relay waits for all its links before it settles for enough of them. Hints
	// about relays that are merely still starting would push circuits onto exits that saw the light node's address.
	startUpTickCount = 20
)

// monitor exchanges beacons with the other relays. From their arrival, and from
// the timing of pushes, it derives the hints for light nodes.
type monitor struct {
	*peers
	beacons *beaconTable

	mutex         sync.Mutex
	relays        []relayState
	pushes        pushTracker
	commonSilence float64 // The longestSilence that an eighth of the relays reach, or ownSilence.
	ownSilence    float64 // The longestSilence that the lateness of this relay's ticks would cause.
	updatedAt     time.Time
	// startUpTicksLeft is 0 once all links were up.
	startUpTicksLeft int
}

type relayState struct {
	silentTickCount int
	lateTicksLeft   int
	longestSilence  float64 // In ticks, of the silences that ended.
	findsUsSlow     bool
}

type health struct {
	hasPeers bool // Enough relays are linked for a light node to reach a verdict.
	isSlow   bool // Most relays find this one slow.
}

type beaconFrame struct {
	beacon      lightproto.Beacon
	findsUsSlow bool
}

func decodeBeaconFrame(payload []byte) (beaconFrame, error) {
	reader := wire.NewReader(payload)
	frame := beaconFrame{lightproto.ReadBeacon(reader), reader.ReadBool()}
	return frame, reader.Finish()
}

func newMonitor(links *peers) *monitor {
	m := &monitor{
		peers: links, beacons: newBeaconTable(links), relays: make([]relayState, links.relayCount()), pushes: newPushTracker(links.relayCount()),
		startUpTicksLeft: startUpTickCount,
	}
	handleFrames(links, relayproto.KindBeacon, lightproto.MaxBeaconSize+1, decodeBeaconFrame, m.handleBeacon)
	links.registerGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int { return len(m.listUnhealthyRelays()) })
	return m
}

func (m *monitor) handleBeacon(relayIndex int, frame beaconFrame) {
	if frame.beacon.RelayIndex == relayIndex {
		m.beacons.addBeacon(frame.beacon)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.relays[relayIndex]
	if state.silentTickCount < maxSilenceTickCount {
		state.longestSilence = max(state.longestSilence, float64(state.silentTickCount))
	}
	if state.silentTickCount >= silenceTickCount*2/3 {
		state.lateTicksLeft = congestionTickCount
	}
	state.silentTickCount, state.findsUsSlow = 0, frame.findsUsSlow
}

// observePush records an exit's push, and reports whether every healthy exit has now pushed that block.
func (m *monitor) observePush(exitIndex int, hash header.Hash) (isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	arrivals := m.pushes.recordArrival(exitIndex, hash, time.Now())
	for index, arrival := range arrivals {
		if arrival.IsZero() && m.isHealthy(index) {
			return false
		}
	}
	return arrivals != nil
}

func (m *monitor) isResponsive(relayIndex int) bool {
	state := &m.relays[relayIndex]
	limit := min(max(int(max(2*state.longestSilence, commonLatenessFactor*(m.commonSilence-beaconTickCount))), silenceTickCount), maxSilenceTickCount)
	return state.silentTickCount < limit && m.isConnected(relayIndex)
}

func (m *monitor) isHealthy(relayIndex int) bool {
	return m.isResponsive(relayIndex) && !m.pushes.isSlow(relayIndex)
}

func (m *monitor) getHints() *lightproto.Hints {
	_, unverifiedHeights := m.beacons.getBeacons()
	return &lightproto.Hints{RelayIndices: m.listUnhealthyRelays(), UnverifiedHeights: unverifiedHeights}
}

// listUnhealthyRelays returns the relays that are down, then the slow ones. Light nodes believe at most a third of the roster.
// Of the silent relays it lists the third that has been silent longest, or none if a majority is silent and this relay thus at fault.
func (m *monitor) listUnhealthyRelays() []int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var disconnected, silent, slow []int
	for index := range m.relays {
		switch {
		case index == m.runtime.Self.Index:
		case !m.isConnected(index):
			disconnected = append(disconnected, index)
		case !m.isResponsive(index):
			silent = append(silent, index)
		case m.pushes.isSlow(index):
			slow = append(slow, index)
		}
	}
	if len(silent) > len(m.relays)/2 {
		silent = nil
	}
	slices.SortStableFunc(silent, func(a, b int) int { return m.relays[b].silentTickCount - m.relays[a].silentTickCount })
	silent = silent[:min(len(silent), lightproto.GetFaultLimit(len(m.relays)))]
	slices.Sort(silent)
	unhealthy := slices.Concat(disconnected, silent, slow)
	return unhealthy[:min(len(unhealthy), lightproto.GetFaultLimit(len(m.relays)))]
}

// update runs once per monitorInterval.
func (m *monitor) update(now time.Time) health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observeOwnLateness(now)
	m.updateCommonSilence()
	m.beacons.updateUnverifiedHeights()
	m.pushes.scoreRounds(now, m.isResponsive)
	connectedCount, complaintCount := 0, 0
	for index := range m.relays {
		state := &m.relays[index]
		if !m.isConnected(index) {
			state.silentTickCount, state.findsUsSlow = 0, false
			continue
		}
		connectedCount++
		if state.silentTickCount++; state.findsUsSlow {
			complaintCount++
		}
	}
	if m.startUpTicksLeft = max(m.startUpTicksLeft-1, 0); connectedCount == len(m.relays)-1 {
		m.startUpTicksLeft = 0
	}
	hasPeers := m.startUpTicksLeft == 0 && connectedCount >= m.runtime.Network.RequiredExitCount()
	return health{hasPeers: hasPeers, isSlow: complaintCount > len(m.relays)/2}
}

// sendBeacons sends at multiples of BeaconInterval, so that one wake-up of a relay receives the beacons of many.
func (m *monitor) sendBeacons(ctx context.Context) error {
	for {
		beacon := m.beacons.signBeacon()
		m.sendBeacon(beacon)
		if !timing.Sleep(ctx, min(beacon.Time.Sub(m.runtime.Now()), 0)+lightproto.BeaconInterval) {
			return nil
		}
	}
}

func (m *monitor) sendBeacon(beacon lightproto.Beacon) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	encoded := beacon.Append(nil)
	for index := range m.relays {
		if m.isConnected(index) {
			m.send(index, relayproto.KindBeacon, true, encoded, wire.AppendBool(nil, m.pushes.isSlow(index)))
		}
	}
}

func (m *monitor) updateCommonSilence() {
	silences := make([]float64, len(m.relays))
	for index := range m.relays {
		m.relays[index].longestSilence *= silenceDecay
		m.relays[index].lateTicksLeft = max(m.relays[index].lateTicksLeft-1, 0)
		silences[index] = m.relays[index].longestSilence
	}
	slices.Sort(silences)
	m.commonSilence = max(silences[len(silences)-m.getCongestionQuorum()], m.ownSilence)
}

// observeOwnLateness notices a burst of blocks before the other relays' late beacons show it.
func (m *monitor) observeOwnLateness(now time.Time) {
	m.ownSilence *= silenceDecay
	if silence := beaconTickCount + float64(now.Sub(m.updatedAt)-monitorInterval)/float64(monitorInterval); silence < maxSilenceTickCount {
		m.ownSilence = max(m.ownSilence, silence)
	}
	m.updatedAt = now
}

// isCongested reports whether the beacons of an eighth of the relays have been late in the last congestionTickCount ticks.
func (m *monitor) isCongested() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lateCount := 0
	for _, state := range m.relays {
		if state.lateTicksLeft > 0 {
			lateCount++
		}
	}
	return lateCount >= m.getCongestionQuorum()
}

func (m *monitor) getCongestionQuorum() int { return max(3, len(m.relays)/8) }
