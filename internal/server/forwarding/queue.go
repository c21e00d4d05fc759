// Package forwarding sends a storage node's assigned rows to every server. The rows wait here, not in
// socket buffers, so the oldest block goes first, and a vote or certificate overtakes the backlog.
// docs/formats/dispersal.md specifies the protocol.
package forwarding

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxStoredBytes bounds the rows that wait. Beyond it they move to the links' queues, which have a budget.
	maxStoredBytes = 32 << 20
	// Relays come first, because they have three more hops to go. But all forwarders together
	// use at most maxRelayLoad of a relay's link, if that is as fast as their own.
	maxRelayLoad = 0.8
	// maxRelayFraction leaves enough messages to storage nodes for the echo requests.
	maxRelayFraction = 0.75
)

// Batch holds the rows of one assigned message.
type Batch struct {
	Prefix dispersalproto.BlockPrefix
	// Rows are encoded and verified, and must stay unmodified.
	Rows [][]byte
	// Announcement, unless nil, is the payload of a KindRecord that precedes the rows.
	Announcement []byte
	// BlockTime is when this node learned of the block. It orders the batches of the producer's blocks.
	BlockTime time.Time
	// IsRecovered puts the batch behind all of those. Recovered blocks are sent in the order of their heights.
	IsRecovered bool
}

// compareOrder is negative if b is sent before other, and 0 for batches of one block.
func (b *Batch) compareOrder(other *Batch) int {
	switch {
	case b.IsRecovered && other.IsRecovered:
		return cmp.Compare(b.Prefix.Header.Height, other.Prefix.Header.Height)
	case b.IsRecovered:
		return 1
	case other.IsRecovered:
		return -1
	}
	return b.BlockTime.Compare(other.BlockTime)
}

// queuedBatch is a Batch with the servers that have yet to get it, in random order.
type queuedBatch struct {
	Batch
	messages        broadcast.RowMessages
	size            int
	relays, storage []roster.NodeID
}

func (b *queuedBatch) getRecipients(isRelay bool) *[]roster.NodeID {
	if isRelay {
		return &b.relays
	}
	return &b.storage
}

// Queue is safe for concurrent use.
type Queue struct {
	runtime *service.Runtime
	peers   peerset.Set
	// relayFraction is the relays' part of the messages while both roles lack rows of the oldest block.
	relayFraction float64

	mutex       sync.Mutex
	batches     []*queuedBatch // by compareOrder
	storedBytes int
	window      window
	// relayCredit is the number of messages to relays that are due.
	relayCredit float64
	// timer calls sendBatches at the deadline of a closed window.
	timer *time.Timer
	// reportedRate is the rate that a producer last got.
	reportedRate uint64
}

// NewQueue registers the handlers of echoes on runtime.Mesh.
func NewQueue(runtime *service.Runtime, peers peerset.Set) *Queue {
	q := &Queue{runtime: runtime, peers: peers}
	q.relayFraction = min(maxRelayFraction, maxRelayLoad*float64(len(runtime.Network.Relays))/float64(len(runtime.Network.Storage)))
	q.timer = time.AfterFunc(math.MaxInt64, func() { q.update(func(time.Time) {}) })
	q.timer.Stop()
	runtime.Mesh.Handle(dispersalproto.KindEchoRequest, dispersalproto.EchoSize, q.handleEchoRequest)
	runtime.Mesh.Handle(dispersalproto.KindEchoReply, dispersalproto.EchoSize, q.handleEchoReply)
	return q
}

// Add sends batch to every connected server. It does not block.
func (q *Queue) Add(batch Batch) {
	added := &queuedBatch{
		Batch: batch, messages: broadcast.NewRowMessages(batch.Prefix, batch.Rows), size: len(batch.Rows) * len(batch.Rows[0]),
		relays: q.peers.SampleConnected(q.peers.Relays, len(q.peers.Relays)), storage: q.peers.SampleConnected(q.peers.Storage, len(q.peers.Storage)),
	}
	if len(added.relays)+len(added.storage) == 0 {
		return
	}
	q.update(func(time.Time) {
		index := slices.IndexFunc(q.batches, func(other *queuedBatch) bool { return batch.compareOrder(&other.Batch) < 0 })
		if index < 0 {
			index = len(q.batches)
		}
		q.batches, q.storedBytes = slices.Insert(q.batches, index, added), q.storedBytes+added.size
	})
}

// GetRate returns the uplink's rate in bytes per second, or 0 if it is unknown.
func (q *Queue) GetRate() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.window.getRate()
}

// update calls change under the mutex, and then sends what fits the window.
func (q *Queue) update(change func(now time.Time)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	change(now)
	if len(q.batches) > 0 && q.window.resume(now) {
		for _, peer := range q.peers.SampleConnected(q.peers.Storage, 1) {
			q.sendEchoRequestLocked(peer, now)
		}
	}
	for len(q.batches) > 0 && (q.window.isOpen() || q.storedBytes > maxStoredBytes) {
		q.sendNextLocked(now)
	}
	if len(q.batches) > 0 {
		q.timer.Reset(q.window.getDeadline().Sub(now))
	}
}

// sendNextLocked sends one batch of the oldest block to one server. Only storage
// nodes get echo requests, so relays that are slow or silent delay no certificate.
func (q *Queue) sendNextLocked(now time.Time) {
	isRelayDue := q.relayCredit >= 0
	if q.relayCredit += q.relayFraction; isRelayDue {
		q.relayCredit--
	}
	index := max(0, slices.IndexFunc(q.batches, func(batch *queuedBatch) bool {
		return batch.compareOrder(&q.batches[0].Batch) == 0 && len(*batch.getRecipients(isRelayDue)) > 0
	}))
	batch := q.batches[index]
	recipients := batch.getRecipients(isRelayDue)
	if len(*recipients) == 0 {
		recipients = batch.getRecipients(!isRelayDue)
	}
	hasEcho := recipients == &batch.storage && q.window.isEchoDue(batch.size)
	recipient := (*recipients)[0]
	*recipients = (*recipients)[1:]
	if batch.Announcement != nil {
		q.runtime.Mesh.Send(recipient, dispersalproto.KindRecord, transport.PriorityBatched, batch.Announcement)
	}
	batch.messages.Send(q.runtime, recipient)
	if q.window.sentBytes += uint64(batch.size); hasEcho {
		q.sendEchoRequestLocked(recipient, now)
	}
	if len(batch.relays)+len(batch.storage) == 0 {
		q.batches, q.storedBytes = slices.Delete(q.batches, index, index+1), q.storedBytes-batch.size
	}
}

func (q *Queue) sendEchoRequestLocked(peer roster.NodeID, now time.Time) {
	request := dispersalproto.Echo{Sequence: q.window.addEcho(peer, now)}
	q.runtime.Mesh.Send(peer, dispersalproto.KindEchoRequest, transport.PriorityLow, request.Encode())
}

func (q *Queue) handleEchoRequest(from roster.NodeID, payload []byte) error {
	request, err := dispersalproto.DecodeEcho(payload)
	if err != nil {
		return err
	}
	reply := dispersalproto.Echo{Sequence: request.Sequence}
	if from.Role == roster.RoleProducer {
		q.mutex.Lock()
		q.reportedRate = q.window.getRate()
		reply.ForwardingRate = q.reportedRate
		q.mutex.Unlock()
	}
	q.runtime.Mesh.Send(from, dispersalproto.KindEchoReply, transport.PriorityHigh, reply.Encode())
	return nil
}

// handleEchoReply also tells the producers at once if the rate has halved or doubled.
func (q *Queue) handleEchoReply(from roster.NodeID, payload []byte) error {
	reply, err := dispersalproto.DecodeEcho(payload)
	if err != nil {
		return err
	}
	q.update(func(now time.Time) {
		q.window.addReply(from, reply.Sequence, now)
		if rate := q.window.getRate(); max(rate, q.reportedRate) > 2*min(rate, q.reportedRate) {
			q.reportedRate = rate
			q.peers.SendControl(q.peers.Producers, dispersalproto.KindEchoReply, dispersalproto.Echo{ForwardingRate: rate}.Encode())
		}
	})
	return nil
}
