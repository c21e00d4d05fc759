package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

type middleLink struct {
	circuits map[uint64]*entryCircuit
	requests []queuedRequest[entryCircuit]
}

type entryCircuit struct {
	lifetime
	subscriber  *subscriber // nil once the circuit is removed.
	clientID    uint16
	middleIndex int
	middleID    uint64 // 0 until the request is sent.
	replyMask   uint32 // Bit i is set once height heights.First+i had a reply.
	// unknownReplyCount of the replyCount replies arrived before their header.
	replyCount, unknownReplyCount int
	isRenewal, isEstablished      bool
}

// queuedRequest is a circuit whose request has not been sent to the next hop.
type queuedRequest[T any] struct {
	circuit *T
	layer   []byte
}

func (s *subscriber) findCircuit(circuitID uint16) *entryCircuit {
	for _, circuit := range s.circuits {
		if circuit.clientID == circuitID {
			return circuit
		}
	}
	return nil
}

func (e *entry) openCircuit(c *client, open *lightproto.Open) error {
	if open.MiddleIndex >= len(e.links) || open.MiddleIndex == e.runtime.Self.Index {
		return fmt.Errorf("middleIndex %d is the entry or out of range [0, %d)", open.MiddleIndex, len(e.links))
	}
	head := e.getHead()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := c.subscriber
	if s == nil || s.findCircuit(open.CircuitID) != nil {
		return fmt.Errorf("circuitID %d is in use, or the connection has no subscription", open.CircuitID)
	}
	circuit := &entryCircuit{
		lifetime: lifetime{heights: open.Heights}, subscriber: s, clientID: open.CircuitID,
		middleIndex: open.MiddleIndex, isRenewal: open.Heights.First > head+2,
	}
	s.circuits = append(s.circuits, circuit)
	if len(s.circuits) > lightproto.MaxCircuitCount {
		e.runtime.CountDrop("client_circuit_quota")
		e.endCircuit(circuit, lightproto.CircuitOverloaded)
		return nil
	}
	link := &e.links[open.MiddleIndex]
	link.requests = append(link.requests, queuedRequest[entryCircuit]{circuit, open.Layer[:]})
	if circuit.isRenewal {
		e.hasRenewals.notify()
	} else {
		e.hasRequests.notify()
	}
	return nil
}

func (e *entry) flushRequests() (packetCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for middleIndex := range e.links {
		if e.sendRequests(middleIndex) {
			packetCount++
		}
	}
	return packetCount
}

// sendRequests assigns circuit IDs after shuffling, so that neither order nor ID identifies a connection.
func (e *entry) sendRequests(middleIndex int) (isUrgent bool) {
	link := &e.links[middleIndex]
	shuffle(link.requests)
	var requests []relayproto.Request
	for _, queued := range link.requests {
		circuit := queued.circuit
		switch {
		case circuit.subscriber == nil:
		case !e.monitor.isPeerUp(middleIndex):
			e.endCircuit(circuit, lightproto.CircuitLost)
		default:
			e.circuitIDs[middleIndex]++
			circuit.middleID = e.circuitIDs[middleIndex]
			link.circuits[circuit.middleID] = circuit
			isUrgent = isUrgent || !circuit.isRenewal
			requests = append(requests, relayproto.Request{CircuitID: circuit.middleID, Heights: circuit.heights, Layer: queued.layer})
		}
	}
	link.requests = nil
	for batch := range slices.Chunk(requests, relayproto.MaxBatchLength) {
		e.send(middleIndex, relayproto.KindMiddleRequests, isUrgent, relayproto.EncodeRequests(batch))
	}
	return isUrgent
}

func (e *entry) handleStatuses(middleIndex int, statuses []relayproto.Status) {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, status := range statuses {
		circuit := e.links[middleIndex].circuits[status.CircuitID]
		switch {
		case circuit == nil:
		case status.State != lightproto.CircuitEstablished:
			e.endCircuit(circuit, status.State)
		case !circuit.isEstablished:
			circuit.isEstablished = true
			confirmation := &lightproto.CircuitStatus{CircuitID: circuit.clientID, State: status.State}
			circuit.subscriber.outbox.enqueue(encodeMessage(confirmation))
			if !circuit.isRenewal {
				circuit.subscriber.scheduleFlush(now)
			}
		}
	}
}

func (e *entry) handleRelayChange(relayIndex int, isUp bool) {
	e.hasNotices.notify()
	if isUp {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasRelayFailure = true
	for _, circuit := range e.links[relayIndex].circuits {
		e.endCircuit(circuit, lightproto.CircuitLost)
	}
}

// endCircuit removes circuit and tells its owner.
func (e *entry) endCircuit(circuit *entryCircuit, state lightproto.CircuitState) {
	s := circuit.subscriber
	s.endedCircuits = lightproto.Append(s.endedCircuits, &lightproto.CircuitStatus{CircuitID: circuit.clientID, State: state})
	e.removeCircuit(circuit)
	e.hasNotices.notify()
}

func (e *entry) removeCircuit(circuit *entryCircuit) {
	s := circuit.subscriber
	s.circuits = slices.DeleteFunc(s.circuits, func(other *entryCircuit) bool { return other == circuit })
	circuit.subscriber = nil
	delete(e.links[circuit.middleIndex].circuits, circuit.middleID)
}

func (e *entry) closeCircuit(c *client, circuitID uint16) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c.subscriber == nil {
		return
	}
	if circuit := c.subscriber.findCircuit(circuitID); circuit != nil {
		e.removeCircuit(circuit)
	}
}

func (e *entry) expireCircuits() {
	head, now := e.getHead(), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, link := range e.links {
		for _, circuit := range link.circuits {
			if circuit.checkExpired(head, now) {
				e.endCircuit(circuit, lightproto.CircuitLost)
			}
		}
	}
}
