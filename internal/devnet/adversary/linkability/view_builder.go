package linkability

import (
	"cmp"
	"math"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// viewBuilder indexes the observations of one relay, in order.
type viewBuilder struct {
	*view
	relayIndex   int32
	identify     func(address string, time history.Time) (nodeID, bool)
	openSessions map[sessionKey]*session
	toMiddle     map[linkCircuit]*entryCircuit
	fromMiddle   map[linkCircuit]*exitCircuit
	spareKeys    map[Tag]*exitCircuit
}

type sessionKey struct {
	address        string
	isSubscription bool
}

func newViewBuilder(relayIndex int, identify func(string, history.Time) (nodeID, bool)) *viewBuilder {
	return &viewBuilder{
		view: &view{
			entryCircuits: map[Tag]*entryCircuit{}, cohorts: map[cohort][]*entryCircuit{}, forwards: map[Tag]forward{},
			clientsByEntry: map[int][]nodeID{}, backlogs: map[uint64][]nodeID{}, recoveries: map[Tag]*recoveryView{},
		},
		relayIndex: int32(relayIndex), identify: identify, openSessions: map[sessionKey]*session{},
		toMiddle: map[linkCircuit]*entryCircuit{}, fromMiddle: map[linkCircuit]*exitCircuit{},
		spareKeys: map[Tag]*exitCircuit{},
	}
}

func (b *viewBuilder) addObservation(observed Observation) {
	switch observed.Kind {
	case EntryConnected:
		if node, found := b.identify(observed.Address, observed.Time); found {
			b.openSession(sessionKey{observed.Address, false}, node, observed.Time)
			b.addAction(actionConnect, observed)
		}
	case EntryDisconnected:
		b.addAction(actionDisconnect, observed)
		b.closeSession(sessionKey{observed.Address, true}, observed.Time)
		b.closeSession(sessionKey{observed.Address, false}, observed.Time)
	case EntryReceivedSubscription:
		if client := b.findConnection(observed.Address); client != nil {
			b.openSession(sessionKey{observed.Address, true}, client.node, observed.Time)
			b.addAction(actionSubscribe, observed)
			b.addBacklog(observed)
		}
	case EntryReceivedCancellation:
		b.addAction(actionCancel, observed)
		b.closeSession(sessionKey{observed.Address, true}, observed.Time)
	case EntryReceivedPoll:
		b.addAction(actionPoll, observed)
		b.addBacklog(observed)
	case EntryReceivedMonitor:
		if client := b.findConnection(observed.Address); client != nil {
			b.addAction(actionMonitor, observed)
			b.clientsByEntry[observed.PeerIndex] = append(b.clientsByEntry[observed.PeerIndex], client.node)
		}
	case RelayStarted:
		for key := range b.openSessions {
			b.closeSession(key, observed.Time)
		}
	case EntryReceivedRequests, EntryReceivedPreparations:
		b.addClientRequests(observed)
	case EntrySentRequests, EntrySentPreparations, EntryReceivedReplies, EntrySentCloses:
		b.addEntryFrame(observed)
	case MiddleReceivedRequests, MiddleReceivedPreparations:
		for _, request := range observed.Items {
			b.forwards[request.InnerTag] = forward{observed.PeerIndex, request.Tag, request.KeyTag}
		}
	case ExitReceivedRequests, ExitSentReplies, ExitReceivedCloses:
		b.head = max(b.head, observed.Height)
		b.addExitFrame(observed)
	case ExitReceivedKeys:
		b.addSpareKeys(observed)
	case EntryReceivedUploads:
		b.addClientUploads(observed)
	case EntrySentUploads, MiddleReceivedUploads, ExitReceivedUploads:
		b.addUploadFrame(observed)
	case ExitScatteredCells:
		b.addScatter(observed)
	case RelayReleasedCells:
		b.addRelease(observed)
	}
}

// findConnection returns nil for an unknown address.
func (b *viewBuilder) findConnection(address string) *session {
	return b.openSessions[sessionKey{address, false}]
}

func (b *viewBuilder) addAction(kind action, observed Observation) {
	if client := b.findConnection(observed.Address); client != nil {
		b.actions[kind] = append(b.actions[kind], actionEvent{observed.Time, client.node})
	}
}

// addBacklog notes a head that trails the relay's by more than a block in flight.
func (b *viewBuilder) addBacklog(observed Observation) {
	if client := b.findConnection(observed.Address); client != nil && observed.Height > 0 && observed.Height+1 < b.head {
		b.backlogs[observed.Height+1] = append(b.backlogs[observed.Height+1], client.node)
	}
}

func (b *viewBuilder) openSession(key sessionKey, node nodeID, time history.Time) {
	b.closeSession(key, time)
	b.openSessions[key] = &session{
		node: node, relayIndex: b.relayIndex, isSubscription: key.isSubscription,
		start: time, startHead: b.head, end: math.MaxInt64, endHead: math.MaxInt64,
	}
	b.sessions = append(b.sessions, b.openSessions[key])
	b.sessionNodes.SetBit(&b.sessionNodes, int(node), 1)
}

func (b *viewBuilder) closeSession(key sessionKey, time history.Time) {
	if closed := b.openSessions[key]; closed != nil {
		closed.end, closed.endHead = time, b.head
		delete(b.openSessions, key)
	}
}

func (b *viewBuilder) addClientRequests(observed Observation) {
	client := b.findConnection(observed.Address)
	if client == nil {
		return
	}
	for _, request := range observed.Items {
		b.entryCircuits[request.Tag] = &entryCircuit{session: client, heights: request.Heights}
	}
}

var eventsByKind = [...]int{
	EntrySentRequests: eventRequest, EntrySentPreparations: eventRequest, ExitReceivedRequests: eventRequest,
	EntryReceivedReplies: eventReply, ExitSentReplies: eventReply,
	EntrySentCloses: eventClose, ExitReceivedCloses: eventClose,
}

func (t *eventTimes) recordFirst(observed Observation) {
	event := eventsByKind[observed.Kind]
	t[event] = cmp.Or(t[event], observed.Time)
}

func (b *viewBuilder) addEntryFrame(observed Observation) {
	for _, element := range observed.Items {
		key := linkCircuit{observed.PeerIndex, element.CircuitID}
		if requested := b.entryCircuits[element.Tag]; requested != nil {
			group := cohort{observed.PeerIndex, requested.heights}
			b.toMiddle[key], b.cohorts[group] = requested, append(b.cohorts[group], requested)
		}
		if circuit := b.toMiddle[key]; circuit != nil {
			circuit.times.recordFirst(observed)
		}
	}
}

func (b *viewBuilder) addExitFrame(observed Observation) {
	for _, element := range observed.Items {
		key := linkCircuit{observed.PeerIndex, element.CircuitID}
		if len(element.Seeds) > 0 {
			b.fromMiddle[key] = b.addExitCircuit(observed.PeerIndex, element)
		}
		if circuit := b.fromMiddle[key]; circuit != nil {
			circuit.times.recordFirst(observed)
		}
	}
}

func (b *viewBuilder) addSpareKeys(observed Observation) {
	for _, key := range observed.Items {
		preparation := &exitCircuit{
			cohort: cohort{middleIndex: observed.PeerIndex}, tag: key.Tag,
			times: eventTimes{eventRequest: observed.Time}, exitIndex: b.relayIndex, purpose: purposePreparation,
		}
		b.spareKeys[key.Tag] = preparation
		b.exitCircuits = append(b.exitCircuits, preparation)
	}
}

func (b *viewBuilder) addExitCircuit(middleIndex int, request Item) *exitCircuit {
	circuit := &exitCircuit{
		cohort: cohort{middleIndex, request.Heights}, tag: request.Tag, preparation: b.spareKeys[request.KeyTag],
		exitIndex: b.relayIndex, purpose: inferPurpose(request.Class, request.Heights, b.head),
	}
	circuit.seeds = make([]onion.Seed, len(request.Seeds)/len(onion.Seed{}))
	for index := range circuit.seeds {
		circuit.seeds[index] = onion.Seed(request.Seeds[index*len(onion.Seed{}):])
	}
	b.exitCircuits = append(b.exitCircuits, circuit)
	return circuit
}
