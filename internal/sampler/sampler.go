// Package sampler is the state machine of a light node. It consumes messages
// and ticks, and returns the actions that its caller performs: dialing, sending,
// storing and reporting verdicts. docs/protocol.md describes its rules.
package sampler

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	maxTickDelay, pollInterval = 2 * time.Second, 250 * time.Millisecond
	// lagFactor scales the caller's scheduling lag into extra time for the network's answers.
	lagFactor   = 8
	lagHalfLife = 700 * time.Millisecond
	// A sudden lag above maxLag means that the process was suspended.
	maxLag = 30 * time.Second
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
	// WallClock dates records and audits. Timeouts use the times passed to the Sampler's methods.
	WallClock func() time.Time
	// Random spreads timeouts and chooses spot checks and witnesses.
	Random *rand.Rand
	Logger *slog.Logger
}

// Output lists the actions that the caller performs, in the order of the fields.
type Output struct {
	Verdicts []Verdict
	// Disconnects and Dials hold relay indices. A failed dial is reported with HandleDisconnect.
	Disconnects, Dials []int
	Messages           []Message
	Writes             []Write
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
	now, tickAt time.Time
	lag         time.Duration
	laggedAt    time.Time // When lag was last updated.
	output      Output

	blockTable
	heightTable
	circuitTable
	connectionTable
	auditState
	retryQuota    *rate.Limiter
	recoveryCalls map[header.Hash]*recoveryCall
	pruneAt       time.Time
}

// New returns a Sampler that continues from the contents of config.Store.
func New(config Config) (*Sampler, error) {
	s := &Sampler{
		Config:       config,
		blockTable:   blockTable{blocks: map[header.Hash]*block{}, blocksByHeight: map[uint64][]*block{}},
		heightTable:  heightTable{openHeights: map[uint64]*openHeight{}},
		circuitTable: circuitTable{circuits: map[uint16]*circuit{}, attempts: map[span]int{}},
		connectionTable: connectionTable{
			connections: map[int]*connection{},
			entryOrder:  config.Secret.derivePermutation("entries", nil, len(config.Network.Relays)),
		},
		auditState: auditState{
			clockState:   clockState{clockOffsets: map[int]time.Duration{}},
			maxBeaconAge: lightproto.MaxBeaconAge - time.Duration(config.Random.Int64N(int64(maxBeaconAgeJitter))),
		},
		retryQuota:    rate.NewLimiter(retryRate, retryBurst),
		recoveryCalls: map[header.Hash]*recoveryCall{},
	}
	return s, s.loadStore()
}

// HandleData processes one lightlink message from a relay. Call Advance afterwards.
func (s *Sampler) HandleData(now time.Time, relayIndex int, data []byte) {
	c := s.connections[relayIndex]
	if c == nil {
		return
	}
	s.now, c.receivedAt, c.longestSilence = now, now, max(now.Sub(c.receivedAt), c.longestSilence-now.Sub(c.receivedAt)/silenceDecayRatio)
	if err := lightproto.Decode(data, func(message lightproto.Message) error { return s.handleMessage(c, message) }); err != nil {
		s.Logger.Warn("entry violated the protocol", "relay", relayIndex, "error", err)
		s.closeConnection(c)
	}
}

// HandleDisconnect processes a failed dial or a closed connection. Call Advance afterwards.
func (s *Sampler) HandleDisconnect(now time.Time, relayIndex int) {
	if c := s.connections[relayIndex]; c != nil {
		s.now = now
		s.closeConnection(c)
	}
}

// Suspend closes every connection. The next call to Advance connects again, to the same entry if possible.
func (s *Sampler) Suspend() Output {
	for _, b := range s.pending {
		s.storeBlock(b)
	}
	s.closeAllConnections()
	return s.takeOutput()
}

func (s *Sampler) closeAllConnections() {
	s.rewindEntryOrder()
	for _, c := range s.connections {
		s.closeConnection(c)
	}
	s.search, s.trustedUntil, s.witnessesExpireAt = entrySearch{}, time.Time{}, time.Time{}
}

// Advance applies the timeouts that have passed at now, and returns the accumulated actions.
func (s *Sampler) Advance(now time.Time) Output {
	s.now, s.tickAt = now, now.Add(maxTickDelay)
	s.maintainConnections()
	s.reportOverdueBlocks()
	s.pruneExpiredBlocks()
	if s.primary != nil {
		s.queryOpenHeights()
		s.auditPrimary()
		s.moveCircuits()
		s.maintainCircuits()
	}
	for _, c := range s.connections {
		if c.shouldFlush {
			s.flushConnection(c)
		}
	}
	s.output.TickDelay = s.tickAt.Sub(now)
	return s.takeOutput()
}

// SetLag records how late the last tick ran. A node that is short of CPU time has
// unread answers, and must not add load by treating them as timeouts.
// A node that was suspended reconnects, because its unread announcements would be sampled oldest first.
func (s *Sampler) SetLag(lag time.Duration) {
	isSuspension := lag > maxLag && s.lag < time.Second // A queue grows gradually.
	// A queue comes in bursts, so the estimate decays gradually.
	decayed := time.Duration(float64(min(s.lag, time.Second)) * math.Exp2(-s.tickAt.Sub(s.laggedAt).Abs().Seconds()/lagHalfLife.Seconds()))
	if s.lag, s.laggedAt = max(lag, decayed), s.tickAt; isSuspension {
		s.lag = 0
		s.closeAllConnections()
	}
}

// isDue reports whether deadline has passed, and otherwise schedules a tick for it.
func (s *Sampler) isDue(deadline time.Time) bool {
	if deadline.After(s.now) && deadline.Before(s.tickAt) {
		s.tickAt = deadline
	}
	return !deadline.After(s.now)
}

// hasTimedOut is isDue for the deadline of an answer from the network.
func (s *Sampler) hasTimedOut(deadline time.Time) bool {
	if !s.isDue(deadline) {
		return false
	}
	if s.isDue(deadline.Add(lagFactor * s.lag)) {
		return true
	}
	s.isDue(s.now.Add(pollInterval)) // That tick measures the lag again.
	return false
}

func (s *Sampler) takeOutput() Output {
	output := s.output
	s.output = Output{}
	return output
}

func (s *Sampler) handleMessage(c *connection, message lightproto.Message) error {
	switch typed := message.(type) {
	case *lightproto.Announcement:
		return s.handleAnnouncement(typed)
	case *lightproto.Certificate:
		return s.handleCertificate(typed)
	case *lightproto.Fraud:
		return s.handleFraud(typed)
	case *lightproto.Hello:
		return s.handleHello(c, typed)
	case *lightproto.Beacons:
		return s.handleBeacons(c, typed)
	case *lightproto.Hints:
		s.handleRelayHints(c, typed.RelayIndices)
		s.handleUnverifiedHeights(c, typed.UnverifiedHeights)
	case *lightproto.Replies:
		s.handleReplies(typed)
	case *lightproto.CircuitStatus:
		if c == s.primary {
			s.handleCircuitStatus(typed)
		}
	case *lightproto.RecoveryCall:
		if c == s.primary {
			s.handleRecoveryCall(typed.HeaderHash)
		}
	default:
		return fmt.Errorf("unexpected message %T from an entry", message)
	}
	return nil
}

// addJitter returns a random time from one to one and a half delays after now.
func (s *Sampler) addJitter(delay time.Duration) time.Time {
	return s.now.Add(delay + time.Duration(s.Random.Int64N(int64(delay/2)+1)))
}

// addAligned returns the last multiple of the beacon interval within delay. Routine messages
// leave at those times, so that one wake-up of an entry receives those of many nodes.
func (s *Sampler) addAligned(delay time.Duration) time.Time {
	deadline := s.now.Add(delay)
	return deadline.Add(deadline.Truncate(lightproto.BeaconInterval).Sub(deadline.Round(0)))
}

// computeBackoff doubles base count times, up to limit.
func computeBackoff(base, limit time.Duration, count int) time.Duration {
	return min(base<<min(count, 16), limit)
}
