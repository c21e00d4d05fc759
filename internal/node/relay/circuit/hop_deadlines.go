package circuit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
)

const (
	// lagMargin is the least time by which a peer trails half of the relays before its reply ends.
	lagMargin = 300 * time.Millisecond
	// blockLifetime after its certificate, a block's replies end even if most relays lack them.
	// Later requests get the timeout of old blocks, because exits are about to drop it from memory.
	blockLifetime = 45 * time.Second
	// archiveCheckInterval is the resolution of the timeout of old blocks.
	archiveCheckInterval = 400 * time.Millisecond

	never rounds.Time = math.MaxInt64
)

// deadlineCheck is the result of hop.checkDeadlines.
type deadlineCheck[Owner any] struct {
	// expired holds, by block, the circuits whose reply is no longer expected. The caller replaces each with a dummy.
	expired map[blockKey][]*circuit[Owner]
	// lowestPushedHeight is the lowest height whose reply a settled circuit awaits, or 0.
	lowestPushedHeight uint64
	// quorumLatency is how long the oldest reply that half of the relays still owe has been due.
	quorumLatency time.Duration
	hasDeadline   bool
}

// deadline dates a peer's replies. They became due at dueAt, and at quorumAt half of the relays had sent theirs.
type deadline struct{ dueAt, quorumAt rounds.Time }

// checkMiss reports whether a peer trails half of the relays by as long as these took, stretched if they have no slack.
// Only a missed push excludes it, because a light node can make the replies of new circuits late.
func (h *hop[Owner]) checkMiss(nextIndex int, d deadline, isPush bool, now rounds.Time) bool {
	quorumDuration := d.quorumAt - d.dueAt
	lag := max(h.minTimeout-quorumDuration, quorumDuration+lagMargin)
	if d.quorumAt == 0 || now-d.quorumAt < lag {
		return false
	}
	h.Monitor.ProbeLatePeer(nextIndex)
	isMissed := now-d.quorumAt >= h.Monitor.StretchLag(lag, h.maxLag)+h.getStallMargin(nextIndex)
	if isMissed && isPush {
		h.Monitor.RecordMiss(nextIndex)
	}
	return isMissed
}

// getStallMargin is at least that of the median link, because a new circuit through other relays takes as long as several of their
// round trips, however near this peer is. It bounds, at an entry, the margin of the middle's own link to any exit too.
func (h *hop[Owner]) getStallMargin(nextIndex int) time.Duration {
	margin := max(h.Monitor.GetStallMargin(nextIndex), h.Monitor.GetMedianStallMargin())
	if h.requestKind == entryHop.requestKind {
		return margin + h.Monitor.GetMaxStallMargin()
	}
	return margin
}

// checkDeadlines ends the replies that have missed their deadline. None runs while most relays are late.
// Its cost does not depend on the number of circuits that wait.
func (h *hop[Owner]) checkDeadlines(now rounds.Time) (check deadlineCheck[Owner]) {
	oldestDueAt := make([]rounds.Time, len(h.links))
	for nextIndex := range h.links {
		oldestDueAt[nextIndex] = h.links[nextIndex].updateGroups(now)
	}
	quorumDueAt := h.Monitor.FindQuorumValue(func(nextIndex int) rounds.Time { return oldestDueAt[nextIndex] })
	if quorumDueAt != 0 && quorumDueAt != never {
		check.quorumLatency = now - quorumDueAt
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
			if group.quorumAt == 0 && group.dueAt < quorumDueAt {
				group.quorumAt = now
			}
			h.checkGroup(nextIndex, group, now, &check)
		}
	}
	h.checkOldBlocks(now, &check)
	return check
}

// hasMostReplies reports whether half of the relays have sent a frame for b, or owe none. It ignores all other
// blocks, and the further replies of new circuits and late exits.
func (h *hop[Owner]) hasMostReplies(b *trackedBlock[Owner]) bool {
	return never == h.Monitor.FindQuorumValue(func(nextIndex int) rounds.Time {
		for _, group := range h.links[nextIndex].groups {
			if group.block == b && !b.hasSentFrame[nextIndex] {
				return group.dueAt
			}
		}
		return never
	})
}

// updateGroups dates new groups and removes finished ones. It returns when the oldest remaining one became due.
func (l *hopLink[Owner]) updateGroups(now rounds.Time) (oldestDueAt rounds.Time) {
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

func (h *hop[Owner]) checkGroup(nextIndex int, group *replyGroup[Owner], now rounds.Time, check *deadlineCheck[Owner]) {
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
	group.isMissed = group.isMissed || h.checkMiss(nextIndex, group.deadline, group.isSettled, now)
}

// checkOldBlocks stretches its timeout, because exits without slack give old blocks less time.
func (h *hop[Owner]) checkOldBlocks(now rounds.Time, check *deadlineCheck[Owner]) {
	check.hasDeadline = check.hasDeadline || len(h.catchingUp) > 0
	if now < h.archiveCheckAt {
		return
	}
	h.archiveCheckAt = now + archiveCheckInterval
	timeout := h.Monitor.StretchTimeout(h.archiveTimeout, h.archiveTimeout+h.maxLag)
	h.catchingUp = slices.DeleteFunc(h.catchingUp, func(c *circuit[Owner]) bool {
		c.archiveDueAt = cmp.Or(c.archiveDueAt, now)
		if len(c.archiveTags) > 0 && now-c.archiveDueAt >= timeout {
			for _, record := range catalog.ListCertified(h.Ledger, c.heights.First, c.heights.Last) {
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
		h.Runtime.CountDrop("reply_overdue")
	}
}
