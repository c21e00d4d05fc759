package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/bufferpool"
	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/relayproto"
)

const (
	// pushPoolTimeout is how long a middle waits for the next of the remaining exits' pushes. While
	// all pushes leave together, their timing does not tell an entry which exit a circuit uses.
	pushPoolTimeout   = 200 * time.Millisecond
	maxPushPoolAge    = time.Second
	pushSweepInterval = 25 * time.Millisecond
	// lateReplyDelay is how long a middle collects the replies to circuits that arrived after their block.
	lateReplyDelay = 10 * time.Millisecond
	poolBufferSize = 32 << 10
	// maxCircuitReplyCount bounds the traffic that an exit or a middle can cause on one circuit.
	maxCircuitReplyCount = 16 * onion.SpanLength
)

// dummyReply replaces an absent reply. Under the middle's layer it looks like any other.
var dummyReply [relayproto.MaxReplySize]byte

type poolKey struct {
	headerHash header.Hash
	height     uint64
	replySize  int
	isPush     bool
}

// replyPool holds one block's re-encrypted replies until they leave together.
type replyPool struct {
	startedAt, updatedAt time.Time
	replies              [][]pooledReply      // By entry index.
	buffers              []*bufferpool.Buffer // They back the replies.
	free                 []byte               // The unused end of the last buffer.
}

type pooledReply struct {
	entryID uint64
	data    []byte
}

// handleReplies forwards one reply for every circuit that the frame should
// answer, so that an exit cannot mark a circuit by omitting it.
func (m *middle) handleReplies(exitIndex int, replies *relayproto.Replies) {
	key := poolKey{replies.HeaderHash, replies.Height, replies.ReplySize + onion.MiddleReplyOverhead, replies.FirstBatchID == 0}
	if key.replySize > relayproto.MaxReplySize {
		m.runtime.CountDrop("reply_oversized")
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	answered := exitLink{}
	for _, circuit := range m.exits[exitIndex].listBatches(replies.FirstBatchID, replies.LastBatchID) {
		if !circuit.isRemoved && circuit.heights.Contains(replies.Height) && circuit.replyCount < maxCircuitReplyCount {
			answered.circuits = append(answered.circuits, circuit)
		}
	}
	if len(answered.circuits) > 0 {
		m.getPool(key).addReplies(&answered, replies)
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
		m.pools[key] = &replyPool{startedAt: time.Now(), replies: make([][]pooledReply, len(m.entries))}
	}
	return m.pools[key]
}

func (p *replyPool) addReplies(answered *exitLink, replies *relayproto.Replies) {
	p.updatedAt = time.Now()
	received := make([][]byte, len(answered.circuits))
	for exitID, reply := range replies.All() {
		if index, found := answered.findCircuit(exitID); found {
			received[index] = reply
		}
	}
	for index, circuit := range answered.circuits {
		reply := received[index]
		if reply == nil {
			reply = dummyReply[:replies.ReplySize]
		}
		if len(p.free) < relayproto.MaxReplySize+onion.ExitReplyOverhead {
			buffer := bufferpool.Get(poolBufferSize)
			p.buffers, p.free = append(p.buffers, buffer), buffer.Bytes
		}
		wrapped := circuit.key.WrapReply(p.free[:0], circuit.replyCount, reply)
		p.free = p.free[len(wrapped):]
		circuit.replyCount++
		p.replies[circuit.entryIndex] = append(p.replies[circuit.entryIndex], pooledReply{circuit.entryID, wrapped})
	}
}

// releasePool sends each entry its replies in the order of its own circuit IDs, which is independent of the exits.
func (m *middle) releasePool(key poolKey) (frameCount int) {
	pool := m.pools[key]
	delete(m.pools, key)
	for entryIndex, pooled := range pool.replies {
		slices.SortFunc(pooled, func(a, b pooledReply) int { return cmp.Compare(a.entryID, b.entryID) })
		for batch := range slices.Chunk(pooled, relayproto.MaxLinkCircuitCount) {
			frame := relayproto.Replies{HeaderHash: key.headerHash, Height: key.height, ReplySize: key.replySize}
			m.sendReplyFrame(entryIndex, relayproto.KindEntryReplies, true, frame, len(batch), func(frame *relayproto.Replies) {
				for _, reply := range batch {
					frame.Entries = append(frame.StartEntry(reply.entryID), reply.data...)
				}
			})
			frameCount++
		}
	}
	for _, buffer := range pool.buffers {
		buffer.Release()
	}
	if key.isPush {
		m.runtime.ObserveStage("middle", time.Since(pool.startedAt))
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
