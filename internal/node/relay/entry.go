package relay

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// entry knows which connection owns a circuit and the circuit's middle, but not its exit or its cells.
type entry struct {
	*peers
	monitor     *monitor
	clients     *clientSet
	uploads     *uploadRouter
	offerHeader func(header.Header) error
	outboxSize  atomic.Int64
	semaphore   clientSemaphore

	hasRequests, hasRenewals, hasReplies, hasNotices signal

	mutex      sync.Mutex
	links      []middleLink         // By middle index.
	circuitIDs []uint64             // The last ID used toward each middle.
	waiting    map[*client]struct{} // Clients with incomplete bundles.
	refused    map[*client]struct{} // Clients with unsent refusals.
}

type middleLink struct {
	circuits     map[uint64]*entryCircuit
	opens, moves []queuedRequest[entryCircuit]
	earlyReplies []earlyReplies
}

type entryCircuit struct {
	lifetime
	client        *client
	clientID      uint16
	middleIndex   int
	middleID      uint64 // 0 until the request is sent.
	headAtOpen    uint64
	replyMask     uint32 // Bit i is set once height heights.First+i had a reply.
	replyCount    uint16
	isEstablished bool
}

func (c *entryCircuit) isRenewal() bool { return c.heights.First > c.headAtOpen+2 }

// confirmToClient leaves the confirmation to the next write, unless it completes the client's circuits for the next block.
func (c *entryCircuit) confirmToClient() {
	c.isEstablished = true
	c.client.outbox.sendLazily(&lightproto.CircuitStatus{CircuitID: c.clientID, Established: true})
	if !c.heights.Contains(c.headAtOpen + 1) {
		return
	}
	for _, other := range c.client.circuits {
		if !other.isEstablished && other.heights.Contains(c.headAtOpen+1) {
			return
		}
	}
	c.client.outbox.pending.notify()
}

// queuedRequest is a circuit whose request has not been sent to the next hop.
type queuedRequest[T any] struct {
	circuit *T
	layer   []byte
}

func newEntry(links *peers, monitor *monitor, uploads *uploadRouter, offerHeader func(header.Header) error) *entry {
	e := &entry{
		peers: links, monitor: monitor, clients: newClientSet(links.ledger, monitor.beacons.getVerifiedHead), uploads: uploads, offerHeader: offerHeader,
		hasRequests: newSignal(), hasRenewals: newSignal(), hasReplies: newSignal(), hasNotices: newSignal(),
		links: make([]middleLink, links.relayCount()), circuitIDs: newCircuitIDs(links.relayCount()),
		waiting: map[*client]struct{}{}, refused: map[*client]struct{}{}, semaphore: newClientSemaphore(),
	}
	for index := range e.links {
		e.links[index].circuits = map[uint64]*entryCircuit{}
	}
	handleFrames(links, relayproto.KindEntryStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, e.handleStatuses)
	handleFrames(links, relayproto.KindEntryReplies, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, e.handleReplies)
	links.onLinkDown(e.handleLinkDown)
	links.registerGauge("dasnet_relay_clients", "Connected light nodes.", e.clients.countClients)
	return e
}

func (e *entry) listTasks() []task {
	return []task{
		pacedTask(e.hasRequests, requestBatchDelay, e.flushRequests),
		batchTask(e.hasRenewals, renewalBatchDelay, e.hasRequests.notify),
		pacedTask(e.hasNotices, noticeBatchDelay, e.flushNotices),
		batchTask(e.hasReplies, bundleSweepInterval, e.flushOverdueReplies),
		e.clients.flushFraudProofs,
		repeatTask(announcementDelay/4, e.clients.announceDue),
		repeatTask(monitorInterval, e.monitor.beacons.updateOmittedHeights),
		repeatTask(expiryInterval, e.expireCircuits),
	}
}

// openCircuit queues layer, an onion.MiddleLayer or an onion.MoveTicket, for the middle.
func (e *entry) openCircuit(c *client, route lightproto.Route, layer []byte) error {
	if route.MiddleIndex >= len(e.links) || route.MiddleIndex == e.runtime.Self.Index {
		return fmt.Errorf("middleIndex %d is the entry or out of range [0, %d)", route.MiddleIndex, len(e.links))
	}
	head := e.ledger.Head()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c.circuits[route.CircuitID] != nil {
		return fmt.Errorf("circuitID %d is in use", route.CircuitID)
	}
	if len(c.circuits) >= lightproto.MaxCircuitCount {
		e.runtime.CountDrop("client_circuit_quota")
		c.outbox.send(&lightproto.CircuitStatus{CircuitID: route.CircuitID})
		return nil
	}
	circuit := &entryCircuit{lifetime: lifetime{heights: route.Heights}, client: c, clientID: route.CircuitID, middleIndex: route.MiddleIndex, headAtOpen: head}
	c.circuits[route.CircuitID] = circuit
	queue := &e.links[route.MiddleIndex].opens
	if len(layer) == onion.MoveTicketSize {
		queue = &e.links[route.MiddleIndex].moves
	}
	*queue = append(*queue, queuedRequest[entryCircuit]{circuit, layer})
	c.adjustBundles(circuit, 1)
	if circuit.isRenewal() {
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
		link := &e.links[middleIndex]
		hasUrgentMove := e.sendRequests(middleIndex, relayproto.KindMiddleMoves, link.moves)
		if e.sendRequests(middleIndex, relayproto.KindMiddleRequests, link.opens) || hasUrgentMove {
			packetCount++
		}
		link.opens, link.moves = nil, nil
	}
	return packetCount
}

// sendRequests assigns circuit IDs after shuffling, so that neither order nor ID identifies a connection.
func (e *entry) sendRequests(middleIndex int, kind transport.Kind, queue []queuedRequest[entryCircuit]) (isUrgent bool) {
	shuffle(queue)
	var requests []relayproto.Request
	for _, queued := range queue {
		circuit := queued.circuit
		if circuit.client.circuits[circuit.clientID] != circuit {
			continue
		}
		if !e.isConnected(middleIndex) {
			e.failCircuit(circuit)
			continue
		}
		e.circuitIDs[middleIndex]++
		circuit.middleID = e.circuitIDs[middleIndex]
		e.links[middleIndex].circuits[circuit.middleID], isUrgent = circuit, isUrgent || !circuit.isRenewal()
		requests = append(requests, relayproto.Request{CircuitID: circuit.middleID, Heights: circuit.heights, Layer: queued.layer})
	}
	for batch := range slices.Chunk(requests, relayproto.MaxBatchLength) {
		e.send(middleIndex, kind, isUrgent, relayproto.EncodeRequests(batch))
	}
	return isUrgent
}

func (e *entry) handleStatuses(middleIndex int, statuses []relayproto.Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, status := range statuses {
		circuit := e.links[middleIndex].circuits[status.CircuitID]
		switch {
		case circuit == nil:
		case !status.Established:
			e.failCircuit(circuit)
		case !circuit.isEstablished:
			circuit.confirmToClient()
		}
	}
}

func (e *entry) handleLinkDown(middleIndex int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, circuit := range e.links[middleIndex].circuits {
		e.failCircuit(circuit)
	}
}

func (e *entry) failCircuit(circuit *entryCircuit) {
	e.removeCircuit(circuit)
	circuit.client.outbox.sendLazily(&lightproto.CircuitStatus{CircuitID: circuit.clientID})
	e.refused[circuit.client] = struct{}{}
	e.hasNotices.notify()
}

// flushNotices sends refusals together with the hints that keep the replacement circuits off the failed relays.
func (e *entry) flushNotices() (packetCount int) {
	packetCount = e.clients.setHints(e.monitor.getHints())
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.refused {
		c.outbox.pending.notify()
	}
	defer clear(e.refused)
	return max(packetCount, len(e.refused))
}

func (e *entry) removeCircuit(circuit *entryCircuit) {
	circuit.client.adjustBundles(circuit, -1)
	delete(circuit.client.circuits, circuit.clientID)
	delete(e.links[circuit.middleIndex].circuits, circuit.middleID)
}

func (e *entry) closeCircuit(c *client, circuitID uint16) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if circuit := c.circuits[circuitID]; circuit != nil {
		e.removeCircuit(circuit)
	}
}

func (e *entry) removeCircuits(c *client) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, circuit := range c.circuits {
		e.removeCircuit(circuit)
	}
	delete(e.waiting, c)
}

func (e *entry) expireCircuits() {
	head, now := e.ledger.Head(), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, link := range e.links {
		for _, circuit := range link.circuits {
			if circuit.checkExpired(head, now) {
				e.failCircuit(circuit)
			}
		}
	}
}
