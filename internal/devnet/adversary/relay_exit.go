package adversary

import (
	"context"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// colludingExit serves cells of blocks that no honest server has verified. It
// keeps its own copy of the circuits that end at this relay.
type colludingExit struct {
	runtime *service.Runtime

	mutex        sync.Mutex
	circuits     []*exitCircuit // in arrival order
	lastBatchIDs map[roster.NodeID]uint64
	blocks       map[*servedBlock]struct{}
}

type exitCircuit struct {
	onion.Subscription
	middle roster.NodeID
	id     uint64
	key    onion.ExitKey
}

func newColludingExit(runtime *service.Runtime) *colludingExit {
	x := &colludingExit{runtime: runtime, lastBatchIDs: map[roster.NodeID]uint64{}, blocks: map[*servedBlock]struct{}{}}
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, _ bool) {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.circuits = slices.DeleteFunc(x.circuits, func(circuit *exitCircuit) bool { return circuit.middle == peer })
		delete(x.lastBatchIDs, peer)
	})
	return x
}

func (x *colludingExit) observeRequests(next transport.MessageHandler) transport.MessageHandler {
	return func(middle roster.NodeID, payload []byte) error {
		requests, err := relayproto.DecodeRequests(payload, onion.ExitLayerSize)
		if err != nil {
			return err
		}
		var circuits []*exitCircuit
		for _, request := range requests {
			layer := (*onion.ExitLayer)(request.Layer)
			subscription, key, err := layer.Open(x.runtime.Network, x.runtime.Key.Onion, middle.Index, request.Heights)
			if err == nil {
				circuits = append(circuits, &exitCircuit{subscription, middle, request.CircuitID, key})
			}
		}
		x.addBatch(middle, requests[0].CircuitID, circuits)
		return next(middle, payload)
	}
}

func (x *colludingExit) addBatch(middle roster.NodeID, batchID uint64, circuits []*exitCircuit) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.circuits = append(x.circuits, circuits...)
	x.lastBatchIDs[middle] = batchID
	for block := range x.blocks {
		covering := block.selectCovering(circuits)
		if block.answersLateCircuits && len(covering) > 0 {
			x.sendReplies(middle, block, relayproto.Replies{FirstBatchID: batchID, LastBatchID: batchID}, covering)
		}
	}
}

// serveBlock answers the existing circuits now, and new ones until ctx ends.
func (x *colludingExit) serveBlock(ctx context.Context, block *servedBlock) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.blocks[block] = struct{}{}
	context.AfterFunc(ctx, func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		delete(x.blocks, block)
		block.cells.Release()
	})
	x.circuits = slices.DeleteFunc(x.circuits, func(circuit *exitCircuit) bool {
		return circuit.Heights.Last+onion.SpanLength < block.header.Height
	})
	byMiddle := map[roster.NodeID][]*exitCircuit{}
	covering := block.selectCovering(x.circuits)
	block.refuseCircuits(covering)
	for _, circuit := range covering {
		byMiddle[circuit.middle] = append(byMiddle[circuit.middle], circuit)
	}
	for middle, lastBatchID := range x.lastBatchIDs {
		x.sendReplies(middle, block, relayproto.Replies{LastBatchID: lastBatchID}, byMiddle[middle])
	}
}

// sendReplies completes frame, whose batch IDs are set, and sends it.
func (x *colludingExit) sendReplies(
	middle roster.NodeID, block *servedBlock, frame relayproto.Replies, circuits []*exitCircuit,
) {
	frame.HeaderHash = block.header.Hash()
	frame.Height = block.header.Height
	frame.ReplySize = onion.GetExitReplySize(block.cells.Geometry())
	buffer := bufferpool.Get(frame.GetCapacity(len(circuits)))
	defer buffer.Release()
	frame.Entries = buffer.Bytes[:0]
	var samples []byte
	for _, circuit := range circuits {
		samples = samples[:0]
		isAnswered := block.isAnswered(circuit, x.runtime.Self)
		for _, cell := range circuit.DeriveCells(frame.Height, frame.HeaderHash, block.cells.Geometry()) {
			samples = block.appendSample(samples, cell, isAnswered)
		}
		frame.Entries = circuit.key.SealReply(frame.StartEntry(circuit.id), &frame.HeaderHash, samples)
	}
	x.runtime.Mesh.Send(middle, relayproto.KindMiddleReplies, transport.PriorityLowCopied, frame.Encode()...)
}
