package adversary

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// maxFirstAskerCount light nodes, or half of all if that is fewer, form attack.AudienceFirstAskers.
const maxFirstAskerCount = 3000

// Requests accumulate for one of these delays, because decryption in large batches is cheaper.
const (
	idleOpenDelay   = 250 * time.Millisecond
	attackOpenDelay = 20 * time.Millisecond
)

// colludingExit serves cells of blocks that no honest server has verified. It
// keeps its own copy of the circuits that end at this relay.
type colludingExit struct {
	runtime *service.Runtime

	mutex         sync.Mutex
	circuits      []*exitCircuit // in arrival order
	sealedBatches []sealedBatch
	lastBatchIDs  map[roster.NodeID]uint64
	blocks        map[*servedBlock]struct{}
}

type sealedBatch struct {
	middle   roster.NodeID
	requests []relayproto.Request
}

type exitCircuit struct {
	onion.Subscription
	middle  roster.NodeID
	id      uint64
	heights onion.HeightRange
	key     onion.ExitKey
}

type servedBlock struct {
	header   header.Header
	cells    *square.Square
	withheld attack.CellSet
	// earlyCircuitLimit is the number of circuits from before the block that are answered.
	earlyCircuitLimit   int
	answersLateCircuits bool
}

func newServedBlock(planned attack.Attack, attacked header.Header, encoding attack.Encoding, network scenario.Network) *servedBlock {
	block := &servedBlock{
		header: attacked, cells: encoding.Square, withheld: planned.SelectWithheldCells(encoding.Square.Geometry()),
		earlyCircuitLimit: math.MaxInt, answersLateCircuits: true,
	}
	switch planned.Audience {
	case attack.AudienceFirstAskers:
		block.earlyCircuitLimit = min(maxFirstAskerCount, network.LightCount/2) * square.ShardCount / network.RelayCount
		block.answersLateCircuits = false
	case attack.AudienceRetries, attack.AudienceLateJoiners:
		block.earlyCircuitLimit = 0
	}
	return block
}

func newColludingExit(runtime *service.Runtime) *colludingExit {
	x := &colludingExit{runtime: runtime, lastBatchIDs: map[roster.NodeID]uint64{}, blocks: map[*servedBlock]struct{}{}}
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, _ bool) {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.circuits = slices.DeleteFunc(x.circuits, func(circuit *exitCircuit) bool { return circuit.middle == peer })
		x.sealedBatches = slices.DeleteFunc(x.sealedBatches, func(batch sealedBatch) bool { return batch.middle == peer })
		delete(x.lastBatchIDs, peer)
	})
	return x
}

func (x *colludingExit) observeRequests(next transport.MessageHandler) transport.MessageHandler {
	return func(middle roster.NodeID, payload []byte) error {
		requests, err := relayproto.DecodeRequests(bytes.Clone(payload), onion.ExitLayerSize)
		if err != nil {
			return err
		}
		x.queueBatch(sealedBatch{middle, requests})
		return next(middle, payload)
	}
}

func (x *colludingExit) queueBatch(batch sealedBatch) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sealedBatches = append(x.sealedBatches, batch); len(x.sealedBatches) > 1 {
		return
	}
	delay := idleOpenDelay
	if len(x.blocks) > 0 {
		delay = attackOpenDelay
	}
	time.AfterFunc(delay, func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.openBatches()
	})
}

// openBatches decrypts all queued requests in one call. It requires x.mutex.
func (x *colludingExit) openBatches() {
	var layers []onion.ReceivedLayer
	for _, batch := range x.sealedBatches {
		for _, request := range batch.requests {
			layers = append(layers, onion.ReceivedLayer{PreviousHop: batch.middle.Index, Heights: request.Heights, Layer: request.Layer})
		}
	}
	opened := onion.OpenExitLayers(x.runtime.Network, x.runtime.Key.Onion, layers)
	for _, batch := range x.sealedBatches {
		var circuits []*exitCircuit
		for index, request := range batch.requests {
			if layer := opened[index]; layer.Err == nil {
				circuits = append(circuits, &exitCircuit{layer.Subscription, batch.middle, request.CircuitID, request.Heights, layer.Key})
			}
		}
		x.addBatch(batch.middle, batch.requests[0].CircuitID, circuits)
		opened = opened[len(batch.requests):]
	}
	x.sealedBatches = nil
}

// addBatch requires x.mutex.
func (x *colludingExit) addBatch(middle roster.NodeID, batchID uint64, circuits []*exitCircuit) {
	x.circuits, x.lastBatchIDs[middle] = append(x.circuits, circuits...), batchID
	for block := range x.blocks {
		if covering := block.selectCovering(circuits); block.answersLateCircuits && len(covering) > 0 {
			x.sendReplies(middle, block, relayproto.Replies{FirstBatchID: batchID, LastBatchID: batchID}, covering)
		}
	}
}

// serveBlock answers the existing circuits now, and new ones until ctx ends.
func (x *colludingExit) serveBlock(ctx context.Context, block *servedBlock) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.openBatches()
	x.blocks[block] = struct{}{}
	context.AfterFunc(ctx, func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		delete(x.blocks, block)
		block.cells.Release()
	})
	x.circuits = slices.DeleteFunc(x.circuits, func(circuit *exitCircuit) bool {
		return circuit.heights.Last+onion.SpanLength < block.header.Height
	})
	covering := block.selectCovering(x.circuits)
	byMiddle := map[roster.NodeID][]*exitCircuit{}
	for _, circuit := range covering[:min(len(covering), block.earlyCircuitLimit)] {
		byMiddle[circuit.middle] = append(byMiddle[circuit.middle], circuit)
	}
	for middle, lastBatchID := range x.lastBatchIDs {
		x.sendReplies(middle, block, relayproto.Replies{LastBatchID: lastBatchID}, byMiddle[middle])
	}
}

func (b *servedBlock) selectCovering(circuits []*exitCircuit) []*exitCircuit {
	return slices.DeleteFunc(slices.Clone(circuits), func(circuit *exitCircuit) bool { return !circuit.heights.Contains(b.header.Height) })
}

// sendReplies completes frame, whose batch IDs are set, and sends it.
func (x *colludingExit) sendReplies(middle roster.NodeID, block *servedBlock, frame relayproto.Replies, circuits []*exitCircuit) {
	geometry := block.cells.Geometry()
	frame.HeaderHash, frame.Height, frame.ReplySize = block.header.Hash(), block.header.Height, geometry.SampleSize()+onion.ExitReplyOverhead
	var sample []byte
	for _, circuit := range circuits {
		cellIndex := circuit.Seed.DeriveCellIndex(frame.HeaderHash, geometry)
		if !block.withheld.Contains(geometry.LocateCell(circuit.ShardIndex, cellIndex)) {
			sample = block.cells.AppendSample(sample[:0], circuit.ShardIndex, cellIndex)
			frame.Entries = circuit.key.SealReply(frame.StartEntry(circuit.id), &frame.HeaderHash, sample)
		}
	}
	x.runtime.Mesh.Send(middle, relayproto.KindMiddleReplies, transport.PriorityHigh, frame.Encode()...)
}
