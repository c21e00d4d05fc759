// Package sequencer gives submissions their heights and their receipts. It holds the producer's term, keeps to the
// network's limits on heights and rates, and disperses each block until storage nodes certify it.
//
// It signs nothing without a term, and gives a receipt only once a witness quorum has the header.
// docs/durability.md explains why a height or a key then never gets a second receipt.
package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/square"
)

// maxExtendingBytes bounds the total length of the submissions that hold an
// extended square, which takes four times a block's length.
const maxExtendingBytes = 2 * square.MaxBlockLength

// The classes of refusal, beside those of package blocklog.
var (
	ErrRateLimit   = errors.New("the network's rate limit is exceeded")
	ErrTimeout     = errors.New("block was not certified in time")
	ErrUnconfirmed = errors.New("block is certified, but too few servers have stored its header")

	errQueued = fmt.Errorf("%w: no height was assigned, because earlier submissions are queued or the producer is starting", ErrTimeout)
)

// Sequencer is safe for concurrent use.
type Sequencer struct {
	runtime        *service.Runtime
	log            *blocklog.Log
	fetcher        *retrieval.Fetcher
	certifyTimeout time.Duration

	sender         *sender.Sender
	candidate      *term.Candidate
	witnesses      *witness.Client
	renewer        *witness.Renewer
	pacer          *pacer
	extendingBytes *semaphore.Weighted
	// appendFailures carries an error after which it is unknown whether a height is bound on disk. The producer then stops.
	appendFailures chan error
	retries        retryTable
	// incumbent is the active producer while this one is a standby, and otherwise nil.
	incumbent atomic.Pointer[roster.NodeID]

	// mutex is held from the check of the term until a height is assigned in it.
	mutex sync.Mutex
	// tenure is nil while the process holds no term.
	tenure *tenure
	// tenureChanged is closed and replaced when tenure or incumbent is set.
	tenureChanged chan struct{}
}

// tenure is the period in which the process holds one term.
type tenure struct {
	term uint64
	ctx  context.Context // ends when the term is superseded
}

// New registers the producer's handlers on runtime.Mesh. certifyTimeout is the time from the end
// of an upload to its refusal. The caller must run the result of ListTasks.
func New(runtime *service.Runtime, log *blocklog.Log, fetcher *retrieval.Fetcher, certifyTimeout time.Duration) (*Sequencer, error) {
	s := &Sequencer{
		runtime: runtime, log: log, fetcher: fetcher, certifyTimeout: certifyTimeout,
		witnesses: witness.NewClient(runtime.Network, runtime.Mesh, nil), pacer: newPacer(runtime.Network),
		extendingBytes: semaphore.NewWeighted(maxExtendingBytes), appendFailures: make(chan error, 1), tenureChanged: make(chan struct{}),
	}
	var newest blocklog.Snapshot
	for _, block := range log.ListBlocks(blocklog.StateCertified, blocklog.StateDelivered) {
		newest = log.GetSnapshot(block)
	}
	if err := dispersal.CheckRosterDigest(runtime, func() error { return verifyReceipt(runtime.Network, newest) }); err != nil {
		return nil, err
	}
	var err error
	if s.candidate, err = term.NewCandidate(runtime); err != nil {
		return nil, err
	}
	s.renewer, s.sender = witness.NewRenewer(s.witnesses), sender.New(runtime, s.handleCertificate)
	if len(runtime.Network.Producers) > 1 {
		s.sender.OnOtherCertificate = s.followCertificate
	}
	// Servers that all lost their disks accept the next height only after a certificate near it.
	s.sender.SetLatestCertificate(newest.Header, newest.Certificate)
	var lastSignedAt time.Time
	for _, block := range log.ListBlocks(blocklog.StatePending, blocklog.StateDelivered) {
		lastSignedAt = block.SignedAt
	}
	s.pacer.drainTokens(lastSignedAt)
	return s, nil
}

// verifyReceipt substitutes for a missing or corrupt roster digest.
func verifyReceipt(network *roster.Network, newest blocklog.Snapshot) error {
	if newest.Certificate == nil {
		return nil
	}
	if err := cmp.Or(newest.Header.Verify(network), newest.Certificate.Verify(network, newest.Header.Hash())); err != nil {
		return fmt.Errorf("%w: the receipt of height %d is invalid under the local file: %w", roster.ErrMismatch, newest.Header.Height, err)
	}
	return nil
}

// ListTasks returns the functions that must run until the producer stops.
func (s *Sequencer) ListTasks() []func(context.Context) error {
	stopOnAppendFailure := func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.appendFailures:
			return err
		}
	}
	return []func(context.Context) error{stopOnAppendFailure, s.runTerms, s.candidate.Run, s.candidate.RunHealthChecks, s.renewer.Run, s.sender.RefreshJointCertificate}
}

// handleCertificate takes a verified certificate. It does not block.
func (s *Sequencer) handleCertificate(certified header.Header, certificate header.Certificate) {
	if block := s.log.MarkCertified(certified, certificate); block != nil {
		s.witnesses.RecordCertificate(certificate)
		s.runtime.Logger.Info("block certified", "height", block.Height, "header_hash", block.Hash,
			"bytes", certified.Commitment.BlockLength, "elapsed_ms", time.Since(block.SignedAt).Milliseconds())
	}
}

// getTenure returns the current tenure, or else a channel that is closed when that may have changed.
func (s *Sequencer) getTenure() (*tenure, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tenure == nil || s.tenure.ctx.Err() != nil {
		return nil, s.tenureChanged
	}
	return s.tenure, nil
}

// setTenure returns only when no height is being assigned in the previous tenure.
func (s *Sequencer) setTenure(next *tenure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tenure = next
	close(s.tenureChanged)
	s.tenureChanged = make(chan struct{})
}

func (s *Sequencer) checkStorageLinks() error {
	return s.runtime.Network.CheckCount(roster.RoleStorage, s.runtime.Network.Quorum(), s.runtime.Mesh.IsConnected)
}
