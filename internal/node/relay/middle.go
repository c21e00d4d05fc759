package relay

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// middle knows a circuit's entry and exit, but not its owner or its cells.
type middle struct {
	*peers
	monitor *monitor
	queue   requestQueue[onion.OpenedMiddleLayer]

	hasRequests, hasPushes, hasLateReplies signal

	mutex      sync.Mutex
	circuits   map[onion.ReplayTag]*middleCircuit
	entries    []entryLink // By entry index.
	exits      []exitLink  // By exit index.
	circuitIDs []uint64    // The last ID used toward each exit.
	pools      map[poolKey]*replyPool
	head       uint64
	headSince  time.Time
	// decidedHeight is the end of the run of rejected heights that follows the head, or the head.
	decidedHeight  uint64
	decidedAt      time.Time
	dueHeight      uint64 // Requests that start above it are held.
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
	releasedFrames
}

type middleCircuit struct {
	lifetime
	key                      onion.MiddleKey
	tag                      onion.ReplayTag
	entryIndex, exitIndex    int
	entryID                  uint64
	exitID, batchID          uint64 // 0 until the request is sent.
	replyCount, moveNumber   uint16
	isEstablished, isRemoved bool
	isDetached               bool // From the end of the entry's link until a move. The circuit still counts toward that entry's quota.
}

func newMiddle(links *peers, monitor *monitor) *middle {
	m := &middle{
		peers: links, monitor: monitor,
		hasRequests: newSignal(), hasPushes: newSignal(), hasLateReplies: newSignal(),
		entries: make([]entryLink, links.relayCount()), exits: make([]exitLink, links.relayCount()),
		circuitIDs: newCircuitIDs(links.relayCount()), pools: map[poolKey]*replyPool{}, circuits: map[onion.ReplayTag]*middleCircuit{},
	}
	for index := range m.entries {
		m.entries[index] = entryLink{circuits: map[uint64]*middleCircuit{}, replays: replayFilter{capacity: maxReplayTagCount / len(m.entries)}}
	}
	m.queue.accept = m.acceptRequests
	m.queue.open = func(layers []onion.ReceivedLayer) []onion.OpenedMiddleLayer {
		return onion.OpenMiddleLayers(m.runtime.Network, m.runtime.Key.Onion, layers)
	}
	m.queue.handleRequests(links, relayproto.KindMiddleRequests, relayproto.KindEntryStatuses, onion.MiddleLayerSize)
	handleFrames(links, relayproto.KindMiddleMoves, relayproto.MaxBatchFrameSize, decodeMoves, m.handleMoves)
	handleFrames(links, relayproto.KindMiddleStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, m.handleStatuses)
	handleFrames(links, relayproto.KindMiddleReplies, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, m.handleReplies)
	links.onLinkDown(m.handleLinkDown)
	links.registerGauge("dasnet_relay_middle_circuits", "Circuits whose middle is this relay.", m.countCircuits)
	return m
}

func (m *middle) listTasks() []task {
	return []task{
		m.queue.run,
		pacedTask(m.hasRequests, requestBatchDelay, m.flushRequests),
		repeatTask(monitorInterval, func() {
			m.updateDueHeight()
			m.expireReleasedFrames()
		}),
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

// findCircuit searches circuits of one exit, in ascending order of exitID.
func findCircuit(circuits []*middleCircuit, exitID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(circuits, exitID, func(circuit *middleCircuit, id uint64) int { return cmp.Compare(circuit.exitID, id) })
}

// handleStatuses applies the status of a batch's first circuit to the whole batch and ignores any
// other, so that an exit cannot mark one circuit for a colluding entry by delaying or refusing it.
func (m *middle) handleStatuses(exitIndex int, statuses []relayproto.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range statuses {
		for _, circuit := range m.exits[exitIndex].listBatches(status.CircuitID, status.CircuitID) {
			m.reportStatus(circuit, status.Established)
		}
	}
}

func (m *middle) reportStatus(circuit *middleCircuit, isEstablished bool) {
	if circuit.isRemoved || (isEstablished && circuit.isEstablished) {
		return
	}
	if circuit.isEstablished = isEstablished; !isEstablished {
		m.removeCircuit(circuit)
	}
	if !circuit.isDetached {
		m.queueStatus(circuit.entryIndex, relayproto.Status{CircuitID: circuit.entryID, Established: isEstablished})
	}
}

func (m *middle) queueStatus(entryIndex int, status relayproto.Status) {
	m.entries[entryIndex].statuses = append(m.entries[entryIndex].statuses, status)
	m.hasRequests.notify()
}

func (m *middle) refuseRequest(entryIndex int, request relayproto.Request, reason string) {
	m.runtime.CountDrop(reason)
	m.queueStatus(entryIndex, relayproto.Status{CircuitID: request.CircuitID})
}

// removeCircuit leaves the circuit in its exit's slices until their next compaction.
func (m *middle) removeCircuit(circuit *middleCircuit) {
	circuit.isRemoved = true
	delete(m.entries[circuit.entryIndex].circuits, circuit.entryID)
	delete(m.circuits, circuit.tag)
}

// handleLinkDown drops the circuits whose exit is the peer. Those whose entry it is await a move.
func (m *middle) handleLinkDown(relayIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, circuit := range m.exits[relayIndex].circuits {
		m.reportStatus(circuit, false)
	}
	for _, queued := range m.exits[relayIndex].requests {
		m.reportStatus(queued.circuit, false)
	}
	m.exits[relayIndex] = exitLink{}
	for _, circuit := range m.entries[relayIndex].circuits {
		circuit.isDetached = true
	}
}

func (m *middle) expireCircuits() {
	head, now := m.ledger.Head(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, circuit := range m.circuits {
		if circuit.checkExpired(head, now) {
			m.removeCircuit(circuit)
		}
	}
	for index := range m.exits {
		m.exits[index].circuits = slices.DeleteFunc(m.exits[index].circuits, func(circuit *middleCircuit) bool { return circuit.isRemoved })
	}
}

func (m *middle) countCircuits() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.circuits)
}
