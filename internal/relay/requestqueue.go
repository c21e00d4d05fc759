package relay

import (
	"bytes"
	"context"
	"runtime"
	"sync"

	"github.com/baltra/dasnet/internal/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// maxQueuedRequestCount is one peer's quota of requests that await decryption.
const maxQueuedRequestCount = 8192

// requestQueue moves the public-key work of circuit requests off the link
// readers. It serves peers in rotation, and each peer's batches in order.
type requestQueue struct {
	process func(relayIndex int, requests []relayproto.Request)
	ready   chan int // Peers with queued batches that no worker is serving.

	mutex    sync.Mutex
	backlogs []requestBacklog
}

type requestBacklog struct {
	batches      [][]relayproto.Request // batches[0] stays queued while a worker processes it.
	requestCount int
}

// newRequestQueue handles frames of requestKind, and refuses those over the quota with a frame of statusKind.
func newRequestQueue(links *peers, requestKind, statusKind transport.Kind, layerSize int, process func(int, []relayproto.Request)) *requestQueue {
	queue := &requestQueue{process: process, ready: make(chan int, links.relayCount()), backlogs: make([]requestBacklog, links.relayCount())}
	decode := func(payload []byte) ([]relayproto.Request, error) {
		return relayproto.DecodeRequests(bytes.Clone(payload), layerSize)
	}
	handleFrames(links, requestKind, relayproto.MaxBatchFrameSize, decode, func(relayIndex int, requests []relayproto.Request) {
		if queue.add(relayIndex, requests) {
			return
		}
		links.runtime.CountDrop("request_queue_full")
		statuses := make([]relayproto.Status, len(requests))
		for index, request := range requests {
			statuses[index].CircuitID = request.CircuitID
		}
		links.sendStatuses(relayIndex, statusKind, statuses)
	})
	return queue
}

func (q *requestQueue) add(relayIndex int, requests []relayproto.Request) bool {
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

func (q *requestQueue) run(ctx context.Context) error {
	var workers sync.WaitGroup
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		workers.Go(func() {
			for {
				select {
				case relayIndex := <-q.ready:
					q.processBatch(relayIndex)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
	return nil
}

func (q *requestQueue) processBatch(relayIndex int) {
	backlog := &q.backlogs[relayIndex]
	q.mutex.Lock()
	requests := backlog.batches[0]
	q.mutex.Unlock()

	q.process(relayIndex, requests)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog.requestCount -= len(requests)
	backlog.batches[0] = nil
	if backlog.batches = backlog.batches[1:]; len(backlog.batches) > 0 {
		q.ready <- relayIndex
	}
}
