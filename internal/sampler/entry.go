package sampler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// entryState is the state of the node's subscription. Only the methods of this file change it.
//
//	entryNone         subscribe    -> entrySubscribing
//	entrySubscribing  handleHints  -> entryActive
//	any               clearEntry   -> entryNone
type entryState uint8

const (
	entryNone entryState = iota
	entrySubscribing
	entryActive
)

// entry is the relay through which all circuits run.
type entry struct {
	*connection // nil in entryNone.
	state       entryState
	// overdueAt is when the answer to the Subscribe, or the next verdict, is overdue. verdictAt is the time of the last one.
	overdueAt, verdictAt time.Time
	verdictGap           time.Duration
	delay                delay
	congestion           congestionState
	rollback             rollbackSuspicion
	// missedCount is the number of heights below the head that, by the entry's report, were certified since followedSince.
	missedCount uint64
	// hasUnconfirmedSkip is set from SkipBacklog until the entry is heard again. The head of a dead one is stale.
	hasUnconfirmedSkip bool
	// health is the token bucket that pays for failed circuits. isExhausted is set once it could not.
	health      *rate.Limiter
	isExhausted bool
	// incarnations is from the entry's hints. isDown holds the part of them that the node believes.
	incarnations []onion.Incarnation
	isDown       []bool
	// doubtedAt is when the hints began to have over a third of the relays down, or zero.
	doubtedAt time.Time
	// isUnverifiable is set if the node then lacked standbys that could contradict them.
	isUnverifiable bool
}

// hasEntry reports whether an entry has accepted the node.
func (s *Sampler) hasEntry() bool { return s.entry.state == entryActive }

func (s *Sampler) maintainEntry() {
	switch {
	case s.entry.state == entrySubscribing && s.hasEntryMissed(s.entry.overdueAt):
		s.failEntry("it did not answer")
	case s.entry.isExhausted:
		s.failEntry("too many circuits failed")
		s.pollAllConnections() // The standbys may have failed with the circuits.
	case !s.entry.doubtedAt.IsZero() && (s.entry.isUnverifiable || slices.ContainsFunc(s.connections, s.contradictsHints)):
		s.entry.refusedUntil = s.addJitter(retryInterval)
		s.leaveEntry("it reports over a third of the relays down")
	case s.hasEntry():
		if s.entry.hasUnconfirmedSkip && s.entry.askedAt.IsZero() {
			s.pollConnection(s.entry.connection)
		}
		s.watchEntry()
	}
	if s.entry.state == entryNone {
		s.subscribe(s.chooseEntry())
	}
}

// isLateSince reports whether the node's own lateness may explain a missed deadline.
func (s *Sampler) isLateSince(deadline time.Time) bool {
	return !s.hasPassed(s.lateUntil) && !s.hasPassed(deadline.Add(min(latenessFactor*s.lateness, repairDelay)))
}

func (s *Sampler) hasEntryMissed(deadline time.Time) bool {
	return !deadline.IsZero() && s.hasPassed(deadline) && !s.isLateSince(deadline)
}

// getEntryTimeout doubles with every second entry that has failed recently, so a node stops moving when all are slow.
func (s *Sampler) getEntryTimeout() time.Duration {
	failedCount := countElements(s.connections, func(c *connection) bool { return s.now.Sub(c.failedAt) < contactLifetime })
	return computeBackoff(entryTimeout, repairDelay, failedCount/2)
}

// isReportedDown reports whether at least half of the relays that have answered recently find c down.
// It ignores denials that precede the last report by answerTimeout, because the failure may lie in between.
func (s *Sampler) isReportedDown(c *connection) bool {
	reportCount, reportedAt := 0, time.Time{}
	for _, other := range s.connections {
		if other != c && s.now.Sub(other.statusAt) < blockTimeout && other.downRelays.Has(c.relayIndex) {
			if reportCount++; other.statusAt.After(reportedAt) {
				reportedAt = other.statusAt
			}
		}
	}
	return reportCount > 0 && reportCount >= countElements(s.connections, func(other *connection) bool {
		return other != c && reportedAt.Sub(other.statusAt) < answerTimeout && !other.downRelays.Has(c.relayIndex)
	})
}

// chooseEntry returns nil if every open connection has refused the node.
func (s *Sampler) chooseEntry() (best *connection) {
	getMajorPenalty := func(c *connection) int { return encodePenalties(s.isSilentFor(c, entryTimeout), c.hasExcessiveHints) }
	getMinorPenalty := func(c *connection) int {
		isBehind := c.deliveredHeight < c.watchedHeight && c.watchedHeight <= s.head
		return encodePenalties(s.isSilentFor(c, answerTimeout), s.isReportedDown(c), isBehind)
	}
	for _, c := range s.connections {
		if !c.isOpen() || !s.hasPassed(c.refusedUntil) {
			continue
		}
		if best == nil || cmp.Or(
			getMajorPenalty(c)-getMajorPenalty(best),
			c.failedAt.Compare(best.failedAt),
			getMinorPenalty(c)-getMinorPenalty(best),
			s.relayRanks[c.relayIndex]-s.relayRanks[best.relayIndex]) < 0 {
			best = c
		}
	}
	return best
}

// findRefusalEnd returns when a node without an entry may next ask a relay that refused it, or zero.
func (s *Sampler) findRefusalEnd() (earliest time.Time) {
	for _, c := range s.connections {
		if s.entry.state == entryNone && !s.hasPassed(c.refusedUntil) {
			earliest = selectEarlierTime(earliest, c.refusedUntil)
		}
	}
	return earliest
}

func (s *Sampler) subscribe(c *connection) {
	if c == nil {
		return
	}
	s.entry = entry{connection: c, state: entrySubscribing, overdueAt: s.addJitter(s.getEntryTimeout())}
	s.entry.congestion.subscribedAt = s.now
	c.hasWaitPermit = false
	s.sendRequest(c, &lightproto.Subscribe{Head: s.findAnnouncedHeight()})
}

// handleHints believes that at most a third of the relays are down, so that an entry cannot choose the node's paths.
// It believes up to half, beyond which no block is certified, if no standby contradicts that.
func (s *Sampler) handleHints(hints *lightproto.Hints) error {
	relayCount := len(s.relayRanks)
	if len(hints.Incarnations) != relayCount {
		return fmt.Errorf("hints for %d relays, expected %d", len(hints.Incarnations), relayCount)
	}
	zeroCount := countElements(hints.Incarnations, func(incarnation onion.Incarnation) bool { return incarnation == 0 })
	s.entry.hasExcessiveHints = zeroCount > getFaultLimit(relayCount)
	s.entry.incarnations = hints.Incarnations
	s.entry.isDown = make([]bool, relayCount)
	downCount := 0
	for _, relayIndex := range s.relayRanks {
		if hints.Incarnations[relayIndex] == 0 && downCount < relayCount/2 {
			s.entry.isDown[relayIndex] = true
			downCount++
		}
	}
	isNewEntry := s.entry.state == entrySubscribing
	if isNewEntry {
		s.Logger.Debug("connected", "entry", s.entry.relayIndex)
		s.entry.state = entryActive
		s.entry.congestion.roundTrip = min(s.now.Sub(s.entry.congestion.subscribedAt), entryTimeout)
		s.recordAdmission()
		s.entry.health = rate.NewLimiter(entryHealthRate, entryHealthBurst)
		s.entry.overdueAt = s.now.Add(minBlockGap + 2*overdueMargin)
		s.restartQueries()
		s.entry.missedCount = 0 // A later SkipBacklog starts at the head.
	}
	s.queueOffers(isNewEntry)
	if !s.entry.hasExcessiveHints {
		s.entry.doubtedAt = time.Time{}
	} else if s.entry.doubtedAt.IsZero() {
		s.verifyHints()
	}
	return nil
}

// verifyHints polls the standbys before the node opens another circuit. The entry pays for that,
// so it cannot use up the node's quotas at the standbys, which requests for fraud proofs need.
func (s *Sampler) verifyHints() {
	s.entry.doubtedAt, s.entry.isUnverifiable = s.now, s.isBootstrapping
	s.reopenAt = [2]time.Time{s.now.Add(answerTimeout), s.now.Add(answerTimeout)}
	if s.chargeEntry(lostCircuitCost); !s.entry.isExhausted {
		s.pollAllConnections()
	}
}

func (s *Sampler) contradictsHints(c *connection) bool {
	isAnswered := c.askedAt.IsZero() && !c.statusAt.Before(s.entry.doubtedAt)
	return isAnswered && c.head >= s.head && !c.hasExcessiveHints && c.downRelays.Count() <= getFaultLimit(len(s.relayRanks))
}

func (s *Sampler) handleRefusal(refusal *lightproto.Refusal) {
	s.entry.refusedUntil = s.addJitter(max(refusal.RetryDelay, time.Second))
	s.entry.failedAt, s.entry.isFull = s.now, refusal.Reason == lightproto.RefusalFull
	s.entry.hasWaitPermit = refusal.MayWait && s.refusalCount > 0
	s.clearEntry()
	s.leaveFullRelays()
	if s.chooseEntry() == nil && s.replacementCount == 0 {
		s.replaceAt = s.now
	}
}

// chargeEntry counts failures of circuits. Any relay on their paths may be at fault, but only the entry is on all.
func (s *Sampler) chargeEntry(cost int) {
	if !s.entry.health.AllowN(s.now, cost) {
		s.entry.isExhausted = true
	}
}

// failEntry makes the entry the last choice among the connections, and forgets what it made other relays look like.
func (s *Sampler) failEntry(reason string) {
	s.entry.failedAt = s.now
	s.suspects, s.workingRelays = nil, nil
	s.leaveEntry(reason)
}

// leaveEntry keeps the connection as a standby.
func (s *Sampler) leaveEntry(reason string) {
	s.Logger.Debug("leaving the entry", "entry", s.entry.relayIndex, "reason", reason)
	s.sendMessage(s.entry.connection, &lightproto.Subscribe{IsCancelled: true})
	s.clearEntry()
}

func (s *Sampler) clearEntry() {
	for _, c := range slices.Backward(s.circuits) {
		s.removeLostCircuit(c)
	}
	s.shouldSkipBacklog = s.shouldSkipBacklog || s.entry.hasUnconfirmedSkip
	s.entry = entry{}
}
