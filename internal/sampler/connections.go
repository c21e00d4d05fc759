package sampler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// A node that most relays refuse as outdated dials after minOutdatedDelay, which doubles up to maxOutdatedDelay.
const minOutdatedDelay, maxOutdatedDelay = time.Minute, time.Hour

// GetConnectionCount returns the number of relays to which a light node stays connected. At least one
// of them is honest: certainly in a small roster, and with overwhelming probability in a large one.
func GetConnectionCount(relayCount int) int {
	return min(getFaultLimit(relayCount)+1, maxConnectionCount)
}

func getFaultLimit(relayCount int) int { return (relayCount + 2) / 3 }

// connectionTable holds the standing connections. One is the entry, and the others are standbys.
type connectionTable struct {
	// relayRanks is a secret permutation. The relays with a rank below targetCount are the preferred ones.
	relayRanks  []int
	targetCount int
	connections []*connection // In the order of their dials.
	// closedAt holds the relays whose connection or dial ended within contactLifetime.
	closedAt map[int]time.Time
	// isBootstrapping is set from the time at which at most a third of the connections are open until all are.
	isBootstrapping  bool
	dialFailureCount int // Since the last greeting.
	outdatedCount    int // The calls to HandleUpdateRequired since the last greeting.
	dialAt           time.Time
	rebalanceAt      time.Time
	// replaceAt is when a standby is replaced because the node has no entry, or one that does not answer.
	replaceAt        time.Time
	replacementCount int // Since an entry last answered.
	// hasLostAll is set if the last open connection ended, and the node did not end it.
	hasLostAll bool
	// A redial is a dial within contactLifetime, by a bootstrapping node that has no other relay left.
	// redialCount counts those since all connections were open, and redialAt is the earliest time of the next.
	redialCount int
	redialAt    time.Time
	admissionState
	keepaliveState
	yieldState
}

type connection struct {
	relayIndex int
	dialedAt   time.Time
	isGreeted  bool // Set by the Status that ends the greeting.
	requestState
	// head is the highest certified height that the relay has reported or announced.
	head, oldestHeight, prunedHeight uint64
	downRelays                       wire.Bitmap
	proofs                           proofSource
	distantQuota                     *rate.Limiter // See getDistantQuota.
	downlinkQuota                    downlinkQuota
	// lackedHeights are those that the node had passed, and that the relay had not reached, at its greeting.
	lackedHeights onion.HeightRange
	// hasExcessiveHints is set if the last hints since a rebalance had over a third of the relays down.
	hasExcessiveHints bool
	// refusedUntil, failedAt and isFull record what happened when the relay was last chosen as the entry.
	refusedUntil, failedAt time.Time
	isFull, hasWaitPermit  bool
	outgoing               []byte
	shouldFlush            bool
}

func (c *connection) isOpen() bool { return c.isGreeted }

func (s *Sampler) findConnection(relayIndex int) *connection {
	for _, c := range s.connections {
		if c.relayIndex == relayIndex {
			return c
		}
	}
	return nil
}

func (s *Sampler) countOpenConnections() int {
	return countElements(s.connections, (*connection).isOpen)
}

func (s *Sampler) isPreferred(relayIndex int) bool { return s.relayRanks[relayIndex] < s.targetCount }

func (s *Sampler) wasRecentlyClosed(relayIndex int) bool {
	closedAt, found := s.closedAt[relayIndex]
	return found && s.now.Sub(closedAt) < contactLifetime
}

func (s *Sampler) maintainConnections() {
	for _, c := range slices.Backward(s.connections) {
		if !c.closeAt.IsZero() && s.hasPassed(c.closeAt) {
			s.closeConnection(c)
			s.dialAt = selectEarlierTime(s.dialAt, s.now.Add(s.drawDuration(repairDelay))) // The timeouts have postponed it already.
		}
	}
	if s.hasEntry() && s.entry.askedAt.IsZero() { // A stall of all relays for up to repairDelay causes no dial.
		s.replaceAt, s.replacementCount = s.now.Add(repairDelay+s.drawDuration(retryInterval)), 0
	}
	if s.hasPassed(s.replaceAt) {
		s.replaceAt = s.addJitter(computeBackoff(repairDelay, rebalanceInterval, s.replacementCount))
		if s.replacementCount++; s.replacementCount == 1 && s.isUnanswered() {
			s.pollAllConnections() // The others may have died with the entry's.
		}
		s.replaceStandby()
	}
	if s.hasPassed(s.rebalanceAt) {
		s.rebalanceAt = s.addJitter(rebalanceInterval)
		s.returnToPreferredRelays()
		s.expireSpareKey()
		if s.hasEntry() {
			s.restartQueries()
		}
	}
	if len(s.connections) < s.targetCount && s.hasPassed(s.dialAt) {
		s.dialNextRelay()
	}
}

// chooseDial returns the next relay to dial. It avoids the exits of unscheduled
// circuits, which could attribute such a circuit to a node that connects soon afterwards.
func (s *Sampler) chooseDial(isRedial bool) (relayIndex int, found bool) {
	isOffline := s.countOpenConnections() == 0 || s.waitingConnection != nil
	maps.DeleteFunc(s.closedAt, func(relayIndex int, _ time.Time) bool { return !s.wasRecentlyClosed(relayIndex) })
	var candidates []int
	for relayIndex := range s.relayRanks {
		isDue := isRedial || s.getCloseTime(relayIndex).IsZero()
		if s.findConnection(relayIndex) == nil && (isOffline || isDue && !s.isForger(relayIndex)) {
			candidates = append(candidates, relayIndex)
		}
	}
	if len(candidates) == 0 {
		return 0, false
	}
	return slices.MinFunc(candidates, func(a, b int) int {
		return cmp.Or(
			s.getCloseTime(a).Compare(s.getCloseTime(b)),
			encodePenalties(s.isUnscheduledExit(a))-encodePenalties(s.isUnscheduledExit(b)),
			s.getDialRank(a)-s.getDialRank(b))
	}), true
}

func (s *Sampler) dialNextRelay() {
	s.dialAt = s.addJitter(repairDelay)
	reserve, isUrgent := retryReserve, s.isBootstrapping && !s.isRefused()
	if isUrgent {
		s.dialAt, reserve = s.addJitter(2*answerTimeout), 0
	}
	relayIndex, found := s.chooseDial(false)
	isRedial := !found && isUrgent && s.hasPassed(s.redialAt)
	if isRedial {
		relayIndex, found = s.chooseDial(true)
	}
	if !found || !s.spendBudget(1, reserve) {
		return
	}
	s.connections = append(s.connections, &connection{relayIndex: relayIndex, dialedAt: s.now})
	s.output.Dials = append(s.output.Dials, relayIndex)
	if isRedial {
		s.redialAt = s.addJitter(computeBackoff(answerTimeout, contactLifetime, s.redialCount/s.targetCount))
		s.redialCount++
	}
}

// replaceStandby exchanges the least preferred standby for a new dial, if the table is full.
func (s *Sampler) replaceStandby() {
	if _, found := s.chooseDial(false); !found || len(s.connections) < s.targetCount || !s.hasSpareBudget() {
		return
	}
	standbys := removeElement(slices.Clone(s.connections), s.entry.connection)
	s.closeConnection(slices.MaxFunc(standbys, func(a, b *connection) int {
		return s.relayRanks[a.relayIndex] - s.relayRanks[b.relayIndex]
	}))
	s.dialAt = s.now
}

// returnToPreferredRelays spreads the load again after relays have healed.
func (s *Sampler) returnToPreferredRelays() {
	for _, c := range s.connections {
		c.hasExcessiveHints = false
	}
	// The comparison of ranks keeps a standby from displacing a working entry by reporting it down.
	best := s.chooseEntry()
	if s.hasEntry() && best != nil && s.relayRanks[best.relayIndex] < s.relayRanks[s.entry.relayIndex] && s.hasSpareBudget() {
		s.leaveEntry("a preferred relay is usable")
	}
	if relayIndex, found := s.chooseDial(false); found && s.isPreferred(relayIndex) {
		s.replaceStandby()
	}
}

func (s *Sampler) handleGreeting(c *connection) {
	s.closePermittedConnections()
	c.isGreeted = true
	s.recordGreetingHead(c)
	s.addFallbackContact(c.relayIndex)
	openCount := s.countOpenConnections()
	if openCount == 1 && s.dialFailureCount > getFaultLimit(len(s.relayRanks))/2 {
		clear(s.closedAt) // After an outage, the failed dials say nothing about their relays.
	}
	if openCount == 1 { // Nodes that start together must not poll together.
		s.keepaliveAt = s.now.Add(minBlockGap + s.drawDuration(s.getKeepaliveInterval()-minBlockGap))
	}
	if s.hasEntry() && c.head > s.head {
		s.pollConnection(c)
	}
	s.dialFailureCount, s.outdatedCount = 0, 0
	if s.isBootstrapping && openCount == s.targetCount {
		s.isBootstrapping, s.redialCount, s.redialAt = false, 0, time.Time{}
		s.addSpareKeys(maxSpareKeyCount)
		s.backgroundAt = s.now.Add(backgroundDelay) // The first renewals may be due already.
	}
	if s.refusalCount > 0 {
		s.dialAt = s.addJitter(entryTimeout) // The answer to the Subscribe sets it again.
	} else if s.isBootstrapping {
		s.dialAt = s.now.Add(s.drawDuration(2 * answerTimeout))
	}
	s.yieldToRecovery(c)
	s.hasLostAll = false
}

func (s *Sampler) closeConnection(c *connection) {
	s.adaptKeepalives(c)
	if c == s.entry.connection {
		s.clearEntry()
	}
	s.connections = removeElement(s.connections, c)
	s.closedAt[c.relayIndex] = s.now
	s.output.Disconnects = append(s.output.Disconnects, c.relayIndex)
	s.output.Messages = slices.DeleteFunc(s.output.Messages, func(message Message) bool {
		return message.RelayIndex == c.relayIndex
	})
	if !c.isOpen() {
		s.dialFailureCount++
	}
	openCount := s.countOpenConnections()
	if openCount == 0 {
		s.hasLostAll = s.hasLostAll || c.isOpen()
		s.retentionEvidence = retentionEvidence{}
		// The entry has seen these keys, and would recognize the node by them at its next address.
		s.middleKeys, s.exitKeys = nil, nil
	}
	s.isBootstrapping = s.isBootstrapping || 3*openCount <= s.targetCount
	if c == s.waitingConnection { // The next attempt is scheduled.
		s.waitingConnection, s.hasLostAll = nil, false
		return
	}
	if s.isRefused() && !c.isOpen() {
		s.scheduleAttempt()
		return
	}
	if s.isBootstrapping {
		s.dialAt = s.addJitter(computeBackoff(answerTimeout/8, retryInterval, s.dialFailureCount))
	} else if s.hasPassed(s.dialAt) {
		s.dialAt = s.now.Add(repairDelay + s.drawDuration(repairDelay))
	}
}

// HandleUpdateRequired follows HandleDisconnect if most relays have refused the node's link version.
// The node still dials, because refusals are not authenticated and relays may be downgraded.
func (s *Sampler) HandleUpdateRequired() {
	s.dialAt = s.addJitter(computeBackoff(minOutdatedDelay, maxOutdatedDelay, s.outdatedCount))
	s.outdatedCount++
}

// closeAllConnections makes the node connect like a new one: at once, to its preferred relays, with a full budget.
func (s *Sampler) closeAllConnections() {
	for _, c := range slices.Backward(s.connections) {
		s.closeConnection(c)
	}
	s.connectionTable = connectionTable{
		relayRanks: s.relayRanks, targetCount: s.targetCount, closedAt: map[int]time.Time{}, isBootstrapping: true,
	}
	s.retryBudget = newRetryBudget(s.Network)
}

// sendMessage sends message at the end of this step.
func (s *Sampler) sendMessage(c *connection, message lightproto.Message) {
	s.queueMessage(c, message)
	c.shouldFlush = true
}

// queueMessage lets message wait for the connection's next write.
func (s *Sampler) queueMessage(c *connection, message lightproto.Message) {
	c.downlinkQuota.creditRequest(message)
	c.outgoing = lightproto.Append(c.outgoing, message)
	if len(c.outgoing) >= lightproto.MaxUplinkBatchSize {
		s.flushConnection(c)
	}
}

func (s *Sampler) flushConnection(c *connection) {
	if len(c.outgoing) > 0 {
		s.output.Messages = append(s.output.Messages, Message{RelayIndex: c.relayIndex, Data: c.outgoing})
	}
	c.outgoing = nil
	c.shouldFlush = false
}
