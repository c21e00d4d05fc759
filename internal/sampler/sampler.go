// Package sampler is the state machine of a light node. It consumes messages
// and ticks, and returns the actions that its caller performs: dialing, sending,
// storing and reporting verdicts. docs/protocol.md describes its rules.
package sampler

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// StoreReader reads what the caller persisted from Output.Writes.
type StoreReader interface {
	// Get returns nil if key is absent.
	Get(key string) ([]byte, error)
	List() ([]string, error)
}

// Config holds the dependencies of a Sampler. Every field is required.
type Config struct {
	Network   *roster.Network
	Secret    Secret
	Store     StoreReader
	Retention time.Duration
	// WallClock dates records and reveals sleep. Timeouts use the times passed to the Sampler's methods.
	WallClock func() time.Time
	// Random spreads timeouts and chooses paths, so it must be unpredictable outside tests.
	Random *rand.Rand
	Logger *slog.Logger
}

// Output lists the actions that the caller performs, in the order of the fields.
type Output struct {
	// Disconnects and Dials hold relay indices. A failed dial is reported with HandleDisconnect.
	Disconnects, Dials []int
	Messages           []Message
	Writes             []Write
	Verdicts           []Verdict
	// TickDelay is the longest time until the next call to Advance.
	TickDelay time.Duration
}

// Message is one lightlink message for an entry.
type Message struct {
	RelayIndex int
	Data       []byte
}

// Write sets a key of the store, or deletes it if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Sampler is one light node. It is not safe for concurrent use.
type Sampler struct {
	Config
	// now and wallTime are the two clocks' readings in the current step.
	now, wallTime time.Time
	// tickAt is when the next step is due. After a late step, unread data may be as late until lateUntil.
	tickAt, lateUntil time.Time
	lateness          time.Duration // Of the step that set lateUntil.
	output            Output
	retryBudget       *rate.Limiter
	entry             entry
	startCheck        startCheck

	blockTable
	heightTable
	demandTable
	connectionTable
	circuitTable
	backgroundSchedule
	pathState
	fraudState
	retentionEvidence
	offerSchedule
	renewalCredit
	uploads            uploadHistory
	retentionClock     timing.RetentionClock
	startedAt, pruneAt time.Time
	// storedClock and clockOrigin are the value of clockKey. The time between them is running time.
	storedClock, clockOrigin time.Time
	// readErrors holds, by key, why block records could not be loaded.
	readErrors map[string]error
	unreadable unreadableAge
	storedSkip []byte // The value of skipKey.
	external   externalChanges
}

// New returns a Sampler that continues from the contents of config.Store.
func New(config Config) (*Sampler, error) {
	relayCount := len(config.Network.Relays)
	s := &Sampler{
		Config:      config,
		blockTable:  blockTable{blocks: map[header.Hash]*block{}, blocksByHeight: map[uint64][]*block{}},
		heightTable: heightTable{openHeights: map[uint64]*query{}, unusedHeights: map[uint64]bool{}},
		connectionTable: connectionTable{
			relayRanks:  config.Secret.derivePermutation("entries", nil, relayCount),
			targetCount: GetConnectionCount(relayCount),
		},
		uploads: newUploadHistory(),
	}
	s.closeAllConnections()
	return s, s.loadStore()
}

// HandleData processes one lightlink message from a relay, and overwrites data. Call Advance afterwards.
func (s *Sampler) HandleData(now time.Time, relayIndex int, data []byte) {
	s.setTime(now)
	c := s.findConnection(relayIndex)
	if c == nil {
		return
	}
	s.recordData(c)
	err := s.chargeDownlink(c, len(data))
	if err == nil {
		err = lightproto.Decode(data, func(message lightproto.Message) error { return s.handleMessage(c, message) })
	}
	if err != nil {
		s.Logger.Warn("relay violated the protocol", "relay", relayIndex, "error", err)
		s.closeConnection(c)
	}
}

// HandleDisconnect processes a failed dial or a closed connection. Call Advance afterwards.
func (s *Sampler) HandleDisconnect(now time.Time, relayIndex int) {
	s.setTime(now)
	if c := s.findConnection(relayIndex); c != nil {
		s.closeConnection(c)
	}
}

// Suspend closes every connection. The next call to Advance connects again.
func (s *Sampler) Suspend() Output {
	for _, b := range s.pending {
		s.storeBlock(b)
	}
	if s.entry.hasUnconfirmedSkip { // The next entry repeats the skip, which must spare the blocks of this suspension.
		s.followedSince = cmp.Or(s.followedSince, s.estimateTime())
	}
	s.storeClock(time.Second)
	s.updateUnreadableAge(s.estimateTime())
	s.output.Writes = append(s.output.Writes, s.TakeSkipWrites()...)
	s.closeAllConnections()
	return s.takeOutput()
}

// estimateTime returns the current time between two steps, or zero before the first.
func (s *Sampler) estimateTime() time.Time {
	if s.now.IsZero() {
		return s.now
	}
	return s.now.Add(min(max(s.WallClock().Sub(s.wallTime), 0), suspensionGap))
}

// setTime starts a step. After a sleep, in which the monotonic clock may have stopped, the node
// reconnects: its connections may be dead, and their unread blocks would be sampled oldest first.
func (s *Sampler) setTime(now time.Time) {
	wallTime := s.WallClock().Round(0) // Round(0) drops the monotonic reading.
	hasSlept := max(now.Sub(s.now), wallTime.Sub(s.wallTime)) > suspensionGap
	s.now = now
	s.wallTime = wallTime
	mayHaveUnreadData := !hasSlept && len(s.connections) > 0
	if lateness := now.Sub(s.tickAt); lateness > answerTimeout/2 && mayHaveUnreadData && now.Add(latenessFactor*lateness).After(s.lateUntil) {
		s.lateUntil, s.lateness = now.Add(latenessFactor*lateness), lateness
	}
	if s.startedAt.IsZero() {
		s.startRetentionClock()
	}
	if hasSlept {
		s.closeAllConnections()
	}
}

// Advance applies the timeouts that have passed at now, and returns the accumulated actions.
func (s *Sampler) Advance(now time.Time) Output {
	s.setTime(now)
	if s.expireDemands() {
		s.maintainSampling()
	} else if len(s.connections) > 0 {
		s.closeAllConnections()
	}
	s.reportOverdueBlocks()
	s.pruneExpiredBlocks()
	s.output.Writes = append(s.output.Writes, s.TakeSkipWrites()...)
	for _, c := range s.connections {
		if c.shouldFlush {
			s.flushConnection(c)
		}
	}
	s.output.TickDelay = s.computeTickDelay()
	s.tickAt = now.Add(s.output.TickDelay)
	return s.takeOutput()
}

func (s *Sampler) maintainSampling() {
	s.followedSince = cmp.Or(s.followedSince, s.now)
	s.maintainConnections()
	s.requestFraudProofs()
	s.maintainEntry()
	s.queryStandbyAges()
	if s.hasEntry() {
		s.queryOpenHeights()
		s.queryDemands()
		s.maintainCoverage()
		s.sendDueOffers()
	}
	s.runBackground()
}

// computeTickDelay returns the time until the next deadline.
func (s *Sampler) computeTickDelay() time.Duration {
	delay := suspensionGap / 3
	isWaiting := s.hasEntry() && (len(s.circuits) < onion.ClassCount || s.entry.isExhausted) ||
		slices.ContainsFunc(s.connections, func(c *connection) bool { return !c.askedAt.IsZero() })
	if isWaiting || len(s.pending)+len(s.backlog)+len(s.openHeights)+len(s.demands) > 0 {
		delay = retryInterval // For retries, queries, watches and reports, and for the budget to refill.
	}
	if s.entry.hasUnconfirmedSkip && !s.isSilentFor(s.entry.connection, answerTimeout) {
		delay = answerTimeout // See isSkipPending.
	}
	d := &s.entry.delay
	deadlines := [...]time.Time{
		s.dialAt, s.requestProofAt, s.keepaliveAt, s.backgroundAt, s.reopenAt[0], s.reopenAt[1], s.entry.overdueAt,
		d.startedAt.Add(answerTimeout), d.startedAt.Add(retryInterval), d.deliveredAt.Add(answerTimeout), d.probeEndsAt, d.leaveAt, s.lateUntil,
		d.confirmedLeaveAt, s.findRefusalEnd(), s.offerAt, s.entry.congestion.probeAt, s.entry.congestion.demandRetryAt,
	}
	for _, deadline := range deadlines {
		if !s.hasPassed(deadline) {
			delay = min(delay, deadline.Sub(s.now))
		}
	}
	return delay
}

func (s *Sampler) hasPassed(deadline time.Time) bool { return !s.now.Before(deadline) }

func (s *Sampler) takeOutput() Output {
	output := s.output
	s.output = Output{}
	return output
}

func (s *Sampler) handleMessage(c *connection, message lightproto.Message) error {
	switch typed := message.(type) {
	case *lightproto.Status:
		return s.handleStatus(c, typed)
	case *lightproto.Announcement:
		s.recordProbeHeader(c)
		return s.handleAnnouncement(c, typed)
	case *lightproto.UnusedHeights:
		s.handleUnusedHeights(c, typed.Heights)
		return nil
	case *lightproto.RecoveryCall:
		s.handleRecoveryCall(c, typed.Blocks)
		return nil
	case *lightproto.FraudNotice, *lightproto.FraudPart, *lightproto.Rejection:
		return s.handleFraudMessage(c, message)
	}
	if c != s.entry.connection {
		if ages, isAges := message.(*lightproto.CertificateAges); isAges {
			s.handleStandbyAges(ages.Ages)
		}
		return nil // A former entry may have sent it before the cancellation arrived.
	}
	switch typed := message.(type) {
	case *lightproto.Hints:
		return s.handleHints(typed)
	case *lightproto.CertificateAges:
		s.handleCertificateAges(typed.Ages)
	case *lightproto.MissingHeights:
		s.handleMissingHeights(typed.Ranges)
	case *lightproto.Refusal:
		s.handleRefusal(typed)
	case *lightproto.Replies:
		s.handleReplies(typed)
	case *lightproto.CircuitStatus:
		s.handleCircuitStatus(typed)
	default:
		return fmt.Errorf("unexpected message %T from an entry", message)
	}
	return nil
}
