// Package failover chooses a light node's entry among its connections, subscribes there,
// and leaves it on evidence. A block that is merely late is no evidence.
package failover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// An entry's health is a token bucket that pays for failed circuits. Eight invalid replies at once exhaust it.
const (
	LostCircuitCost, InvalidReplyCost = 1, 5
	HealthBurst                       = onion.ClassCount*InvalidReplyCost - 1
	healthRate                        = step.RetryRate / 2
)

// MaxBusyDelay after its first connection, a node no longer waits for the slot that a busy relay has reserved.
const MaxBusyDelay = 30 * time.Second

// Hooks connects a Manager to the parts that build on it.
type Hooks struct {
	// FindAnnouncedHeight returns the height up to which the node needs no announcement of a recent block.
	FindAnnouncedHeight func() uint64
	// FindAwaitedBlock returns the lowest block whose samples the entry owes now, or nil.
	FindAwaitedBlock func() *verdict.Block
	// IsCongested reports whether replies that the node asked for explain a delay of the entry since delayedAt.
	IsCongested func(delayedAt time.Time) bool
	// HandleLeave follows the end of a subscription. hasFailed is set if the entry is to blame.
	HandleLeave func(hasFailed bool)
}

// candidate is an open connection as a possible entry.
type candidate struct {
	*connections.Connection
	// refusal, refusedUntil and failedAt record what happened when the relay was last chosen.
	refusal                lightproto.Refusal
	refusedUntil, failedAt time.Time
	// hasExcessiveHints is set if the last hints since a rebalance had over a third of the relays down.
	hasExcessiveHints bool
	// isMonitor is set while the relay holds a Monitor for the present entry. After a report it gets none before rearmAt.
	isMonitor bool
	rearmAt   time.Time
	// From nextNoticeAt on, a notice of this relay that the node has not verified makes it poll the entry.
	nextNoticeAt time.Time
	// minWeight is the share of the highest weight below which the node avoids this relay. It is uniform in [0, 1).
	minWeight float64
}

// subscription is the zero value while the node has no entry.
type subscription struct {
	*candidate
	subscribedAt, answerDueAt time.Time
	roundTrip                 time.Duration
	health                    *rate.Limiter
	isExhausted               bool
	// incarnations is from the entry's hints. The node believes the part of them in isDownUnchecked, and that in isDown once it checks them.
	incarnations            []onion.Incarnation
	isDownUnchecked, isDown []bool
	hintCheck
	evidence
}

// Manager holds the node's subscription.
type Manager struct {
	*step.Environment
	hooks       Hooks
	connections *connections.Table
	blocks      *verdict.Table
	candidates  []*candidate
	entry       subscription
	// reserved is a busy relay to which the node returns before it asks any other, or nil.
	reserved   *candidate
	busyEndsAt time.Time
	weights    weightTable
}

// New returns a Manager without an entry.
func New(environment *step.Environment, table *connections.Table, blocks *verdict.Table, hooks Hooks) *Manager {
	return &Manager{Environment: environment, hooks: hooks, connections: table, blocks: blocks}
}

// AddConnection follows the greeting of c.
func (m *Manager) AddConnection(c *connections.Connection) {
	if len(m.candidates) == 0 {
		m.busyEndsAt = m.Now.Add(MaxBusyDelay)
	}
	m.candidates = append(m.candidates, &candidate{Connection: c, minWeight: m.Random.Float64()})
}

// RemoveConnection follows the end of c.
func (m *Manager) RemoveConnection(c *connections.Connection) {
	if c == m.connections.Entry() {
		m.clearEntry(false)
	}
	if m.reserved != nil && m.reserved.Connection == c {
		m.reserved = nil
	}
	m.candidates = slices.DeleteFunc(m.candidates, func(other *candidate) bool { return other.Connection == c })
}

// Incarnations returns the entry's hints. It and IsDown require an entry that has accepted the node.
func (m *Manager) Incarnations() []onion.Incarnation { return m.entry.incarnations }

// IsDown reports whether the node believes the entry's hint that a relay is down.
func (m *Manager) IsDown(relayIndex int) bool {
	if m.entry.startedAt.IsZero() {
		return m.entry.isDownUnchecked[relayIndex]
	}
	return m.entry.isDown[relayIndex]
}

// RoundTrip returns how long the entry took to accept the node. That is part of every delay, even on an idle link.
func (m *Manager) RoundTrip() time.Duration { return m.entry.roundTrip }

// Advance leaves an entry that has failed, and subscribes if the node has none.
func (m *Manager) Advance() {
	switch e := &m.entry; {
	case e.candidate == nil:
	case !m.connections.HasEntry():
		if m.HasTimedOut(e.answerDueAt, 0) {
			m.leaveEntry("it did not answer", true)
		} else if m.judgeSubscription() {
			m.leaveEntry("it did not answer, and a standby reports it down", true)
		}
	case e.isExhausted:
		m.leaveEntry("too many circuits failed", true)
		m.connections.PollAll() // The standbys may have failed with the circuits.
	case !e.startedAt.IsZero() && (e.isUnverifiable || slices.ContainsFunc(m.candidates, m.contradictsHints)):
		e.refusedUntil = m.AddJitter(step.RetryInterval)
		m.Leave("it reports over a third of the relays down")
	default:
		m.verifyHints()
		if reason := m.judgeEntry(); reason != "" {
			m.leaveEntry(reason, true)
		}
	}
	if m.entry.candidate == nil {
		m.subscribe(m.chooseEntry())
	}
}

// ScheduleTicks registers the manager's deadlines.
func (m *Manager) ScheduleTicks() {
	e := &m.entry
	if e.candidate == nil {
		for _, c := range m.candidates {
			m.ScheduleTick(c.refusedUntil)
		}
	} else if e.isExhausted {
		m.ScheduleTick(m.Now.Add(step.AnswerTimeout))
	}
	m.ScheduleTick(e.answerDueAt, e.answerDueAt.Add(m.GetReadDelay()), e.roundEndsAt, e.monitorAt, e.judgeAt)
}

// getEntryTimeout doubles with every third entry that has failed recently, so a node stops moving when all are slow.
func (m *Manager) getEntryTimeout() time.Duration {
	failedCount := step.CountElements(m.candidates, func(c *candidate) bool { return m.Now.Sub(c.failedAt) < step.ContactLifetime })
	return step.ComputeBackoff(step.EntryTimeout, step.RepairDelay, failedCount/3)
}

// chooseEntry returns nil if every open connection has refused the node, or if it must wait for a reserved slot.
func (m *Manager) chooseEntry() *candidate {
	return m.findBestCandidate(func(c *candidate) bool { return m.HasPassed(c.refusedUntil) && (m.reserved == nil || c == m.reserved) })
}

// findBestCandidate returns the eligible candidate that the node prefers as its entry, or nil.
func (m *Manager) findBestCandidate(isEligible func(*candidate) bool) (best *candidate) {
	getMajorPenalty := func(c *candidate) int {
		return step.EncodePenalties(m.connections.IsSilentFor(c.Connection, step.EntryTimeout), c.hasExcessiveHints)
	}
	getMinorPenalty := func(c *candidate) int {
		return step.EncodePenalties(m.isReportedDown(c), m.connections.IsSilentFor(c.Connection, step.AnswerTimeout), m.listsTooManyDown(c), m.isSlow(c))
	}
	for _, c := range m.candidates {
		if !isEligible(c) {
			continue
		}
		if best == nil || cmp.Or(
			getMajorPenalty(c)-getMajorPenalty(best),
			c.failedAt.Compare(best.failedAt),
			getMinorPenalty(c)-getMinorPenalty(best),
			m.getRank(c)-m.getRank(best)) < 0 {
			best = c
		}
	}
	return best
}

func (m *Manager) getRank(c *candidate) int { return m.connections.RelayRanks[c.RelayIndex] }

func (m *Manager) subscribe(c *candidate) {
	if c == nil {
		return
	}
	m.entry, m.reserved = subscription{candidate: c, subscribedAt: m.Now, answerDueAt: m.AddJitter(m.getEntryTimeout())}, nil
	m.entry.reporter = m.findReporter()
	m.connections.SetEntry(c.Connection, false)
	m.connections.SendRequest(c.Connection, &lightproto.Subscribe{Head: m.hooks.FindAnnouncedHeight()})
}

// ReturnToPreferredRelay compares ranks, so that a standby cannot displace a working entry by reporting it down.
func (m *Manager) ReturnToPreferredRelay() {
	for _, c := range m.candidates {
		c.hasExcessiveHints = false
	}
	if best := m.chooseEntry(); m.connections.HasEntry() && best != nil && m.getRank(best) < m.getRank(m.entry.candidate) && m.HasSpareBudget() {
		m.Leave("a preferred relay is usable")
	}
}

// HandleHints reports whether the hints accept a subscription. It believes that up to half of the relays are down, beyond which no block is certified.
func (m *Manager) HandleHints(hints *lightproto.Hints) (isNewEntry bool, err error) {
	e, relayCount := &m.entry, len(m.Network.Relays)
	if len(hints.Incarnations) != relayCount {
		return false, fmt.Errorf("hints for %d relays, expected %d", len(hints.Incarnations), relayCount)
	}
	e.incarnations = hints.Incarnations
	isClaimedDown := func(relayIndex int) bool { return hints.Incarnations[relayIndex] == 0 }
	e.isDownUnchecked, e.isDown = m.LimitDownRelays(connections.GetFaultLimit(relayCount), isClaimedDown), m.LimitDownRelays(relayCount/2, isClaimedDown)
	m.weights = newWeightTable(hints.Weights, e.isDown)
	zeroCount := step.CountElements(hints.Incarnations, func(incarnation onion.Incarnation) bool { return incarnation == 0 })
	e.hasExcessiveHints = zeroCount > connections.GetFaultLimit(relayCount)
	if isNewEntry = !m.connections.HasEntry(); isNewEntry {
		m.Logger.Debug("connected", "entry", e.RelayIndex)
		m.connections.SetEntry(e.Connection, true)
		m.connections.EndSearch()
		e.refusal, e.answerDueAt, e.roundTrip = lightproto.Refusal{}, time.Time{}, min(m.Now.Sub(e.subscribedAt), step.EntryTimeout)
		e.health = rate.NewLimiter(healthRate, HealthBurst)
		e.monitorAt, e.monitorWriteCount = m.Now.Add(step.BackgroundDelay+m.DrawDuration(2*step.BackgroundDelay)), 1
		if m.connections.IsBootstrapping() { // In a failover, relays have no time for more.
			e.monitorWriteCount = MonitorCount
		}
	}
	if !e.hasExcessiveHints {
		e.hintCheck = hintCheck{}
	} else if !e.isDoubted {
		// The entry pays for the polls of the check, so it cannot use up the node's quotas at the standbys, which requests for fraud proofs need.
		e.isDoubted = true
		m.ChargeEntry(LostCircuitCost)
	}
	if isNewEntry {
		m.ConfirmHints()
	}
	return isNewEntry, nil
}

// LimitDownRelays believes a claim for at most maxCount relays, which the node's secret chooses.
func (m *Manager) LimitDownRelays(maxCount int, isClaimedDown func(relayIndex int) bool) []bool {
	isDown, downCount := make([]bool, len(m.Network.Relays)), 0
	for _, relayIndex := range m.connections.RelayRanks {
		if isClaimedDown(relayIndex) && downCount < maxCount {
			isDown[relayIndex] = true
			downCount++
		}
	}
	return isDown
}

// HandleRefusal follows a refusal of the entry.
func (m *Manager) HandleRefusal(refusal *lightproto.Refusal) {
	c := m.entry.candidate
	isReserved := refusal.Reason == lightproto.RefusalBusy && !m.HasPassed(m.busyEndsAt) && !m.connections.HasEntry()
	m.Logger.Debug("refused", "entry", c.RelayIndex, "reason", [...]string{"not ready", "full", "busy", "dismissed"}[refusal.Reason])
	c.refusal = *refusal
	m.clearEntry(false)
	if isReserved {
		m.reserved, c.refusedUntil = c, step.SelectEarlier(m.Now.Add(max(refusal.RetryDelay, step.AnswerTimeout)), m.busyEndsAt)
		return
	}
	c.refusedUntil, c.failedAt = m.AddJitter(max(refusal.RetryDelay, time.Second)), m.Now
	m.leaveFullRelays()
	if m.chooseEntry() == nil {
		m.connections.RequestReplacement()
	}
}

// leaveFullRelays closes the open connections if all of their relays are full, so no relay can make the node leave another.
func (m *Manager) leaveFullRelays() {
	var waiting *candidate
	for _, c := range m.candidates {
		if c.refusal.Reason != lightproto.RefusalFull || m.HasPassed(c.refusedUntil) {
			return
		}
		if c.refusal.MayWait {
			waiting = c
		}
	}
	if waiting == nil {
		m.connections.LeaveFullRelays(nil)
		return
	}
	waiting.refusedUntil = m.Now.Add(connections.RefusalLifetime) // The next attempt must go to another relay.
	m.connections.LeaveFullRelays(waiting.Connection)
}

// ChargeEntry counts failures of circuits. Any relay on their paths may be at fault, but only the entry is on all.
func (m *Manager) ChargeEntry(cost int) {
	m.entry.isExhausted = !m.entry.health.AllowN(m.Now, cost) || m.entry.isExhausted
}

// Leave cancels the subscription, and keeps its connection as a standby.
func (m *Manager) Leave(reason string) { m.leaveEntry(reason, false) }

// leaveEntry makes an entry that has failed the last choice among the connections.
func (m *Manager) leaveEntry(reason string, hasFailed bool) {
	m.Logger.Debug("leaving the entry", "entry", m.entry.RelayIndex, "reason", reason)
	if hasFailed {
		m.entry.failedAt = m.Now
	}
	m.connections.SendMessage(m.entry.Connection, &lightproto.Subscribe{IsCancelled: true})
	m.clearEntry(hasFailed)
}

func (m *Manager) clearEntry(hasFailed bool) {
	for _, c := range m.candidates {
		c.isMonitor, c.rearmAt = false, time.Time{}
	}
	m.entry = subscription{}
	m.connections.SetEntry(nil, false)
	m.hooks.HandleLeave(hasFailed)
}
