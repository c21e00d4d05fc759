package relay

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A middle releases a block's pushes together, so that their timing does not tell an entry which exit a circuit
	// uses. It waits for stragglerTimeout once half of the exits have pushed, and for maxHoldDuration in all.
	stragglerTimeout, maxHoldDuration = 400 * time.Millisecond, 1500 * time.Millisecond
	// maxDummyRatio bounds the dummies per reply of a repeated frame, and with it the traffic that an exit's bytes cause.
	// A frame beyond it is dropped whole, which marks no circuit.
	maxDummyRatio = 3
)

// replyPool holds one block's re-encrypted replies until a step.
type replyPool struct {
	blockKey
	batches   []*replyBatch
	hasPushed []bool // By exit index.
	// expectedPushes is nil until the block is certified, and then holds the deadlines of the missing pushes.
	expectedPushes map[int]*middleCircuit
	state          poolState
	releaseAt      roundTime
	// trailsAt is when the missing pushes trail. It is never once they have been reported.
	trailsAt roundTime
}

type poolState uint8

const (
	poolUnpushed poolState = iota // Replies leave in the next step.
	poolHeld                      // From the first push with a reply until the others have arrived.
	poolReleased                  // Replies leave in the next step.
)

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
	if isPush {
		m.monitor.recordPush(exitIndex, key.height)
	}
	batch := wrapReplies(key, m.admitReplies(exitIndex, key, isSampled(record), replies))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pool := m.getPool(key)
	if isPush {
		pool.hasPushed[exitIndex] = true
		if expected := pool.expectedPushes[exitIndex]; expected != nil {
			expected.clearExpectation(key)
		}
		if isSampled(record) {
			m.expectPushes(key)
		}
		if pool.state == poolUnpushed && batch != nil {
			pool.state = poolHeld
			m.rounds.wakeUp.notify()
		}
	}
	m.addBatch(pool, batch)
	if pool.state == poolHeld && m.countAwaitedPushes(pool) == 0 {
		m.releasePool(pool)
	}
}

// expectPushes also times the exits that carry no circuit, so that a slow one is excluded before it gets any.
// A relay that catches up on the certificate has missed the pushes, and expects none.
func (m *middle) expectPushes(key blockKey) {
	pool := m.getPool(key)
	if pool.expectedPushes != nil || !m.exits.blocks.getOrAdd(key).isActive() || !m.hasMostPushes(pool) {
		return
	}
	pool.expectedPushes = map[int]*middleCircuit{}
	for exitIndex, hasPushed := range pool.hasPushed {
		if !hasPushed && m.monitor.isSettled(exitIndex) {
			pool.expectedPushes[exitIndex] = m.exits.expectFrame(exitIndex, key)
		}
	}
}

// admitReplies pairs a frame's replies with their circuits, and reserves a counter for each.
func (m *middle) admitReplies(exitIndex int, key blockKey, isCertified bool, replies *relayproto.Replies) []pooledReply {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recordReply := m.exits.startFrame(key, isCertified)
	isExpected := replies.FirstBatchID == 0 && isRecent(key.height, m.getHead()) && !m.getPool(key).hasPushed[exitIndex]
	admitted := make([]pooledReply, 0, replies.Len())
	for c, reply := range pairReplies(m.listBatches(exitIndex, replies.FirstBatchID, replies.LastBatchID), replies) {
		admitted = append(admitted, pooledReply{c, c.replyCount, reply})
		isExpected = isExpected || (isCertified && c.expectsReply(key))
	}
	if !isExpected && len(admitted) > (1+maxDummyRatio)*replies.Len() {
		m.runtime.CountDrop("replies_omitted")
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

func (m *middle) getPool(key blockKey) *replyPool {
	index, _ := slices.BinarySearchFunc(m.pools, key.height, func(pool *replyPool, height uint64) int { return cmp.Compare(pool.height, height) })
	for ; index < len(m.pools) && m.pools[index].height == key.height; index++ {
		if m.pools[index].blockKey == key {
			return m.pools[index]
		}
	}
	m.pools = slices.Insert(m.pools, index, &replyPool{blockKey: key, hasPushed: make([]bool, m.relayCount())})
	return m.pools[index]
}

func (m *middle) addBatch(pool *replyPool, batch *replyBatch) {
	if batch == nil {
		return
	}
	pool.batches = append(pool.batches, batch)
	m.rounds.addPendingSize(len(batch.buffer.Bytes))
	if pool.state != poolHeld {
		m.rounds.requestStep()
	}
}

func (m *middle) countAwaitedPushes(pool *replyPool) (count int) {
	for exitIndex, hasPushed := range pool.hasPushed {
		if !hasPushed && m.monitor.isPeerUp(exitIndex) {
			count++
		}
	}
	return count
}

func (m *middle) hasMostPushes(pool *replyPool) bool {
	return 2*m.countAwaitedPushes(pool) <= m.relayCount()-m.monitor.liveness.Load().downRelays.Count()
}

func (m *middle) releasePool(pool *replyPool) {
	pool.state = poolReleased
	m.runtime.RecordStage("middle", pool.height)
	m.rounds.startStep()
}

func (m *middle) checkDeadlines(now roundTime) (hasDeadline bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	check := m.exits.checkDeadlines(now)
	for key, circuits := range check.expired {
		dummies := make([]pooledReply, len(circuits))
		for index, c := range circuits {
			dummies[index] = pooledReply{circuit: c, counter: c.replyCount}
			c.replyCount++
		}
		m.addBatch(m.getPool(key), wrapReplies(key, dummies))
	}
	for _, pool := range m.pools {
		check.hasDeadline = m.checkTrailing(pool, now) || check.hasDeadline
		if pool.state != poolHeld {
			continue
		}
		check.hasDeadline = true
		pool.releaseAt = cmp.Or(pool.releaseAt, now+maxHoldDuration)
		if m.hasMostPushes(pool) {
			pool.releaseAt = min(pool.releaseAt, now+stragglerTimeout)
		}
		if now >= pool.releaseAt || m.countAwaitedPushes(pool) == 0 {
			m.releasePool(pool)
		}
	}
	return check.hasDeadline
}

// queuePools empties the pools that are not held, from the lowest height up.
func (m *middle) queuePools(s *step, head uint64) {
	m.pools = slices.DeleteFunc(m.pools, func(pool *replyPool) bool {
		if len(pool.batches) > 0 && (pool.state != poolHeld || s.isOverfull) {
			m.queuePool(s, pool, isRecent(pool.height, head))
		}
		return pool.state != poolHeld && !isRecent(pool.height, head)
	})
}

// queuePool sends each entry its replies in the order of its own circuit IDs, which is independent of the exits.
func (m *middle) queuePool(s *step, pool *replyPool, isRecent bool) {
	byEntry := make([][][]byte, len(m.entries))
	for _, batch := range pool.batches {
		for _, reply := range batch.replies {
			c := reply.circuit
			c.repliedMask |= c.getHeightBit(pool.height)
			byEntry[c.owner.entryIndex] = append(byEntry[c.owner.entryIndex], reply.data)
		}
		s.buffers = append(s.buffers, batch.buffer)
		m.rounds.addPendingSize(-len(batch.buffer.Bytes))
	}
	pool.batches = nil
	answeredIDs := make([]uint64, len(m.entries))
	if isRecent {
		m.findAnsweredIDs(pool.height, answeredIDs)
	}
	for entryIndex, entries := range byEntry {
		slices.SortStableFunc(entries, func(a, b []byte) int { return cmp.Compare(binary.BigEndian.Uint64(a), binary.BigEndian.Uint64(b)) })
		for len(entries) > 0 {
			count := min(len(entries), relayproto.MaxLinkCircuitCount)
			prefix := relayproto.Replies{HeaderHash: pool.hash, Height: pool.height, ReplySize: pool.getMiddleReplySize()}
			if count == len(entries) {
				prefix.LastBatchID = answeredIDs[entryIndex]
			}
			parts := append(prefix.Encode(), entries[:count]...)
			m.rounds.queueFrame(entryIndex, frame{kind: relayproto.KindEntryReplies, parts: parts, isUrgent: true, isBulk: true})
			entries = entries[count:]
		}
	}
}

// findAnsweredIDs sets, for each entry, the ID up to which all of its circuits have a reply at height.
func (m *middle) findAnsweredIDs(height uint64, answeredIDs []uint64) {
	for entryIndex := range answeredIDs {
		answeredIDs[entryIndex] = m.entries[entryIndex].lastID
	}
	for exitIndex := range m.exits.links {
		for c := range m.exits.listCircuits(exitIndex) {
			if c.heights.Contains(height) && c.repliedMask&c.getHeightBit(height) == 0 {
				answeredIDs[c.owner.entryIndex] = min(answeredIDs[c.owner.entryIndex], c.owner.entryID-1)
			}
		}
	}
}
