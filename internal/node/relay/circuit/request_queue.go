package circuit

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// MaxQueuedRequestCount bounds the requests for recent heights that await decryption, about 3 s of work,
// and maxOldRequestCount the others. Each peer has an equal share.
const MaxQueuedRequestCount, maxOldRequestCount = 32 << 10, 8 << 10

// requestHandler accepts one batch. Unless isOld is set, all earlier batches that cover a recent height have preceded it.
type requestHandler func(relayIndex int, requests []relayproto.Request, isOld bool)

// requestQueues move the public-key work of circuit requests off the link readers, and keep a catch-up from delaying live blocks.
type requestQueues struct{ recent, old *requestQueue }

// requestQueue serves peers in rotation, and each peer's batches in order.
type requestQueue struct {
	process   func(relayIndex int, requests []relayproto.Request)
	share     *rounds.Share
	peerQuota int
	ready     chan int // Peers with queued batches that no worker is serving.

	mutex    sync.Mutex
	backlogs []requestBacklog
}

type requestBacklog struct {
	batches      [][]relayproto.Request
	requestCount int
	isScheduled  bool // The peer is in ready, or a worker is serving it.
}

// newRequestQueues queues frames of requestKind, and refuses those over the quota with a frame of statusKind.
func newRequestQueues(config *Config, requestKind, statusKind transport.Kind, layerSize int, handler requestHandler) requestQueues {
	newQueue := func(isOld bool, share *rounds.Share, capacity int) *requestQueue {
		relayCount := config.CountRelays()
		q := &requestQueue{
			process: func(relayIndex int, requests []relayproto.Request) { handler(relayIndex, requests, isOld) },
			share:   share, peerQuota: capacity / relayCount, ready: make(chan int, relayCount), backlogs: make([]requestBacklog, relayCount),
		}
		config.OnLinkEnd(q.discardBatches)
		return q
	}
	queues := requestQueues{newQueue(false, config.RecentShare, MaxQueuedRequestCount), newQueue(true, config.OldShare, maxOldRequestCount)}
	decode := func(payload []byte) ([]relayproto.Request, error) {
		return relayproto.DecodeRequests(bytes.Clone(payload), layerSize)
	}
	peers.HandleFrames(config.Links, requestKind, relayproto.MaxBatchFrameSize, decode, func(relayIndex int, requests []relayproto.Request) {
		q, lowestRecentHeight := queues.old, config.History.FindLowestRecentHeight()
		if slices.ContainsFunc(requests, func(request relayproto.Request) bool { return request.Heights.Last >= lowestRecentHeight }) {
			q = queues.recent
		}
		if q.addBatch(relayIndex, requests) {
			return
		}
		config.Runtime.CountDrop("request_queue_full")
		statuses := make([]relayproto.Status, len(requests))
		for index, request := range requests {
			statuses[index] = relayproto.Status{CircuitID: request.CircuitID, State: lightproto.CircuitOverloaded}
		}
		config.queueStatuses(relayIndex, statusKind, rounds.WithNextStep, statuses)
		config.Rounds.WriteFrames(relayIndex) // The peer's own steps bound the rate of these writes.
	})
	return queues
}

func (c *Config) queueStatuses(relayIndex int, kind transport.Kind, urgency rounds.Urgency, statuses []relayproto.Status) {
	for batch := range slices.Chunk(statuses, relayproto.MaxBatchLength) {
		c.QueueControl(relayIndex, kind, urgency, relayproto.EncodeStatuses(batch))
	}
}

func (q *requestQueue) addBatch(relayIndex int, requests []relayproto.Request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := &q.backlogs[relayIndex]
	if backlog.requestCount >= q.peerQuota {
		return false
	}
	backlog.requestCount += len(requests)
	backlog.batches = append(backlog.batches, requests)
	if !backlog.isScheduled {
		backlog.isScheduled = true
		q.ready <- relayIndex
	}
	return true
}

func (q *requestQueue) discardBatches(relayIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.backlogs[relayIndex] = requestBacklog{isScheduled: q.backlogs[relayIndex].isScheduled}
}

func (q requestQueues) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() { q.recent.runWorker(ctx) })
		workers.Go(func() { q.old.runWorker(ctx) })
	}
	workers.Wait()
}

func (q *requestQueue) runWorker(ctx context.Context) {
	for {
		select {
		case relayIndex := <-q.ready:
			if requests := q.takeBatch(relayIndex); requests != nil {
				q.share.RunWork(ctx, func() { q.process(relayIndex, requests) })
				q.ready <- relayIndex
			}
		case <-ctx.Done():
			return
		}
	}
}

// takeBatch returns nil, and ends the peer's turns, if it has no batch.
func (q *requestQueue) takeBatch(relayIndex int) []relayproto.Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := &q.backlogs[relayIndex]
	if len(backlog.batches) == 0 {
		*backlog = requestBacklog{}
		return nil
	}
	requests := backlog.batches[0]
	backlog.batches = slices.Delete(backlog.batches, 0, 1)
	backlog.requestCount -= len(requests)
	return requests
}
