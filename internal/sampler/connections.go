package sampler

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// silenceTimeout is how long an entry may send nothing before others are dialed.
	silenceTimeout = lightproto.HeartbeatInterval + 900*time.Millisecond
	// connection.longestSilence shrinks by the elapsed time divided by silenceDecayRatio.
	silenceDecayRatio = 32
	// After abandonTimeout of silence, any entry that greets replaces the primary without an audit.
	abandonTimeout = 6 * time.Second
	// firstAuditTimeout is how long the first entry after a start or an outage has to show beacons.
	firstAuditTimeout = 3 * time.Second
	// closeTimeout is the silence after which any connection is closed.
	closeTimeout = 15 * time.Second
	// secondaryLifetime is how long a connection other than the primary stays open after its greeting.
	secondaryLifetime = 3 * time.Second

	// An entry that makes the node replace circuits faster than this is replaced itself, which bounds its steering.
	replacementRate, replacementBurst = 0.25, 96
	// Hints close the circuits through at most a third of the roster per hintQuotaPeriod.
	hintQuotaPeriod = 20 * time.Second

	// recoveryPriorityDuration is how long circuits leave the relays to recovery uploads, after the servers have lost every block.
	recoveryPriorityDuration = 8 * time.Second

	maxOutgoingSize = 32 << 10
)

// connectionTable holds the primary entry, which carries all circuits, and briefly others that are asked in parallel.
type connectionTable struct {
	connections map[int]*connection // By relay index.
	primary     *connection

	entryOrder []int
	nextEntry  int // Index into entryOrder.
	search     entrySearch
	congestionState
	needsSecondEntry bool
	contacts         []contact // Newest last.
}

type connection struct {
	relayIndex                                 int
	isCandidate                                bool // Dialed to replace the primary.
	dialedAt, receivedAt, greetedAt, adoptedAt time.Time
	// adoptAt is set by a passed audit. The primary gets as long again as this entry took, in case the whole network is slow.
	adoptAt           time.Time
	closeAt           time.Time // Set once another entry has been adopted.
	hello             *lightproto.Hello
	hints             []int
	unverifiedHeights []uint64
	// longestSilence is the longest recent time between two messages.
	longestSilence              time.Duration
	replacementQuota, hintQuota *rate.Limiter
	connectionAudit
	// Until subscribeAt, no circuit is opened while the head is lostHead.
	lostHead    uint64
	subscribeAt time.Time
	isFaulty    bool

	outgoing    []byte
	shouldFlush bool
}

// getSilenceTimeout allows twice the lateness of the entry's recent heartbeats, so a busy entry causes one search and not many.
func (c *connection) getSilenceTimeout() time.Duration {
	return max(silenceTimeout, 2*c.longestSilence-lightproto.HeartbeatInterval)
}

// queueMessage adds message to the connection's next write.
func (s *Sampler) queueMessage(c *connection, message lightproto.Message) {
	if c.outgoing = lightproto.Append(c.outgoing, message); len(c.outgoing) > maxOutgoingSize {
		s.flushConnection(c)
	}
}

func (s *Sampler) sendMessage(c *connection, message lightproto.Message) {
	c.shouldFlush = true
	s.queueMessage(c, message)
}

func (s *Sampler) flushConnection(c *connection) {
	s.output.Messages = append(s.output.Messages, Message{c.relayIndex, c.outgoing})
	c.outgoing, c.shouldFlush = nil, false
}

// isPrimaryLost reports whether any entry that greets should become the primary.
func (s *Sampler) isPrimaryLost() bool {
	return s.primary == nil || s.primary.isFaulty || (!s.isCongested() && s.hasTimedOut(s.primary.receivedAt.Add(abandonTimeout)))
}

// isPrimarySuspect reports whether an entry that passes an audit should become the primary.
func (s *Sampler) isPrimarySuspect() bool {
	return s.isPrimaryLost() || s.hasTrustExpired() || s.isPrimarySilent()
}

func (s *Sampler) isPrimarySilent() bool {
	return s.hasTimedOut(s.primary.receivedAt.Add(s.primary.getSilenceTimeout()))
}

func (s *Sampler) maintainConnections() {
	candidateCount := 0
	for _, c := range s.connections {
		isChosen := c != s.primary && !c.adoptAt.IsZero() && s.isPrimarySuspect()
		switch {
		case isChosen && s.isDue(c.adoptAt):
			s.adoptPrimary(c)
			return
		case isChosen:
			return
		case s.isExpired(c):
			s.closeConnection(c)
		case c != s.primary && !c.hasFailedAudit && c.closeAt.IsZero():
			candidateCount++
		}
	}
	switch {
	case s.isPrimarySuspect():
		s.searchForEntry(candidateCount)
	case s.search.dialCount > 0:
		s.endSearch()
	case s.needsSecondEntry && candidateCount == 0:
		s.needsSecondEntry = false
		s.dialNextEntry(false)
	}
}

func (s *Sampler) isExpired(c *connection) bool {
	if !c.closeAt.IsZero() {
		return s.isDue(c.closeAt)
	}
	if c != s.primary && c.isCandidate && !s.isPrimarySuspect() {
		return true
	}
	if c == s.primary && s.isCongested() {
		return s.hasTimedOut(c.receivedAt.Add(congestionFactor * closeTimeout))
	}
	return s.hasTimedOut(c.receivedAt.Add(closeTimeout)) || (c != s.primary && c.hello != nil && s.hasTimedOut(c.greetedAt.Add(secondaryLifetime)))
}

func (s *Sampler) closeConnection(c *connection) {
	delete(s.connections, c.relayIndex)
	s.output.Disconnects = append(s.output.Disconnects, c.relayIndex)
	s.output.Messages = slices.DeleteFunc(s.output.Messages, func(message Message) bool { return message.RelayIndex == c.relayIndex })
	s.recordContact(c.relayIndex)
	if c.vouchedAt.IsZero() {
		s.observeDial(c)
	}
	if c == s.primary {
		s.primary = nil
		s.detachCircuits()
	}
}

func (s *Sampler) handleHello(c *connection, hello *lightproto.Hello) error {
	if c.hello != nil {
		return errors.New("second Hello on one connection")
	}
	c.hello, c.greetedAt = hello, s.now
	// The entry read its clock at some time since the dial. Of the possible offsets, take the smallest.
	offset := hello.Time.Sub(s.WallClock())
	s.observeClockOffset(c.relayIndex, max(offset, min(0, offset+s.now.Sub(c.dialedAt))))
	s.checkFraudClaims(hello.Frauds)
	if s.isPrimaryLost() {
		s.adoptPrimary(c)
		return nil
	}
	s.queryRecentHeights(c)
	if s.isPrimarySuspect() {
		s.startAudit(c)
	}
	return nil
}

// adoptPrimary moves the node to entry c. The next Advance opens its circuits and repeats its queries.
func (s *Sampler) adoptPrimary(c *connection) {
	s.Logger.Debug("connected", "entry", c.relayIndex, "reason", s.describePrimary())
	if s.primary != nil {
		s.closeConnection(s.primary)
	}
	// A relay that saw a disconnection just as a circuit arrived would attribute it to the node.
	for _, relayIndex := range s.entryOrder {
		if other := s.connections[relayIndex]; other != nil && other != c {
			other.adoptAt, other.closeAt = time.Time{}, s.addJitter(recentExitAge)
		}
	}
	c.closeAt = time.Time{}
	s.primary, c.adoptedAt = c, s.now
	if s.trustedUntil.IsZero() || s.search.fastDialCount >= maxFastDialCount {
		s.trustedUntil, s.search.fastDialCount, s.unauditedHeight = s.now.Add(firstAuditTimeout), 0, max(s.head, c.hello.Head)
	}
	c.trustedUntil = s.trustedUntil
	c.replacementQuota = rate.NewLimiter(replacementRate, replacementBurst)
	faultLimit := lightproto.GetFaultLimit(len(s.Network.Relays))
	c.hintQuota = rate.NewLimiter(rate.Every(hintQuotaPeriod/time.Duration(faultLimit)), faultLimit)
	if s.firstHeight == 0 { // A new node starts at the head.
		s.raiseFirstHeight(max(s.head, 1))
	} else if c.hello.Head > 0 && s.isHeadContradicted(c.hello.Head) {
		s.rewindHead(c.hello.Head)
	}
	s.requeueSkippedHeights()
	for _, open := range s.openHeights {
		open.queryAt = s.now
	}
	for _, b := range s.pending {
		b.isUnclaimed = false
		if s.extendRetryTimeout(b); b.roundCount >= stalledRoundCount {
			b.roundCount, b.retryAt = stalledRoundCount, s.now
		}
	}
	if c.hello.Head == 0 && s.head > 0 {
		c.lostHead, c.subscribeAt, s.detached = s.head, s.addJitter(recoveryPriorityDuration), nil
	}
	s.storeEntry()
	s.offerHeaders(c)
}
