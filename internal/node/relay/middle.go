package relay

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// middle knows a circuit's entry and exit, but not its owner or its cells.
type middle struct {
	*peers
	monitor *monitor
	queue   requestQueue

	hasRequests, hasPushes, hasLateReplies signal

	mutex      sync.Mutex
	entries    []entryLink // By entry index.
	exits      []exitLink  // By exit index.
	circuitIDs []uint64    // The last ID used toward each exit.
	pools      map[poolKey]*replyPool
	// headerHeight is the highest height of a known header, up to mixHeightCount above the head.
	headerHeight   uint64
	hasDueRequests bool
	answered       []*middleCircuit // Scratch space of handleReplies.
}

type entryLink struct {
	circuits map[uint64]*middleCircuit
	replays  replayFilter
	statuses []relayproto.Status
	replies  []pooledReply // Scratch space of releasePool.
}

type exitLink struct {
	circuits []*middleCircuit // In ascending order of exitID.
	requests []queuedRequest[middleCircuit]
}

type middleCircuit struct {
	lifetime
	key                   onion.MiddleKey
	entryIndex, exitIndex int
	entryID               uint64
	exitID, batchID       uint64 // 0 until the request is sent.
	replyCount            uint16
	isRemoved             bool
}

func newMiddle(links *peers, monitor *monitor) *middle {
	m := &middle{
		peers: links, monitor: monitor,
		hasRequests: newSignal(), hasPushes: newSignal(), hasLateReplies: newSignal(),
		entries: make([]entryLink, links.relayCount()), exits: make([]exitLink, links.relayCount()),
		circuitIDs: newCircuitIDs(links.relayCount()), pools: map[poolKey]*replyPool{},
	}
	for index := range m.entries {
		m.entries[index] = entryLink{circuits: map[uint64]*middleCircuit{}, replays: replayFilter{capacity: maxReplayTagCount / len(m.entries)}}
	}
	m.queue.process = m.acceptRequests
	m.queue.handleRequests(links, relayproto.KindMiddleRequests, relayproto.KindEntryStatuses, onion.MiddleLayerSize)
	handleFrames(links, relayproto.KindMiddleStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, m.handleStatuses)
	handleFrames(links, relayproto.KindMiddleReplies, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, m.handleReplies)
	links.onLinkChange(false, m.removeEntryCircuits)
	monitor.subscribers = append(monitor.subscribers, m.handleRelayChange)
	links.registerGauge("dasnet_relay_middle_circuits", "Circuits whose middle is this relay.", m.countCircuits)
	return m
}

func (m *middle) listTasks() []task {
	return []task{
		m.queue.run,
		pacedTask(m.hasRequests, requestBatchDelay, m.flushRequests),
		repeatTask(mixInterval, m.flushMixedRequests),
		batchTask(m.hasPushes, pushSweepInterval, m.releaseOverduePushes),
		pacedTask(m.hasLateReplies, lateReplyDelay, m.releaseLateReplies),
		repeatTask(expiryInterval, m.expireCircuits),
	}
}

// listBatches returns the circuits of the request batches firstBatchID to lastBatchID.
func (l *exitLink) listBatches(firstBatchID, lastBatchID uint64) []*middleCircuit {
	later := l.circuits[sort.Search(len(l.circuits), func(index int) bool { return l.circuits[index].batchID >= firstBatchID }):]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].batchID > lastBatchID })]
}

// handleStatuses applies the refusal of a batch's first circuit to the whole batch and ignores any
// other status, so that an exit cannot mark one circuit for a colluding entry.
func (m *middle) handleStatuses(exitIndex int, statuses []relayproto.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range statuses {
		for _, circuit := range m.exits[exitIndex].listBatches(status.CircuitID, status.CircuitID) {
			m.endCircuit(circuit, lightproto.CircuitOverloaded)
		}
	}
}

// endCircuit removes circuit and tells its entry.
func (m *middle) endCircuit(circuit *middleCircuit, state lightproto.CircuitState) {
	if !circuit.isRemoved {
		m.removeCircuit(circuit)
		m.queueStatus(circuit.entryIndex, relayproto.Status{CircuitID: circuit.entryID, State: state})
	}
}

func (m *middle) queueStatus(entryIndex int, status relayproto.Status) {
	m.entries[entryIndex].statuses = append(m.entries[entryIndex].statuses, status)
	m.hasRequests.notify()
}

// removeCircuit leaves the circuit in its exit's slices until their next compaction. The exit is not told.
func (m *middle) removeCircuit(circuit *middleCircuit) {
	circuit.isRemoved = true
	delete(m.entries[circuit.entryIndex].circuits, circuit.entryID)
}

// handleRelayChange ends the circuits whose exit is down.
func (m *middle) handleRelayChange(exitIndex int, isUp bool) {
	if isUp {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, circuit := range m.exits[exitIndex].circuits {
		m.endCircuit(circuit, lightproto.CircuitLost)
	}
	for _, queued := range m.exits[exitIndex].requests {
		m.endCircuit(queued.circuit, lightproto.CircuitLost)
	}
	m.exits[exitIndex] = exitLink{}
}

func (m *middle) removeEntryCircuits(entryIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, circuit := range m.entries[entryIndex].circuits {
		m.removeCircuit(circuit)
	}
}

func (m *middle) expireCircuits() {
	head, now := m.getHead(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.entries {
		for _, circuit := range m.entries[index].circuits {
			if circuit.checkExpired(head, now) {
				m.removeCircuit(circuit)
			}
		}
	}
	for index := range m.exits {
		link := &m.exits[index]
		link.circuits = slices.DeleteFunc(link.circuits, func(circuit *middleCircuit) bool { return circuit.isRemoved })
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
