package light

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/follower"
	"github.com/baltra/dasnet/internal/sampler/verdict"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

type (
	// Network holds a network's parameters and roster. It is immutable, and nodes may share it.
	Network = roster.Network
	// Hash identifies a block header.
	Hash = header.Hash
	// Status is StatusUnknown, StatusAvailable or StatusRejected.
	Status = verdict.Status
	// Verdict is the answer about one block: Height, HeaderHash, Status, Reason and Evidence.
	Verdict = sampler.Verdict
	// Evidence is what a rejection rests on: EvidenceFraudProof or EvidenceCertificate. It is empty for other verdicts.
	Evidence = verdict.Evidence
)

const (
	// StatusUnknown means that the node lacks the header, the certificate or a sample. It is the zero value.
	StatusUnknown = verdict.StatusUnknown
	// StatusAvailable means that honest nodes can rebuild the block.
	StatusAvailable = verdict.StatusAvailable
	// StatusRejected means that the block is encoded incorrectly. Verdict.Evidence says how the node knows.
	StatusRejected = verdict.StatusRejected

	// EvidenceFraudProof means that the node verified a fraud proof itself.
	EvidenceFraudProof = verdict.EvidenceFraudProof
	// EvidenceCertificate means that two thirds of the storage nodes and half of the relays signed a rejection.
	EvidenceCertificate = verdict.EvidenceCertificate

	// DefaultRetention is the default of Config.Retention.
	DefaultRetention = time.Hour
	// DefaultTrustPeriod is the default of Config.TrustPeriod.
	DefaultTrustPeriod = 180 * 24 * time.Hour
)

// LoadNetwork reads and validates the network file at path.
func LoadNetwork(path string) (*Network, error) { return roster.LoadNetwork(path) }

// ParseNetwork validates the content of a network file.
func ParseNetwork(content []byte) (*Network, error) { return roster.ParseNetwork(content) }

// ParseHash parses 64 hexadecimal digits, with an optional "0x" prefix.
func ParseHash(text string) (Hash, error) { return header.ParseHash(text) }

// Config holds the parameters of a Node. Only Network is required.
type Config struct {
	// Network is the root of trust. The node follows every later change of the network's members by itself.
	Network *Network
	// TrustPeriod is how long a node may be offline before it needs a current network file, because members that have
	// retired meanwhile still have their keys. It does not apply to a network without administrators, whose members
	// never change. The default is DefaultTrustPeriod, and the minimum is one hour.
	TrustPeriod time.Duration
	// NetworkCheckedAt is when Network was last known to be current, such as the time of the wallet's release. A later value
	// renews the trust of a node that has been offline. By default the file counts as current when the Store first sees it.
	NetworkCheckedAt time.Time
	// Store keeps the node's secret, verdicts and retained cells. Use a persistent
	// one, so that a restarted node asks for the same cells and catches up on the
	// blocks that it missed. The default is NewMemoryStore().
	Store Store
	// Retention is how long verdicts and cells are kept, at most the network's retention.
	// The default is DefaultRetention.
	Retention time.Duration
	// OnDemand starts the node in the mode that SetOnDemand describes. By default it samples every block.
	OnDemand bool
	// MonthlyBudget, if not 0, is the number of bytes that the node may transfer in 30 days, at least MinMonthlyBudget. The node
	// then follows every block in sessions of 1 MiB, and samples on demand between them. It never refuses a requested block.
	MonthlyBudget int64
	// SkipBacklog starts the node at the newest block, as the method SkipBacklog does.
	SkipBacklog bool
	// OnVerdict, if set, receives what Subscribe yields, in order and without loss. Sampling
	// waits while it runs. It must not call Pause, Resume, Close or a Wait method.
	OnVerdict func(Verdict)
	// Dial opens TCP connections to relays. The default uses the environment's HTTP proxy, if any. Browsers ignore it.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now is the wall clock. An error of less than TrustPeriod affects no verdict. The default is time.Now.
	Now func() time.Time
	// Logger receives diagnostics. The default discards them.
	Logger *slog.Logger
}

// Node is a running light node. Its methods are safe for concurrent use.
type Node struct {
	config     Config
	dialer     *lightlink.Dialer // Of the root epoch. It counts the traffic of all.
	goroutines sync.WaitGroup
	closed     chan struct{}

	// stepMutex serializes each step of the sampler together with its actions.
	stepMutex          sync.Mutex
	links              map[follower.Relay]*link
	epochs             epochLinks
	isPaused, isClosed bool
	// unlockedStore is set from Pause until the store's lock has been acquired again.
	unlockedStore lockedStore
	failedWrites  failedWrites
	stall         stallDetector

	// stateMutex is not held during actions, so a slow Store or OnVerdict blocks no reader.
	stateMutex  sync.Mutex
	follower    *follower.Follower
	subscribers map[chan Verdict]struct{}
	budget      dataBudget
	// The follower samples on demand if the user has selected that, or the budget is spent.
	isOnDemand, isBudgetSpent bool
	timer                     *time.Timer
	// stepEnded is closed after the next step. It is nil while nobody waits.
	stepEnded chan struct{}
	failures  failureLog
	// unwrittenVerdicts are hidden from readers until their writes have returned, so that a crash revokes none.
	unwrittenVerdicts []Verdict
	// isPauseComplete is set from the end of Pause until Resume. hasSkipSinceSuspend is set until a paused node has stored that skip.
	isPauseComplete, hasSkipSinceSuspend bool
}

// Start starts a light node, which connects in the background. A node with an empty Store begins at
// the newest block, or below it by the blocks that may have been certified while it connected.
func Start(config Config) (*Node, error) {
	if config.Network == nil {
		return nil, errors.New("light.Config.Network is nil; use LoadNetwork or ParseNetwork")
	}
	if err := config.Network.RequireRelayKeys(); err != nil {
		return nil, err
	}
	if config.Retention < 0 {
		return nil, fmt.Errorf("retention %v is negative", config.Retention)
	}
	if config.TrustPeriod != 0 && config.TrustPeriod < time.Hour { // Even a connected node confirms its epoch only in its steps.
		return nil, fmt.Errorf("trust period %v is below the minimum of 1h", config.TrustPeriod)
	}
	if err := checkMonthlyBudget(config.MonthlyBudget); err != nil {
		return nil, err
	}
	if config.Store == nil {
		config.Store = NewMemoryStore()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	secret, err := loadSecret(config.Store, config.Network)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config:      config,
		closed:      make(chan struct{}),
		links:       map[follower.Relay]*link{},
		subscribers: map[chan Verdict]struct{}{},
	}
	if n.dialer, err = lightlink.NewDialer(config.Network, config.Dial); err != nil {
		return nil, err
	}
	n.follower, err = follower.New(follower.Config{
		Config: sampler.Config{
			Network: config.Network, Secret: secret, Store: config.Store, WallClock: config.Now, Logger: config.Logger,
			Retention: cmp.Or(config.Retention, DefaultRetention), Random: rand.New(rand.NewChaCha8(generateSecret())),
		},
		TrustPeriod: cmp.Or(config.TrustPeriod, DefaultTrustPeriod), CheckedAt: config.NetworkCheckedAt,
	})
	if err != nil {
		return nil, err
	}
	n.budget, n.isOnDemand = newDataBudget(config.Network, secret), config.OnDemand
	n.budget.setLimit(config.MonthlyBudget)
	n.follower.SetOnDemand(config.OnDemand)
	n.updateMode()
	if config.SkipBacklog {
		n.follower.SkipBacklog()
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.timer = time.AfterFunc(time.Nanosecond, n.handleTick)
	return n, nil
}

// Pause closes the node's connections and stops its timers, for when an app moves to the background.
// It releases the file lock of a DirectoryStore, because iOS terminates a suspended app that holds one.
func (n *Node) Pause() {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	if !n.isPaused {
		n.suspendSampler()
		n.unlockStore()
	}
	n.stateMutex.Lock()
	n.isPauseComplete = true
	n.stateMutex.Unlock()
	n.storeSkipOfPausedNode()
}

// Resume reverts Pause. The node samples the newest block first, and then those that it missed, unless
// SkipBacklog was called. If its DirectoryStore is now in use, the node waits for it, and NodeStatus.Error says so.
func (n *Node) Resume() {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	if !n.isClosed {
		n.stateMutex.Lock()
		n.isPaused, n.isPauseComplete = false, false
		n.stateMutex.Unlock()
		n.relockStore()
		n.timer.Reset(time.Nanosecond)
	}
}

// Close stops the node and waits for its goroutines. It is idempotent, and the Get methods keep working.
func (n *Node) Close() {
	n.stepMutex.Lock()
	if !n.isClosed {
		n.suspendSampler()
		n.storeSkipOfPausedNode()
		n.flushFailedWrites()
		n.isClosed = true
		close(n.closed)
	}
	n.stepMutex.Unlock()
	n.goroutines.Wait()
}

func (n *Node) suspendSampler() {
	if n.isPaused {
		return
	}
	n.isPaused = true
	n.timer.Stop()
	n.epochs.cancelFetches()
	n.stateMutex.Lock()
	output := n.follower.Suspend()
	n.hasSkipSinceSuspend = n.hasSkipSinceSuspend && n.unlockedStore != nil
	n.stateMutex.Unlock()
	n.failedWrites.retryAt = time.Time{}
	n.performActions(output)
}

func (n *Node) handleTick() {
	runtime.Gosched() // Timers overtake readers whose data has arrived, which may make the tick unnecessary.
	growStack(false)
	n.runStep(nil, func(time.Time) {})
}

// runStep passes an event to the sampler, unless it comes from a link that is no longer current.
func (n *Node) runStep(source *link, handleEvent func(now time.Time)) {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	if n.isPaused || (source != nil && n.links[source.relay] != source) {
		return
	}
	if !n.relockStore() {
		n.timer.Reset(lockRetryInterval)
		return
	}
	n.stateMutex.Lock()
	now := time.Now()
	handleEvent(now)
	var budgetDelay time.Duration
	if n.budget.period > 0 {
		budgetDelay = n.updateMode()
	}
	output := n.follower.Advance(now)
	n.clearResolvedFailure()
	n.timer.Reset(min(output.TickDelay, cmp.Or(budgetDelay, output.TickDelay)))
	n.unwrittenVerdicts = output.UnwrittenVerdicts
	n.stateMutex.Unlock()

	n.performActions(output)

	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	if n.stepEnded != nil {
		close(n.stepEnded)
		n.stepEnded = nil
	}
}

func (n *Node) performLinkActions(actions follower.EpochActions) {
	for _, relayIndex := range actions.Disconnects {
		relay := follower.Relay{Epoch: actions.Epoch, Index: relayIndex}
		n.links[relay].close()
		delete(n.links, relay)
	}
	for _, dial := range actions.Dials {
		relay := follower.Relay{Epoch: actions.Epoch, Index: dial.RelayIndex}
		n.links[relay] = n.startLink(relay, dial.IsStandby)
	}
	for _, message := range actions.Messages {
		n.links[follower.Relay{Epoch: actions.Epoch, Index: message.RelayIndex}].send(message.Data)
	}
}

func (n *Node) performActions(output follower.Output) {
	n.epochs.setChain(output.Chain)
	for _, actions := range output.Actions {
		n.performLinkActions(actions)
	}
	for _, source := range output.LinkSources {
		n.startFetch(source)
	}
	n.applyWrites(output.Writes)
	n.stateMutex.Lock()
	n.unwrittenVerdicts = nil
	n.stateMutex.Unlock()
	for _, reported := range output.Verdicts {
		n.publishVerdict(reported)
	}
}
