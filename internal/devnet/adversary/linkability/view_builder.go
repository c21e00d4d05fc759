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
	spanLength   int
	identify     func(address string, time history.Time) (nodeID, bool)
	openSessions map[string]*session
	toMiddle     map[linkCircuit]*entryCircuit
	fromMiddle   map[linkCircuit]*exitCircuit
	batches      map[linkCircuit][]*exitCircuit // By the first circuit.
}

func newViewBuilder(relayIndex, spanLength int, identify func(string, history.Time) (nodeID, bool)) *viewBuilder {
	return &viewBuilder{
		view: &view{
			entryCircuits: map[Tag]*entryCircuit{}, cohorts: map[cohort][]*entryCircuit{}, forwards: map[Tag]forward{},
			exitCircuits: map[onion.Seed][]*exitCircuit{}, recoveries: map[Tag]*recoveryView{}, moveView: newMoveView(),
		},
		relayIndex: int32(relayIndex), spanLength: spanLength, identify: identify, openSessions: map[string]*session{},
		toMiddle: map[linkCircuit]*entryCircuit{}, fromMiddle: map[linkCircuit]*exitCircuit{},
		batches: map[linkCircuit][]*exitCircuit{},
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
	case EntryReceivedMoves:
		b.addClientMoves(observed)
	case MiddleReceivedMoves:
		for _, move := range observed.Items {
			b.laterEntries[move.Tag] = append(b.laterEntries[move.Tag], observed.PeerIndex)
		}
	case EntrySentRequests, EntryReceivedStatuses, EntryReceivedReplies:
		b.addEntryFrame(observed)
	case MiddleReceivedRequests:
		for _, request := range observed.Items {
			b.forwards[request.InnerTag] = forward{observed.PeerIndex, request.Tag}
		}
	case ExitSentStatuses:
		for _, status := range observed.Items {
			for _, circuit := range b.batches[linkCircuit{observed.PeerIndex, status.CircuitID}] {
				circuit.times.recordFirst(observed)
			}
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
	b.addRebuilds(client, observed)
}

var eventsByKind = [...]int{
	EntrySentRequests: eventRequest, ExitReceivedRequests: eventRequest,
	EntryReceivedStatuses: eventStatus, ExitSentStatuses: eventStatus,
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
		if len(element.Seed) == len(onion.Seed{}) {
			requested := &exitCircuit{
				cohort: cohort{observed.PeerIndex, element.Heights}, tag: element.Tag, seed: onion.Seed(element.Seed),
				exitIndex: b.relayIndex, purpose: inferPurpose(element.Heights, b.head, b.spanLength),
			}
			b.fromMiddle[key], b.exitCircuits[requested.seed] = requested, append(b.exitCircuits[requested.seed], requested)
			batch := linkCircuit{observed.PeerIndex, observed.Items[0].CircuitID}
			b.batches[batch] = append(b.batches[batch], requested)
		}
		if circuit := b.fromMiddle[key]; circuit != nil {
			circuit.times.recordFirst(observed)
		}
	}
}
