package relay

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/peers"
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
	// After uploadTimeSlice of work on uploads, a relay pauses that work for as long.
	uploadTimeSlice = 5 * time.Millisecond
)

// uploadRouter is all three hops of recovery uploads. It has its own queues and goroutines, so that a backlog
// of samples does not delay a recovery, and it uses half of one core at most, so that a recovery does not delay samples.
type uploadRouter struct {
	*peers.Links
	pool *recovery.Pool
	keys *onion.KeyCache
	// The queues are in the order in which an upload passes them on its three relays.
	toMiddles, fromEntries, toExits, fromMiddles *uploadQueue
	hasOpenCalls, hasIncoming, hasOutgoing       signal
}

func newUploadRouter(links *peers.Links, pool *recovery.Pool) *uploadRouter {
	u := &uploadRouter{
		Links: links, pool: pool, keys: onion.NewKeyCache(links.Runtime.Network, links.Runtime.Key.Onion, 0),
		hasOpenCalls: newSignal(), hasIncoming: newSignal(), hasOutgoing: newSignal(),
	}
	u.toMiddles, u.toExits = newUploadQueue(links, u.hasOutgoing), newUploadQueue(links, u.hasOutgoing)
	u.fromEntries, u.fromMiddles = newUploadQueue(links, u.hasIncoming), newUploadQueue(links, u.hasIncoming)
	peers.HandleFrames(links, relayproto.KindMiddleUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.fromEntries.addCopies)
	peers.HandleFrames(links, relayproto.KindExitUploads, relayproto.MaxUploadsFrameSize, relayproto.DecodeUploads, u.fromMiddles.addCopies)
	return u
}

func (u *uploadRouter) listTasks() []task {
	return []task{alignedTask(u.hasOutgoing, uploadFlushInterval, u.flushUploads), u.decryptUploads}
}

// queueClientUpload accepts only the one size that the called blocks determine, which thus identifies no light node.
func (u *uploadRouter) queueClientUpload(upload *lightproto.Upload) {
	if len(upload.Layer) != upload.Blocks.MiddleLayerSize() || upload.MiddleIndex >= u.CountRelays() || !u.IsConnected(upload.MiddleIndex) ||
		!slices.ContainsFunc(upload.Blocks, u.pool.IsOpen) {
		u.Runtime.CountDrop("upload_refused")
		return
	}
	u.toMiddles.addCopies(upload.MiddleIndex, []onion.Upload{upload.Upload})
}

func (u *uploadRouter) flushUploads() {
	u.sendUploads(relayproto.KindMiddleUploads, u.toMiddles)
	u.sendUploads(relayproto.KindExitUploads, u.toExits)
}

// sendUploads shuffles and sends each relay's uploads. Samples take priority on the link.
func (u *uploadRouter) sendUploads(kind transport.Kind, queue *uploadQueue) {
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

// decryptUploads does the work of the middle and of the exit, in alternating slices of work and pause.
func (u *uploadRouter) decryptUploads(ctx context.Context) error {
	for u.hasIncoming.wait(ctx) && timing.Sleep(ctx, uploadBatchDelay) {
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
	return nil
}

// openAsMiddle erases the cells of blocks without an open call: an entry could
// otherwise call a single light node for an available block, and a colluding exit would see its cells.
func (u *uploadRouter) openAsMiddle(upload queuedUpload, open recovery.OpenCalls) (forwarded queuedUpload, isValid bool) {
	exitIndex, inner, err := u.keys.OpenMiddleUpload(upload.Upload, upload.relayIndex)
	if err != nil || exitIndex == upload.relayIndex || !u.IsConnected(exitIndex) {
		u.Runtime.CountDrop("upload_refused")
		return queuedUpload{}, false
	}
	inner.EraseSlots(func(block onion.CalledBlock) bool { return !open[block] })
	return queuedUpload{Upload: inner, relayIndex: exitIndex}, true
}

func (u *uploadRouter) openAsExit(upload queuedUpload) {
	cells, err := u.keys.OpenExitUpload(upload.Upload, upload.relayIndex)
	if err != nil || u.pool.AddUpload(upload.Blocks, cells) != nil {
		u.Runtime.CountDrop("upload_refused")
	}
}

// processBatch reports uploads as the relay's backlog until it has called process for all of them.
func (u *uploadRouter) processBatch(ctx context.Context, uploads []queuedUpload, process func(queuedUpload)) {
	u.pool.SetBacklog(len(uploads))
	defer u.pool.SetBacklog(0)
	processInTimeSlices(ctx, uploads, process)
}

// processInTimeSlices calls process for each element, and leaves every other uploadTimeSlice to other work.
// It clears the elements that it has processed, which frees their memory.
func processInTimeSlices[Element any](ctx context.Context, elements []Element, process func(Element)) {
	sliceStart := time.Now()
	for index := range elements {
		process(elements[index])
		clear(elements[index : index+1])
		if time.Since(sliceStart) >= uploadTimeSlice {
			if !timing.Sleep(ctx, uploadTimeSlice) {
				return
			}
			sliceStart = time.Now()
		}
	}
}
