package sampler

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// delay is a period in which the entry has not delivered one height. Its zero value means that there is none.
type delay struct {
	height    uint64
	startedAt time.Time
	// watchedHeight is the higher of height and the head at startedAt. Standbys may have delivered
	// a lower block before a backlog began, which does not show that they would serve it now.
	watchedHeight uint64
	// suspectedAt is set once the height is known to be certified, or the entry is silent.
	suspectedAt time.Time
	// deliveredAt and leaveAt are set once a standby has delivered watchedHeight, and probeEndsAt once such a standby reports the entry down.
	deliveredAt, leaveAt, probeEndsAt time.Time
	// confirmedLeaveAt replaces leaveAt while the entry confirms the delay; see isDelayConfirmedByEntry.
	confirmedLeaveAt time.Time
}

// expectNextBlock sets when the next block is overdue. It uses the shorter of
// the last two gaps between verdicts, so that one late block does not excuse the next.
func (s *Sampler) expectNextBlock() {
	// The verdict of another block does not end the delay of one that a standby has delivered.
	if d := &s.entry.delay; !d.deliveredAt.IsZero() && !s.isOldHeight(d.height) && s.hasBlockAwaitingSamples(d.height) {
		if s.entry.deliveredHeight < d.height {
			s.pollConnection(s.entry.connection) // The answer may confirm the delay.
		}
		return
	}
	var gap time.Duration
	deliveredAt := cmp.Or(s.entry.delay.deliveredAt, s.now)
	if !s.entry.verdictAt.IsZero() {
		gap = deliveredAt.Sub(s.entry.verdictAt)
	}
	expectedGap := max(min(gap, s.entry.verdictGap, maxBlockGap), minBlockGap)
	s.entry.verdictAt, s.entry.verdictGap = deliveredAt, gap
	s.entry.overdueAt = deliveredAt.Add(expectedGap + overdueMargin + s.drawDuration(overdueMargin))
}

// postponeOverdue gives the entry time to serve new circuits. It pays for that time,
// so it cannot hold a node by losing one circuit after another. An entry that standbys find slow gets none.
func (s *Sampler) postponeOverdue() {
	if s.isReportedDown(s.entry.connection) {
		return
	}
	remaining := max(s.entry.overdueAt.Sub(s.now), 0)
	if added := minBlockGap + overdueMargin - remaining; added > 0 {
		s.entry.overdueAt = s.now.Add(remaining + added)
		s.chargeEntry(int(added.Round(time.Second) / time.Second))
	}
}

// findOverdueHeight returns the lowest height that the entry should have delivered, or 0. It may not exist yet.
func (s *Sampler) findOverdueHeight() uint64 {
	isOverdue := s.hasPassed(s.entry.overdueAt)
	for _, b := range s.pending {
		// An entry that standbys find slow cannot end a delay by losing the block's circuits.
		isAwaited := slices.ContainsFunc(s.circuits, func(c *circuit) bool { return s.awaitsSamples(c, b) }) ||
			(b.height == s.entry.delay.height && s.isReportedDown(s.entry.connection))
		if isAwaited && (s.hasPassed(b.overdueAt) || (isOverdue && !s.isOldHeight(b.height))) {
			return b.height
		}
	}
	if isOverdue && !s.isOnDemand {
		return s.head + 1
	}
	return 0
}

// watchEntry leaves an entry that has not delivered a block some time after standbys have.
// Nothing expires while they are late too, or while no block exists.
func (s *Sampler) watchEntry() {
	d := &s.entry.delay
	if height := s.findOverdueHeight(); height == 0 {
		*d = delay{}
		return
	} else if height != d.height {
		if s.hasPassed(s.entry.overdueAt) && s.isLateSince(s.entry.overdueAt) {
			return // Unread data may hold the block.
		}
		*d = delay{height: height, startedAt: s.now, watchedHeight: max(height, s.head)}
		s.pollConnection(s.entry.connection)
	}
	deliveredCount, isReportedDown := s.countDeliveries(d.watchedHeight)
	isEntrySilent := s.isSilentFor(s.entry.connection, answerTimeout)
	if d.height <= s.head || isEntrySilent {
		d.suspectedAt = cmp.Or(d.suspectedAt, s.now)
	} else {
		d.suspectedAt = time.Time{}
	}
	if deliveredCount < minWatchCount && (isEntrySilent || !s.isLateSince(d.startedAt)) {
		s.addWatches(d.watchedHeight, s.getWatchCount(d, isEntrySilent)-deliveredCount)
	}
	if deliveredCount == 0 {
		return
	}
	d.deliveredAt = cmp.Or(d.deliveredAt, s.now)
	// The word of a single standby counts half, and the lateness of the standbys stretches the timeout.
	timeout, lateness := s.getEntryTimeout(), min(s.now.Sub(d.startedAt)/2, entryTimeout)
	d.leaveAt = selectEarlierTime(d.leaveAt, s.now.Add(timeout*minWatchCount/time.Duration(min(deliveredCount, minWatchCount))+lateness))
	d.confirmedLeaveAt = cmp.Or(d.confirmedLeaveAt, s.now.Add(timeout+lateness))
	isExpired := s.hasEntryMissed(d.leaveAt) || (s.hasEntryMissed(d.confirmedLeaveAt) && s.isDelayConfirmedByEntry(d.height))
	// An entry refutes a false report by showing that it knows the block.
	lacksBlock := s.entry.head < d.height
	if isReportedDown && lacksBlock && d.probeEndsAt.IsZero() {
		s.pollConnection(s.entry.connection)
		d.probeEndsAt = s.entry.askedAt.Add(answerTimeout)
	}
	isCongested := s.isEntryCongested()
	if isCongested {
		s.probeBandwidth()
	}
	// A block that no entry delivers must not drain the budget for the next one.
	if (isExpired && s.hasSpareBudget() && !isCongested) || (lacksBlock && s.hasEntryMissed(d.probeEndsAt)) {
		s.failEntry("standbys have delivered a block that it has not")
	}
}

// isDelayConfirmedByEntry reports whether the entry ignores a poll, or claims to have delivered height. A standby cannot
// cause either, so the entry then counts as a second standby. With three connections, only one may be honest.
func (s *Sampler) isDelayConfirmedByEntry(height uint64) bool {
	return s.isSilentFor(s.entry.connection, entryTimeout) || s.entry.deliveredHeight >= height
}

// countDeliveries counts the standbys that have delivered height. It ignores claims for a height without a certificate.
func (s *Sampler) countDeliveries(height uint64) (count int, isEntryReportedDown bool) {
	for _, c := range s.connections {
		if c != s.entry.connection && height <= min(c.deliveredHeight, s.head) {
			count++
			isEntryReportedDown = isEntryReportedDown || c.downRelays.Has(s.entry.relayIndex)
		}
	}
	return count, isEntryReportedDown
}

// getWatchCount returns the number of standbys to ask. It is low while the entry denies that the block exists,
// or has only just admitted it. Otherwise it grows each time that the delay doubles, because the first ones may all be faulty.
// All are asked if the entry is silent and no second standby confirms the first delivery within answerTimeout.
func (s *Sampler) getWatchCount(d *delay, isEntrySilent bool) int {
	doublingCount := bits.Len(uint(s.now.Sub(d.suspectedAt) / retryInterval))
	isUnconfirmed := !d.deliveredAt.IsZero() && s.hasPassed(d.deliveredAt.Add(answerTimeout))
	switch {
	case d.suspectedAt.IsZero() || (doublingCount == 0 && !isEntrySilent && !isUnconfirmed):
		return minWatchCount
	case isEntrySilent && isUnconfirmed:
		return len(s.connections)
	}
	return 2*minWatchCount + doublingCount
}

// addWatches makes count standbys answer once they have delivered height.
func (s *Sampler) addWatches(height uint64, count int) {
	for _, c := range s.connections {
		if count <= 0 || c == s.entry.connection || c.deliveredHeight >= height || !s.isResponsive(c) {
			continue
		}
		count--
		if c.watchedHeight <= c.deliveredHeight || c.watchedHeight > height {
			c.watchedHeight = height
			c.unansweredCount++
			s.sendMessage(c, &lightproto.Poll{Head: s.head, WatchedHeight: height})
		}
	}
}
