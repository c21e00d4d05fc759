// Package upload calls light nodes for the cells of lost blocks, and carries their answers through all three hops.
package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// uploadFlushInterval is the period at which an entry or a middle forwards uploads, so that a link carries few frames.
	uploadFlushInterval = 400 * time.Millisecond
	// uploadBatchDelay lets the frames that peers sent at one flush arrive before the relay decrypts them.
	uploadBatchDelay = 50 * time.Millisecond
	// decryptionShare is the part of each core that uploads may take, once the first seconds of work are done.
	decryptionShare = 0.5
)

// Router has its own queues and goroutines, so that a backlog of samples does
// not delay a recovery, and a bounded share of the CPU, so that a recovery does not stop samples.
type Router struct {
	*peers.Links
	pool  *recovery.Pool
	keys  *onion.KeyCache
	share *rounds.Share
	// The queues are in the order in which an upload passes them on its three relays.
	toMiddles, fromEntries, toExits, fromMiddles *uploadQueue
	hasOpenCalls, hasIncoming, hasOutgoing       chan struct{}
}

// NewRouter registers the handlers of a Router that passes cells to pool.
func NewRouter(links *peers.Links, pool *recovery.Pool) *Router {
	u := &Router{
		Links: links, pool: pool, keys: onion.NewKeyCache(links.Runtime.Network, links.Runtime.Key.Onion, 0),
		share:        rounds.NewUrgentShare(decryptionShare),
		hasOpenCalls: make(chan struct{}, 1), hasIncoming: make(chan struct{}, 1), hasOutgoing: make(chan struct{}, 1),
	}
	u.toMiddles, u.toExits = newUploadQueue(links, u.hasOutgoing), newUploadQueue(links, u.hasOutgoing)
	u.fromEntries, u.fromMiddles = newUploadQueue(links, u.hasIncoming), newUploadQueue(links, u.hasIncoming)
	peers.HandleFrames(links, relayproto.KindMiddleUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.fromEntries.addCopies)
	peers.HandleFrames(links, relayproto.KindExitUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.fromMiddles.addCopies)
	return u
}

// Run calls clients and routes uploads until ctx ends.
func (u *Router) Run(ctx context.Context, clients *frontend.Frontend) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { u.callClients(ctx, clients) })
	tasks.Go(func() { u.decryptUploads(ctx) })
	// Flushes are aligned on the wall clock, so that one wake-up of a peer receives the frames of many relays.
	for timing.WaitForSignal(ctx, u.hasOutgoing) && timing.Sleep(ctx, timing.AlignDelay(time.Now(), uploadFlushInterval, uploadFlushInterval)) {
		u.sendUploads(relayproto.KindMiddleUploads, u.toMiddles)
		u.sendUploads(relayproto.KindExitUploads, u.toExits)
	}
}

// HandleOpenCall tells the Router that the pool has opened a call.
func (u *Router) HandleOpenCall() { timing.SendSignal(u.hasOpenCalls) }

// QueueClientUpload accepts only the one size that the called blocks determine, which thus identifies no light node.
func (u *Router) QueueClientUpload(upload *lightproto.Upload) {
	if len(upload.Layer) != upload.Blocks.MiddleLayerSize() || upload.MiddleIndex >= u.CountRelays() || !u.IsConnected(upload.MiddleIndex) ||
		!slices.ContainsFunc(upload.Blocks, u.pool.IsOpen) {
		u.Runtime.CountDrop("upload_refused")
		return
	}
	u.toMiddles.addCopies(upload.MiddleIndex, []onion.Upload{upload.Upload})
}

// sendUploads shuffles and sends each relay's uploads. Samples take priority on the link.
func (u *Router) sendUploads(kind transport.Kind, queue *uploadQueue) {
	queued, batches := queue.takeAll(), make([][]onion.Upload, u.CountRelays())
	peers.Shuffle(queued)
	for _, upload := range queued {
		batches[upload.relayIndex] = append(batches[upload.relayIndex], upload.Upload)
	}
	for relayIndex, uploads := range batches {
		for frame := range slices.Chunk(uploads, relayproto.MaxUploadCount) {
			u.QueueBulk(relayIndex, kind, relayproto.EncodeUploads(frame))
		}
	}
}

// decryptUploads does the work of the middle and of the exit.
func (u *Router) decryptUploads(ctx context.Context) {
	for timing.WaitForSignal(ctx, u.hasIncoming) && timing.Sleep(ctx, uploadBatchDelay) {
		open := u.pool.GetOpenCalls()
		var forwarded []queuedUpload
		u.processBatch(ctx, u.fromEntries.takeCalled(open), func(upload queuedUpload) {
			if inner, isValid := u.openAsMiddle(upload, open); isValid {
				forwarded = append(forwarded, inner)
			}
		})
		// A flush in the midst of the batch would show exits which entries' uploads came first.
		u.toExits.addUploads(forwarded)
		u.processBatch(ctx, u.fromMiddles.takeCalled(u.pool.GetOpenCalls()), u.openAsExit)
	}
}

// openAsMiddle erases the cells of blocks without an open call: an entry could
// otherwise call a single light node for an available block, and a colluding exit would see its cells.
func (u *Router) openAsMiddle(upload queuedUpload, open recovery.OpenCalls) (forwarded queuedUpload, isValid bool) {
	exitIndex, inner, err := u.keys.OpenMiddleUpload(upload.Upload, upload.relayIndex)
	if err != nil || exitIndex == upload.relayIndex || !u.IsConnected(exitIndex) {
		u.Runtime.CountDrop("upload_refused")
		return queuedUpload{}, false
	}
	inner.EraseSlots(func(block onion.CalledBlock) bool { return !open[block] })
	return queuedUpload{Upload: inner, relayIndex: exitIndex}, true
}

func (u *Router) openAsExit(upload queuedUpload) {
	cells, err := u.keys.OpenExitUpload(upload.Upload, upload.relayIndex)
	if err != nil || u.pool.AddUpload(upload.Blocks, cells) != nil {
		u.Runtime.CountDrop("upload_refused")
	}
}

// processBatch reports uploads as the relay's backlog until it has called process for all of them.
func (u *Router) processBatch(ctx context.Context, uploads []queuedUpload, process func(queuedUpload)) {
	u.pool.SetBacklog(len(uploads))
	defer u.pool.SetBacklog(0)
	for index := 0; index < len(uploads) && ctx.Err() == nil; index++ {
		u.share.RunWork(ctx, func() { process(uploads[index]) })
		uploads[index] = queuedUpload{} // Frees its memory.
	}
}
