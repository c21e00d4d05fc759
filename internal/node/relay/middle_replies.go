package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// pushPoolTimeout is how long a middle waits for the next of the remaining exits' pushes. While
	// all pushes leave together, their timing does not tell an entry which exit a circuit uses.
	pushPoolTimeout   = 200 * time.Millisecond
	maxPushPoolAge    = time.Second
	pushSweepInterval = 25 * time.Millisecond
	// lateReplyDelay is how long a middle collects the replies to circuits that arrived after their block.
	lateReplyDelay = 10 * time.Millisecond
	// maxCircuitReplyCount bounds the traffic that an exit or a middle can cause on one circuit.
	maxCircuitReplyCount = 16 * onion.SpanLength
	// maxDummyRatio bounds the dummies per reply of a frame, and with it the memory that an exit's bytes occupy.
	// A frame beyond it is dropped whole, which marks no circuit.
	maxDummyRatio = 3
)

// dummyReply replaces an absent reply. Under the middle's layer it looks like any other.
var dummyReply [relayproto.MaxReplySize]byte

// frameKey holds the fields that all replies of a frame share.
type frameKey struct {
	headerHash header.Hash
	height     uint64
	replySize  int
}

type poolKey struct {
	frameKey
	isPush bool
}

// wrappedFrame holds the re-encrypted replies of one exit's frame.
type wrappedFrame struct {
	frameKey
	circuits []*middleCircuit   // In ascending order of exitID.
	buffer   *bufferpool.Buffer // One reply for each circuit.
}

// replyPool holds one block's frames until they leave together.
type replyPool struct {
	startedAt, updatedAt time.Time
	frames               []*wrappedFrame
}

type pooledReply struct {
	entryID uint64
	data    []byte
}

// handleReplies forwards one reply for every circuit that the frame should
// answer, so that an exit cannot mark a circuit by omitting it.
func (m *middle) handleReplies(exitIndex int, replies *relayproto.Replies) {
	key := poolKey{frameKey{replies.HeaderHash, replies.Height, replies.ReplySize + onion.MiddleReplyOverhead}, replies.FirstBatchID == 0}
	if key.replySize > relayproto.MaxReplySize {
		m.runtime.CountDrop("reply_oversized")
		return
	}
	// A light node takes a forwarded reply as this relay's statement that the block is within retention.
	prunedHeight := m.ledger.PrunedHeight()
	if replies.Height <= prunedHeight {
		m.runtime.CountDrop("reply_for_pruned_height")
		return
	}
	record, _ := m.ledger.Get(replies.HeaderHash)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answered = append(m.answered[:0], m.exits[exitIndex].listBatches(replies.FirstBatchID, replies.LastBatchID)...)
	m.answered = slices.DeleteFunc(m.answered, func(circuit *middleCircuit) bool {
		// An exit could give a pruned block another of the circuit's heights, so the ledger must confirm the height.
		if circuit.heights.First <= prunedHeight && record.Header.Height != replies.Height {
			return true
		}
		return circuit.isRemoved || !circuit.heights.Contains(replies.Height) || circuit.replyCount >= maxCircuitReplyCount
	})
	if len(m.answered) > (1+maxDummyRatio)*replies.Len() {
		m.runtime.CountDrop("replies_omitted")
	} else if len(m.answered) > 0 {
		pool := m.getPool(key)
		pool.frames, pool.updatedAt = append(pool.frames, wrapReplies(key.frameKey, slices.Clone(m.answered), replies)), time.Now()
		if key.isPush {
			m.hasPushes.notify()
		} else {
			m.hasLateReplies.notify()
		}
	}
	if key.isPush && m.monitor.observePush(exitIndex, replies.HeaderHash) && m.pools[key] != nil {
		m.releasePool(key)
	}
}

func (m *middle) getPool(key poolKey) *replyPool {
	if m.pools[key] == nil {
		m.pools[key] = &replyPool{startedAt: time.Now()}
	}
	return m.pools[key]
}

func wrapReplies(key frameKey, answered []*middleCircuit, replies *relayproto.Replies) *wrappedFrame {
	frame := &wrappedFrame{key, answered, bufferpool.Get(len(answered)*key.replySize + onion.ExitReplyOverhead)}
	wrapped := frame.buffer.Bytes[:0]
	wrapNext := func(reply []byte) {
		wrapped = answered[0].key.WrapReply(wrapped, answered[0].replyCount, reply)
		answered[0].replyCount++
		answered = answered[1:]
	}
	for exitID, reply := range replies.All() {
		for len(answered) > 0 && answered[0].exitID < exitID {
			wrapNext(dummyReply[:replies.ReplySize])
		}
		if len(answered) > 0 && answered[0].exitID == exitID {
			wrapNext(reply)
		}
	}
	for len(answered) > 0 {
		wrapNext(dummyReply[:replies.ReplySize])
	}
	return frame
}

func (f *wrappedFrame) getReply(index int) pooledReply {
	return pooledReply{f.circuits[index].entryID, f.buffer.Bytes[index*f.replySize:][:f.replySize]}
}

func (m *middle) releasePool(key poolKey) (frameCount int) {
	pool := m.pools[key]
	delete(m.pools, key)
	for _, frame := range pool.frames {
		for index, circuit := range frame.circuits {
			link := &m.entries[circuit.entryIndex]
			link.replies = append(link.replies, frame.getReply(index))
		}
	}
	for entryIndex := range m.entries {
		link := &m.entries[entryIndex]
		frameCount += m.forwardReplies(entryIndex, key.frameKey, link.replies)
		link.replies = slices.Delete(link.replies, 0, len(link.replies))
	}
	for _, frame := range pool.frames {
		frame.buffer.Release()
	}
	if key.isPush {
		m.runtime.RecordStage("middle", key.height)
		m.runtime.ObserveStage("middle", time.Since(pool.startedAt))
	}
	return frameCount
}

// forwardReplies sends an entry its replies in the order of its own circuit IDs, which is independent of the exits.
func (m *middle) forwardReplies(entryIndex int, key frameKey, replies []pooledReply) (frameCount int) {
	slices.SortFunc(replies, func(a, b pooledReply) int { return cmp.Compare(a.entryID, b.entryID) })
	for batch := range slices.Chunk(replies, relayproto.MaxLinkCircuitCount) {
		frame := relayproto.Replies{HeaderHash: key.headerHash, Height: key.height, ReplySize: key.replySize}
		m.sendReplyFrame(entryIndex, relayproto.KindEntryReplies, frame, len(batch), func(frame *relayproto.Replies) {
			for _, reply := range batch {
				frame.Entries = append(frame.StartEntry(reply.entryID), reply.data...)
			}
		})
		frameCount++
	}
	return frameCount
}

func (m *middle) releaseOverduePushes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, pool := range m.pools {
		switch {
		case !key.isPush:
		case time.Since(pool.updatedAt) > pushPoolTimeout || time.Since(pool.startedAt) > maxPushPoolAge:
			m.releasePool(key)
		default:
			m.hasPushes.notify()
		}
	}
}

func (m *middle) releaseLateReplies() (packetCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := range m.pools {
		if !key.isPush {
			packetCount = max(packetCount, m.releasePool(key)) // The frames for one entry share a packet.
		}
	}
	return packetCount
}
