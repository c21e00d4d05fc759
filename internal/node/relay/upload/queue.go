package upload

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/recovery"
)

const (
	// An upload waits for uploadHoldTimeout until this relay opens the call of any of its blocks,
	// and for partialHoldTimeout until it opens those of all.
	uploadHoldTimeout, partialHoldTimeout = 10 * time.Second, 2 * uploadFlushInterval
	// queueCount queues share budget.Uploads equally, and so do the peers in each.
	queueCount = 4
)

// uploadQueue holds the uploads from, or for, other relays.
type uploadQueue struct {
	*peers.Links
	pending chan struct{}
	account *budget.Account

	mutex   sync.Mutex
	uploads []queuedUpload
	sizes   []int // In bytes, by relay index.
}

type queuedUpload struct {
	onion.Upload
	// relayIndex is the sender of a received upload, and the recipient of an outgoing one.
	relayIndex int
	queuedAt   time.Time
}

func newUploadQueue(links *peers.Links, pending chan struct{}) *uploadQueue {
	return &uploadQueue{Links: links, pending: pending, account: links.Runtime.Budgets.Get(budget.Uploads), sizes: make([]int, links.CountRelays())}
}

// addCopies is addUploads for uploads that alias a read buffer.
func (q *uploadQueue) addCopies(relayIndex int, uploads []onion.Upload) {
	copies := make([]queuedUpload, len(uploads))
	for index, upload := range uploads {
		upload.Layer = bytes.Clone(upload.Layer)
		copies[index] = queuedUpload{Upload: upload, relayIndex: relayIndex}
	}
	q.addUploads(copies)
}

// addUploads drops the uploads that exceed the share of their relay.
func (q *uploadQueue) addUploads(uploads []queuedUpload) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, upload := range uploads {
		if q.sizes[upload.relayIndex]+upload.Size() > q.account.GetSize()/queueCount/len(q.sizes) || !q.account.TryAcquire(upload.Size()) {
			q.Runtime.CountDrop("upload_queue_full")
			continue
		}
		upload.queuedAt = now
		q.uploads = append(q.uploads, upload)
		q.sizes[upload.relayIndex] += upload.Size()
		timing.SendSignal(q.pending)
	}
}

func (q *uploadQueue) takeAll() (uploads []queuedUpload) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	uploads, q.uploads = q.uploads, nil
	for _, size := range q.sizes {
		q.account.Release(size)
	}
	clear(q.sizes)
	return uploads
}

// takeCalled removes and returns the uploads that need not wait longer for a call. It discards those that wait in vain.
func (q *uploadQueue) takeCalled(open recovery.OpenCalls) (called []queuedUpload) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.uploads = slices.DeleteFunc(q.uploads, func(upload queuedUpload) bool {
		switch openCount, age := open.CountBlocks(upload.Blocks), now.Sub(upload.queuedAt); {
		case openCount == len(upload.Blocks), openCount > 0 && age >= partialHoldTimeout:
			called = append(called, upload)
		case age < uploadHoldTimeout:
			timing.SendSignal(q.pending)
			return false
		default:
			q.Runtime.CountDrop("upload_without_call")
		}
		q.sizes[upload.relayIndex] -= upload.Size()
		q.account.Release(upload.Size())
		return true
	})
	return called
}
