package relay

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// lagMargin is the least time by which a peer trails half of the relays before its reply ends.
	lagMargin = 300 * time.Millisecond
	// blockLifetime after its certificate, a block's replies end even if most relays lack them.
	// Later requests get the timeout of old blocks, because exits are about to drop it from memory.
	blockLifetime = 45 * time.Second
	// archiveCheckInterval is the resolution of the timeout of old blocks.
	archiveCheckInterval = 400 * time.Millisecond

	never roundTime = math.MaxInt64
)

// deadlineCheck is the result of hop.checkDeadlines.
type deadlineCheck[Owner any] struct {
	// expired holds, by block, the circuits whose reply is no longer expected. The caller replaces each with a dummy.
	expired map[blockKey][]*circuit[Owner]
	// lowestPushedHeight is the lowest height whose reply a settled circuit awaits, or 0.
	lowestPushedHeight uint64
	hasDeadline        bool
}

// checkDeadlines ends the replies that trail those of half of the relays by as long as these took. No deadline
// runs while most relays are late. Its cost does not depend on the number of circuits that wait.
func (h *hop[Owner]) checkDeadlines(now roundTime) (check deadlineCheck[Owner]) {
	oldestDueAt := make([]roundTime, len(h.links))
	for nextIndex := range h.links {
		oldestDueAt[nextIndex] = h.links[nextIndex].updateGroups(now)
	}
	quorumDueAt := h.monitor.findQuorumValue(func(nextIndex int) roundTime { return oldestDueAt[nextIndex] })
	if quorumDueAt != 0 && quorumDueAt != never {
		h.rounds.grace.recordLatency(now, now-quorumDueAt-h.nextHopTimeout)
	}
	for _, b := range h.blocks {
		if b.isActive() {
			b.certifiedAt = cmp.Or(b.certifiedAt, now)
			b.isExpired = now-b.certifiedAt > blockLifetime
			b.isDelivered = b.isDelivered || h.hasMostReplies(b)
		}
	}
	for nextIndex := range h.links {
		for _, group := range h.links[nextIndex].groups {
			if group.deadline == 0 && group.dueAt < quorumDueAt {
				group.deadline = group.dueAt + max(h.minTimeout, 2*(now-group.dueAt)+lagMargin)
			}
			h.checkGroup(nextIndex, group, now, &check)
		}
	}
	h.checkOldBlocks(now, &check)
	return check
}

// hasMostReplies reports whether half of the relays owe no reply for b. It ignores all other blocks, which may wait for b.
// It also ignores circuits that arrived after the certificate, because a stream of those would keep b in the window.
func (h *hop[Owner]) hasMostReplies(b *trackedBlock[Owner]) bool {
	return never == h.monitor.findQuorumValue(func(nextIndex int) roundTime {
		for _, group := range h.links[nextIndex].groups {
			if group.block == b && group.dueAt <= b.certifiedAt {
				return group.dueAt
			}
		}
		return never
	})
}

// updateGroups dates new groups and removes finished ones. It returns when the oldest remaining one became due.
func (l *hopLink[Owner]) updateGroups(now roundTime) (oldestDueAt roundTime) {
	oldestDueAt = never
	l.groups = slices.DeleteFunc(l.groups, func(group *replyGroup[Owner]) bool {
		for len(group.circuits) > 0 && !group.circuits[0].expectsRecentReply(group.block.blockKey) {
			group.circuits = group.circuits[1:]
		}
		if len(group.circuits) == 0 {
			return true
		}
		group.dueAt = cmp.Or(group.dueAt, now)
		oldestDueAt = min(oldestDueAt, group.dueAt)
		return false
	})
	return oldestDueAt
}

func (h *hop[Owner]) checkGroup(nextIndex int, group *replyGroup[Owner], now roundTime, check *deadlineCheck[Owner]) {
	check.hasDeadline = true
	b := group.block
	if group.isMissed || b.isExpired {
		for _, c := range group.circuits {
			if c.expectsRecentReply(b.blockKey) {
				h.expireReply(c, b.blockKey, check)
			}
		}
	} else if group.isSettled {
		check.lowestPushedHeight = min(cmp.Or(check.lowestPushedHeight, b.height), b.height)
	}
	if !group.isMissed && group.deadline != 0 && h.rounds.grace.hasExpired(now, group.deadline, h.extensionCount) {
		group.isMissed = true
		h.monitor.recordMiss(nextIndex, group.isSettled)
	}
}

// checkOldBlocks extends its timeout during a backlog, in which exits have no spare time for old blocks.
func (h *hop[Owner]) checkOldBlocks(now roundTime, check *deadlineCheck[Owner]) {
	check.hasDeadline = check.hasDeadline || len(h.catchingUp) > 0
	if now < h.archiveCheckAt {
		return
	}
	h.archiveCheckAt = now + archiveCheckInterval
	h.catchingUp = slices.DeleteFunc(h.catchingUp, func(c *circuit[Owner]) bool {
		c.archiveDeadline = cmp.Or(c.archiveDeadline, now+h.archiveTimeout)
		if len(c.archiveTags) > 0 && h.rounds.grace.hasExpired(now, c.archiveDeadline, h.extensionCount) {
			for _, record := range h.listCertified(c.heights.First, c.heights.Last) {
				if key := newBlockKey(record.Header); slices.Contains(c.archiveTags, key.tag) {
					h.expireReply(c, key, check)
				}
			}
			c.archiveTags = nil
		}
		return len(c.archiveTags) == 0
	})
}

func (h *hop[Owner]) expireReply(c *circuit[Owner], key blockKey, check *deadlineCheck[Owner]) {
	if check.expired == nil {
		check.expired = map[blockKey][]*circuit[Owner]{}
	}
	if c.clearExpectation(key); !c.isRemoved {
		check.expired[key] = append(check.expired[key], c)
		h.runtime.CountDrop("reply_overdue")
	}
}
