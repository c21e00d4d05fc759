package relay_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// frame is one message between two relays.
type frame struct {
	senderIndex, receiverIndex int
	kind                       transport.Kind
	payload                    []byte
}

// requestHook runs before a relay's request. An error fails the request.
type requestHook func(ctx context.Context, kind transport.Kind, payload []byte) error

// interceptor lets a test record, drop and inject the frames between a cluster's relays.
type interceptor struct {
	cluster *relaytest.Cluster
	meshes  [storagetest.RelayCount]transport.Mesh
	relays  [storagetest.RelayCount]*relay.Relay
	// modifyLimits is optional.
	modifyLimits func(relayIndex int, limits *relay.Limits)
	onRequest    atomic.Pointer[requestHook]

	mutex         sync.Mutex
	shouldDrop    func(frame) bool
	sent, dropped []frame
}

type interceptedMesh struct {
	transport.Mesh
	interceptor *interceptor
}

// runInterceptedTest is relaytest.RunTest with an interceptor on every relay's mesh.
func runInterceptedTest(t *testing.T, test func(*testing.T, *relaytest.Cluster, *interceptor)) {
	runLimitedTest(t, nil, test)
}

// runLimitedTest is runInterceptedTest with modified limits.
func runLimitedTest(t *testing.T, modifyLimits func(relayIndex int, limits *relay.Limits), test func(*testing.T, *relaytest.Cluster, *interceptor)) {
	links := &interceptor{modifyLimits: modifyLimits}
	relaytest.RunCustomTest(t, links.wrapRelays, func(t *testing.T, c *relaytest.Cluster) { test(t, c, links) })
}

func (i *interceptor) wrapRelays(c *relaytest.Cluster) {
	i.cluster = c
	c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
		i.meshes[runtime.Self.Index] = runtime.Mesh
		runtime.Mesh = interceptedMesh{runtime.Mesh, i}
		started, err := relay.NewWithLimits(runtime, func(limits *relay.Limits) {
			if i.modifyLimits != nil {
				i.modifyLimits(runtime.Self.Index, limits)
			}
		})
		i.relays[runtime.Self.Index] = started
		return started, err
	}
}

func (m interceptedMesh) Send(to roster.NodeID, kind transport.Kind, priority transport.Priority, data ...[]byte) bool {
	if to.Role == roster.RoleRelay {
		isDropped := m.interceptor.recordFrame(frame{m.Self().Index, to.Index, kind, slices.Concat(data...)})
		if isDropped {
			return true
		}
		// The frame that would start the heartbeat's write may be dropped.
		if kind == relayproto.KindHeartbeat && m.interceptor.isDropping() {
			priority = transport.PriorityHigh
		}
	}
	return m.Mesh.Send(to, kind, priority, data...)
}

func (m interceptedMesh) Request(
	ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int,
) ([]byte, error) {
	if hook := m.interceptor.onRequest.Load(); hook != nil {
		if err := (*hook)(ctx, kind, payload); err != nil {
			return nil, err
		}
	}
	return m.Mesh.Request(ctx, to, kind, payload, maxReplySize)
}

func (i *interceptor) recordFrame(f frame) (isDropped bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.shouldDrop != nil && i.shouldDrop(f) {
		i.dropped = append(i.dropped, f)
		return true
	}
	i.sent = append(i.sent, f)
	return false
}

func (i *interceptor) isDropping() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.shouldDrop != nil
}

// dropFrames drops the frames for which shouldDrop is true, until stopDropping.
func (i *interceptor) dropFrames(shouldDrop func(frame) bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.shouldDrop = shouldDrop
}

// stopDropping returns the frames that were dropped since its last call.
func (i *interceptor) stopDropping() []frame {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	dropped := i.dropped
	i.shouldDrop = nil
	i.dropped = nil
	return dropped
}

// listSent returns the frames of kind that relays have sent and that were not dropped.
func (i *interceptor) listSent(kind transport.Kind) []frame {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(i.sent), func(f frame) bool { return f.kind != kind })
}

// injectFrames sends frames without recording or dropping them.
func (i *interceptor) injectFrames(frames ...frame) {
	for _, f := range frames {
		i.meshes[f.senderIndex].Send(i.cluster.Relays[f.receiverIndex], f.kind, transport.PriorityLow, f.payload)
	}
}

// listRequests decodes the frames of listSent for a kind of requests.
func (i *interceptor) listRequests(kind transport.Kind) (requests []relayproto.Request) {
	layerSize := onion.MiddleLayerSize
	if kind == relayproto.KindExitRequests {
		layerSize = onion.ExitLayerSize
	}
	for _, f := range i.listSent(kind) {
		batch, err := relayproto.DecodeRequests(f.payload, layerSize)
		i.cluster.RequireNoError(err)
		requests = append(requests, batch...)
	}
	return requests
}

func (i *interceptor) decodeReplies(f frame) *relayproto.Replies {
	replies, err := relayproto.DecodeReplies(f.payload)
	i.cluster.RequireNoError(err)
	return replies
}

// splitReplies returns one frame for each reply in frames.
func (i *interceptor) splitReplies(frames ...frame) (singles []frame) {
	for _, f := range frames {
		replies := i.decodeReplies(f)
		if f.kind == relayproto.KindEntryReplies {
			replies.LastBatchID = 0 // The entry would take the other replies as omitted.
		}
		for circuitID, reply := range replies.All() {
			f.payload = encodeSingleReply(*replies, circuitID, reply)
			singles = append(singles, f)
		}
	}
	return singles
}

// encodeSingleReply encodes a frame with the header fields of template and one entry.
func encodeSingleReply(template relayproto.Replies, circuitID uint64, reply []byte) []byte {
	template.ReplySize = len(reply)
	template.Entries = nil
	template.Entries = append(template.StartEntry(circuitID), reply...)
	return slices.Concat(template.Encode()...)
}

func getEntryReplySize(block storagetest.Block) int {
	return onion.GetExitReplySize(block.Square.Geometry()) + onion.MiddleReplyOverhead
}

// forgeReply makes the middle of validPath send its entry a zeroed reply for block, on the first circuit.
func (i *interceptor) forgeReply(block storagetest.Block) {
	circuitID := i.listRequests(relayproto.KindMiddleRequests)[0].CircuitID
	template := relayproto.Replies{HeaderHash: block.Hash, Height: block.Header.Height}
	payload := encodeSingleReply(template, circuitID, make([]byte, getEntryReplySize(block)))
	i.injectFrames(frame{validPath.Middle, validPath.Entry, relayproto.KindEntryReplies, payload})
	synctest.Wait()
}

// publishRecord sends a relay the header of block with certificate, which may be nil, and none of its data.
func publishRecord(c *relaytest.Cluster, relayIndex int, block storagetest.Block, certificate header.Certificate) {
	shardRoots := block.Square.RootList().ShardRoots()
	payload := dispersalproto.EncodeRecord(ledger.Record{
		Header: block.Header, ShardRoots: &shardRoots, Certificate: certificate,
	})
	c.GetRuntime(c.Producer).Mesh.Send(c.Relays[relayIndex], dispersalproto.KindRecord, transport.PriorityHigh, payload)
}
