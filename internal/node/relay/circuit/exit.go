package circuit

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// exit knows a circuit's cells and its middle, but not its entry or its owner.
type exit struct {
	*Config
	keys     *onion.KeyCache
	requests requestQueues
	window   *window
	middles  []middleCircuits // By middle index.
}

type middleCircuits struct {
	mutex       sync.Mutex
	circuits    []*exitCircuit // In ascending order of id.
	lastBatchID uint64
}

type exitCircuit struct {
	lifetime
	onion.Subscription
	id  uint64
	key onion.ExitKey
}

// replyFrame is one frame that an exit owes a middle.
type replyFrame struct {
	blockKey
	middleIndex               int
	firstBatchID, lastBatchID uint64
	circuits                  []*exitCircuit // All of the batches' circuits that cover the block's height.
}

func newExit(config *Config, keys *onion.KeyCache, getProgress func(blockKey) (bool, bool)) *exit {
	x := &exit{Config: config, keys: keys, middles: make([]middleCircuits, config.CountRelays())}
	x.window = &window{
		limits: config.Limits, getProgress: getProgress, stretchTimeout: config.Monitor.StretchTimeout,
		areLinksFull: func() bool { return config.HasQueuedReplies(config.QueuedSize, config.Monitor.IsPeerUp) },
		getFailover:  config.Monitor.GetFailover,
		requestCheck: config.Rounds.WakeUp,
		pushRound:    x.extendAndPush, setUnsampledBytes: config.SetUnsampledBytes, hasChanged: make(chan struct{}, 1),
	}
	x.requests = newRequestQueues(config, relayproto.KindExitRequests, relayproto.KindMiddleStatuses, onion.ExitLayerSize, x.acceptRequests)
	peers.HandleFrames(x.Links, relayproto.KindExitCloses, relayproto.MaxBatchFrameSize, relayproto.DecodeCloses, x.handleCloses)
	x.OnLinkEnd(func(middleIndex int) {
		x.middles[middleIndex].removeCircuits(func(*exitCircuit) bool { return true })
	})
	x.RegisterGauge("dasnet_relay_exit_circuits", "Circuits whose exit is this relay.", x.countCircuits)
	return x
}

// handleRecord makes sure of a push for a certified block. Otherwise a relay
// that has lost the block's rows would be asked for the same samples again.
func (x *exit) handleRecord(record ledger.Record) {
	if catalog.IsSampled(record) && !record.Verified && x.History.IsRecent(record.Header.Height) && x.countCircuits() > 0 {
		x.History.ExpectBlock(record.Header)
	}
}

// acceptRequests accepts or refuses a whole batch, so that an exit cannot mark one circuit for a colluding entry.
func (x *exit) acceptRequests(middleIndex int, requests []relayproto.Request, isOld bool) {
	link, batchID := &x.middles[middleIndex], requests[0].CircuitID
	if !x.hasLinkCapacity(link.countCircuits(), requests[0].Heights) {
		x.Runtime.CountDrop("peer_circuit_quota")
		x.refuseBatch(middleIndex, batchID)
		return
	}
	var accepted []*exitCircuit
	for _, request := range requests {
		subscription, key, err := x.keys.OpenExitLayer((*onion.ExitLayer)(request.Layer), middleIndex, request.Heights)
		if err != nil {
			// It is answered too, under the zero key, so that it does not differ from the others.
			x.Runtime.CountDrop("request_invalid")
			subscription.Heights = request.Heights
		}
		accepted = append(accepted, &exitCircuit{lifetime{heights: request.Heights}, subscription, request.CircuitID, key})
	}
	link.mutex.Lock()
	index := sort.Search(len(link.circuits), func(index int) bool { return link.circuits[index].id > batchID })
	if link.circuits = slices.Insert(link.circuits, index, accepted...); !isOld {
		link.lastBatchID = batchID
	}
	link.mutex.Unlock()
	// A block that is verified from here on is pushed.
	for _, heights := range listCoveredRanges(accepted) {
		for _, record := range x.Ledger.List(heights.First, heights.Last, maxListedRecordCount) {
			owed := replyFrame{newBlockKey(record.Header), middleIndex, batchID, batchID, selectCovering(accepted, record.Header.Height)}
			if len(owed.circuits) > 0 && (isOld || !x.window.isWaiting(owed.hash)) && !x.History.AddJob(record, x.newJob(owed)) {
				x.refuseBatch(middleIndex, batchID)
				return
			}
		}
	}
}

// listCoveredRanges returns disjoint ranges that together contain every height of circuits.
func listCoveredRanges(circuits []*exitCircuit) map[uint64]onion.HeightRange {
	ranges := map[uint64]onion.HeightRange{}
	for _, circuit := range circuits {
		for group := circuit.heights.First / onion.SpanLength; group <= circuit.heights.Last/onion.SpanLength; group++ {
			part := onion.HeightRange{First: max(circuit.heights.First, group*onion.SpanLength), Last: min(circuit.heights.Last, (group+1)*onion.SpanLength-1)}
			if previous, found := ranges[group]; found {
				part = onion.HeightRange{First: min(part.First, previous.First), Last: max(part.Last, previous.Last)}
			}
			ranges[group] = part
		}
	}
	return ranges
}

func (x *exit) newJob(owed replyFrame) history.Job {
	job := history.Job{MiddleIndex: owed.middleIndex, Refuse: func() { x.refuseBatch(owed.middleIndex, owed.firstBatchID) }}
	for _, circuit := range owed.circuits {
		job.Subscriptions = append(job.Subscriptions, &circuit.Subscription)
	}
	job.Reply = func(samples []byte) {
		size := len(samples) / len(owed.circuits)
		x.queueReplies(owed, func(index int) []byte { return samples[index*size:][:size] })
		x.Rounds.RequestStep()
	}
	return job
}

func (x *exit) refuseBatch(middleIndex int, batchID uint64) {
	refusal := relayproto.Status{CircuitID: batchID, State: lightproto.CircuitOverloaded}
	x.queueStatuses(middleIndex, relayproto.KindMiddleStatuses, rounds.WithNextStep, []relayproto.Status{refusal})
	x.Rounds.RequestStep()
}

// extendAndPush calls pushRound with a square for every block of round that is still in memory.
func (x *exit) extendAndPush(round []*slot) {
	index := slices.IndexFunc(round, func(block *slot) bool { return block.cells == nil })
	if index < 0 {
		x.pushRound(round)
		return
	}
	if !x.UseSquare(round[index].hash, func(cells *square.Square) {
		round[index].cells = cells
		x.extendAndPush(round)
	}) {
		x.Runtime.CountDrop("block_expired_before_push")
		x.extendAndPush(slices.Delete(slices.Clone(round), index, index+1))
	}
}

// pushRound writes once to each middle: a frame for each block, even an empty one, which says that this exit is done.
func (x *exit) pushRound(round []*slot) {
	x.Rounds.WakeUp()
	startedAt := time.Now()
	parallel.RunTasks(len(x.middles)-1, func(offset int) {
		if middleIndex := (x.Runtime.Self.Index + 1 + offset) % len(x.middles); x.IsConnected(middleIndex) {
			for _, block := range round {
				x.queuePush(middleIndex, block)
			}
			x.Rounds.WriteFrames(middleIndex)
		}
	})
	for _, block := range round {
		x.Runtime.RecordStage("exit", block.height)
		x.Runtime.ObserveStage("exit", time.Since(startedAt))
	}
}

func (x *exit) queuePush(middleIndex int, block *slot) {
	link := &x.middles[middleIndex]
	link.mutex.Lock()
	owed := replyFrame{block.blockKey, middleIndex, 0, link.lastBatchID, selectCovering(link.circuits, block.height)}
	link.mutex.Unlock()
	if x.Monitor.IsSilent(middleIndex) {
		owed.circuits = nil // Their entries have replaced them, and the replies would only fill the send queue.
	}
	buffer, geometry := make([]byte, 0, block.exitReplySize), block.cells.Geometry()
	x.queueReplies(owed, func(index int) []byte {
		samples := buffer
		for _, cell := range owed.circuits[index].DeriveCells(block.height, block.hash, geometry) {
			samples = block.cells.AppendSample(samples, cell.ShardIndex, cell.CellIndex)
		}
		return samples
	})
}

func selectCovering(circuits []*exitCircuit, height uint64) []*exitCircuit {
	return slices.DeleteFunc(slices.Clone(circuits), func(circuit *exitCircuit) bool { return !circuit.heights.Contains(height) })
}

// queueReplies calls getSamples with each index of owed.circuits. It does not request a step.
func (x *exit) queueReplies(owed replyFrame, getSamples func(index int) []byte) {
	replies := relayproto.Replies{
		HeaderHash: owed.hash, Height: owed.height, FirstBatchID: owed.firstBatchID, LastBatchID: owed.lastBatchID, ReplySize: owed.exitReplySize,
	}
	buffer := bufferpool.Get(replies.GetCapacity(len(owed.circuits)))
	replies.Entries = buffer.Bytes[:0]
	for index, circuit := range owed.circuits {
		replies.Entries = circuit.key.SealReply(replies.StartEntry(circuit.id), &replies.HeaderHash, getSamples(index))
	}
	x.Rounds.QueueFrame(owed.middleIndex, rounds.Frame{
		Kind: relayproto.KindMiddleReplies, Parts: replies.Encode(), Urgency: rounds.WithNextStep, IsBulk: true, Buffer: buffer,
	})
}

func (x *exit) handleCloses(middleIndex int, circuitIDs []uint64) {
	x.middles[middleIndex].removeCircuits(func(circuit *exitCircuit) bool {
		_, isClosed := slices.BinarySearch(circuitIDs, circuit.id)
		return isClosed
	})
}

func (l *middleCircuits) removeCircuits(shouldRemove func(*exitCircuit) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.circuits = slices.DeleteFunc(l.circuits, shouldRemove)
}

func (l *middleCircuits) countCircuits() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.circuits)
}

func (x *exit) expireCircuits(ctx context.Context) {
	timing.RunPeriodically(ctx, expiryInterval, func() {
		head, now := x.GetHead(), time.Now()
		for index := range x.middles {
			x.middles[index].removeCircuits(func(circuit *exitCircuit) bool { return circuit.checkExpired(head, now) })
		}
	})
}

func (x *exit) countCircuits() (count int) {
	for index := range x.middles {
		count += x.middles[index].countCircuits()
	}
	return count
}
