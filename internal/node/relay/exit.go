package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/square"
)

// exit knows a circuit's cells and its middle, but not its entry or its owner.
type exit struct {
	*peers
	monitor *monitor
	archive *archive
	queue   requestQueue
	window  *window
	middles []middleCircuits // By middle index.
}

type middleCircuits struct {
	mutex       sync.Mutex
	circuits    []*exitCircuit // In arrival order.
	lastBatchID uint64
}

type exitCircuit struct {
	lifetime
	onion.Subscription
	id  uint64
	key onion.ExitKey
}

// replyJob is one frame that an exit owes a middle.
type replyJob struct {
	middleIndex               int
	firstBatchID, lastBatchID uint64
	circuits                  []*exitCircuit // All of the batches' circuits that cover the block's height.
}

func newExit(links *peers, monitor *monitor, archive *archive, window *window) *exit {
	x := &exit{peers: links, monitor: monitor, archive: archive, window: window, middles: make([]middleCircuits, links.relayCount())}
	x.queue.process = x.acceptRequests
	x.queue.handleRequests(links, relayproto.KindExitRequests, relayproto.KindMiddleStatuses, onion.ExitLayerSize)
	handleFrames(links, relayproto.KindExitCloses, relayproto.MaxBatchFrameSize, relayproto.DecodeCloses, x.handleCloses)
	links.onLinkChange(false, func(middleIndex int) {
		x.middles[middleIndex].removeCircuits(func(*exitCircuit) bool { return true })
	})
	links.registerGauge("dasnet_relay_exit_circuits", "Circuits whose exit is this relay.", x.countCircuits)
	return x
}

func (x *exit) listTasks() []task {
	return append(x.archive.listTasks(), x.queue.run, x.window.run, repeatTask(expiryInterval, x.expireCircuits))
}

// acceptRequests accepts or refuses a whole batch, so that an exit cannot mark one circuit for a colluding entry.
func (x *exit) acceptRequests(middleIndex int, requests []relayproto.Request) {
	link, batchID := &x.middles[middleIndex], requests[0].CircuitID
	if !x.hasLinkCapacity(link.countCircuits(), requests[0].Heights, x.getHead()) {
		x.runtime.CountDrop("peer_circuit_quota")
		x.refuseBatch(middleIndex, batchID)
		return
	}
	var accepted []*exitCircuit
	for _, request := range requests {
		layer := (*onion.ExitLayer)(request.Layer)
		subscription, key, err := x.preparations.keys.OpenExitLayer(layer, middleIndex, request.Heights)
		if err != nil {
			// It is answered too, under the zero key, so that it does not differ from the others.
			x.runtime.CountDrop("request_invalid")
			subscription.Heights = request.Heights
		}
		accepted = append(accepted, &exitCircuit{lifetime{heights: request.Heights}, subscription, request.CircuitID, key})
	}
	link.mutex.Lock()
	link.circuits = append(link.circuits, accepted...)
	link.lastBatchID = batchID
	link.mutex.Unlock()
	// A block verified from here on is pushed; the archive serves those verified earlier.
	if !x.archive.serveBatch(middleIndex, batchID, accepted, x.window) {
		x.refuseBatch(middleIndex, batchID)
	}
}

func (p *peers) refuseBatch(middleIndex int, batchID uint64) {
	refusal := relayproto.Status{CircuitID: batchID, State: lightproto.CircuitOverloaded}
	p.queueStatuses(middleIndex, relayproto.KindMiddleStatuses, []relayproto.Status{refusal})
	p.rounds.requestStep()
}

// pushBlock sends every subscribed cell of a verified block. Each middle gets a frame, even an
// empty one, which tells it that this exit is done. The push is a step of its own.
func (x *exit) pushBlock(verified header.Header, cells *square.Square) {
	key := newBlockKey(verified)
	x.window.waitForSlot(key, x.countCircuits()*key.exitReplySize)
	startedAt := time.Now()
	parallel.RunTasks(len(x.middles)-1, func(offset int) {
		middleIndex := (x.runtime.Self.Index + 1 + offset) % len(x.middles)
		if !x.isConnected(middleIndex) {
			return
		}
		link := &x.middles[middleIndex]
		link.mutex.Lock()
		job := replyJob{middleIndex: middleIndex, lastBatchID: link.lastBatchID, circuits: selectCovering(link.circuits, key.height)}
		link.mutex.Unlock()
		if x.monitor.isSilent(middleIndex) {
			job.circuits = nil // Their entries have replaced them, and the replies would only fill the send queue.
		}
		buffer := make([]byte, 0, key.exitReplySize)
		x.queueReplies(key, job, func(circuit *exitCircuit) []byte {
			samples := buffer
			for _, cell := range circuit.DeriveCells(key.height, key.hash, cells.Geometry()) {
				samples = cells.AppendSample(samples, cell.ShardIndex, cell.CellIndex)
			}
			return samples
		})
		x.rounds.writeFrames(middleIndex)
	})
	x.runtime.RecordStage("exit", verified.Height)
	x.runtime.ObserveStage("exit", time.Since(startedAt))
	x.archive.storeBlock(verified, cells)
}

func selectCovering(circuits []*exitCircuit, height uint64) (covering []*exitCircuit) {
	for _, circuit := range circuits {
		if circuit.heights.Contains(height) {
			covering = append(covering, circuit)
		}
	}
	return covering
}

// queueReplies calls getSamples for each of the job's circuits in order. It does not request a step.
func (p *peers) queueReplies(key blockKey, job replyJob, getSamples func(*exitCircuit) []byte) {
	replies := relayproto.Replies{
		HeaderHash: key.hash, Height: key.height, FirstBatchID: job.firstBatchID, LastBatchID: job.lastBatchID, ReplySize: key.exitReplySize,
	}
	buffer := bufferpool.Get(replies.GetCapacity(len(job.circuits)))
	replies.Entries = buffer.Bytes[:0]
	for _, circuit := range job.circuits {
		replies.Entries = circuit.key.SealReply(replies.StartEntry(circuit.id), &replies.HeaderHash, getSamples(circuit))
	}
	p.rounds.queueFrame(job.middleIndex, frame{
		kind: relayproto.KindMiddleReplies, parts: replies.Encode(), isUrgent: true, isBulk: true, buffer: buffer,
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

func (x *exit) expireCircuits() {
	head, now := x.getHead(), time.Now()
	for index := range x.middles {
		x.middles[index].removeCircuits(func(circuit *exitCircuit) bool { return circuit.checkExpired(head, now) })
	}
}

func (x *exit) countCircuits() (count int) {
	for index := range x.middles {
		count += x.middles[index].countCircuits()
	}
	return count
}
