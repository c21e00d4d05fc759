package relay

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/relayproto"
)

// renewalReleaseDelay keeps the exits' decryption of renewals away from the block that was just certified.
const renewalReleaseDelay = 2500 * time.Millisecond

// middle knows a circuit's entry and exit, but not its owner or its cells.
type middle struct {
	*peers
	monitor *monitor
	queue   *requestQueue

	hasRequests, hasReplies signal

	mutex          sync.Mutex
	entries        []entryLink // By entry index.
	exits          []exitLink  // By exit index.
	circuitIDs     []uint64    // The last ID used toward each exit.
	pools          map[poolKey]*replyPool
	head           uint64
	headSince      time.Time
	dueHeight      uint64 // Requests that start above it are held.
	hasDueRequests bool
}

type entryLink struct {
	circuits map[uint64]*middleCircuit
	replays  replayFilter
	statuses []relayproto.Status
}

type exitLink struct {
	circuits []*middleCircuit // In ascending order of exitID.
	requests []queuedRequest[middleCircuit]
}

type middleCircuit struct {
	lifetime
	key                      onion.MiddleKey
	entryIndex, exitIndex    int
	entryID, exitID, batchID uint64 // exitID and batchID are 0 until the request is sent.
	replyCount               uint16
	isEstablished, isRemoved bool
}

func newMiddle(links *peers, monitor *monitor) *middle {
	m := &middle{
		peers: links, monitor: monitor,
		hasRequests: newSignal(), hasReplies: newSignal(),
		entries: make([]entryLink, links.relayCount()), exits: make([]exitLink, links.relayCount()),
		circuitIDs: newCircuitIDs(links.relayCount()), pools: map[poolKey]*replyPool{},
	}
	for index := range m.entries {
		m.entries[index] = entryLink{circuits: map[uint64]*middleCircuit{}, replays: replayFilter{capacity: maxReplayTagCount / len(m.entries)}}
	}
	m.queue = newRequestQueue(links, relayproto.KindMiddleRequests, relayproto.KindEntryStatuses, onion.MiddleLayerSize, m.processRequests)
	handleFrames(links, relayproto.KindMiddleStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, m.handleStatuses)
	handleFrames(links, relayproto.KindMiddleReplies, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, m.handleReplies)
	links.onLinkDown(m.handleLinkDown)
	links.registerGauge("dasnet_relay_middle_circuits", "Circuits whose middle is this relay.", m.countCircuits)
	return m
}

func (m *middle) listTasks() []task {
	return []task{
		m.queue.run,
		batchTask(m.hasRequests, requestBatchDelay, m.flushRequests),
		repeatTask(monitorInterval, m.flushRequests),
		batchTask(m.hasReplies, poolSweepInterval, m.flushOverduePools),
		repeatTask(expiryInterval, m.expireCircuits),
	}
}

func (m *middle) processRequests(entryIndex int, requests []relayproto.Request) {
	for _, request := range requests {
		layer := (*onion.MiddleLayer)(request.Layer)
		forward, key, err := layer.Open(m.runtime.Network, m.runtime.Key.Onion, entryIndex, request.Heights)
		head := m.ledger.Head()
		m.mutex.Lock()
		link, refusal := &m.entries[entryIndex], ""
		switch {
		case err != nil || forward.ExitIndex == entryIndex || link.circuits[request.CircuitID] != nil:
			refusal = "request_invalid"
		case !m.isConnected(forward.ExitIndex):
			refusal = "exit_unreachable"
		case !hasLinkCapacity(len(link.circuits), request.Heights, head):
			refusal = "peer_circuit_quota"
		case !link.replays.admit(layer.ReplayTag(), forward.IssueHeight, head):
			refusal = "request_replayed_or_stale"
		default:
			circuit := &middleCircuit{
				lifetime: lifetime{heights: request.Heights}, key: key,
				entryIndex: entryIndex, entryID: request.CircuitID, exitIndex: forward.ExitIndex,
			}
			link.circuits[request.CircuitID] = circuit
			exit := &m.exits[forward.ExitIndex]
			exit.requests = append(exit.requests, queuedRequest[middleCircuit]{circuit, forward.Layer[:]})
		}
		if refusal != "" {
			m.runtime.CountDrop(refusal)
			link.statuses = append(link.statuses, relayproto.Status{CircuitID: request.CircuitID})
		}
		isDue := head == 0 || request.Heights.First <= max(m.dueHeight, head+1)
		m.hasDueRequests = m.hasDueRequests || isDue
		m.mutex.Unlock()
		if refusal != "" || isDue {
			m.hasRequests.notify()
		}
	}
}

// flushRequests sends statuses, and the requests that are due. A renewal is due
// only one block before its span starts, so all nodes' renewals leave in one shuffled batch.
func (m *middle) flushRequests() {
	head, now := m.ledger.Head(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if head != m.head {
		m.head, m.headSince = head, now
	}
	dueHeight := head + 1
	if now.Sub(m.headSince) > renewalReleaseDelay {
		dueHeight++
	}
	if m.hasDueRequests || dueHeight != m.dueHeight {
		m.dueHeight, m.hasDueRequests = dueHeight, false
		m.sendDueRequests(head, dueHeight)
	}
	for index := range m.entries {
		statuses := m.entries[index].statuses
		// Sorted, so that the order does not group circuits by exit.
		slices.SortStableFunc(statuses, func(a, b relayproto.Status) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
		m.sendStatuses(index, relayproto.KindEntryStatuses, statuses)
		m.entries[index].statuses = nil
	}
}

func (m *middle) sendDueRequests(head, dueHeight uint64) {
	for index := range m.exits {
		var due []queuedRequest[middleCircuit]
		m.exits[index].requests = slices.DeleteFunc(m.exits[index].requests, func(queued queuedRequest[middleCircuit]) bool {
			isDue := head == 0 || queued.circuit.heights.First <= dueHeight
			if isDue && !queued.circuit.isRemoved {
				due = append(due, queued)
				// No verdict waits for a renewal's confirmation, and the exit's would identify the exit by its timing.
				if heights := queued.circuit.heights; head > 0 && heights.First > head && heights.Len() == onion.SpanLength {
					m.reportStatus(queued.circuit, true)
				}
			}
			return isDue || queued.circuit.isRemoved
		})
		m.sendRequests(index, due)
	}
}

func (m *middle) sendRequests(exitIndex int, due []queuedRequest[middleCircuit]) {
	shuffle(due)
	for batch := range slices.Chunk(due, relayproto.MaxBatchLength) {
		requests, batchID := make([]relayproto.Request, len(batch)), m.circuitIDs[exitIndex]+1
		for index, queued := range batch {
			m.circuitIDs[exitIndex]++
			queued.circuit.exitID, queued.circuit.batchID = m.circuitIDs[exitIndex], batchID
			m.exits[exitIndex].circuits = append(m.exits[exitIndex].circuits, queued.circuit)
			requests[index] = relayproto.Request{CircuitID: queued.circuit.exitID, Heights: queued.circuit.heights, Layer: queued.layer}
		}
		m.send(exitIndex, relayproto.KindExitRequests, relayproto.EncodeRequests(requests))
	}
}

// listBatches returns the circuits of the request batches firstBatchID to lastBatchID.
func (l *exitLink) listBatches(firstBatchID, lastBatchID uint64) []*middleCircuit {
	later := l.circuits[sort.Search(len(l.circuits), func(index int) bool { return l.circuits[index].batchID >= firstBatchID }):]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].batchID > lastBatchID })]
}

func (l *exitLink) findCircuit(exitID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.circuits, exitID, func(circuit *middleCircuit, id uint64) int { return cmp.Compare(circuit.exitID, id) })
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
	link := &m.entries[circuit.entryIndex]
	link.statuses = append(link.statuses, relayproto.Status{CircuitID: circuit.entryID, Established: isEstablished})
	m.hasRequests.notify()
}

// removeCircuit leaves the circuit in its exit's slices until their next compaction.
func (m *middle) removeCircuit(circuit *middleCircuit) {
	circuit.isRemoved = true
	delete(m.entries[circuit.entryIndex].circuits, circuit.entryID)
}

// handleLinkDown drops the circuits that the peer dropped, as their exit or their entry.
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
		m.removeCircuit(circuit)
	}
}

func (m *middle) expireCircuits() {
	head, now := m.ledger.Head(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range m.entries {
		for _, circuit := range link.circuits {
			if circuit.checkExpired(head, now) {
				m.removeCircuit(circuit)
			}
		}
	}
	for index := range m.exits {
		m.exits[index].circuits = slices.DeleteFunc(m.exits[index].circuits, func(circuit *middleCircuit) bool { return circuit.isRemoved })
	}
}

func (m *middle) countCircuits() (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range m.entries {
		count += len(link.circuits)
	}
	return count
}
