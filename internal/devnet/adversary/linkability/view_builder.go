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
	openSessions map[string]*session
	toMiddle     map[linkCircuit]*entryCircuit
	fromMiddle   map[linkCircuit]*exitCircuit
}

func newViewBuilder(relayIndex int, identify func(string, history.Time) (nodeID, bool)) *viewBuilder {
	return &viewBuilder{
		view: &view{
			entryCircuits: map[Tag]*entryCircuit{}, cohorts: map[cohort][]*entryCircuit{}, forwards: map[Tag]forward{},
			exitCircuits: map[onion.Seed][]*exitCircuit{}, recoveries: map[Tag]*recoveryView{},
		},
		relayIndex: int32(relayIndex), identify: identify, openSessions: map[string]*session{},
		toMiddle: map[linkCircuit]*entryCircuit{}, fromMiddle: map[linkCircuit]*exitCircuit{},
	}
}

func (b *viewBuilder) addObservation(observed Observation) {
	switch observed.Kind {
	case EntryConnected:
		if node, found := b.identify(observed.Address, observed.Time); found {
			opened := &session{node: node, start: observed.Time, startHead: b.head, end: math.MaxInt64, endHead: math.MaxInt64}
			b.sessions, b.openSessions[observed.Address] = append(b.sessions, opened), opened
		}
	case EntryDisconnected:
		b.closeSession(observed.Address, observed.Time)
	case RelayStarted:
		for address := range b.openSessions {
			b.closeSession(address, observed.Time)
		}
	case EntryReceivedRequests:
		b.addClientRequests(observed)
	case EntrySentRequests, EntryReceivedReplies:
		b.addEntryFrame(observed)
	case MiddleReceivedRequests:
		for _, request := range observed.Items {
			b.forwards[request.InnerTag] = forward{observed.PeerIndex, request.Tag}
		}
	case ExitReceivedRequests, ExitSentReplies:
		b.head = max(b.head, observed.Height)
		b.addExitFrame(observed)
	case EntryReceivedUploads:
		b.addClientUploads(observed)
	case EntrySentUploads, MiddleReceivedUploads, ExitReceivedUploads:
		b.addUploadFrame(observed)
	case ExitReleasedCells:
		b.addRelease(observed)
	}
}

func (b *viewBuilder) closeSession(address string, time history.Time) {
	if closed := b.openSessions[address]; closed != nil {
		closed.end, closed.endHead = time, b.head
		delete(b.openSessions, address)
	}
}

func (b *viewBuilder) addClientRequests(observed Observation) {
	client := b.openSessions[observed.Address]
	if client == nil {
		return
	}
	for _, request := range observed.Items {
		b.entryCircuits[request.Tag] = &entryCircuit{node: client.node, heights: request.Heights}
	}
	client.adoptedAt = cmp.Or(client.adoptedAt, observed.Time)
}

var eventsByKind = [...]int{
	EntrySentRequests: eventRequest, ExitReceivedRequests: eventRequest,
	EntryReceivedReplies: eventReply, ExitSentReplies: eventReply,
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

func (b *viewBuilder) addExitCircuit(middleIndex int, request Item) *exitCircuit {
	circuit := &exitCircuit{
		cohort: cohort{middleIndex, request.Heights}, tag: request.Tag,
		exitIndex: b.relayIndex, purpose: inferPurpose(request.Heights, b.head),
	}
	circuit.seeds = make([]onion.Seed, len(request.Seeds)/len(onion.Seed{}))
	for index := range circuit.seeds {
		seed := onion.Seed(request.Seeds[index*len(onion.Seed{}):])
		circuit.seeds[index] = seed
		b.exitCircuits[seed] = append(b.exitCircuits[seed], circuit)
	}
	return circuit
}
