package circuit

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// mixHeightCount is how far above the head a request may start that leaves with the next tick. One that starts
// later is held, so all nodes' renewals leave together, but early enough for a burst of blocks.
// Uncertified headers do not move this limit, because the producer could split the batches with them.
const mixHeightCount = 6

// joinBatchLength block intervals separate two batches of an announced epoch's first circuits. That is half of what
// remains of the default notice once every node has joined, so the first block waits for none.
const joinBatchLength = 12

// Closes precede their batch once they are at least minCloseCount, and one in closeRatio of the circuits at their exit.
const minCloseCount, closeRatio = 4, 4

// normalLatency is the most time from a block's certificate to the pushes of half of the exits in a network with slack.
const normalLatency = 400 * time.Millisecond

// middleHop ends replies before entryHop does, so that a light node learns which hop has failed.
var middleHop = hopConfig{
	requestKind: relayproto.KindExitRequests, closeKind: relayproto.KindExitCloses,
	minTimeout: 1250 * time.Millisecond, maxLag: 20 * time.Second, archiveTimeout: history.FetchTimeout + 2*time.Second,
}

// middle knows a circuit's entry and exit, but not its owner or its cells.
type middle struct {
	*Config
	keys     *onion.KeyCache
	requests requestQueues
	filter   *replyFilter

	mutex   sync.Mutex
	entries []entryLink // By entry index.
	exits   *hop[middleState]
	pools   []*replyPool // In ascending order of height.
	// headerHeight is the highest height of a known header, up to mixHeightCount above the head.
	headerHeight uint64
	// headerTimes holds the arrival of the newest headers, by height modulo its length.
	headerTimes [onion.SpanLength]time.Time
	// pushedHeights holds the height of each exit's latest push.
	pushedHeights []uint64
	// closedGroup identifies the last batch of closes.
	closedGroup uint64
	// joinBatchIndex identifies the last batch of first circuits.
	joinBatchIndex int64
}

type entryLink struct {
	circuits map[uint64]*middleCircuit
	// lastID is that of the last request for a recent height that has been decrypted.
	lastID        uint64
	replays       replayFilter
	statuses      []relayproto.Status
	statusUrgency rounds.Urgency
}

type middleState struct {
	key        onion.MiddleKey
	entryIndex int
	entryID    uint64
}

type middleCircuit = circuit[middleState]

func newMiddle(config *Config, keys *onion.KeyCache) *middle {
	m := &middle{
		Config: config, keys: keys, entries: make([]entryLink, config.CountRelays()),
		exits: newHop[middleState](config, middleHop), pushedHeights: make([]uint64, config.CountRelays()),
	}
	for index := range m.entries {
		m.entries[index] = entryLink{circuits: map[uint64]*middleCircuit{}, replays: replayFilter{capacity: maxReplayTagCount / len(m.entries)}}
	}
	m.requests = newRequestQueues(config, relayproto.KindMiddleRequests, relayproto.KindEntryStatuses, onion.MiddleLayerSize, m.acceptRequests)
	m.filter = newReplyFilter(config, relayproto.KindMiddleReplies, func(key blockKey) int { return key.exitReplySize }, m.handleReplies)
	peers.HandleFrames(m.Links, relayproto.KindMiddleStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, m.handleStatuses)
	peers.HandleFrames(m.Links, relayproto.KindMiddleCloses, relayproto.MaxBatchFrameSize, relayproto.DecodeCloses, m.handleCloses)
	m.OnLinkEnd(m.closeEntryCircuits)
	m.Monitor.OnChange(m.handleRelayChange)
	m.RegisterGauge("dasnet_relay_middle_circuits", "Circuits whose middle is this relay.", m.countCircuits)
	return m
}

// handleRecord releases the requests that a new header makes urgent, and expects the replies of a certified one.
func (m *middle) handleRecord(record ledger.Record) {
	m.filter.releaseFrames(record)
	height := min(record.Header.Height, m.GetTip()+mixHeightCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height > m.headerHeight {
		m.headerHeight, m.headerTimes[height%onion.SpanLength] = height, time.Now()
		m.Rounds.RequestStep()
	}
	if catalog.IsSampled(record) {
		m.exits.expectBlock(newBlockKey(record.Header))
	}
}

// CheckDeadlines implements rounds.Participant.
func (m *middle) CheckDeadlines(now rounds.Time) (hasDeadline bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	check := m.exits.checkDeadlines(now)
	m.Monitor.SetBacklogged(check.quorumLatency > normalLatency)
	for key, circuits := range check.expired {
		m.replaceReplies(key, circuits)
	}
	for _, pool := range m.pools {
		if pool.isHeld {
			m.checkHold(pool, now)
		}
		check.hasDeadline = m.checkPushes(pool, now) || pool.isHeld || check.hasDeadline
		check.hasDeadline = m.ratePushes(pool, now) || check.hasDeadline
	}
	return check.hasDeadline
}

// QueueFrames implements rounds.Participant.
func (m *middle) QueueFrames(s *rounds.Step) {
	head := m.GetHead()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maxFirstHeight := max(m.headerHeight, head)
	if s.IsTick {
		m.exits.handleTick(m.removeCircuit)
		if m.isBatchDue() {
			maxFirstHeight = m.GetTip() + mixHeightCount
		}
	}
	m.exits.queueRequests(maxFirstHeight)
	m.queueCloses(s, head)
	for index := range m.entries {
		link := &m.entries[index]
		// Sorted, so that the order does not group circuits by exit.
		slices.SortStableFunc(link.statuses, func(a, b relayproto.Status) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
		m.queueStatuses(index, relayproto.KindEntryStatuses, link.statusUrgency, link.statuses)
		link.statuses, link.statusUrgency = nil, rounds.WithNextWrite
	}
	m.queuePools(s, head)
}

// isBatchDue reports whether this tick forwards the requests within mixHeightCount. Before the first header of a linked epoch,
// few ticks do: nodes join it one by one, so a request's time would show a colluding entry and exit that they share the circuit.
func (m *middle) isBatchDue() bool {
	network := m.Runtime.Network
	if network.FirstHeight == 0 || m.headerHeight > 0 || m.GetHead() > 0 {
		return true
	}
	// Each middle has its own phase, so that the exits' key agreements do not all fall into one block of the running epoch.
	previous, period := m.joinBatchIndex, joinBatchLength*network.MinBlockInterval
	phase := period * time.Duration(m.Runtime.Self.Index) / time.Duration(len(m.entries))
	m.joinBatchIndex = time.Now().Add(phase).UnixNano() / int64(period)
	return m.joinBatchIndex != previous
}

// queueCloses sends an exit its closes once per group of heights, or as soon as they hide among each other, because their replies
// would add to a failover. A close that left at once would show a colluding entry and exit that they share the circuit.
func (m *middle) queueCloses(s *rounds.Step, head uint64) {
	group := head / onion.GroupLength
	isBatchDue := s.IsTick && group != m.closedGroup
	if isBatchDue {
		m.closedGroup = group
	}
	for exitIndex := range m.exits.links {
		link := &m.exits.links[exitIndex]
		if count := len(link.closedIDs); isBatchDue || count >= minCloseCount && closeRatio*count >= count+link.circuitCount {
			m.exits.queueCloses(exitIndex)
		}
	}
}

// listBatches returns the circuits of one exit's request batches firstBatchID to lastBatchID.
func (m *middle) listBatches(exitIndex int, firstBatchID, lastBatchID uint64) []*middleCircuit {
	sent := m.exits.links[exitIndex].sent
	later := sent[sort.Search(len(sent), func(index int) bool { return sent[index].batchID >= firstBatchID }):]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].batchID > lastBatchID })]
}

// handleStatuses applies the refusal of a batch's first circuit to the whole batch and ignores any
// other status, so that an exit cannot mark one circuit for a colluding entry.
func (m *middle) handleStatuses(exitIndex int, statuses []relayproto.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range statuses {
		for _, c := range m.listBatches(exitIndex, status.CircuitID, status.CircuitID) {
			if !c.isRemoved {
				m.endCircuit(c, lightproto.CircuitOverloaded)
			}
		}
	}
}

// endCircuit closes c and tells its entry.
func (m *middle) endCircuit(c *middleCircuit, state lightproto.CircuitState) {
	m.closeCircuit(c)
	m.addStatus(c.owner.entryIndex, relayproto.Status{CircuitID: c.owner.entryID, State: state}, rounds.WithNextStep)
}

func (m *middle) addStatus(entryIndex int, status relayproto.Status, urgency rounds.Urgency) {
	link := &m.entries[entryIndex]
	link.statuses, link.statusUrgency = append(link.statuses, status), max(link.statusUrgency, urgency)
	if urgency == rounds.WithNextStep {
		m.Rounds.RequestStep()
	}
}

func (m *middle) closeCircuit(c *middleCircuit) {
	m.removeCircuit(c)
	m.exits.addClose(c)
}

func (m *middle) removeCircuit(c *middleCircuit) {
	m.exits.removeCircuit(c)
	delete(m.entries[c.owner.entryIndex].circuits, c.owner.entryID)
}

func (m *middle) handleCloses(entryIndex int, circuitIDs []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, circuitID := range circuitIDs {
		if c := m.entries[entryIndex].circuits[circuitID]; c != nil {
			m.closeCircuit(c)
		}
	}
}

func (m *middle) closeEntryCircuits(entryIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, c := range m.entries[entryIndex].circuits {
		m.closeCircuit(c)
	}
}

// handleRelayChange ends the circuits whose exit is down, or whose entry is silent.
func (m *middle) handleRelayChange(relayIndex int, isUp bool) {
	if isUp {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c := range m.exits.listCircuits(relayIndex) {
		m.endCircuit(c, lightproto.CircuitLost)
	}
	if m.Monitor.IsSilent(relayIndex) {
		for _, c := range m.entries[relayIndex].circuits {
			m.endCircuit(c, lightproto.CircuitLost)
		}
	}
}

func (m *middle) countCircuits() (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.entries {
		count += len(m.entries[index].circuits)
	}
	return count
}
