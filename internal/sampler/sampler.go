// Package sampler is the state machine of a light node. It consumes messages and ticks, and returns the actions that its caller
// performs: dialing, sending, storing and reporting verdicts. docs/protocol.md describes its rules.
//
// This package only connects the parts, each of which owns its state and imports only earlier ones:
// secret, step, store, connections, verdict, fraud, failover, upload, backlog and circuits.
package sampler

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/circuits"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/fraud"
	"github.com/baltra/dasnet/internal/sampler/secret"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/sampler/upload"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

type (
	// Secret determines every choice of a light node that must survive a restart.
	Secret = secret.Secret
	// Write sets a key of the store, or deletes it if Value is nil.
	Write = store.Write
)

// GetConnectionCount returns the number of relays to which a light node stays connected.
func GetConnectionCount(relayCount int) int { return connections.GetTargetCount(relayCount) }

// Config holds the dependencies of a Sampler. Every field but the last is required.
type Config struct {
	Network   *roster.Network
	Secret    Secret
	Store     store.Reader
	Retention time.Duration
	// WallClock dates records and reveals sleep. Timeouts use the times passed to the Sampler's methods.
	WallClock func() time.Time
	// Random spreads timeouts and chooses paths, so it must be unpredictable outside tests.
	Random *rand.Rand
	Logger *slog.Logger
	// HandleNextEpoch, which may be nil, takes the summary of a link from a relay, and may call EndEpoch. An error closes the connection.
	HandleNextEpoch func(relayIndex int, summary []byte) error
}

// Output lists the actions that the caller performs, in the order of the fields. A failed dial is reported with HandleDisconnect.
type Output struct {
	connections.Actions
	Writes   []Write
	Verdicts []Verdict
	// TickDelay is the longest time until the next call to Advance.
	TickDelay time.Duration
}

// ListUnwrittenVerdicts returns the final Verdicts whose records are among Writes.
func (o *Output) ListUnwrittenVerdicts() []Verdict {
	return slices.DeleteFunc(slices.Clone(o.Verdicts), func(v Verdict) bool {
		key := store.GetBlockKey(v.HeaderHash)
		return v.Status == verdict.StatusUnknown || !slices.ContainsFunc(o.Writes, func(write Write) bool { return write.Key == key })
	})
}

// Sampler is one light node. It is not safe for concurrent use. Advance must follow each method that changes it.
type Sampler struct {
	environment     step.Environment
	wallClock       func() time.Time
	handleNextEpoch func(relayIndex int, summary []byte) error
	rebalanceAt     time.Time
	verdicts        []Verdict

	store       *store.Store
	connections *connections.Table
	blocks      *verdict.Table
	fraud       *fraud.Collector
	failover    *failover.Manager
	uploader    *upload.Uploader
	backlog     *backlog.Tracker
	circuits    *circuits.Table
}

// New returns a Sampler that continues from the contents of config.Store.
func New(config Config) (*Sampler, error) {
	s := &Sampler{wallClock: config.WallClock, handleNextEpoch: config.HandleNextEpoch}
	s.environment = step.Environment{Network: config.Network, Secret: config.Secret, Random: config.Random, Logger: config.Logger}
	environment := &s.environment
	s.store = store.New(environment, config.Store, config.Retention)
	s.connections = connections.New(environment, s.store, connections.Hooks{
		GetHead:           func() uint64 { return s.blocks.Head() },
		IsUnscheduledExit: func(relayIndex int) bool { return s.circuits.IsUnscheduledExit(relayIndex) },
		HandleClose:       s.handleClose,
	})
	s.blocks = verdict.New(environment, s.store, s.connections, verdict.Hooks{
		GetScope:   func() verdict.Scope { return s.backlog },
		HandleHead: s.handleHead, HandleCertificate: s.handleCertificate, HandleVerdict: s.handleVerdict,
		HandleResampling: func(b *verdict.Block, class onion.Class) { s.circuits.AbandonClass(b, class) },
	})
	s.fraud = fraud.New(environment, s.connections, s.blocks)
	s.failover = failover.New(environment, s.connections, s.blocks, failover.Hooks{
		FindAnnouncedHeight: func() uint64 { return s.backlog.FindAnnouncedHeight() },
		FindAwaitedBlock:    func() *verdict.Block { return s.circuits.FindAwaitedBlock() },
		IsCongested:         func(delayedAt time.Time) bool { return s.circuits.IsCongested(delayedAt) },
		HandleLeave:         s.handleLeave,
	})
	s.uploader = upload.New(environment, s.store, s.connections, s.blocks, s.failover)
	s.backlog = backlog.New(environment, s.store, s.connections, s.blocks, s.failover)
	s.circuits = circuits.New(environment, s.connections, s.blocks, s.failover, s.backlog)

	if _, _, err := s.blocks.LoadBlocks(); err != nil {
		return nil, err
	}
	s.store.LoadClock(s.blocks.FindNewestTimestamp())
	s.uploader.LoadIncarnations()
	if err := s.backlog.Load(); err != nil {
		return nil, err
	}
	return s, s.connections.LoadFallbackContacts()
}

// startStep reconnects after a sleep, in which the monotonic clock may have stopped:
// the connections may be dead, and their unread blocks would be sampled oldest first.
func (s *Sampler) startStep(now time.Time) {
	isFirst := s.environment.Now.IsZero()
	if s.environment.StartStep(now, s.wallClock().Round(0), len(s.connections.List()) > 0) { // Round(0) drops the monotonic reading.
		s.closeAllConnections()
	}
	if isFirst {
		s.store.StartClock(s.blocks.FindNewestTimestamp())
	}
}

func (s *Sampler) closeAllConnections() {
	s.connections.CloseAll()
	s.rebalanceAt = s.environment.AddJitter(step.RebalanceInterval)
}

// Advance applies the timeouts that have passed at now, and returns the accumulated actions.
func (s *Sampler) Advance(now time.Time) Output {
	s.startStep(now)
	if s.backlog.BeginStep() {
		s.advanceParts()
	} else if len(s.connections.List()) > 0 {
		s.closeAllConnections()
	}
	s.reportOverdueBlocks()
	s.backlog.PruneBlocks(s.reportVerdict)
	output := s.takeOutput()
	output.TickDelay = s.environment.PlanTick(func() {
		s.connections.ScheduleTicks()
		s.fraud.ScheduleTicks()
		s.failover.ScheduleTicks()
		s.uploader.ScheduleTicks()
		s.backlog.ScheduleTicks()
		s.circuits.ScheduleTicks()
	})
	return output
}

func (s *Sampler) advanceParts() {
	if s.environment.HasPassed(s.rebalanceAt) {
		s.rebalanceAt = s.environment.AddJitter(step.RebalanceInterval)
		s.failover.ReturnToPreferredRelay()
		s.connections.ReturnToPreferredRelay()
		s.circuits.ExpireSpareKey()
		if s.connections.HasEntry() {
			s.backlog.RestartQueries()
		}
	}
	s.connections.Advance()
	s.fraud.Advance()
	s.failover.Advance()
	s.backlog.Advance()
	s.connections.SendKeepalives()
	if s.connections.HasEntry() {
		s.failover.NameMonitors()
		s.uploader.Advance()
		s.circuits.Advance()
	}
	s.backlog.AttachQueries()
}

func (s *Sampler) takeOutput() Output {
	output := Output{Actions: s.connections.TakeActions(), Writes: append(s.store.TakeWrites(), s.backlog.TakeSkipWrites()...), Verdicts: s.verdicts}
	s.verdicts = nil
	return output
}

// Suspend closes every connection. The next call to Advance connects again.
func (s *Sampler) Suspend() Output {
	now := s.environment.Now
	if !now.IsZero() {
		now = now.Add(min(max(s.wallClock().Sub(s.environment.WallTime), 0), step.SuspensionGap))
	}
	for _, b := range s.blocks.Pending() {
		s.blocks.SaveBlock(b)
	}
	s.backlog.Suspend(now)
	s.store.SaveClock(s.blocks.FindNewestTimestamp(), time.Second)
	s.store.UpdateUnreadableAge(now)
	output := s.takeOutput() // Closing an entry that has not confirmed a skip makes that pending.
	s.closeAllConnections()
	output.Actions = connections.Actions{Disconnects: append(output.Disconnects, s.connections.TakeActions().Disconnects...)}
	return output
}

// SkipBacklog gives up on the heights that the node has missed. They stay unknown.
func (s *Sampler) SkipBacklog() { s.backlog.Skip() }

// SetOnDemand selects whether the node samples only requested blocks. Blocks from the time in that mode stay unknown.
func (s *Sampler) SetOnDemand(isOnDemand bool) {
	if isOnDemand != s.backlog.IsOnDemand() {
		s.backlog.SetOnDemand(isOnDemand)
		s.circuits.CloseUnawaited()
	}
}

// IsOnDemand returns the mode that SetOnDemand selected.
func (s *Sampler) IsOnDemand() bool { return s.backlog.IsOnDemand() }

// IsIdle reports whether the node needs no connection, because it samples on demand and has no recent request.
func (s *Sampler) IsIdle() bool { return s.backlog.IsIdle() }

// RequestHeight makes the node sample height, anywhere in the network's retention, for backlog.RequestLifetime.
func (s *Sampler) RequestHeight(now time.Time, height uint64) {
	if height >= 1 && height <= header.MaxHeight {
		s.startStep(now)
		s.backlog.AddRequest(height, header.Hash{})
	}
}

// RequestHeader is RequestHeight for the header with hash.
func (s *Sampler) RequestHeader(now time.Time, hash header.Hash) {
	s.startStep(now)
	s.backlog.AddRequest(0, hash)
}

// ReloadStore adds the records that another node has stored since Suspend, so that its final verdicts stay final. The next Advance reports them.
func (s *Sampler) ReloadStore() error {
	decided, keys, err := s.blocks.LoadBlocks()
	if err != nil {
		return err
	}
	slices.SortStableFunc(decided, func(a, b *verdict.Block) int { return cmp.Compare(a.Height, b.Height) })
	for _, b := range decided {
		s.reportVerdict(b)
	}
	s.backlog.LoadExternalChanges(keys)
	return nil
}

// IsObsoleteWrite reports whether write, which has failed, would now remove a record that may hold a final verdict
// and store none instead. Call it after ReloadStore. The node deletes an expired record again.
func (s *Sampler) IsObsoleteWrite(write Write) bool { return s.store.IsObsoleteWrite(write) }

// GetReadError returns why a stored block record could not be loaded, or nil if all were.
func (s *Sampler) GetReadError() error { return s.store.GetReadError() }

// HasSkip reports whether a skip is pending or stored. Without one, TakeSkipWrites returns nothing even after ReloadStore.
func (s *Sampler) HasSkip() bool { return s.backlog.HasSkip() }

// TakeSkipWrites returns the write that brings the stored skip up to date, if any.
// Advance and Suspend include it, so only a suspended node needs the call.
func (s *Sampler) TakeSkipWrites() []Write { return s.backlog.TakeSkipWrites() }

// IsBlockKey reports whether key names a block record, which holds a verdict.
func IsBlockKey(key string) bool { return store.IsBlockKey(key) }
