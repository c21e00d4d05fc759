// Package sequencer gives submissions their heights and their receipts. It holds the producer's term, keeps to the
// network's limits on heights and rates, and disperses each block until storage nodes certify it.
//
// It signs nothing without a term, and gives a receipt only once a witness quorum has the header.
// docs/durability.md explains why a height or a key then never gets a second receipt.
package sequencer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// maxExtendingBytes bounds the total length of the submissions that hold an
// extended square, which takes four times a block's length.
const maxExtendingBytes = budget.ExtendingSize

// The classes of refusal, beside those of package blocklog.
var (
	ErrRateLimit   = errors.New("the network's rate limit is exceeded")
	ErrTimeout     = errors.New("block was not certified in time")
	ErrUnconfirmed = errors.New("block is certified, but too few servers have stored its header")

	errQueued = fmt.Errorf("%w: no height was assigned, because earlier submissions are queued or the producer is starting", ErrTimeout)
)

// Sequencer serves the submissions of one process, in whichever epoch has the next height. It is safe for concurrent use.
type Sequencer struct {
	host           *service.Host
	log            *blocklog.Log
	chainFetcher   *retrieval.ChainFetcher
	certifyTimeout time.Duration

	pacer          *pacer
	extendingBytes *semaphore.Weighted
	// extensionSlot admits one extension at a time, in order of arrival. Each uses every core, so concurrent ones
	// would all finish late, and in memory that no earlier block has used.
	extensionSlot *semaphore.Weighted
	// appendFailures carries an error after which it is unknown whether a height is bound on disk. The producer then stops.
	appendFailures chan error
	retries        retryTable
	confirmations  confirmationTable

	// inheritedEpochs maps the number of an ended epoch to true once the log has adopted its keys, and to false if they have expired.
	inheritedEpochs sync.Map

	epochsMutex sync.Mutex
	epochs      []*epochSequencer // the running ones, in ascending order

	// mutex is held from the check of the term until a height is assigned in it.
	mutex sync.Mutex
	// tenure is nil or has ended while the process may assign no height.
	tenure atomic.Pointer[tenure]
	// tenureStarted is closed and replaced after tenure is set.
	tenureStarted atomic.Pointer[chan struct{}]
}

// tenure is the period in which the process assigns heights in one term.
type tenure struct {
	epoch *epochSequencer
	term  uint64
	ctx   context.Context // ends when the term is superseded, or the epoch has no free height
	end   context.CancelFunc
}

// New returns a Sequencer without an epoch. certifyTimeout is the time from the end
// of an upload to its refusal. The caller must run the result of ListTasks.
func New(host *service.Host, log *blocklog.Log, certifyTimeout time.Duration) *Sequencer {
	s := &Sequencer{
		host: host, log: log, certifyTimeout: certifyTimeout, pacer: newPacer(host.Network),
		extendingBytes: semaphore.NewWeighted(maxExtendingBytes), extensionSlot: semaphore.NewWeighted(1), appendFailures: make(chan error, 1),
	}
	s.tenureStarted.Store(new(make(chan struct{})))
	s.chainFetcher = retrieval.NewChainFetcher(retrieval.ChainConfig{
		Chain: epoch.NewTracker(host.Network), Dial: host.Dial,
		GetRequester: func(network *roster.Network) transport.Requester {
			if running := s.findEpoch(network.Epoch); running != nil {
				return running.runtime.Mesh
			}
			return nil
		},
	})
	chain, _ := host.Chain.Get()
	started, _ := chain.GetNetwork(host.Chain.GetProgress().StartedEpoch)
	s.applyLimits(started)
	var lastSignedAt time.Time
	for _, block := range log.ListBlocks(blocklog.StatePending, blocklog.StateDelivered) {
		lastSignedAt = block.SignedAt
	}
	s.pacer.drainTokens(lastSignedAt)
	return s
}

// ListTasks returns the functions that must run until the producer stops.
func (s *Sequencer) ListTasks() []service.Task {
	stopOnAppendFailure := func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.appendFailures:
			return err
		}
	}
	followChain := func(ctx context.Context) error {
		defer s.chainFetcher.Close()
		for {
			_, changed := s.host.Chain.Get()
			if s.copyLinks(); !timing.WaitForSignal(ctx, changed) {
				return nil
			}
		}
	}
	return []service.Task{stopOnAppendFailure, followChain, s.resolveEndedBlocks}
}

// copyLinks extends the chain of chainFetcher by that of the host, whose links have passed the same checks.
func (s *Sequencer) copyLinks() {
	chain, _ := s.host.Chain.Get()
	if known := s.chainFetcher.Chain.Get().Latest().Epoch; known < chain.Latest().Epoch {
		_ = s.chainFetcher.Chain.Extend(chain.ListLinks(known)...)
	}
}

// GetChainFetcher returns the reader of every epoch's blocks. It uses the process's links where it has any.
func (s *Sequencer) GetChainFetcher() *retrieval.ChainFetcher { return s.chainFetcher }

// GetNetwork returns the epoch whose limits apply to a submission.
func (s *Sequencer) GetNetwork() *roster.Network { return s.pacer.network.Load() }

func (s *Sequencer) applyLimits(network *roster.Network) {
	s.pacer.setNetwork(network)
	s.log.SetMaxBlockSize(network.MaxBlockSize)
}

// IsReady reports whether the epoch that gets the next block is ready.
func (s *Sequencer) IsReady() bool {
	next := s.findNextEpoch()
	return next != nil && next.runtime.IsReady()
}

// WaitForJointCertificate takes a certified header.
func (s *Sequencer) WaitForJointCertificate(ctx context.Context, certified header.Header) (header.Certificate, error) {
	_, fetcher := s.getEpochFetcher(certified.Epoch)
	return fetcher.WaitForJointCertificate(ctx, certified.Hash())
}

// DescribeRelayQuorum says which votes the joint certificate of a header needs, and which relays are missing.
func (s *Sequencer) DescribeRelayQuorum(certified header.Header) string {
	network, _ := s.getEpochFetcher(certified.Epoch)
	description := fmt.Sprintf("the votes of %d of %d relays", network.RelayQuorum(), len(network.Relays))
	if running := s.findEpoch(certified.Epoch); running != nil {
		if cause := network.CheckRelayQuorum(running.runtime.Mesh.IsConnected); cause != nil {
			description += fmt.Sprintf(" (too few are connected: %v)", cause)
		}
	}
	return description
}

// getTenure returns nil if the process may assign no height now.
func (s *Sequencer) getTenure() *tenure {
	if current := s.tenure.Load(); current != nil && current.ctx.Err() == nil {
		return current
	}
	return nil
}

func (s *Sequencer) announceTenure() { close(*s.tenureStarted.Swap(new(make(chan struct{})))) }

// endTenure returns only when no height is being assigned in ended.
func (s *Sequencer) endTenure(ended *tenure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ended.end()
}
