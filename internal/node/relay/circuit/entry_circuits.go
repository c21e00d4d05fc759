package circuit

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// maxUnscheduledLead is how far above the head a circuit may start that leaves in the next step. Renewals wait for a tick.
const maxUnscheduledLead = 2

type entryState struct {
	subscriber *subscriber
	clientID   uint16
	// isUnconfirmed is set until the middle confirms a circuit that is not a renewal.
	isUnconfirmed, isEstablished bool
}

type entryCircuit = circuit[entryState]

func (s *subscriber) findCircuit(circuitID uint16) *entryCircuit {
	for _, c := range s.circuits {
		if c.owner.clientID == circuitID {
			return c
		}
	}
	return nil
}

// OpenCircuit ignores a request once the subscription has ended. It accepts a pending subscription first, because
// the node has then taken the hints of an earlier one for its acceptance, and would wait for these circuits forever.
func (s *subscriber) OpenCircuit(open *lightproto.Open) error {
	e := s.entry
	if open.MiddleIndex >= e.CountRelays() || open.MiddleIndex == e.Runtime.Self.Index {
		return fmt.Errorf("middleIndex %d is the entry or out of range [0, %d)", open.MiddleIndex, e.CountRelays())
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, isPending := e.pendingSubscriptions[s]; isPending {
		e.updateHints()
		e.answerSubscriptions()
	}
	head := e.GetHead()
	switch {
	case s.subscribedAt.IsZero():
		e.Runtime.CountDrop("client_not_subscribed")
	case s.findCircuit(open.CircuitID) != nil:
		return fmt.Errorf("circuitID %d is in use", open.CircuitID)
	case len(s.circuits) >= lightproto.MaxCircuitCount:
		e.Runtime.CountDrop("client_circuit_quota")
		e.reportEnd(s, open.CircuitID, lightproto.CircuitOverloaded)
	case !e.hasLinkCapacity(e.middles.links[open.MiddleIndex].circuitCount, open.Heights):
		e.Runtime.CountDrop("peer_circuit_quota")
		e.reportEnd(s, open.CircuitID, lightproto.CircuitOverloaded)
	case !e.Monitor.IsPeerUp(open.MiddleIndex):
		e.Runtime.CountDrop("middle_unreachable")
		e.reportEnd(s, open.CircuitID, lightproto.CircuitLost)
	default:
		isUnscheduled := open.Heights.First <= e.GetTip()+maxUnscheduledLead
		c := &entryCircuit{
			lifetime: lifetime{heights: open.Heights}, nextIndex: open.MiddleIndex, layer: open.Layer[:],
			owner: entryState{subscriber: s, clientID: open.CircuitID, isUnconfirmed: isUnscheduled},
		}
		s.circuits = append(s.circuits, c)
		e.middles.addCircuit(c, head)
		if isUnscheduled {
			e.Rounds.RequestStep()
		}
	}
	return nil
}

func (e *entry) handleStatuses(middleIndex int, statuses []relayproto.Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, status := range statuses {
		switch c := e.middles.findCircuit(middleIndex, status.CircuitID); {
		case c == nil:
		case status.State != lightproto.CircuitEstablished:
			e.endCircuit(c, status.State)
		case !c.owner.isEstablished:
			confirmCircuit(c)
		}
	}
}

// confirmCircuit writes the confirmations of a node's unscheduled circuits together, unless replies will carry them.
func confirmCircuit(c *entryCircuit) {
	s, wasUnconfirmed := c.owner.subscriber, c.owner.isUnconfirmed
	c.owner.isEstablished, c.owner.isUnconfirmed = true, false
	s.outbox.Enqueue(outbox.Encode(&lightproto.CircuitStatus{CircuitID: c.owner.clientID, State: lightproto.CircuitEstablished}))
	if wasUnconfirmed && !slices.ContainsFunc(s.circuits, func(other *entryCircuit) bool {
		return other.owner.isUnconfirmed || len(other.recentTags) > 0
	}) {
		s.outbox.StartFlush()
	}
}

func (e *entry) handleRelayChange(middleIndex int, isUp bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.scheduleNotices(!isUp)
	if isUp {
		return
	}
	for c := range e.middles.listCircuits(middleIndex) {
		e.endCircuit(c, lightproto.CircuitLost)
		e.middles.addClose(c)
	}
}

// endCircuit removes c and tells its owner.
func (e *entry) endCircuit(c *entryCircuit, state lightproto.CircuitState) {
	e.removeCircuit(c)
	e.reportEnd(c.owner.subscriber, c.owner.clientID, state)
}

func (e *entry) reportEnd(s *subscriber, circuitID uint16, state lightproto.CircuitState) {
	s.endedCircuits = lightproto.Append(s.endedCircuits, &lightproto.CircuitStatus{CircuitID: circuitID, State: state})
	e.scheduleNotices(state == lightproto.CircuitLost)
}

func (e *entry) removeCircuit(c *entryCircuit) {
	s := c.owner.subscriber
	s.circuits = slices.DeleteFunc(s.circuits, func(other *entryCircuit) bool { return other == c })
	e.middles.removeCircuit(c)
}

// CloseCircuit ignores an unknown circuitID.
func (s *subscriber) CloseCircuit(circuitID uint16) {
	e := s.entry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c := s.findCircuit(circuitID); c != nil {
		e.removeCircuit(c)
		e.middles.addClose(c)
		e.sendBundles(s, e.isComplete)
	}
}
