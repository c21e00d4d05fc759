package circuit

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// A hold lasts for stragglerTimeout once half of the exits have pushed, and for holdTimeout in all.
	// For a certified block, a lack of slack stretches both by up to maxHoldStretch, but not
	// the first wait for stragglers, in which the next hops would be idle.
	stragglerTimeout, holdTimeout, maxHoldStretch = 400 * time.Millisecond, 1500 * time.Millisecond, 5
)

// replyPool holds one block's re-encrypted replies until a step. A push starts a hold, which lasts until the other pushes have
// arrived. Their timing then does not tell an entry which exit a circuit uses, and late pushes share their writes too.
type replyPool struct {
	blockKey
	held, released []*replyBatch
	hasPushed      []bool // By exit index.
	// isPushAdmitted precedes hasPushed by the re-encryption, during which a frame that waited for its header may be handled too.
	isPushAdmitted []bool
	// answeredIDs holds the LastBatchID of the latest frame to each entry.
	answeredIDs []uint64
	// heldAt and mostlyPushedAt date the current hold.
	isHeld, wasReleased    bool
	heldAt, mostlyPushedAt rounds.Time

	// pushes dates the pushes of a certified block. lateExits holds the exits that may yet miss that deadline.
	pushes    deadline
	lateExits []int
	// hasQuorum is set once half of the exits have pushed, quorumDuration after the header. The next check dates that as quorumAt.
	hasQuorum      bool
	quorumDuration time.Duration
	quorumAt       rounds.Time
	// isDeferred is set if too many pushes trailed at first, so that they are rated at twice the lag.
	isDeferred, isRated bool
}

func (m *middle) getPool(key blockKey) *replyPool {
	index, _ := slices.BinarySearchFunc(m.pools, key.height, func(pool *replyPool, height uint64) int { return cmp.Compare(pool.height, height) })
	for ; index < len(m.pools) && m.pools[index].height == key.height; index++ {
		if m.pools[index].blockKey == key {
			return m.pools[index]
		}
	}
	m.pools = slices.Insert(m.pools, index, &replyPool{
		blockKey: key, hasPushed: make([]bool, m.CountRelays()), isPushAdmitted: make([]bool, m.CountRelays()), answeredIDs: make([]uint64, m.CountRelays()),
	})
	return m.pools[index]
}

// addPush notes an exit's first push of a block. batch is nil if it has no replies.
func (m *middle) addPush(pool *replyPool, exitIndex int, batch *replyBatch) {
	pool.hasPushed[exitIndex], m.pushedHeights[exitIndex] = true, pool.height
	if batch != nil && !pool.isHeld {
		pool.isHeld, pool.heldAt, pool.mostlyPushedAt = true, 0, 0
		m.Rounds.WakeUp()
	}
	m.addBatch(pool, batch)
	if pool.isHeld && !m.awaitsPushes(pool) {
		m.releasePool(pool)
	}
	if !pool.hasQuorum && m.hasMostPushes(pool) {
		pool.hasQuorum, pool.quorumDuration = true, time.Since(m.headerTimes[pool.height%onion.SpanLength])
		m.Monitor.RecordPushQuorum(pool.height)
		m.Rounds.WakeUp()
	}
}

func (m *middle) addBatch(pool *replyPool, batch *replyBatch) {
	if batch == nil {
		return
	}
	if pool.isHeld {
		pool.held = append(pool.held, batch)
	} else {
		pool.released = append(pool.released, batch)
		m.Rounds.RequestStep()
	}
	m.Rounds.AddPendingSize(len(batch.buffer.Bytes))
}

// countMissingPushes counts only the exits that are up.
func (m *middle) countMissingPushes(pool *replyPool) (count int) {
	for exitIndex, hasPushed := range pool.hasPushed {
		if !hasPushed && m.Monitor.IsPeerUp(exitIndex) {
			count++
		}
	}
	return count
}

// awaitsPushes ignores the exits without a weight, whose circuits light nodes have drained.
func (m *middle) awaitsPushes(pool *replyPool) bool {
	for exitIndex, weight := range m.Monitor.GetTable().Weights {
		if weight > 0 && !pool.hasPushed[exitIndex] && m.Monitor.IsPeerUp(exitIndex) {
			return true
		}
	}
	return false
}

func (m *middle) hasMostPushes(pool *replyPool) bool {
	return 2*m.countMissingPushes(pool) <= m.CountRelays()-m.Monitor.GetTable().DownRelays.Count()
}

// isMostlyPushed reports whether half of the exits have pushed a block, or have gone on to a higher one.
func (m *middle) isMostlyPushed(key blockKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if slices.ContainsFunc(m.pools, func(pool *replyPool) bool { return pool.blockKey == key && m.hasMostPushes(pool) }) {
		return true
	}
	behindCount, upCount := 0, 1
	for exitIndex, height := range m.pushedHeights {
		if m.Monitor.IsPeerUp(exitIndex) {
			if upCount++; height < key.height {
				behindCount++
			}
		}
	}
	return 2*behindCount <= upCount
}

// releasePool starts a step for a block's first release, unless another block of the same round is about to follow.
func (m *middle) releasePool(pool *replyPool) {
	isFirst := !pool.wasReleased
	pool.released, pool.held, pool.isHeld, pool.wasReleased = append(pool.released, pool.held...), nil, false, true
	if isFirst {
		m.Runtime.RecordStage("middle", pool.height)
	}
	if isFirst && !slices.ContainsFunc(m.pools, func(other *replyPool) bool {
		return other.isHeld && other.height > pool.height && m.hasMostPushes(other)
	}) {
		m.Rounds.StartStep()
	} else {
		m.Rounds.RequestStep()
	}
}

func (m *middle) checkHold(pool *replyPool, now rounds.Time) {
	pool.heldAt = cmp.Or(pool.heldAt, now)
	if m.hasMostPushes(pool) {
		pool.mostlyPushedAt = cmp.Or(pool.mostlyPushedAt, now)
	}
	hasPassed := func(since rounds.Time, timeout time.Duration, isStretched bool) bool {
		if isStretched && m.exits.blocks.findActive(pool.blockKey) != nil {
			timeout = m.Monitor.StretchTimeout(timeout, maxHoldStretch*timeout)
		}
		return since != 0 && now-since >= timeout
	}
	if hasPassed(pool.heldAt, holdTimeout, true) || hasPassed(pool.mostlyPushedAt, stragglerTimeout, pool.wasReleased) || !m.awaitsPushes(pool) {
		m.releasePool(pool)
	}
}

// checkPushes also times the exits that carry no circuit, so that a slow one is excluded before it gets any.
// A relay that catches up on the certificate has missed the pushes, and expects none.
func (m *middle) checkPushes(pool *replyPool, now rounds.Time) (hasDeadline bool) {
	if pool.pushes.quorumAt == 0 {
		block := m.exits.blocks.findActive(pool.blockKey)
		if block == nil || !m.hasMostPushes(pool) {
			return false
		}
		pool.pushes = deadline{dueAt: block.certifiedAt, quorumAt: now}
		for exitIndex, hasPushed := range pool.hasPushed {
			if !hasPushed && m.Monitor.IsSettled(exitIndex) {
				pool.lateExits = append(pool.lateExits, exitIndex)
			}
		}
	}
	hasDeadline = len(pool.lateExits) > 0 // The monitor applies an exclusion at the next check.
	pool.lateExits = slices.DeleteFunc(pool.lateExits, func(exitIndex int) bool {
		return pool.hasPushed[exitIndex] || m.exits.checkMiss(exitIndex, pool.pushes, true, now)
	})
	return hasDeadline
}

// ratePushes waits for the certificate, because honest relays omit a mis-encoded or withheld block, which colluders may push.
func (m *middle) ratePushes(pool *replyPool, now rounds.Time) (hasDeadline bool) {
	if !pool.hasQuorum || pool.isRated {
		return false
	}
	pool.quorumAt = cmp.Or(pool.quorumAt, now)
	if pool.pushes.quorumAt == 0 {
		return false
	}
	lag, missingCount := m.Monitor.GetTrailingLag(pool.quorumDuration), m.countMissingPushes(pool)
	if pool.isDeferred = pool.isDeferred || now-pool.quorumAt >= lag && !m.Monitor.AreOutliers(missingCount); pool.isDeferred {
		lag *= 2
	}
	if pool.isRated = now-pool.quorumAt >= lag || missingCount == 0; pool.isRated {
		m.Monitor.RatePushes(pool.hasPushed, pool.quorumDuration)
	}
	return !pool.isRated
}

// queuePools sends the released replies, from the lowest height up. A pool outlives them while further pushes may come.
func (m *middle) queuePools(s *rounds.Step, head uint64) {
	m.pools = slices.DeleteFunc(m.pools, func(pool *replyPool) bool {
		if s.IsOverfull {
			pool.released, pool.held = append(pool.released, pool.held...), nil
		}
		if len(pool.released) > 0 {
			m.queuePool(s, pool, m.History.IsRecent(pool.height))
		}
		isInUse := m.History.IsRecent(pool.height) || (pool.height+onion.SpanLength > head && m.exits.blocks.findActive(pool.blockKey) != nil)
		return !pool.isHeld && !isInUse
	})
}

// queuePool sends each entry its replies in the order of its own circuit IDs, which is independent of the exits.
func (m *middle) queuePool(s *rounds.Step, pool *replyPool, isRecent bool) {
	for _, batch := range pool.released {
		s.Buffers = append(s.Buffers, batch.buffer)
		m.Rounds.AddPendingSize(-len(batch.buffer.Bytes))
	}
	batches := pool.released
	pool.released = nil
	if record, _ := m.Ledger.Get(pool.hash); record.Rejected { // Its evidence needs the links.
		return
	}
	byEntry := make([][][]byte, len(m.entries))
	for _, batch := range batches {
		for _, reply := range batch.replies {
			c := reply.circuit
			c.repliedMask |= c.getHeightBit(pool.height)
			byEntry[c.owner.entryIndex] = append(byEntry[c.owner.entryIndex], reply.data)
		}
	}
	for entryIndex, entries := range byEntry {
		slices.SortStableFunc(entries, func(a, b []byte) int { return cmp.Compare(binary.BigEndian.Uint64(a), binary.BigEndian.Uint64(b)) })
		for len(entries) > 0 {
			count := min(len(entries), relayproto.MaxLinkCircuitCount)
			prefix := relayproto.Replies{HeaderHash: pool.hash, Height: pool.height, ReplySize: pool.getMiddleReplySize()}
			if count == len(entries) && isRecent {
				pool.answeredIDs[entryIndex] = m.entries[entryIndex].findAnsweredID(pool.height, pool.answeredIDs[entryIndex])
				prefix.LastBatchID = pool.answeredIDs[entryIndex]
			}
			parts := append(prefix.Encode(), entries[:count]...)
			m.Rounds.QueueFrame(entryIndex, rounds.Frame{Kind: relayproto.KindEntryReplies, Parts: parts, Urgency: rounds.WithNextStep, IsBulk: true})
			entries = entries[count:]
		}
	}
}

// findAnsweredID returns the ID up to which all circuits of l have a reply at height. previousID is an earlier
// result, or 0. While light nodes keep joining, every step has replies, and only the newest circuits lack one.
func (l *entryLink) findAnsweredID(height, previousID uint64) uint64 {
	lacksReply := func(c *middleCircuit) bool {
		return c != nil && c.heights.Contains(height) && c.repliedMask&c.getHeightBit(height) == 0
	}
	if previousID != 0 && l.lastID-previousID <= uint64(len(l.circuits)) {
		for previousID != l.lastID && !lacksReply(l.circuits[previousID+1]) {
			previousID++
		}
		return previousID
	}
	answeredID := l.lastID
	for circuitID, c := range l.circuits {
		if lacksReply(c) {
			answeredID = min(answeredID, circuitID-1)
		}
	}
	return answeredID
}
