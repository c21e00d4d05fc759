package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
)

// epochSequencer is the part of a Sequencer that talks to the servers of one epoch, and holds its terms.
type epochSequencer struct {
	*Sequencer
	runtime   *service.Runtime
	fetcher   *retrieval.Fetcher
	sender    *sender.Sender
	candidate *term.Candidate
	witnesses *witness.Client
	renewer   *witness.Renewer
	limits    *serverLimits
	// incumbent is the active producer while this one is a standby, and otherwise nil.
	incumbent atomic.Pointer[roster.NodeID]

	// isPredecessorLive is set while an earlier epoch gets the new blocks. open closes isOpen after the handover.
	isPredecessorLive atomic.Bool
	isOpen            chan struct{}
	open              func()
	handoverFailure   atomic.Pointer[error]
}

// StartEpoch registers the producer's handlers on runtime.Mesh, and returns the tasks of its epoch. It is a transition.StartFunc.
func (s *Sequencer) StartEpoch(runtime *service.Runtime) ([]service.Task, error) {
	e := &epochSequencer{
		Sequencer: s, runtime: runtime, fetcher: retrieval.NewFetcher(runtime.Mesh, runtime.Network, retrieval.Options{}),
		witnesses: witness.NewClient(runtime.Network, runtime.Mesh, nil), limits: newServerLimits(runtime), isOpen: make(chan struct{}),
	}
	e.open = sync.OnceFunc(func() { close(e.isOpen) })
	var newest blocklog.Snapshot
	for _, block := range e.listOwnBlocks(s.log.ListBlocks(blocklog.StateCertified, blocklog.StateDelivered)) {
		newest = s.log.GetSnapshot(block)
	}
	if err := dispersal.CheckRosterDigest(runtime, func() error { return verifyReceipt(runtime.Network, newest) }); err != nil {
		return nil, err
	}
	var err error
	if e.candidate, err = term.NewCandidate(runtime); err != nil {
		return nil, err
	}
	e.renewer, e.sender = witness.NewRenewer(e.witnesses), sender.New(runtime, e.handleCertificate)
	if len(runtime.Network.Producers) > 1 {
		e.sender.OnOtherCertificate = e.followCertificate
	}
	// Servers that all lost their disks accept the next height only after a certificate near it.
	e.sender.SetLatestCertificate(newest.Header, newest.Certificate)
	e.isPredecessorLive.Store(!e.hasStarted())
	s.epochsMutex.Lock()
	defer s.epochsMutex.Unlock()
	s.epochs = append(s.epochs, e)
	return []service.Task{
		e.runEpoch, e.runHandover, e.openAfterOwnLastBlock, e.candidate.Run, e.candidate.RunHealthChecks, e.renewer.Run, e.limits.run, e.sender.RefreshJointCertificate,
	}, nil
}

// runEpoch competes for terms until the epoch has ended. Its links then still serve late receipts, until ctx ends.
func (s *epochSequencer) runEpoch(ctx context.Context) error {
	termsCtx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		s.waitUntilEnded(termsCtx)
	}()
	s.runTerms(termsCtx)
	if s.setReadiness(ctx.Err()); ctx.Err() == nil {
		s.runtime.Logger.Info("the epoch has ended")
	}
	<-ctx.Done()
	s.epochsMutex.Lock()
	defer s.epochsMutex.Unlock()
	s.epochs = slices.DeleteFunc(slices.Clone(s.epochs), func(other *epochSequencer) bool { return other == s })
	return nil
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

// findRunning returns the earliest running epoch that isSelected, or nil.
func (s *Sequencer) findRunning(isSelected func(*epochSequencer) bool) *epochSequencer {
	s.epochsMutex.Lock()
	running := s.epochs
	s.epochsMutex.Unlock()
	if index := slices.IndexFunc(running, isSelected); index >= 0 {
		return running[index]
	}
	return nil
}

// findEpoch returns nil if the process does not run the epoch with number.
func (s *Sequencer) findEpoch(number uint32) *epochSequencer {
	return s.findRunning(func(e *epochSequencer) bool { return e.runtime.Network.Epoch == number })
}

// findNextEpoch returns the epoch in which the process would sign its next block, or nil.
func (s *Sequencer) findNextEpoch() *epochSequencer {
	return s.findRunning((*epochSequencer).hasFreeHeight)
}

// listOwnBlocks removes the blocks of other epochs from blocks.
func (s *epochSequencer) listOwnBlocks(blocks []*blocklog.Block) []*blocklog.Block {
	return slices.DeleteFunc(blocks, func(block *blocklog.Block) bool { return block.Epoch != s.runtime.Network.Epoch })
}

// handleCertificate takes a verified certificate. It does not block.
func (s *epochSequencer) handleCertificate(certified header.Header, certificate header.Certificate) {
	if block := s.log.MarkCertified(certified, certificate); block != nil {
		s.witnesses.RecordCertificate(certificate)
		s.runtime.Logger.Info("block certified", "height", block.Height, "header_hash", block.Hash,
			"bytes", certified.Commitment.BlockLength, "elapsed_ms", time.Since(block.SignedAt).Milliseconds())
	}
}

func (s *epochSequencer) checkStorageLinks() error {
	return s.runtime.Network.CheckCount(roster.RoleStorage, s.runtime.Network.Quorum(), s.runtime.Mesh.IsConnected)
}
