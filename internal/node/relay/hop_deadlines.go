package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// lagMargin is the least time by which a peer trails half of the relays before its reply ends.
	lagMargin = 300 * time.Millisecond
	// blockLifetime after its certificate, a block's replies end even if most relays lack them.
	// Later requests get the timeout of old blocks, because exits are about to drop it from memory.
	blockLifetime = 45 * time.Second
	// settledTickCount ticks after its request, a circuit has reached its exit.
	settledTickCount = 2

	never roundTime = math.MaxInt64
)

// expectation holds the replies that the next relay has yet to send on one circuit.
// Only a certified block has any, so a withheld one expires nothing.
type expectation struct {
	// Bit i of these masks is for height heights.First+i.
	recentMask, archiveMask uint32
	// dueAt is when the oldest reply of recentMask became due.
	// deadline is set once half of the relays have sent everything that was due by then.
	addedAt, dueAt, deadline roundTime
	// archiveDeadline restarts with each reply of archiveMask.
	archiveDeadline roundTime
	isListed        bool // In hopLink.awaiting.
	// isSettled is set if the circuit had reached its exit before the blocks of recentMask were certified.
	isSettled bool
}

func (c *circuit[Owner]) expectsReply(height uint64) bool {
	return c.heights.Contains(height) && (c.recentMask|c.archiveMask)&c.getHeightBit(height) != 0
}

// blockTable holds the headers near the head for which replies have arrived or are expected.
type blockTable[Owner any] []*trackedBlock[Owner]

type trackedBlock[Owner any] struct {
	blockKey
	isCertified, isExpired bool
	// deliveredAt is set once half of the relays have sent their replies.
	certifiedAt, deliveredAt roundTime
	// answered holds the circuits whose reply came before the certificate.
	answered []*circuit[Owner]
}

func (b *trackedBlock[Owner]) isActive() bool { return b.isCertified && !b.isExpired }

func (t *blockTable[Owner]) getOrAdd(key blockKey) *trackedBlock[Owner] {
	for _, b := range slices.Backward(*t) {
		if b.blockKey == key {
			return b
		}
	}
	*t = append(*t, &trackedBlock[Owner]{blockKey: key})
	return (*t)[len(*t)-1]
}

func (t *blockTable[Owner]) getProgress(key blockKey) (isCertified, isDelivered bool) {
	b := t.getOrAdd(key)
	return b.isCertified, b.deliveredAt != 0
}

// findQuorumLatency returns how long half of the relays took for the replies that were due at dueAt.
// It excludes the time for which a circuit waited for earlier blocks, or a peer could double its lag with each.
func (t *blockTable[Owner]) findQuorumLatency(dueAt, now roundTime) time.Duration {
	for _, b := range *t {
		if b.certifiedAt == dueAt {
			return b.deliveredAt - dueAt
		}
	}
	return now - dueAt
}

func (t *blockTable[Owner]) removeBelow(height uint64) {
	*t = slices.DeleteFunc(*t, func(b *trackedBlock[Owner]) bool { return b.height < height && !b.isActive() })
}

func (h *hop[Owner]) listAsAwaiting(c *circuit[Owner]) {
	if !c.isListed && c.recentMask|c.archiveMask != 0 {
		c.isListed = true
		h.links[c.nextIndex].awaiting = append(h.links[c.nextIndex].awaiting, c)
	}
}

// expectBlock expects a reply for a certified block on every circuit that covers it. It is idempotent.
func (h *hop[Owner]) expectBlock(key blockKey) {
	if !isRecent(key.height, h.getHead()) {
		return
	}
	b := h.blocks.getOrAdd(key)
	if b.isCertified {
		return
	}
	for nextIndex := range h.links {
		for c := range h.listCircuits(nextIndex) {
			if c.heights.Contains(b.height) {
				c.isSettled = c.isSettled || (c.recentMask == 0 && h.tickCount-c.addedTick >= settledTickCount)
				c.recentMask |= c.getHeightBit(b.height)
				h.listAsAwaiting(c)
			}
		}
	}
	for _, c := range b.answered {
		c.clearExpectation(b.height)
	}
	b.isCertified, b.answered = true, nil
	h.rounds.wakeUp.notify()
}

// expectFrame expects a frame for a certified block from one relay, even without a circuit.
// The result has no owner, and the caller clears its expectation.
func (h *hop[Owner]) expectFrame(nextIndex int, height uint64) *circuit[Owner] {
	c := &circuit[Owner]{nextIndex: nextIndex, isRemoved: true}
	c.heights, c.recentMask, c.isSettled = onion.HeightRange{First: height, Last: height}, 1, true
	h.listAsAwaiting(c)
	return c
}

// expectCertifiedHeights expects the replies of a new circuit for the blocks that are already certified.
func (h *hop[Owner]) expectCertifiedHeights(c *circuit[Owner], head uint64) {
	for _, b := range h.blocks {
		if b.isActive() && c.heights.Contains(b.height) {
			c.recentMask |= c.getHeightBit(b.height)
		}
	}
	if last := min(c.heights.Last, head); c.heights.First <= last && c.recentMask != 2*c.getHeightBit(last)-1 {
		for _, summary := range h.ledger.ListSummaries(c.heights.First, last, maxListedRecordCount) {
			if summary.Flags.Has(ledger.FlagJointCertified) && !summary.Flags.Has(ledger.FlagRejected) {
				c.archiveMask |= c.getHeightBit(summary.Height) &^ c.recentMask
			}
		}
	}
	// Exits serve these in their spare time.
	if oldCount := int64(head+1-urgentHeightCount) - int64(c.heights.First); oldCount > 0 {
		oldMask := c.recentMask & uint32(1<<min(oldCount, onion.SpanLength)-1)
		c.recentMask, c.archiveMask = c.recentMask&^oldMask, c.archiveMask|oldMask
	}
	h.listAsAwaiting(c)
}

// startFrame returns the function that records one reply of a frame for the block with key.
func (h *hop[Owner]) startFrame(key blockKey, isCertified bool) func(*circuit[Owner]) {
	var early *trackedBlock[Owner]
	if isCertified {
		h.expectBlock(key)
	} else if b := h.blocks.getOrAdd(key); !b.isCertified {
		early = b
	}
	return func(c *circuit[Owner]) {
		c.replyCount++
		if early != nil {
			early.answered = append(early.answered, c)
		} else {
			c.clearExpectation(key.height)
		}
	}
}

func (c *circuit[Owner]) clearExpectation(height uint64) {
	bit := c.getHeightBit(height)
	if c.archiveMask&bit != 0 {
		c.archiveDeadline = 0
	}
	c.recentMask &^= bit
	c.archiveMask &^= bit
}

// deadlineCheck is the result of hop.checkDeadlines.
type deadlineCheck[Owner any] struct {
	// expired holds, by block, the circuits whose reply is no longer expected. The caller replaces each with a dummy.
	expired map[blockKey][]*circuit[Owner]
	// lowestPushedHeight is the lowest height whose reply a settled circuit awaits, or 0.
	lowestPushedHeight uint64
	hasDeadline        bool
}

// checkDeadlines ends the replies that trail those of half of the relays by as long as these took. No deadline
// runs while most relays are late, so a retry waits until the network has time for it.
func (h *hop[Owner]) checkDeadlines(now roundTime) (check deadlineCheck[Owner]) {
	var active blockTable[Owner]
	for _, b := range h.blocks {
		if b.isActive() {
			b.certifiedAt = cmp.Or(b.certifiedAt, now)
			b.isExpired = now-b.certifiedAt > blockLifetime
			active = append(active, b)
		}
	}
	oldestDueAt := slices.Repeat([]roundTime{never}, len(h.links))
	for nextIndex := range h.links {
		link := &h.links[nextIndex]
		link.awaiting = slices.DeleteFunc(link.awaiting, func(c *circuit[Owner]) bool {
			c.isListed = c.recentMask|c.archiveMask != 0
			return !c.isListed
		})
		for _, c := range link.awaiting {
			c.updateDueTime(active, now)
			oldestDueAt[nextIndex] = min(oldestDueAt[nextIndex], c.dueAt)
		}
	}
	quorumDueAt := h.monitor.findQuorumValue(func(nextIndex int) roundTime { return oldestDueAt[nextIndex] })
	for _, b := range active {
		if b.certifiedAt < quorumDueAt {
			b.deliveredAt = cmp.Or(b.deliveredAt, now)
		}
	}
	if quorumDueAt != 0 && quorumDueAt != never {
		h.rounds.grace.recordLatency(now, now-quorumDueAt-h.nextHopTimeout)
	}
	for nextIndex := range h.links {
		for _, c := range h.links[nextIndex].awaiting {
			if c.deadline == 0 && c.dueAt < quorumDueAt {
				c.deadline = c.dueAt + max(h.minTimeout, 2*active.findQuorumLatency(c.dueAt, now)+lagMargin)
			}
			h.checkCircuit(c, active, now, &check)
			check.hasDeadline = true
		}
	}
	return check
}

func (c *circuit[Owner]) updateDueTime(active blockTable[Owner], now roundTime) {
	c.addedAt = cmp.Or(c.addedAt, now)
	dueAt := never
	for _, b := range active {
		if c.expectsRecentReply(b.height) {
			dueAt = min(dueAt, max(c.addedAt, b.certifiedAt))
		}
	}
	if dueAt != c.dueAt {
		c.dueAt, c.deadline = dueAt, 0
	}
}

func (c *circuit[Owner]) expectsRecentReply(height uint64) bool {
	return c.heights.Contains(height) && c.recentMask&c.getHeightBit(height) != 0
}

func (h *hop[Owner]) checkCircuit(c *circuit[Owner], active blockTable[Owner], now roundTime, check *deadlineCheck[Owner]) {
	isOverdue := c.deadline != 0 && now >= c.deadline && !h.rounds.grace.isActive(now)
	if isOverdue {
		h.monitor.recordMiss(c.nextIndex, c.isSettled)
	}
	for _, b := range active {
		switch {
		case !c.expectsRecentReply(b.height):
		case isOverdue || b.isExpired:
			h.expireReply(c, b.blockKey, check)
		case c.isSettled:
			check.lowestPushedHeight = min(cmp.Or(check.lowestPushedHeight, b.height), b.height)
		}
	}
	if c.archiveMask == 0 {
		return
	}
	if c.archiveDeadline = cmp.Or(c.archiveDeadline, now+h.archiveTimeout); now >= c.archiveDeadline {
		for _, record := range h.listCertified(c.heights.First, c.heights.Last) {
			if c.archiveMask&c.getHeightBit(record.Header.Height) != 0 {
				h.expireReply(c, newBlockKey(record.Header), check)
			}
		}
		c.archiveMask = 0
	}
}

func (h *hop[Owner]) expireReply(c *circuit[Owner], key blockKey, check *deadlineCheck[Owner]) {
	if check.expired == nil {
		check.expired = map[blockKey][]*circuit[Owner]{}
	}
	if c.clearExpectation(key.height); !c.isRemoved {
		check.expired[key] = append(check.expired[key], c)
		h.runtime.CountDrop("reply_overdue")
	}
}
