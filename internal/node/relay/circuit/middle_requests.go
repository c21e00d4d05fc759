package circuit

import (
	"bytes"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// openedRequest is a request without the middle's layer. err is set if that did not decrypt.
type openedRequest struct {
	relayproto.Request
	forward onion.Forward
	key     onion.MiddleKey
	err     error
}

// acceptRequests adds a whole batch under one lock, so that no step splits it.
func (m *middle) acceptRequests(entryIndex int, requests []relayproto.Request, isOld bool) {
	opened := make([]openedRequest, len(requests))
	for index, request := range requests {
		o := &opened[index]
		o.Request = request
		o.forward, o.key, o.err = m.keys.OpenMiddleLayer((*onion.MiddleLayer)(request.Layer), entryIndex, request.Heights)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	head := m.GetHead()
	for index := range opened {
		request := &opened[index]
		state, dropReason := m.admitRequest(entryIndex, request, head)
		urgency := rounds.WithNextStep
		if state == lightproto.CircuitEstablished {
			m.addCircuit(entryIndex, request, head)
			urgency = getConfirmationUrgency(request.Heights, m.GetTip())
		} else {
			m.Runtime.CountDrop(dropReason)
		}
		// The middle confirms by itself, because the exit's confirmation would identify the exit by its timing.
		m.addStatus(entryIndex, relayproto.Status{CircuitID: request.CircuitID, State: state}, urgency)
	}
	if !isOld {
		m.entries[entryIndex].lastID = requests[len(requests)-1].CircuitID
	}
}

// getConfirmationUrgency causes no write for a renewal, whose confirmation nobody awaits.
func getConfirmationUrgency(heights onion.HeightRange, head uint64) rounds.Urgency {
	if heights.First > head+mixHeightCount {
		return rounds.WithNextWrite
	}
	return rounds.WithNextTick
}

func (m *middle) admitRequest(entryIndex int, request *openedRequest, head uint64) (state lightproto.CircuitState, dropReason string) {
	link, forward := &m.entries[entryIndex], &request.forward
	switch tag := (*onion.MiddleLayer)(request.Layer).ReplayTag(); {
	case request.err != nil || forward.ExitIndex == entryIndex || link.circuits[request.CircuitID] != nil:
		return lightproto.CircuitLost, "request_invalid"
	case forward.Incarnation != m.Monitor.Incarnation() || !link.replays.admit(tag, forward.IssueHeight, head):
		return lightproto.CircuitLost, "request_replayed_or_stale"
	case !m.Monitor.IsPeerUp(forward.ExitIndex):
		return lightproto.CircuitLost, "exit_unreachable"
	case !m.hasLinkCapacity(len(link.circuits), request.Heights):
		return lightproto.CircuitOverloaded, "peer_circuit_quota"
	}
	return lightproto.CircuitEstablished, ""
}

// addCircuit lets a request for future blocks wait for a tick. The more requests
// share a shuffled batch, the less a colluding entry and exit learn from their timing.
func (m *middle) addCircuit(entryIndex int, request *openedRequest, head uint64) {
	c := &middleCircuit{
		lifetime: lifetime{heights: request.Heights}, nextIndex: request.forward.ExitIndex, layer: bytes.Clone(request.forward.Layer[:]),
		owner: middleState{key: request.key, entryIndex: entryIndex, entryID: request.CircuitID},
	}
	m.entries[entryIndex].circuits[request.CircuitID] = c
	m.exits.addCircuit(c, head)
	if request.Heights.First <= max(m.headerHeight, head) {
		m.Rounds.RequestStep()
	}
}
