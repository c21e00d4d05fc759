package relay

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// uploadFlushInterval is the period at which an entry or a middle forwards uploads, so that a link carries few frames.
	uploadFlushInterval = 400 * time.Millisecond
	// uploadHoldTimeout is how long an upload waits for this relay to open the recovery call itself.
	uploadHoldTimeout = 10 * time.Second
	// maxQueuedUploadCount bounds one hop's queue. Each peer has an equal share.
	maxQueuedUploadCount = 128 << 10
)

// uploadRouter is all three hops of recovery uploads. Each hop has its own queue
// and goroutine, so that a backlog of circuit requests does not delay a recovery.
type uploadRouter struct {
	*peers
	pool                               *recovery.Pool
	entryQueue, middleQueue, exitQueue *uploadQueue
}

func newUploadRouter(links *peers, pool *recovery.Pool) *uploadRouter {
	u := &uploadRouter{peers: links, pool: pool, entryQueue: newUploadQueue(links), middleQueue: newUploadQueue(links), exitQueue: newUploadQueue(links)}
	handleFrames(links, relayproto.KindMiddleUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.middleQueue.addUploads)
	handleFrames(links, relayproto.KindExitUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.exitQueue.addUploads)
	return u
}

func (u *uploadRouter) listTasks() []task {
	return []task{
		alignedTask(u.entryQueue.pending, uploadFlushInterval, u.forwardToMiddles),
		alignedTask(u.middleQueue.pending, uploadFlushInterval, u.forwardToExits),
		batchTask(u.exitQueue.pending, uploadFlushInterval/4, u.poolCells),
	}
}

// queueClientUpload accepts only the one size of the called block, which thus identifies no light node.
func (u *uploadRouter) queueClientUpload(upload *lightproto.Upload) {
	geometry, isOpen := u.pool.GetOpenCall(upload.HeaderHash)
	if !isOpen || len(upload.Layer) != geometry.ProvenCellSize()+onion.UploadOverhead || upload.MiddleIndex >= u.relayCount() || !u.isConnected(upload.MiddleIndex) {
		u.runtime.CountDrop("upload_refused")
		return
	}
	u.entryQueue.addUploads(upload.MiddleIndex, []onion.Upload{upload.Upload})
}

func (u *uploadRouter) forwardToMiddles() {
	u.sendUploads(relayproto.KindMiddleUploads, u.entryQueue.takeCalled(u.pool.MapOpenCalls()))
}

func (u *uploadRouter) forwardToExits() {
	received, batches := u.takeReceived(u.middleQueue), make([][]onion.Upload, u.relayCount())
	for index, opened := range onion.OpenMiddleUploads(u.runtime.Network, u.runtime.Key, received) {
		if opened.Err != nil || opened.ExitIndex == received[index].PreviousHop || !u.isConnected(opened.ExitIndex) {
			u.runtime.CountDrop("upload_refused")
			continue
		}
		batches[opened.ExitIndex] = append(batches[opened.ExitIndex], onion.Upload{HeaderHash: received[index].HeaderHash, Layer: opened.Content})
	}
	u.sendUploads(relayproto.KindExitUploads, batches)
}

func (u *uploadRouter) poolCells() {
	received := u.takeReceived(u.exitQueue)
	for index, opened := range onion.OpenExitUploads(u.runtime.Key, received) {
		if opened.Err != nil || u.pool.AddUpload(received[index].HeaderHash, opened.Content) != nil {
			u.runtime.CountDrop("upload_refused")
		}
	}
}

func (u *uploadRouter) takeReceived(queue *uploadQueue) (received []onion.ReceivedUpload) {
	for relayIndex, uploads := range queue.takeCalled(u.pool.MapOpenCalls()) {
		for _, upload := range uploads {
			received = append(received, onion.ReceivedUpload{Upload: upload, PreviousHop: relayIndex})
		}
	}
	return received
}

// sendUploads shuffles and sends each batch, by relay index. Samples take priority on the link.
func (u *uploadRouter) sendUploads(kind transport.Kind, batches [][]onion.Upload) {
	for relayIndex, uploads := range batches {
		shuffle(uploads)
		for frame := range slices.Chunk(uploads, relayproto.MaxBatchLength) {
			u.sendWithPriority(relayIndex, kind, transport.PriorityLow, relayproto.EncodeUploads(frame))
		}
	}
}

// uploadQueue holds the uploads from, or for, each relay.
type uploadQueue struct {
	*peers
	pending signal

	mutex   sync.Mutex
	byRelay [][]queuedUpload
}

type queuedUpload struct {
	onion.Upload
	deadline time.Time
}

func newUploadQueue(links *peers) *uploadQueue {
	return &uploadQueue{peers: links, pending: newSignal(), byRelay: make([][]queuedUpload, links.relayCount())}
}

// addUploads copies uploads, up to the quota of relayIndex.
func (q *uploadQueue) addUploads(relayIndex int, uploads []onion.Upload) {
	deadline := time.Now().Add(uploadHoldTimeout)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending.notify()
	for _, upload := range uploads {
		if len(q.byRelay[relayIndex]) >= maxQueuedUploadCount/len(q.byRelay) {
			q.runtime.CountDrop("upload_queue_full")
			return
		}
		upload.Layer = bytes.Clone(upload.Layer)
		q.byRelay[relayIndex] = append(q.byRelay[relayIndex], queuedUpload{upload, deadline})
	}
}

// takeCalled removes and returns, by relay index, the uploads for openCalls. Others are never processed:
// an entry could otherwise call a single light node, and a colluding exit would see its cells.
func (q *uploadQueue) takeCalled(openCalls map[header.Hash]square.Geometry) [][]onion.Upload {
	called, now := make([][]onion.Upload, len(q.byRelay)), time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for relayIndex, uploads := range q.byRelay {
		q.byRelay[relayIndex] = nil
		for _, queued := range uploads {
			switch _, isOpen := openCalls[queued.HeaderHash]; {
			case isOpen:
				called[relayIndex] = append(called[relayIndex], queued.Upload)
			case now.Before(queued.deadline):
				q.byRelay[relayIndex] = append(q.byRelay[relayIndex], queued)
				q.pending.notify()
			default:
				q.runtime.CountDrop("upload_without_call")
			}
		}
	}
	return called
}
