package relay

import (
	"bytes"
	"context"
	"runtime"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxQueuedRequestCount is one peer's quota of requests that await decryption.
	maxQueuedRequestCount = 8192
	// targetRequestCount is the number of requests, from any peers, that a worker decrypts together.
	targetRequestCount = 64
)

// requestQueue moves the public-key work of circuit requests off the link
// readers. It serves peers in rotation, and each peer's batches in order.
type requestQueue[Opened any] struct {
	open   func([]onion.ReceivedLayer) []Opened
	accept func(relayIndex int, requests []relayproto.Request, opened []Opened)
	ready  chan int // Peers with queued batches that no worker is serving.

	mutex    sync.Mutex
	backlogs []requestBacklog
}

type requestBacklog struct {
	batches      [][]relayproto.Request // batches[0] stays queued while a worker processes it.
	requestCount int
}

// handleRequests queues frames of requestKind, and refuses those over the quota with a frame of statusKind.
func (q *requestQueue[Opened]) handleRequests(links *peers, requestKind, statusKind transport.Kind, layerSize int) {
	q.ready, q.backlogs = make(chan int, links.relayCount()), make([]requestBacklog, links.relayCount())
	decode := func(payload []byte) ([]relayproto.Request, error) {
		return relayproto.DecodeRequests(bytes.Clone(payload), layerSize)
	}
	handleFrames(links, requestKind, relayproto.MaxBatchFrameSize, decode, func(relayIndex int, requests []relayproto.Request) {
		if q.add(relayIndex, requests) {
			return
		}
		links.runtime.CountDrop("request_queue_full")
		statuses := make([]relayproto.Status, len(requests))
		for index, request := range requests {
			statuses[index].CircuitID = request.CircuitID
		}
		links.sendStatuses(relayIndex, statusKind, statuses)
	})
}

func (q *requestQueue[Opened]) add(relayIndex int, requests []relayproto.Request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := &q.backlogs[relayIndex]
	if backlog.requestCount+len(requests) > maxQueuedRequestCount {
		return false
	}
	backlog.requestCount += len(requests)
	if backlog.batches = append(backlog.batches, requests); len(backlog.batches) == 1 {
		q.ready <- relayIndex
	}
	return true
}

func (q *requestQueue[Opened]) run(ctx context.Context) error {
	var workers sync.WaitGroup
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		workers.Go(func() {
			for {
				select {
				case relayIndex := <-q.ready:
					q.processBatches(relayIndex)
					runtime.Gosched() // Blocks and audits come first.
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
	return nil
}

// processBatches processes the first batch of firstIndex, and those of other ready peers up to targetRequestCount.
func (q *requestQueue[Opened]) processBatches(firstIndex int) {
	var layers []onion.ReceivedLayer
	relayIndices := []int{firstIndex}
	for position := 0; position < len(relayIndices); position++ {
		for _, request := range q.getFirstBatch(relayIndices[position]) {
			layers = append(layers, onion.ReceivedLayer{PreviousHop: relayIndices[position], Heights: request.Heights, Layer: request.Layer})
		}
		if len(layers) < targetRequestCount {
			select {
			case relayIndex := <-q.ready:
				relayIndices = append(relayIndices, relayIndex)
			default:
			}
		}
	}
	opened := q.open(layers)
	for _, relayIndex := range relayIndices {
		requests := q.getFirstBatch(relayIndex)
		q.accept(relayIndex, requests, opened[:len(requests)])
		opened = opened[len(requests):]
		q.removeFirstBatch(relayIndex)
	}
}

func (q *requestQueue[Opened]) getFirstBatch(relayIndex int) []relayproto.Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.backlogs[relayIndex].batches[0]
}

func (q *requestQueue[Opened]) removeFirstBatch(relayIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := &q.backlogs[relayIndex]
	backlog.requestCount -= len(backlog.batches[0])
	backlog.batches[0] = nil
	if backlog.batches = backlog.batches[1:]; len(backlog.batches) > 0 {
		q.ready <- relayIndex
	}
}
