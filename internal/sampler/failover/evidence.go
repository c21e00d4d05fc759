package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// MonitorCount standbys include a working one for 99% of the nodes when a third of the relays fail.
	MonitorCount = 4
	// reportLifetime is how long a report that a relay is down counts.
	reportLifetime = 10 * time.Second
	// The node polls an entry that has trailed a standby for trailPollDelay, at most once per trailPollInterval.
	trailPollDelay, trailPollInterval = time.Second, 4 * connections.PollInterval
	// After a failure, a Subscribe that is unanswered for recheckDelay makes the node ask for the down relays again.
	recheckDelay = 2 * step.AnswerTimeout
	// maxTrailDuration bounds how long standbys that claim to be late themselves can keep the node at an entry.
	maxTrailDuration = 30 * time.Second
	// maxSuccessorPollCount bounds the standbys that the node polls before it leaves an entry that does not answer.
	maxSuccessorPollCount = 2
	// circuitGracePeriod is how long an entry has to serve new circuits, before its standbys' deliveries count against it.
	circuitGracePeriod = 4500 * time.Millisecond
)

// evidence is what the standbys hold against one entry. Each time is zero while there is no such evidence.
type evidence struct {
	// From monitorAt on, monitorWriteCount more Monitors may have a write of their own. The others wait for a keepalive.
	monitorAt         time.Time
	monitorWriteCount int
	// reporter had just found other relays down when the node subscribed, or is nil. hasRechecked is set once it has been polled.
	reporter     *candidate
	hasRechecked bool
	// concealedAt is when a standby reported a fraud that the entry has not.
	concealedAt time.Time
	// accusedAt is when a report or a concealed fraud made the node poll the entry. Its answer ends that.
	accusedAt time.Time
	// successorPollCount counts the polls of possible next entries since then.
	successorPollCount int
	// reportedAt is the time of a Status that lists the entry as down.
	reportedAt time.Time
	// trailedAt is when the entry first owed the samples of trailed although a standby had delivered it.
	trailed   *verdict.Block
	trailedAt time.Time
	// commonDelay is the longest time for which a standby was seen to be late with that block too.
	commonDelay time.Duration
	// trailPollAt is the earliest time of the next poll because the entry trails.
	trailPollAt time.Time
	graceEndsAt time.Time
	// judgeAt is the next time at which judgeEntry may have another result.
	judgeAt time.Time
}

// NameMonitors keeps MonitorCount standbys ready to report the entry. It must follow the keepalives of the step.
func (m *Manager) NameMonitors() {
	e := &m.entry
	if !m.connections.HasEntry() || !m.HasPassed(e.monitorAt) {
		return
	}
	isUsable := func(c *candidate) bool {
		return c != e.candidate && !m.connections.IsSilentFor(c.Connection, step.EntryTimeout)
	}
	missingCount := MonitorCount - step.CountElements(m.candidates, func(c *candidate) bool { return c.isMonitor && isUsable(c) })
	for _, c := range m.candidates {
		if missingCount > 0 && !c.isMonitor && isUsable(c) && m.HasPassed(c.rearmAt) && (c.IsWriting() || e.monitorWriteCount > 0 && !m.isReportedDown(c)) {
			c.isMonitor, missingCount, e.monitorWriteCount = true, missingCount-1, e.monitorWriteCount-1
			m.connections.SendMessage(c.Connection, &lightproto.Monitor{EntryIndex: e.RelayIndex})
		}
	}
}

// HandleEntryDown polls the entry and the reporter. The reporter's answer shows any block that
// the entry lacks, and how long an answer takes on the node's link. A Monitor pays for one report.
func (m *Manager) HandleEntryDown(reporter *connections.Connection, report *lightproto.EntryDown) {
	m.connections.SetDownRelays(reporter, report.DownRelays)
	for _, c := range m.candidates {
		if c.Connection != reporter || !c.isMonitor || report.EntryIndex != m.entry.RelayIndex {
			continue
		}
		if c.isMonitor, c.rearmAt = false, m.Now.Add(connections.PollInterval); m.reportsDown(c.Connection, m.entry.candidate) {
			m.connections.PollOnce(reporter)
			m.accuseEntry()
		}
	}
}

// HandleStatus follows a Status on the open connection c.
func (m *Manager) HandleStatus(c *connections.Connection) {
	switch e := &m.entry; {
	case !m.connections.HasEntry():
	case c == e.Connection:
		e.accusedAt, e.successorPollCount = time.Time{}, 0
	case m.reportsDown(c, e.candidate):
		e.reportedAt = cmp.Or(e.reportedAt, m.Now)
		if e.Head < m.blocks.Head() || m.HasPassed(e.StatusAt.Add(step.EntryTimeout)) {
			m.accuseEntry()
		}
	}
}

// RecordFraudReport follows any evidence against a block from the entry, and from a standby c only a rejection or a new notice. isVerified is set if
// that has rejected the block. A proof may take seconds, so each standby can also have the entry polled by a notice, once per step.RebalanceInterval.
func (m *Manager) RecordFraudReport(c *connections.Connection, isVerified bool) {
	e, index := &m.entry, slices.IndexFunc(m.candidates, func(other *candidate) bool { return other.Connection == c })
	switch {
	case !m.connections.HasEntry():
	case c == e.Connection:
		e.concealedAt = time.Time{}
	case isVerified:
		e.concealedAt = cmp.Or(e.concealedAt, m.Now)
	case index >= 0 && m.HasPassed(m.candidates[index].nextNoticeAt):
		e.concealedAt, m.candidates[index].nextNoticeAt = cmp.Or(e.concealedAt, m.Now), m.Now.Add(step.RebalanceInterval)
	}
}

// pollSuccessor lets a standby that is as silent as the accused entry lose its rank before the node moves there.
func (m *Manager) pollSuccessor() {
	e := &m.entry
	c := m.findBestCandidate(func(c *candidate) bool { return c != e.candidate && m.HasPassed(c.refusedUntil) })
	if c != nil && e.successorPollCount < maxSuccessorPollCount && c.StatusAt.Before(e.accusedAt) && !m.connections.OwesStatusFor(c.Connection, 0) {
		e.successorPollCount++
		m.connections.Poll(c.Connection)
	}
}

func (m *Manager) accuseEntry() {
	m.entry.accusedAt = cmp.Or(m.entry.accusedAt, m.Now)
	m.connections.PollOnce(m.entry.Connection)
}

// reportsDown ignores a relay that finds most others down, because that relay is cut off or lies.
func (m *Manager) reportsDown(reporter *connections.Connection, c *candidate) bool {
	return reporter != c.Connection && m.Now.Sub(reporter.ReportedAt) < reportLifetime &&
		reporter.DownRelays.Has(c.RelayIndex) && 2*reporter.DownRelays.Count() <= len(m.Network.Relays)
}

// isReportedDown reports whether at least half of the relays that have answered recently find c down.
// It ignores denials that precede the last report by step.AnswerTimeout, because the failure may lie in between.
func (m *Manager) isReportedDown(c *candidate) bool {
	reportCount, reportedAt := 0, time.Time{}
	for _, other := range m.candidates {
		if m.reportsDown(other.Connection, c) {
			reportCount, reportedAt = reportCount+1, step.SelectLater(reportedAt, other.ReportedAt)
		}
	}
	return reportCount > 0 && reportCount >= step.CountElements(m.candidates, func(other *candidate) bool {
		return other != c && reportedAt.Sub(other.ReportedAt) < step.AnswerTimeout && !other.DownRelays.Has(c.RelayIndex)
	})
}

// IsEntryReportedDown requires an entry.
func (m *Manager) IsEntryReportedDown() bool { return m.isReportedDown(m.entry.candidate) }

// GraceEnd returns when the entry has had the time to serve the newest circuits for recent blocks.
func (m *Manager) GraceEnd() time.Time { return m.entry.graceEndsAt }

// ExtendGracePeriod follows a new circuit for a recent block. The entry pays for each second, so it
// cannot hold a node by losing one circuit after another. An entry that is reported down gets none.
func (m *Manager) ExtendGracePeriod() {
	if e := &m.entry; !m.IsEntryReportedDown() {
		added := circuitGracePeriod - max(e.graceEndsAt.Sub(m.Now), 0)
		e.graceEndsAt = m.Now.Add(circuitGracePeriod)
		m.ChargeEntry(int(added / time.Second))
	}
}

// hasTimedOut also schedules the step in which its result changes.
func (m *Manager) hasTimedOut(start time.Time, timeout time.Duration) bool {
	hasTimedOut := m.HasTimedOut(start, timeout)
	if !hasTimedOut && !start.IsZero() {
		m.entry.judgeAt = step.SelectEarlier(m.entry.judgeAt, start.Add(timeout+m.GetReadDelay()))
	}
	return hasTimedOut
}

// findReporter returns the standby that has most recently listed several down relays, unless the node knows the entry to be among them.
func (m *Manager) findReporter() (reporter *candidate) {
	for _, c := range m.candidates {
		isRecent := c != m.entry.candidate && m.Now.Sub(c.ReportedAt) < step.EntryTimeout && c.DownRelays.Count() > 1
		if isRecent && (reporter == nil || c.ReportedAt.After(reporter.ReportedAt)) && !m.IsEntryReportedDown() {
			reporter = c
		}
	}
	return reporter
}

// judgeSubscription reports whether the node has failed over to a relay that is down too. Relays that fail together are not all found at once.
func (m *Manager) judgeSubscription() bool {
	e := &m.entry
	if e.judgeAt = (time.Time{}); !slices.Contains(m.candidates, e.reporter) || !m.hasTimedOut(e.subscribedAt, recheckDelay) {
		return false
	}
	if !e.hasRechecked {
		e.hasRechecked = true
		m.connections.PollOnce(e.reporter.Connection)
	}
	return m.IsEntryReportedDown()
}

// judgeEntry returns why the node must leave its entry, or "".
func (m *Manager) judgeEntry() (reason string) {
	e := &m.entry
	e.judgeAt = time.Time{}
	if m.hasTimedOut(e.concealedAt, step.AnswerTimeout) {
		e.concealedAt = time.Time{}
		m.accuseEntry()
	}
	// An entry refutes a false report by answering, and by showing that it knows the newest block.
	if m.hasTimedOut(e.reportedAt, step.AnswerTimeout) {
		e.reportedAt = time.Time{}
		head := m.blocks.Head()
		if (!e.accusedAt.IsZero() || e.Head < head && m.blocks.HasBlock(head, (*verdict.Block).IsAwaitingSamples)) && m.IsEntryReportedDown() {
			return "a standby reports it down, and it does not answer or lacks the newest block"
		}
	}
	if m.hasTimedOut(e.accusedAt, m.getEntryTimeout()-(maxSuccessorPollCount+1)*step.AnswerTimeout) {
		m.pollSuccessor()
	}
	// A block that no entry delivers must not drain the budget for the next one.
	if m.hasTimedOut(e.accusedAt, m.getEntryTimeout()) && m.HasSpareBudget() && !m.hooks.IsCongested(e.accusedAt) {
		return "a standby has evidence against it, and it does not answer"
	}
	if m.trailsStandbys(m.hooks.FindAwaitedBlock()) && m.HasSpareBudget() {
		return "standbys have delivered a block that it has not"
	}
	return ""
}

// trailsStandbys judges the entry by the answers to keepalives. The longer the standbys were late with b, the longer the entry may be.
func (m *Manager) trailsStandbys(b *verdict.Block) bool {
	e := &m.entry
	if b == nil {
		return false
	}
	if b != e.trailed {
		e.trailed, e.trailedAt, e.commonDelay = b, time.Time{}, 0
	}
	aheadCount, lateCount, firstAheadAt := 0, 0, time.Time{}
	for _, c := range m.candidates {
		switch {
		case c == e.candidate:
		case c.DeliveredHeight >= b.DueHeight || m.reportsDown(c.Connection, e.candidate):
			aheadCount, firstAheadAt = aheadCount+1, step.SelectEarlier(firstAheadAt, c.ReportedAt)
		case !c.StatusAt.Before(b.AskedAt):
			e.commonDelay = max(e.commonDelay, c.StatusAt.Sub(b.AskedAt))
			lateCount += step.EncodePenalties(!c.StatusAt.Before(e.trailedAt))
		}
	}
	if aheadCount == 0 {
		e.trailedAt = time.Time{}
		return false
	}
	isReportedDown := m.IsEntryReportedDown()
	if e.trailedAt.IsZero() || !isReportedDown { // An entry that is reported down gains no time by losing circuits.
		e.trailedAt = step.SelectLater(cmp.Or(e.trailedAt, firstAheadAt), b.DueAt)
	}
	// A standby can cause neither a false claim of the entry nor its silence.
	isConfirmed := e.DeliveredHeight >= b.DueHeight || m.connections.OwesStatusFor(e.Connection, step.EntryTimeout-trailPollDelay)
	timeout, startedAt := m.getEntryTimeout(), e.trailedAt.Add(2*e.commonDelay)
	if isReportedDown { // Relays exclude a slow peer only if they have the time for its clients.
		isConfirmed, startedAt = true, e.trailedAt
	}
	if m.hasTimedOut(startedAt, trailPollDelay) && m.HasPassed(e.trailPollAt) {
		e.trailPollAt = m.Now.Add(trailPollInterval)
		m.connections.PollNextStandby()
		if !isConfirmed {
			m.connections.PollOnce(e.Connection)
		}
	}
	hasTrailed := aheadCount > lateCount && (m.hasTimedOut(startedAt, timeout) && isConfirmed || m.hasTimedOut(startedAt, 2*timeout))
	return m.hasTimedOut(e.trailedAt, trailPollDelay) && !m.hooks.IsCongested(e.trailedAt) && (hasTrailed || m.hasTimedOut(e.trailedAt, maxTrailDuration))
}
