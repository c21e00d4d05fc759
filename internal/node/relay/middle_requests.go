package relay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// renewalReleaseDelay keeps the exits' decryption of renewals away from the block that was just certified.
const renewalReleaseDelay = 1500 * time.Millisecond

func (m *middle) acceptRequests(entryIndex int, requests []relayproto.Request) {
	head := m.getHead()
	for _, request := range requests {
		layer := (*onion.MiddleLayer)(request.Layer)
		forward, key, err := layer.Open(m.runtime.Network, m.runtime.Key.Onion, entryIndex, request.Heights)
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
	m.hasDueRequests = m.hasDueRequests || request.Heights.First <= max(m.dueHeight, head+1)
}

// updateDueHeight makes a renewal due only one block before its span starts, so all nodes' renewals leave in one shuffled batch.
func (m *middle) updateDueHeight() {
	head, now := m.getHead(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.head = head
	if head > m.decidedHeight {
		m.decidedHeight, m.decidedAt = head, now
	}
	if slices.ContainsFunc(m.ledger.ListSummaries(m.decidedHeight+1, m.decidedHeight+1, maxListedRecordCount), func(summary ledger.Summary) bool {
		return summary.Flags.Has(ledger.FlagRejected)
	}) {
		m.decidedHeight, m.decidedAt = m.decidedHeight+1, now
	}
	dueHeight := m.decidedHeight + 1
	if now.Sub(m.decidedAt) > renewalReleaseDelay {
		dueHeight++
	}
	if dueHeight != m.dueHeight {
		m.dueHeight, m.hasDueRequests = dueHeight, true
		m.hasRequests.notify()
	}
}

// flushRequests sends statuses, and the requests that are due.
func (m *middle) flushRequests() (packetCount int) {
	m.updateDueHeight()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.exits {
		if m.hasDueRequests && m.sendDueRequests(index) {
			packetCount++
		}
	}
	m.hasDueRequests = false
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

// sendDueRequests puts old heights in batches of their own, which the exit may refuse.
func (m *middle) sendDueRequests(exitIndex int) (isUrgent bool) {
	var recent, old, held []queuedRequest[middleCircuit]
	for _, queued := range m.exits[exitIndex].requests {
		switch heights := queued.circuit.heights; {
		case queued.circuit.isRemoved:
		case heights.First > m.dueHeight:
			held = append(held, queued)
		case isRecent(heights.Last, m.head):
			recent = append(recent, queued)
		default:
			old = append(old, queued)
		}
	}
	m.exits[exitIndex].requests = held
	isUrgent = m.sendRequests(exitIndex, recent)
	return m.sendRequests(exitIndex, old) || isUrgent
}

// sendRequests reports whether one of due is for the next block or an earlier one.
func (m *middle) sendRequests(exitIndex int, due []queuedRequest[middleCircuit]) (isUrgent bool) {
	isUrgent = slices.ContainsFunc(due, func(queued queuedRequest[middleCircuit]) bool { return queued.circuit.heights.First <= m.head+1 })
	shuffle(due)
	for batch := range slices.Chunk(due, relayproto.MaxBatchLength) {
		requests, batchID := make([]relayproto.Request, len(batch)), m.circuitIDs[exitIndex]+1
		for index, queued := range batch {
			m.circuitIDs[exitIndex]++
			queued.circuit.exitID, queued.circuit.batchID = m.circuitIDs[exitIndex], batchID
			m.exits[exitIndex].circuits = append(m.exits[exitIndex].circuits, queued.circuit)
			requests[index] = relayproto.Request{CircuitID: queued.circuit.exitID, Heights: queued.circuit.heights, Layer: queued.layer}
		}
		m.send(exitIndex, relayproto.KindExitRequests, isUrgent, relayproto.EncodeRequests(requests))
	}
	return isUrgent
}
