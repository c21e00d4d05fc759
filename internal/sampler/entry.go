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
//	entryNone         subscribe                               -> entrySubscribing
//	entrySubscribing  handleHints                             -> entryActive
//	entryActive       behind, and reported down by a standby  -> entryProbing
//	entryProbing      no longer behind                        -> entryActive
//	any               clearEntry                              -> entryNone
type entryState uint8

const (
	entryNone entryState = iota
	entrySubscribing
	entryActive
	entryProbing
)

// entry is the relay through which all circuits run.
type entry struct {
	*connection  // nil in entryNone.
	state        entryState
	subscribedAt evidence
	receivedAt   time.Time
	probeEndsAt  time.Time
	// failureScore is the number of failed paths since the last verdict, less two for each valid reply.
	failureScore int
	failureQuota *rate.Limiter
	// incarnations is from the entry's hints. isDown holds the part of them that the node believes.
	incarnations []onion.Incarnation
	isDown       []bool
}

// hasEntry reports whether an entry has accepted the node.
func (s *Sampler) hasEntry() bool { return s.entry.state >= entryActive }

// isEntryBehind reports whether another relay has proven a block that the entry has not reported.
func (s *Sampler) isEntryBehind() bool {
	return s.hasEntry() && s.entry.head < s.head && s.hasBlockAwaitingSamples(s.head)
}

func (s *Sampler) isReportedDown(c *connection) bool {
	return s.lastAnswer != nil && s.lastAnswer.downRelays.Has(c.relayIndex)
}

// isEntryDownForAll reports whether every standby finds the entry down or slow. That counts once
// per rebalanceInterval, because in a small roster the entry may be the only honest connection.
func (s *Sampler) isEntryDownForAll() bool {
	reportCount := countElements(s.connections, func(c *connection) bool { return c.downRelays.Has(s.entry.relayIndex) })
	return reportCount >= s.targetCount-1 && s.now.Sub(s.entry.failedAt) > rebalanceInterval
}

func (s *Sampler) maintainEntry() {
	switch s.entry.state {
	case entrySubscribing:
		waited := s.evidence - s.entry.subscribedAt
		if waited >= sampleTimeout || (waited > 0 && s.isReportedDown(s.entry.connection)) {
			s.failEntry("it did not answer")
		}
	case entryActive:
		if s.isEntryDownForAll() {
			s.failEntry("all standbys report it down")
		} else if s.isEntryBehind() && s.isReportedDown(s.entry.connection) {
			s.probeEntry()
		}
	case entryProbing:
		if !s.isEntryBehind() {
			s.entry.state = entryActive
		} else if s.hasPassed(s.entry.probeEndsAt) {
			s.failEntry("it is behind and reported down")
		}
	}
	if s.entry.state == entryNone {
		s.subscribe(s.chooseEntry())
	}
}

// chooseEntry returns nil if every open connection has refused the node.
func (s *Sampler) chooseEntry() (best *connection) {
	getPenalty := func(c *connection) int {
		isSilent := c.state == connectionPolled && c.polledAt < s.evidence
		return encodePenalties(isSilent, s.isReportedDown(c), c.isBusy && !s.isNetworkBusy())
	}
	for _, c := range s.connections {
		if !c.isOpen() || !s.hasPassed(c.refusedUntil) {
			continue
		}
		if best == nil || cmp.Or(
			encodePenalties(c.hasExcessiveHints)-encodePenalties(best.hasExcessiveHints),
			c.failedAt.Compare(best.failedAt),
			getPenalty(c)-getPenalty(best),
			s.relayRanks[c.relayIndex]-s.relayRanks[best.relayIndex]) < 0 {
			best = c
		}
	}
	return best
}

func (s *Sampler) subscribe(c *connection) {
	if c == nil {
		return
	}
	s.entry = entry{connection: c, state: entrySubscribing, subscribedAt: s.evidence, receivedAt: s.now}
	s.sendMessage(c, &lightproto.Subscribe{Head: s.findAnnouncedHeight()})
}

// handleHints believes that at most a third of the relays are down, so that an entry cannot choose the node's paths.
// If every connection reports more, it believes up to half, beyond which no block is certified.
func (s *Sampler) handleHints(hints *lightproto.Hints) error {
	relayCount := len(s.relayRanks)
	if len(hints.Incarnations) != relayCount {
		return fmt.Errorf("hints for %d relays, expected %d", len(hints.Incarnations), relayCount)
	}
	// A relay without an incarnation cannot be a middle, so more zeros are accepted only if all connections send them.
	zeroCount := countElements(hints.Incarnations, func(incarnation onion.Incarnation) bool { return incarnation == 0 })
	s.entry.hasExcessiveHints = zeroCount > getFaultLimit(relayCount)
	isAlternative := func(c *connection) bool { return c.isOpen() && !c.hasExcessiveHints }
	if s.entry.hasExcessiveHints && (s.isFilling || slices.ContainsFunc(s.connections, isAlternative)) {
		s.entry.refusedUntil = s.addJitter(retryInterval)
		s.leaveEntry("it reports over a third of the relays down")
		return nil
	}
	s.entry.incarnations = hints.Incarnations
	s.entry.isDown = make([]bool, relayCount)
	downCount := 0
	for _, relayIndex := range s.relayRanks {
		if hints.Incarnations[relayIndex] == 0 && downCount < relayCount/2 {
			s.entry.isDown[relayIndex] = true
			downCount++
		}
	}
	if s.entry.state == entrySubscribing {
		s.Logger.Debug("connected", "entry", s.entry.relayIndex)
		s.entry.state = entryActive
		s.entry.failureQuota = rate.NewLimiter(retryRate/2, entryFailureBurst)
		s.restartQueries()
		s.offerHeaders()
	}
	return nil
}

func (s *Sampler) handleRefusal(refusal *lightproto.Refusal) {
	s.entry.refusedUntil = s.addJitter(max(refusal.RetryDelay, time.Second))
	s.entry.failedAt = s.now
	s.clearEntry()
}

// probeEntry lets an entry refute a standby's false report.
func (s *Sampler) probeEntry() {
	s.entry.state = entryProbing
	s.entry.probeEndsAt = s.addJitter(answerTimeout)
	if s.entry.connection.state == connectionIdle {
		s.pollConnection(s.entry.connection)
	}
}

// chargeEntry counts failures of circuits. Any relay on their paths may be at fault, but only the entry is on all.
func (s *Sampler) chargeEntry(failureCount int) {
	if !s.entry.failureQuota.AllowN(s.now, failureCount) {
		s.failEntry("too many circuits failed")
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
	s.entry = entry{}
}
