package relay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// renewalReleaseDelay keeps the exits' decryption of renewals away from the block that was just certified.
const renewalReleaseDelay = 2500 * time.Millisecond

func (m *middle) acceptRequests(entryIndex int, requests []relayproto.Request, opened []onion.OpenedMiddleLayer) {
	head := m.ledger.Head()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, request := range requests {
		if refusal := m.addCircuit(entryIndex, request, opened[index], head); refusal != "" {
			m.refuseRequest(entryIndex, request, refusal)
		} else if head == 0 || request.Heights.First <= max(m.dueHeight, head+1) {
			m.hasDueRequests = true
			m.hasRequests.notify()
		}
	}
}

// addCircuit returns the reason for which it refuses the request, or "".
func (m *middle) addCircuit(entryIndex int, request relayproto.Request, opened onion.OpenedMiddleLayer, head uint64) (refusal string) {
	link, tag := &m.entries[entryIndex], (*onion.MiddleLayer)(request.Layer).ReplayTag()
	switch {
	case opened.Err != nil || opened.ExitIndex == entryIndex || link.circuits[request.CircuitID] != nil:
		return "request_invalid"
	case !m.isConnected(opened.ExitIndex):
		return "exit_unreachable"
	case !hasLinkCapacity(len(link.circuits), request.Heights, head):
		return "peer_circuit_quota"
	case m.circuits[tag] != nil || !link.replays.admit(tag, opened.IssueHeight, head):
		return "request_replayed_or_stale"
	}
	circuit := &middleCircuit{
		lifetime: lifetime{heights: request.Heights}, key: opened.Key, tag: tag,
		entryIndex: entryIndex, entryID: request.CircuitID, exitIndex: opened.ExitIndex,
	}
	link.circuits[request.CircuitID], m.circuits[tag] = circuit, circuit
	exit := &m.exits[opened.ExitIndex]
	exit.requests = append(exit.requests, queuedRequest[middleCircuit]{circuit, bytes.Clone(opened.Layer[:])})
	return ""
}

// updateDueHeight makes a renewal due only one block before its span starts, so all nodes' renewals leave in one shuffled batch.
func (m *middle) updateDueHeight() {
	head, now := m.ledger.Head(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if head != m.head {
		m.head, m.headSince = head, now
	}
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
		if m.hasDueRequests && m.sendRequests(index, m.takeDueRequests(index)) {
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

func (m *middle) takeDueRequests(exitIndex int) (due []queuedRequest[middleCircuit]) {
	m.exits[exitIndex].requests = slices.DeleteFunc(m.exits[exitIndex].requests, func(queued queuedRequest[middleCircuit]) bool {
		heights := queued.circuit.heights
		isDue := m.head == 0 || heights.First <= m.dueHeight
		if isDue && !queued.circuit.isRemoved {
			due = append(due, queued)
			// No verdict waits for a renewal's confirmation, and the exit's would identify the exit by its timing.
			if m.head > 0 && heights.First > m.head && heights.Len() == onion.SpanLength {
				m.reportStatus(queued.circuit, true)
			}
		}
		return isDue || queued.circuit.isRemoved
	})
	return due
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
