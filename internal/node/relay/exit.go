package relay

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/square"
)

// exit knows a circuit's cells and its middle, but not its entry or its owner.
type exit struct {
	*peers
	archive *archive
	queue   requestQueue[onion.OpenedExitLayer]
	middles []subscriberLink // By middle index.
}

type subscriberLink struct {
	mutex       sync.Mutex
	circuits    []exitCircuit // In arrival order.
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
	circuits                  []exitCircuit // Includes all of the batches' circuits that cover the block's height.
}

func newExit(links *peers, archive *archive) *exit {
	x := &exit{peers: links, archive: archive, middles: make([]subscriberLink, links.relayCount())}
	x.queue.accept = x.acceptRequests
	x.queue.open = func(layers []onion.ReceivedLayer) []onion.OpenedExitLayer {
		return onion.OpenExitLayers(x.runtime.Network, x.runtime.Key.Onion, layers)
	}
	x.queue.handleRequests(links, relayproto.KindExitRequests, relayproto.KindMiddleStatuses, onion.ExitLayerSize)
	links.onLinkDown(func(middleIndex int) { x.middles[middleIndex].removeCircuits(func(*exitCircuit) bool { return true }) })
	links.registerGauge("dasnet_relay_exit_circuits", "Circuits whose exit is this relay.", x.countCircuits)
	return x
}

func (x *exit) listTasks() []task {
	return append(x.archive.listTasks(), x.queue.run, repeatTask(expiryInterval, x.expireCircuits))
}

func (x *exit) acceptRequests(middleIndex int, requests []relayproto.Request, opened []onion.OpenedExitLayer) {
	head, link := x.ledger.Head(), &x.middles[middleIndex]
	var accepted []exitCircuit
	link.mutex.Lock()
	for index, request := range requests {
		switch layer := &opened[index]; {
		case layer.Err != nil:
			x.runtime.CountDrop("request_invalid")
		case !hasLinkCapacity(len(link.circuits), request.Heights, head):
			x.runtime.CountDrop("peer_circuit_quota")
		default:
			circuit := exitCircuit{lifetime: lifetime{heights: request.Heights}, Subscription: layer.Subscription, id: request.CircuitID, key: layer.Key}
			link.circuits, accepted = append(link.circuits, circuit), append(accepted, circuit)
		}
	}
	link.lastBatchID = requests[0].CircuitID
	link.mutex.Unlock()
	x.sendStatuses(middleIndex, relayproto.KindMiddleStatuses, []relayproto.Status{{CircuitID: requests[0].CircuitID, Established: len(accepted) > 0}})
	// A block verified from here on is pushed; the archive serves those verified earlier.
	x.archive.serveBatch(middleIndex, requests[0].CircuitID, accepted)
}

// pushBlock sends every subscribed cell of a verified block. Each middle gets
// a frame, even an empty one, which tells it that this exit is done.
func (x *exit) pushBlock(verified header.Header, cells *square.Square) {
	startedAt, hash := time.Now(), verified.Hash()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for offset := 1; offset < len(x.middles); offset++ {
		middleIndex := (x.runtime.Self.Index + offset) % len(x.middles)
		if !x.isConnected(middleIndex) {
			continue
		}
		group.Go(func() error {
			link := &x.middles[middleIndex]
			link.mutex.Lock()
			defer link.mutex.Unlock()
			job := replyJob{middleIndex: middleIndex, lastBatchID: link.lastBatchID, circuits: link.circuits}
			buffer := make([]byte, 0, cells.Geometry().SampleSize())
			x.sendReplies(verified, job, true, func(index int) []byte {
				return cells.AppendSample(buffer, job.circuits[index].ShardIndex, job.circuits[index].Seed.DeriveCellIndex(hash, cells.Geometry()))
			})
			return nil
		})
	}
	_ = group.Wait() // No function of the group fails.
	x.runtime.ObserveStage("exit", time.Since(startedAt))
	x.archive.storeBlock(verified, cells)
}

// selectCovering returns circuits itself if all of them cover height.
func selectCovering(circuits []exitCircuit, height uint64) (covering []exitCircuit) {
	if !slices.ContainsFunc(circuits, func(circuit exitCircuit) bool { return !circuit.heights.Contains(height) }) {
		return circuits
	}
	for _, circuit := range circuits {
		if circuit.heights.Contains(height) {
			covering = append(covering, circuit)
		}
	}
	return covering
}

// sendReplies omits the reply of job.circuits[index] if getSample(index) is nil.
func (p *peers) sendReplies(sampled header.Header, job replyJob, isUrgent bool, getSample func(index int) []byte) {
	frame := relayproto.Replies{
		HeaderHash: sampled.Hash(), Height: sampled.Height, FirstBatchID: job.firstBatchID, LastBatchID: job.lastBatchID,
		ReplySize: sampled.Commitment.Geometry().SampleSize() + onion.ExitReplyOverhead,
	}
	p.sendReplyFrame(job.middleIndex, relayproto.KindMiddleReplies, isUrgent, frame, len(job.circuits), func(frame *relayproto.Replies) {
		for index := range job.circuits {
			circuit := &job.circuits[index]
			if !circuit.heights.Contains(sampled.Height) {
				continue
			}
			if sample := getSample(index); sample != nil {
				frame.Entries = circuit.key.SealReply(frame.StartEntry(circuit.id), &frame.HeaderHash, sample)
			} else {
				p.runtime.CountDrop("old_sample_unavailable")
			}
		}
	})
}

func (l *subscriberLink) removeCircuits(shouldRemove func(*exitCircuit) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	kept := l.circuits[:0]
	for index := range l.circuits {
		if !shouldRemove(&l.circuits[index]) {
			kept = append(kept, l.circuits[index])
		}
	}
	l.circuits = kept
}

func (x *exit) expireCircuits() {
	head, now := x.ledger.Head(), time.Now()
	for index := range x.middles {
		x.middles[index].removeCircuits(func(circuit *exitCircuit) bool { return circuit.checkExpired(head, now) })
	}
}

func (x *exit) countCircuits() (count int) {
	for index := range x.middles {
		link := &x.middles[index]
		link.mutex.Lock()
		count += len(link.circuits)
		link.mutex.Unlock()
	}
	return count
}
