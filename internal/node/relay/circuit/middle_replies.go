package circuit

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// maxDummyRatio bounds the dummies per reply of a repeated frame, and with it the traffic that an exit's bytes cause.
// A frame beyond it is dropped whole, which marks no circuit.
const maxDummyRatio = 3

// replyBatch holds the replies of one frame, or the dummies of one deadline.
type replyBatch struct {
	replies []pooledReply
	buffer  *bufferpool.Buffer
}

type pooledReply struct {
	circuit *middleCircuit
	counter uint16
	// data is the exit's reply, or nil for a dummy. wrapReplies replaces it with an element of relayproto.Replies.Entries.
	data []byte
}

// handleReplies forwards one reply for every circuit that the frame should
// answer, so that an exit cannot mark a circuit by omitting it.
func (m *middle) handleReplies(exitIndex int, record ledger.Record, replies *relayproto.Replies) {
	key, isPush := newBlockKey(record.Header), replies.FirstBatchID == 0
	batch := wrapReplies(key, m.admitReplies(exitIndex, key, catalog.IsSampled(record), replies))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pool := m.getPool(key); isPush && !pool.hasPushed[exitIndex] {
		m.addPush(pool, exitIndex, batch)
	} else {
		m.addBatch(pool, batch)
	}
}

// admitReplies pairs a frame's replies with their circuits, and reserves a counter for each.
func (m *middle) admitReplies(exitIndex int, key blockKey, isCertified bool, replies *relayproto.Replies) []pooledReply {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recordReply := m.exits.startFrame(exitIndex, key, isCertified)
	isExpected := false
	if replies.FirstBatchID == 0 && m.History.IsRecent(key.height) {
		pool := m.getPool(key)
		isExpected, pool.isPushAdmitted[exitIndex] = !pool.isPushAdmitted[exitIndex], true
	}
	admitted := make([]pooledReply, 0, replies.Len())
	for c, reply := range pairReplies(m.listBatches(exitIndex, replies.FirstBatchID, replies.LastBatchID), replies) {
		admitted = append(admitted, pooledReply{c, c.replyCount, reply})
		isExpected = isExpected || (isCertified && c.expectsReply(key))
	}
	if !isExpected && len(admitted) > (1+maxDummyRatio)*replies.Len() {
		m.Runtime.CountDrop("replies_omitted")
		return nil
	}
	for _, reply := range admitted {
		recordReply(reply.circuit)
	}
	return admitted
}

// wrapReplies needs no lock. It returns nil if there are no replies.
func wrapReplies(key blockKey, replies []pooledReply) *replyBatch {
	if len(replies) == 0 {
		return nil
	}
	template := relayproto.Replies{ReplySize: key.getMiddleReplySize()}
	batch, entrySize := &replyBatch{replies, bufferpool.Get(template.GetCapacity(len(replies)))}, template.GetCapacity(1)
	for index, reply := range replies {
		if reply.data == nil {
			reply.data = dummyReply[:key.exitReplySize]
		}
		owner := &reply.circuit.owner
		entry := binary.BigEndian.AppendUint64(batch.buffer.Bytes[index*entrySize:][:0], owner.entryID)
		replies[index].data = owner.key.WrapReply(entry, reply.counter, reply.data)
	}
	return batch
}

// replaceReplies sends dummies at once, so that they precede the entry's deadline.
func (m *middle) replaceReplies(key blockKey, circuits []*middleCircuit) {
	dummies := make([]pooledReply, len(circuits))
	for index, c := range circuits {
		dummies[index] = pooledReply{circuit: c, counter: c.replyCount}
		c.replyCount++
	}
	pool := m.getPool(key)
	if m.addBatch(pool, wrapReplies(key, dummies)); pool.isHeld {
		m.releasePool(pool)
	}
}
