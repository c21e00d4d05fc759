package linkability

import (
	"context"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// A middle's replies are not logged, because its requests already give a coalition each circuit's exact path.
// Statuses are not logged, because a middle confirms a circuit without its exit.
var (
	sentKinds = map[transport.Kind]ObservationKind{
		relayproto.KindMiddleRequests:     EntrySentRequests,
		relayproto.KindMiddlePreparations: EntrySentPreparations,
		relayproto.KindMiddleUploads:      EntrySentUploads,
		relayproto.KindMiddleReplies:      ExitSentReplies,
		relayproto.KindMiddleCloses:       EntrySentCloses,
		recovery.KindScatter:              ExitScatteredCells,
	}
	receivedKinds = map[transport.Kind]ObservationKind{
		relayproto.KindEntryReplies:       EntryReceivedReplies,
		relayproto.KindMiddleRequests:     MiddleReceivedRequests,
		relayproto.KindExitRequests:       ExitReceivedRequests,
		relayproto.KindMiddleUploads:      MiddleReceivedUploads,
		relayproto.KindExitUploads:        ExitReceivedUploads,
		relayproto.KindMiddlePreparations: MiddleReceivedPreparations,
		relayproto.KindExitCloses:         ExitReceivedCloses,
		relayproto.KindExitKeys:           ExitReceivedKeys,
	}
)

// linkCircuit identifies a circuit on the link to a middle.
type linkCircuit struct {
	middleIndex int
	circuitID   uint64
}

// recordingMesh logs the circuit frames and the recovery replies that pass through a mesh.
// It logs nothing of a malformed frame, which the relay reports.
type recordingMesh struct {
	transport.Mesh
	runtime *service.Runtime
	log     *observationLog
	// unanswered holds the linkCircuit of each entry and exit circuit until its first reply.
	unanswered sync.Map
	// calledHeaders holds the header of each recovery call by its hash.
	calledHeaders sync.Map
}

func newRecordingMesh(runtime *service.Runtime, log *observationLog) *recordingMesh {
	return &recordingMesh{Mesh: runtime.Mesh, runtime: runtime, log: log}
}

func (m *recordingMesh) Send(to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte) bool {
	if observedKind, found := sentKinds[kind]; found {
		m.recordFrame(Observation{Kind: observedKind, PeerIndex: to.Index}, slices.Concat(parts...))
	}
	return m.Mesh.Send(to, kind, priority, parts...)
}

func (m *recordingMesh) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	m.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if observedKind, found := receivedKinds[kind]; found {
			m.recordFrame(Observation{Kind: observedKind, PeerIndex: from.Index}, slices.Clone(payload))
		}
		return handler(from, payload)
	})
}

func (m *recordingMesh) HandleRequest(
	kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler,
) {
	m.Mesh.HandleRequest(kind, options, func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		reply, err := handler(ctx, from, payload)
		if kind == recovery.KindCall && err == nil {
			m.recordRelease(payload, reply)
		}
		return reply, err
	})
}

// recordFrame owns payload.
func (m *recordingMesh) recordFrame(observed Observation, payload []byte) {
	switch observed.Kind {
	case EntrySentRequests, MiddleReceivedRequests:
		m.recordRequests(observed, payload, onion.MiddleLayerSize)
	case ExitReceivedRequests:
		m.recordRequests(observed, payload, onion.ExitLayerSize)
	case EntryReceivedReplies, ExitSentReplies:
		m.recordReplies(observed, payload)
	case EntrySentPreparations, MiddleReceivedPreparations:
		m.log.add(observed, func() []Item { return m.describePreparations(observed, payload) })
	case EntrySentCloses, ExitReceivedCloses:
		circuitIDs, _ := relayproto.DecodeCloses(payload)
		m.log.add(observed, func() []Item { return mapSlice(circuitIDs, func(id uint64) Item { return Item{CircuitID: id} }) })
	case ExitReceivedKeys:
		m.log.add(observed, func() []Item { return describeKeys(payload) })
	case EntrySentUploads, MiddleReceivedUploads, ExitReceivedUploads:
		m.log.add(observed, func() []Item { return m.describeUploads(observed, payload) })
	case ExitScatteredCells:
		m.recordScatter(observed, payload)
	}
}

func (m *recordingMesh) recordRequests(observed Observation, payload []byte, layerSize int) {
	requests, err := relayproto.DecodeRequests(payload, layerSize)
	if err != nil {
		return
	}
	if observed.Kind == EntrySentRequests || observed.Kind == ExitReceivedRequests {
		for _, request := range requests {
			m.unanswered.Store(linkCircuit{observed.PeerIndex, request.CircuitID}, nil)
		}
	}
	m.log.add(observed, func() []Item { return m.describeRequests(observed, requests) })
}

// describeRequests decrypts the layers that are sealed to this relay, if any.
func (m *recordingMesh) describeRequests(observed Observation, requests []relayproto.Request) []Item {
	items := mapSlice(requests, func(request relayproto.Request) Item {
		return Item{CircuitID: request.CircuitID, Tag: ComputeTag(request.Layer), KeyTag: computeKeyTag(request.Layer)}
	})
	network, key := m.runtime.Network, m.runtime.Key.Onion
	for index, request := range requests {
		switch observed.Kind {
		case MiddleReceivedRequests:
			layer := (*onion.MiddleLayer)(request.Layer)
			opened, _, err := layer.Open(network, key, observed.PeerIndex, request.Heights)
			if err == nil {
				items[index].InnerTag = ComputeTag(opened.Layer[:])
			}
		case ExitReceivedRequests:
			layer := (*onion.ExitLayer)(request.Layer)
			opened, _, err := layer.Open(network, key, observed.PeerIndex, request.Heights)
			if err == nil {
				items[index].Heights = request.Heights
				items[index].Class = opened.Class
				items[index].Seeds = EncodeSeeds(&opened)
			}
		}
	}
	return items
}

func (m *recordingMesh) recordReplies(observed Observation, payload []byte) {
	replies, err := relayproto.DecodeReplies(payload)
	if err != nil {
		return
	}
	observed.Height = replies.Height
	for circuitID := range replies.All() {
		if _, isFirst := m.unanswered.LoadAndDelete(linkCircuit{observed.PeerIndex, circuitID}); isFirst {
			observed.Items = append(observed.Items, Item{CircuitID: circuitID})
		}
	}
	m.log.add(observed, nil)
}

func mapSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
