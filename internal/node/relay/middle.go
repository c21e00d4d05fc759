package relay

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// mixHeightCount is how far above the head a request may start that leaves with the next tick. One that starts
// later is held, so all nodes' renewals leave together, but early enough for a burst of blocks.
// Uncertified headers do not move this limit, because the producer could split the batches with them.
const mixHeightCount = 6

// middleHop ends replies before entryHop does, so that a light node learns which hop has failed.
var middleHop = hopConfig{
	requestKind: relayproto.KindExitRequests, closeKind: relayproto.KindExitCloses, closePhase: 1, extensionCount: 1,
	minTimeout: 1250 * time.Millisecond, archiveTimeout: fetchTimeout + 2*time.Second,
}

// middle knows a circuit's entry and exit, but not its owner or its cells.
type middle struct {
	*peers
	monitor *monitor
	queue   requestQueue
	filter  *replyFilter

	mutex   sync.Mutex
	entries []entryLink // By entry index.
	exits   *hop[middleState]
	pools   []*replyPool // In ascending order of height.
	// headerHeight is the highest height of a known header, up to mixHeightCount above the head.
	headerHeight uint64
}

type entryLink struct {
	circuits map[uint64]*middleCircuit
	// lastID is that of the last request that has been decrypted.
	lastID   uint64
	replays  replayFilter
	statuses []relayproto.Status
}

type middleState struct {
	key        onion.MiddleKey
	entryIndex int
	entryID    uint64
}

type middleCircuit = circuit[middleState]

func newMiddle(links *peers, monitor *monitor) *middle {
	m := &middle{
		peers: links, monitor: monitor,
		entries: make([]entryLink, links.relayCount()), exits: newHop[middleState](links, monitor, middleHop),
	}
	for index := range m.entries {
		m.entries[index] = entryLink{circuits: map[uint64]*middleCircuit{}, replays: replayFilter{capacity: maxReplayTagCount / len(m.entries)}}
	}
	m.queue.process = m.acceptRequests
	m.queue.handleRequests(links, relayproto.KindMiddleRequests, relayproto.KindEntryStatuses, onion.MiddleLayerSize)
	m.filter = newReplyFilter(links, relayproto.KindMiddleReplies, func(key blockKey) int { return key.exitReplySize }, m.handleReplies)
	handleFrames(links, relayproto.KindMiddleStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, m.handleStatuses)
	handleFrames(links, relayproto.KindMiddleCloses, relayproto.MaxBatchFrameSize, relayproto.DecodeCloses, m.handleCloses)
	links.onLinkChange(false, m.closeEntryCircuits)
	monitor.subscribers = append(monitor.subscribers, m.handleRelayChange)
	links.registerGauge("dasnet_relay_middle_circuits", "Circuits whose middle is this relay.", m.countCircuits)
	return m
}

// handleRecord releases the requests that a new header makes urgent, and expects the replies of a certified one.
func (m *middle) handleRecord(record ledger.Record) {
	m.filter.releaseFrames(record)
	height := min(record.Header.Height, m.getHead()+mixHeightCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height > m.headerHeight {
		m.headerHeight = height
		m.rounds.requestStep()
	}
	if isSampled(record) {
		m.exits.expectBlock(newBlockKey(record.Header))
		m.expectPushes(newBlockKey(record.Header))
	}
}

func (m *middle) queueFrames(s *step) {
	head := m.getHead()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maxFirstHeight := max(m.headerHeight, head)
	if s.isTick {
		m.exits.handleTick(m.removeCircuit)
		maxFirstHeight = head + mixHeightCount
	}
	m.exits.queueRequests(maxFirstHeight)
	for index := range m.entries {
		statuses := m.entries[index].statuses
		// Sorted, so that the order does not group circuits by exit.
		slices.SortStableFunc(statuses, func(a, b relayproto.Status) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
		m.queueStatuses(index, relayproto.KindEntryStatuses, statuses)
		m.entries[index].statuses = nil
	}
	m.queuePools(s, head)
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
	m.addStatus(c.owner.entryIndex, relayproto.Status{CircuitID: c.owner.entryID, State: state})
}

func (m *middle) addStatus(entryIndex int, status relayproto.Status) {
	m.entries[entryIndex].statuses = append(m.entries[entryIndex].statuses, status)
	if status.State != lightproto.CircuitEstablished {
		m.rounds.requestStep()
	}
}

func (m *middle) closeCircuit(c *middleCircuit) {
	m.removeCircuit(c)
	m.exits.queueClose(c)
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
	if m.monitor.isSilent(relayIndex) {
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
