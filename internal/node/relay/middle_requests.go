package relay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// mixInterval is how long a middle collects the requests whose first block does not exist yet. The more
	// share a shuffled batch, the less a colluding entry and exit learn from their timing.
	mixInterval = 2 * time.Second
	// mixHeightCount is how far above the head such a request may start. One that starts
	// later is held, so all nodes' renewals leave together, but early enough for a burst of blocks.
	// Uncertified headers do not move this limit, because the producer could split the batches with them.
	mixHeightCount = 6
)

func (m *middle) acceptRequests(entryIndex int, requests []relayproto.Request) {
	head := m.getHead()
	for _, request := range requests {
		layer := (*onion.MiddleLayer)(request.Layer)
		forward, key, err := m.preparations.keys.OpenMiddleLayer(layer, entryIndex, request.Heights)
		m.mutex.Lock()
		state, dropReason := lightproto.CircuitLost, "request_invalid"
		if err == nil {
			state, dropReason = m.admitRequest(entryIndex, request, &forward, head)
		}
		if state == lightproto.CircuitEstablished {
			m.addCircuit(entryIndex, request, &forward, key, head)
		} else {
			m.runtime.CountDrop(dropReason)
		}
		// The middle confirms by itself, because the exit's confirmation would identify the exit by its timing.
		m.queueStatus(entryIndex, relayproto.Status{CircuitID: request.CircuitID, State: state})
		m.mutex.Unlock()
	}
}

func (m *middle) admitRequest(
	entryIndex int, request relayproto.Request, forward *onion.Forward, head uint64,
) (state lightproto.CircuitState, dropReason string) {
	link, tag := &m.entries[entryIndex], (*onion.MiddleLayer)(request.Layer).ReplayTag()
	switch {
	case forward.ExitIndex == entryIndex || link.circuits[request.CircuitID] != nil:
		return lightproto.CircuitLost, "request_invalid"
	case forward.Incarnation != m.monitor.incarnation || !link.replays.admit(tag, forward.IssueHeight, head):
		return lightproto.CircuitLost, "request_replayed_or_stale"
	case !m.monitor.isPeerUp(forward.ExitIndex):
		return lightproto.CircuitLost, "exit_unreachable"
	case !hasLinkCapacity(len(link.circuits), request.Heights, head):
		return lightproto.CircuitOverloaded, "peer_circuit_quota"
	}
	return lightproto.CircuitEstablished, ""
}

func (m *middle) addCircuit(entryIndex int, request relayproto.Request, forward *onion.Forward, key onion.MiddleKey, head uint64) {
	circuit := &middleCircuit{
		lifetime: lifetime{heights: request.Heights}, key: key,
		entryIndex: entryIndex, entryID: request.CircuitID, exitIndex: forward.ExitIndex,
	}
	m.entries[entryIndex].circuits[request.CircuitID] = circuit
	exit := &m.exits[forward.ExitIndex]
	exit.requests = append(exit.requests, queuedRequest[middleCircuit]{circuit, bytes.Clone(forward.Layer[:])})
	m.hasDueRequests = m.hasDueRequests || request.Heights.First <= max(m.headerHeight, head)
}

// observeHeader releases the requests that a new block makes urgent.
func (m *middle) observeHeader(height uint64) {
	height = min(height, m.getHead()+mixHeightCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height > m.headerHeight {
		m.headerHeight = height
		m.hasDueRequests = true
		m.hasRequests.notify()
	}
}

func (m *middle) flushMixedRequests() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sendDueRequests(mixHeightCount)
}

// flushRequests sends statuses, and the requests for existing blocks.
func (m *middle) flushRequests() (packetCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasDueRequests {
		packetCount = m.sendDueRequests(0)
	}
	for index := range m.entries {
		statuses := m.entries[index].statuses
		// Sorted, so that the order does not group circuits by exit.
		slices.SortStableFunc(statuses, func(a, b relayproto.Status) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
		if m.sendStatuses(index, relayproto.KindEntryStatuses, statuses) {
			packetCount++
		}
		m.entries[index].statuses = nil
	}
	return packetCount
}

// sendDueRequests sends the requests that start at most at the newest header, or heightCount above the head.
// Old heights get batches of their own, which the exit may refuse.
func (m *middle) sendDueRequests(heightCount uint64) (packetCount int) {
	head := m.getHead()
	m.hasDueRequests = false
	for exitIndex := range m.exits {
		var recent, old []queuedRequest[middleCircuit]
		link := &m.exits[exitIndex]
		link.requests = slices.DeleteFunc(link.requests, func(queued queuedRequest[middleCircuit]) bool {
			switch heights := queued.circuit.heights; {
			case queued.circuit.isRemoved:
			case heights.First > max(m.headerHeight, head+heightCount):
				return false
			case isRecent(heights.Last, head):
				recent = append(recent, queued)
			default:
				old = append(old, queued)
			}
			return true
		})
		m.sendRequests(exitIndex, recent)
		m.sendRequests(exitIndex, old)
		packetCount += min(len(recent)+len(old), 1)
	}
	return packetCount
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
		m.send(exitIndex, relayproto.KindExitRequests, true, relayproto.EncodeRequests(requests))
	}
}
