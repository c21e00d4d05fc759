package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/lightproto"
	"github.com/baltra/dasnet/internal/relayproto"
	"github.com/baltra/dasnet/internal/wire"
)

const (
	monitorInterval = 100 * time.Millisecond
	beaconInterval  = 400 * time.Millisecond
	// silenceTickCount is the number of monitor intervals without a beacon after which a relay counts
	// as down. Counting ticks, not time, keeps a relay that was itself paused from blaming its peers.
	silenceTickCount = 15
	// fraudClaimLifetime is how long beacons mention a fraud proof.
	fraudClaimLifetime = 20 * time.Second
)

// monitor exchanges beacons with the other relays. From them, and from the
// timing of pushes, it derives the hints and the audit answers for light nodes.
type monitor struct {
	*peers

	mutex        sync.Mutex
	relays       []relayState
	pushes       pushTracker
	verifiedHead uint64
	frauds       []recentFraud
	beaconAt     time.Time
}

type relayState struct {
	silentTickCount int
	findsUsSlow     bool
	// beacon is the relay's newest beacon whose claims this relay can back. Its signature is checked on first use.
	beacon       lightproto.Beacon
	verifyBeacon func() error
}

type recentFraud struct {
	claim    lightproto.FraudClaim
	deadline time.Time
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
	m := &monitor{peers: links, relays: make([]relayState, links.relayCount()), pushes: newPushTracker(links.relayCount())}
	handleFrames(links, relayproto.KindBeacon, lightproto.MaxBeaconSize+1, decodeBeaconFrame, m.handleBeacon)
	links.registerGauge("dasnet_relay_peers_unhealthy", "Relays that this relay finds down or slow.", func() int { return len(m.listHints()) })
	return m
}

func (m *monitor) handleBeacon(relayIndex int, frame beaconFrame) {
	isBacked := m.canBack(frame.beacon)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.relays[relayIndex]
	state.silentTickCount, state.findsUsSlow = 0, frame.findsUsSlow
	if isBacked && frame.beacon.RelayIndex == relayIndex {
		state.beacon = frame.beacon
		state.verifyBeacon = sync.OnceValue(func() error { return frame.beacon.Verify(m.runtime.Network) })
	}
}

// canBack reports whether this relay can give a light node everything that beacon claims.
func (m *monitor) canBack(beacon lightproto.Beacon) bool {
	for _, claim := range beacon.Frauds {
		if !slices.ContainsFunc(m.ledger.List(claim.Height, claim.Height, maxListedRecordCount), func(record ledger.Record) bool {
			return record.Rejected && lightproto.NewFraudClaim(claim.Height, record.Header.Hash()) == claim
		}) {
			return false
		}
	}
	return beacon.Head <= m.ledger.Head()
}

// listBeacons returns up to a quorum of valid beacons, those nearest to auditTime.
func (m *monitor) listBeacons(auditTime time.Time) []lightproto.Beacon {
	m.mutex.Lock()
	states := slices.Clone(m.relays)
	m.mutex.Unlock()
	slices.SortFunc(states, func(a, b relayState) int {
		return cmp.Compare(a.beacon.Time.Sub(auditTime).Abs(), b.beacon.Time.Sub(auditTime).Abs())
	})
	var beacons []lightproto.Beacon
	for _, state := range states {
		if len(beacons) < lightproto.GetBeaconQuorum(len(states)) && state.verifyBeacon != nil && state.verifyBeacon() == nil {
			beacons = append(beacons, state.beacon)
		}
	}
	return beacons
}

func (m *monitor) observeRecord(hash header.Hash) {
	if record, found := m.ledger.Get(hash); found && record.Verified && record.Certificate != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.verifiedHead = max(m.verifiedHead, record.Header.Height)
	}
}

func (m *monitor) observeFraud(rejected header.Header) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.frauds = append(m.frauds, recentFraud{lightproto.NewFraudClaim(rejected.Height, rejected.Hash()), time.Now().Add(fraudClaimLifetime)})
	m.frauds = m.frauds[max(0, len(m.frauds)-lightproto.MaxFraudClaimCount):]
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
	return m.relays[relayIndex].silentTickCount < silenceTickCount && m.isConnected(relayIndex)
}

func (m *monitor) isHealthy(relayIndex int) bool {
	return m.isResponsive(relayIndex) && !m.pushes.isSlow(relayIndex)
}

// listHints returns the relays that are down, then the slow ones. Light nodes believe a prefix of the list.
// Silence of more than a third suggests that this relay is the one at fault, so it is not reported.
func (m *monitor) listHints() []int {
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
	if len(silent) > lightproto.GetFaultLimit(len(m.relays)) {
		silent = nil
	}
	return slices.Concat(disconnected, silent, slow)
}

// update runs once per monitorInterval.
func (m *monitor) update(now time.Time) health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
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
	if now.Sub(m.beaconAt) >= beaconInterval {
		m.sendBeacon(now)
	}
	return health{hasPeers: connectedCount >= m.runtime.Network.RequiredExitCount(), isSlow: complaintCount > len(m.relays)/2}
}

func (m *monitor) sendBeacon(now time.Time) {
	m.beaconAt = now
	m.frauds = slices.DeleteFunc(m.frauds, func(fraud recentFraud) bool { return now.After(fraud.deadline) })
	beacon := lightproto.Beacon{RelayIndex: m.runtime.Self.Index, Time: m.runtime.Now(), Head: m.verifiedHead}
	for _, fraud := range m.frauds {
		beacon.Frauds = append(beacon.Frauds, fraud.claim)
	}
	beacon.Sign(m.runtime.Network, m.runtime.Key.Identity)
	m.relays[beacon.RelayIndex] = relayState{beacon: beacon, verifyBeacon: func() error { return nil }}
	encoded := beacon.Append(nil)
	for index := range m.relays {
		if m.isConnected(index) {
			m.send(index, relayproto.KindBeacon, encoded, wire.AppendBool(nil, m.pushes.isSlow(index)))
		}
	}
}
