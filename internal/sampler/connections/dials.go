package connections

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	// A starting node dials the next relay up to dialGap after a greeting, or at least dialGap after a dial that is still unanswered.
	dialGap = 2 * step.AnswerTimeout
	// MaxDialDelay bounds each wait for overloaded relays. Until the node has heard minHeardCount relays it bounds
	// all waits together, because fewer may collude to keep it from an honest standby, and so conceal a fraud.
	MaxDialDelay, minHeardCount = 8 * time.Second, 4
	// During a recovery, the next dial waits yieldFactor times as long as the last one waited for its relay.
	yieldFactor = 20
	// A node that most relays refuse as outdated dials after minOutdatedDelay, which doubles up to maxOutdatedDelay.
	minOutdatedDelay, maxOutdatedDelay = time.Minute, time.Hour
	// For RefusalLifetime after a refusal, a failed dial counts as another, because full relays limit their handshakes.
	RefusalLifetime = 90 * time.Second
)

type dialState struct {
	// closedAt holds the relays whose connection or dial ended within step.ContactLifetime.
	closedAt map[int]time.Time
	// failedAt holds when a dial to each relay last failed. Dead preferred relays would otherwise take all dials of a node that is not bootstrapping.
	failedAt map[int]time.Time
	// isBootstrapping is set from the time at which at most a third of the connections are open until all are.
	isBootstrapping bool
	dialAt          time.Time
	// These describe the dials since the last greeting.
	failureCount, outdatedCount int
	// busyRelays have had no time for a dial, and waitEndsAt is MaxDialDelay after the first wait, since the node began to bootstrap.
	busyRelays []int
	waitEndsAt time.Time
	// greetedAt and lastDialDuration describe the last greeting.
	greetedAt                             time.Time
	lastDialDuration, fastestDialDuration time.Duration
	recoveryEndsAt                        time.Time
	// replaceAt is when a standby is replaced because the node has no entry, or one that does not answer.
	replaceAt        time.Time
	replacementCount int // Since an entry last answered.
	// A redial is a dial within step.ContactLifetime, by a bootstrapping node that has no other relay left.
	// redialCount counts those since all connections were open, and redialAt is the earliest time of the next.
	redialCount int
	redialAt    time.Time
	searchState
}

// IsBootstrapping reports whether the node has not had all of its connections since it had at most a third.
func (t *Table) IsBootstrapping() bool { return t.isBootstrapping }

// IsPreferred reports whether the node's secret makes relayIndex one of its standing connections.
func (t *Table) IsPreferred(relayIndex int) bool { return t.RelayRanks[relayIndex] < t.TargetCount }

// Advance closes the connections that have timed out, and dials.
func (t *Table) Advance() {
	for _, c := range slices.Backward(t.connections) {
		if !c.closeAt.IsZero() && t.HasPassed(c.closeAt) {
			t.Close(c)
			t.dialAt = step.SelectEarlier(t.dialAt, t.Now.Add(t.DrawDuration(step.RepairDelay))) // The timeouts have postponed it already.
		}
	}
	if t.HasEntry() && t.entry.askedAt.IsZero() { // A stall of all relays for up to step.RepairDelay causes no dial.
		t.replaceAt, t.replacementCount = t.Now.Add(step.RepairDelay+t.DrawDuration(step.RetryInterval)), 0
	}
	if t.HasPassed(t.replaceAt) {
		t.replaceAt = t.AddJitter(step.ComputeBackoff(step.RepairDelay, step.RebalanceInterval, t.replacementCount))
		if t.replacementCount++; t.replacementCount == 1 && t.IsUnanswered() {
			t.PollAll() // The others may have died with the entry's.
		}
		t.replaceStandby()
	}
	if len(t.connections) < t.limit && t.HasPassed(t.dialAt) {
		t.dialNextRelay()
	}
}

// chooseDial returns the next relay to dial. It avoids the exits of unscheduled
// circuits, which could attribute such a circuit to a node that connects soon afterwards.
func (t *Table) chooseDial(isRedial bool) (relayIndex int, found bool) {
	isOffline := t.CountOpen() == 0 || t.waitingConnection != nil
	maps.DeleteFunc(t.closedAt, func(_ int, closedAt time.Time) bool { return t.HasPassed(closedAt.Add(step.ContactLifetime)) })
	var candidates []int
	for relayIndex := range t.RelayRanks {
		isDue := isRedial || t.getCloseTime(relayIndex).IsZero()
		if t.Find(relayIndex) == nil && (isOffline || isDue && !t.IsForger(relayIndex)) {
			candidates = append(candidates, relayIndex)
		}
	}
	if len(candidates) == 0 {
		return 0, false
	}
	return slices.MinFunc(candidates, func(a, b int) int {
		return cmp.Or(
			t.getCloseTime(a).Compare(t.getCloseTime(b)),
			t.getDialPenalty(a)-t.getDialPenalty(b),
			t.getDialRank(a)-t.getDialRank(b))
	}), true
}

func (t *Table) getDialPenalty(relayIndex int) int {
	hasFailed := !t.isBootstrapping && !t.HasPassed(t.failedAt[relayIndex].Add(step.RebalanceInterval))
	return step.EncodePenalties(hasFailed, t.hooks.IsUnscheduledExit(relayIndex))
}

// dialNextRelay overlaps dials only if one takes far longer than the last, because busy relays queue their handshakes.
func (t *Table) dialNextRelay() {
	t.dialAt = t.AddJitter(step.RepairDelay)
	reserve, isUrgent := step.RetryReserve, t.isBootstrapping && !t.IsRefused()
	if isUrgent {
		pendingCount := step.CountElements(t.connections, func(c *Connection) bool { return !c.isOpen && !c.dialedAt.Before(t.greetedAt) })
		limit := MaxDialDelay
		if !t.hasHeardEnough() {
			limit = step.RetryInterval
		}
		t.dialAt, reserve = t.AddJitter(step.ComputeBackoff(max(dialGap, 2*t.lastDialDuration), limit, pendingCount)), 0
	}
	relayIndex, found := t.chooseDial(false)
	isRedial := !found && isUrgent && t.HasPassed(t.redialAt)
	if isRedial {
		relayIndex, found = t.chooseDial(true)
	}
	if !found || !t.SpendBudget(1, reserve) {
		return
	}
	isStandby := slices.ContainsFunc(t.connections, func(c *Connection) bool { return c != t.waitingConnection })
	t.actions.Dials = append(t.actions.Dials, Dial{RelayIndex: relayIndex, IsStandby: isStandby})
	t.connections = append(t.connections, &Connection{RelayIndex: relayIndex, dialedAt: t.Now})
	if isRedial {
		t.redialAt = t.AddJitter(step.ComputeBackoff(step.AnswerTimeout, step.ContactLifetime, t.redialCount/t.TargetCount))
		t.redialCount++
	}
}

// replaceStandby exchanges the least preferred standby for a new dial, if the table is full.
func (t *Table) replaceStandby() {
	if _, found := t.chooseDial(false); !found || len(t.connections) < t.limit || !t.HasSpareBudget() {
		return
	}
	standbys := step.RemoveElement(slices.Clone(t.connections), t.entry)
	t.Close(slices.MaxFunc(standbys, func(a, b *Connection) int { return t.RelayRanks[a.RelayIndex] - t.RelayRanks[b.RelayIndex] }))
	t.dialAt = t.Now
}

// RequestReplacement replaces a standby, unless that has happened since an entry last answered.
func (t *Table) RequestReplacement() {
	if t.replacementCount == 0 {
		t.replaceAt = t.Now
	}
}

// ReturnToPreferredRelay replaces one standby, which spreads the load again after relays have healed.
func (t *Table) ReturnToPreferredRelay() {
	if relayIndex, found := t.chooseDial(false); found && t.IsPreferred(relayIndex) {
		t.replaceStandby()
	}
}

// RecordRecovery makes the next dials yield to uploads, if relays are slow to answer them.
func (t *Table) RecordRecovery() { t.recoveryEndsAt = t.Now.Add(step.RepairDelay) }

func (t *Table) hasHeardEnough() bool { return t.CountOpen()+len(t.busyRelays) >= minHeardCount }

// postponeDials follows a sign that relays are overloaded.
func (t *Table) postponeDials(delay time.Duration) {
	t.waitEndsAt = cmp.Or(t.waitEndsAt, t.Now.Add(MaxDialDelay))
	if delay = min(delay, MaxDialDelay); !t.hasHeardEnough() {
		delay = min(delay, t.waitEndsAt.Sub(t.Now))
	}
	t.dialAt = step.SelectLater(t.dialAt, t.Now.Add(delay+t.DrawDuration(dialGap)))
}

func (t *Table) handleGreeting(c *Connection) {
	t.closeWaitingConnection()
	c.isOpen, c.polledAt = true, t.Now
	t.addFallbackContact(c.RelayIndex)
	openCount, head := t.CountOpen(), t.hooks.GetHead()
	if openCount == 1 {
		t.startKeepalives()
		if t.failureCount > GetFaultLimit(len(t.RelayRanks))/2 {
			clear(t.closedAt) // After an outage, the failed dials say nothing about their relays.
		}
	}
	if t.HasEntry() && c.Head > head {
		t.Poll(c)
	}
	t.failureCount, t.outdatedCount, t.busyRelays = 0, 0, step.RemoveElement(t.busyRelays, c.RelayIndex)
	t.greetedAt, t.lastDialDuration = t.Now, t.Now.Sub(c.dialedAt)
	t.fastestDialDuration = min(t.fastestDialDuration, t.lastDialDuration)
	if t.isBootstrapping && openCount == t.TargetCount {
		t.isBootstrapping, t.redialCount, t.redialAt, t.busyRelays = false, 0, time.Time{}, nil
	}
	if t.refusalCount > 0 {
		t.dialAt = t.AddJitter(step.EntryTimeout) // The answer to the Subscribe sets it again.
	} else if t.isBootstrapping {
		t.dialAt = t.Now.Add(t.DrawDuration(dialGap))
	}
	if hasLostBlocks := c.Head == 0 && head > 0; hasLostBlocks || !t.HasPassed(t.recoveryEndsAt) {
		t.postponeDials(yieldFactor * (t.lastDialDuration - t.fastestDialDuration))
	}
}

// Close ends c, and schedules the next dial.
func (t *Table) Close(c *Connection) {
	t.adaptKeepalives(c)
	t.connections = step.RemoveElement(t.connections, c)
	t.hooks.HandleClose(c)
	t.closedAt[c.RelayIndex] = t.Now
	t.actions.Disconnects = append(t.actions.Disconnects, c.RelayIndex)
	t.actions.Messages = slices.DeleteFunc(t.actions.Messages, func(message Message) bool { return message.RelayIndex == c.RelayIndex })
	if !c.isOpen {
		t.failureCount, t.failedAt[c.RelayIndex] = t.failureCount+1, t.Now
	}
	if !t.isBootstrapping && 3*t.CountOpen() <= t.TargetCount {
		t.isBootstrapping, t.waitEndsAt = true, time.Time{}
	}
	switch {
	case c == t.waitingConnection: // The next attempt is scheduled.
		t.waitingConnection = nil
	case t.IsRefused() && !c.isOpen:
		t.scheduleAttempt()
	case t.isBootstrapping:
		t.dialAt = t.AddJitter(step.ComputeBackoff(step.AnswerTimeout/8, step.RetryInterval, t.failureCount))
	case t.HasPassed(t.dialAt):
		t.dialAt = t.Now.Add(step.RepairDelay + t.DrawDuration(step.RepairDelay))
	}
}

// HandleBusy follows Close if the relay had no time for the handshake. The node returns to it once, because the claim is not authenticated.
func (t *Table) HandleBusy(relayIndex int, retryDelay time.Duration) {
	if !slices.Contains(t.busyRelays, relayIndex) {
		t.busyRelays = append(t.busyRelays, relayIndex)
		delete(t.closedAt, relayIndex)
	}
	t.postponeDials(retryDelay)
}

// HandleUpdateRequired follows Close if most relays have refused the node's link version.
// The node still dials, because refusals are not authenticated and relays may be downgraded.
func (t *Table) HandleUpdateRequired() {
	t.dialAt = t.AddJitter(step.ComputeBackoff(minOutdatedDelay, maxOutdatedDelay, t.outdatedCount))
	t.outdatedCount++
}

// CloseAll makes the node connect like a new one: at once, to its preferred relays, with a full budget.
func (t *Table) CloseAll() {
	for len(t.connections) > 0 {
		t.Close(t.connections[len(t.connections)-1])
	}
	t.dialState = dialState{closedAt: map[int]time.Time{}, failedAt: map[int]time.Time{}, isBootstrapping: true, fastestDialDuration: dialGap}
	t.keepaliveState = keepaliveState{}
	t.ResetBudget()
}
