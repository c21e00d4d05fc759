package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
)

const (
	// stallTimeout is how long the previous epoch may certify nothing before its remaining heights are skipped.
	stallTimeout = 10 * time.Second
	// drainTimeout replaces stallTimeout once its last height is certified.
	drainTimeout     = 3 * time.Second
	headPollInterval = 200 * time.Millisecond
	// settleDelay lets the votes that were cast before a seal become a certificate.
	settleDelay = 2 * time.Second
	// yieldTimeout is how long the active producer of the previous epoch may take to win the first term of this one.
	yieldTimeout = 4 * time.Second
	// sealTimeout is how long the outgoing epoch without a start quorum delays this one.
	sealTimeout        = time.Minute
	sealAttemptTimeout = 10 * time.Second
	// historyTimeout replaces both for an epoch that is sealed already.
	historyTimeout = 3 * time.Second
)

var errEpochEnded = errors.New("its epoch has ended")

// runHandover ends the earlier epochs and adopts their keys, once per process. It closes isOpen, after which a term may assign heights.
//
// Invariant: no height of an epoch is assigned before the log has the key of every block of an earlier epoch that has a receipt.
// Nothing is sealed before this epoch has a producer with a term, so a roster that cannot start does not stop the previous one.
func (s *epochSequencer) runHandover(ctx context.Context) error {
	network := s.runtime.Network
	for network.FirstHeight > 0 && !s.waitForPredecessor(ctx) {
		if !timing.Sleep(ctx, headPollInterval) {
			return nil
		}
	}
	s.isPredecessorLive.Store(false)
	for number := network.Epoch; number > s.host.Network.Epoch && !s.hasEnded(); number-- {
		hasKeys, isKnown := s.inheritedEpochs.Load(number - 1)
		if !isKnown {
			hasKeys = s.mayHaveKeysBelow(ctx, number)
		}
		if hasKeys == false {
			s.inheritedEpochs.Store(number-1, false)
			break
		}
		if !isKnown {
			s.inheritKeys(ctx, number-1)
		}
	}
	if ctx.Err() == nil {
		s.open()
	}
	return nil
}

// openAfterOwnLastBlock lets a producer that stays continue without waiting for the seal, which takes about five round trips.
//
// If its own block at the previous epoch's last height has a witness quorum, every later allocation admits that block and so has
// no height left. The log then has all keys that a seal could report.
func (s *epochSequencer) openAfterOwnLastBlock(ctx context.Context) error {
	lastHeight := s.runtime.Network.FirstHeight - 1
	previous := s.findEpoch(s.runtime.Network.Epoch - 1)
	for previous != nil && !timing.IsClosed(s.isOpen) && ctx.Err() == nil {
		_, changed := s.log.GetStatus()
		if s.log.GetLastHeight() < lastHeight {
			timing.WaitForSignal(ctx, changed)
		} else if previous.hasCompletedBlocksThrough(lastHeight) {
			s.isPredecessorLive.Store(false)
			s.open()
		} else { // A receipt changes no status.
			timing.WaitForSignalOrTimeout(ctx, changed, windowPollInterval)
		}
	}
	return nil
}

// hasCompletedBlocksThrough reports whether no block of the epoch is pending, and this process has signed a witnessed one at height.
func (s *epochSequencer) hasCompletedBlocksThrough(height uint64) bool {
	if len(s.listOwnBlocks(s.log.ListBlocks(blocklog.StatePending, blocklog.StatePending))) > 0 {
		return false
	}
	return slices.ContainsFunc(s.listOwnBlocks(s.log.ListBlocks(blocklog.StateCertified, blocklog.StateDelivered)), func(block *blocklog.Block) bool {
		if block.Height != height || block.IsRestored {
			return false
		}
		current := s.log.GetSnapshot(block)
		return current.Err == nil && (current.State == blocklog.StateDelivered || witness.IsWitnessedBy(s.runtime.Network, current.Certificate))
	})
}

// hasStarted reports whether this or a later epoch has certified a block.
func (s *epochSequencer) hasStarted() bool {
	return s.host.Chain.GetProgress().StartedEpoch >= s.runtime.Network.Epoch
}

// yieldsToIncumbent reports whether another producer of this epoch may be active in an earlier one, and so should stay active.
func (s *epochSequencer) yieldsToIncumbent() bool {
	if s.hasStarted() || s.getTenure() != nil {
		return false
	}
	started, _ := s.getEpochFetcher(s.host.Chain.GetProgress().StartedEpoch)
	return slices.ContainsFunc(started.Producers, func(producer roster.Member) bool {
		id, isListed := s.runtime.Network.FindNode(producer.IdentityKey)
		return isListed && id != s.runtime.Self
	})
}

// waitForPredecessor returns true once the started epoch has certified its last height or has stalled, while this process holds the term.
// Otherwise it returns at once whether another producer has started this epoch.
func (s *epochSequencer) waitForPredecessor(ctx context.Context) bool {
	startedEpoch := s.host.Chain.GetProgress().StartedEpoch
	if s.hasStarted() || s.candidate.CheckActive() != nil {
		return s.hasStarted()
	}
	network, fetcher := s.getEpochFetcher(startedEpoch)
	progressTime, endHeight := time.Now(), s.runtime.Network.FirstHeight
	latestCtx, cancel := context.WithTimeout(ctx, stallTimeout)
	latest, _ := fetcher.FindLatest(latestCtx) // Servers that do not answer have stalled.
	cancel()
	head, isCertified := latest.Certified.Header.Height, map[uint64]bool{}
	for lowestPending := max(network.FirstHeight, 1); ; {
		// Heights that are far below the head are no longer in flight.
		for lowestPending = max(lowestPending, head-min(head, pipelineDepth)); isCertified[lowestPending]; lowestPending++ {
			delete(isCertified, lowestPending)
		}
		switch idle := time.Since(progressTime); {
		case ctx.Err() != nil, s.candidate.CheckActive() != nil, s.host.Chain.GetProgress().StartedEpoch != startedEpoch:
			return false
		case lowestPending >= endHeight, idle > stallTimeout, idle > drainTimeout && head+1 >= endHeight:
			return true
		}
		pollCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
		listing, _ := fetcher.ListCertified(pollCtx, lowestPending)
		cancel()
		hasNews := false
		for _, entry := range listing.Entries {
			if height := entry.Header.Height; height >= lowestPending && !isCertified[height] {
				isCertified[height], head, hasNews = true, max(head, height), true
			}
		}
		if hasNews {
			progressTime = time.Now()
		} else {
			timing.Sleep(ctx, headPollInterval)
		}
	}
}

// mayHaveKeysBelow reports whether an epoch before that with number may have an unexpired key.
func (s *epochSequencer) mayHaveKeysBelow(ctx context.Context, number uint32) bool {
	network, fetcher := s.getEpochFetcher(number)
	previous, _ := s.getEpochFetcher(number - 1)
	switch {
	case s.host.Chain.IsClosedFor(previous.Epoch, blocklog.GetMaxReceiptAge(previous)+witness.GetReceiptMargin(previous)),
		s.host.IsReleased(previous), s.log.GetLastHeight() > network.FirstHeight+term.HistoryLength:
		return false
	case s.host.Chain.GetProgress().StartedEpoch < number:
		return true
	}
	// This process may have learned of the close long after it happened.
	for ctx.Err() == nil {
		lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
		_, err := fetcher.FindByHeight(lookupCtx, network.FirstHeight)
		if cancel(); number != s.runtime.Network.Epoch || err == nil || isUncertified(err) {
			return !errors.Is(err, retrieval.ErrPruned)
		}
		timing.Sleep(ctx, lookupRetryInterval)
	}
	return true
}

// inheritKeys makes the log agree with the certified blocks of the epoch with number.
// An epoch that a successor has followed is sealed already, so any of its servers has its final headers, and it delays this one little.
func (s *epochSequencer) inheritKeys(ctx context.Context, number uint32) {
	network, fetcher := s.getEpochFetcher(number)
	next, _ := s.getEpochFetcher(number + 1)
	sealer := term.Sealer{Key: s.runtime.Key, Ended: network, EndHeight: next.FirstHeight, Requester: fetcher}
	for deadline := time.Now().Add(sealTimeout); ctx.Err() == nil; timing.Sleep(ctx, lookupRetryInterval) {
		isSettled := s.host.Chain.GetProgress().StartedEpoch > number
		outcome, err := fetchFinalHeaders(ctx, sealer, fetcher, isSettled)
		if err != nil && !isSettled && time.Now().Before(deadline) || ctx.Err() != nil {
			s.handoverFailure.Store(&err)
			continue
		}
		s.adoptFinalHeaders(network, outcome)
		if err != nil {
			s.runtime.Logger.Error("some idempotency keys of an earlier epoch may be unknown, and a retry of one adds its block again", "error", err)
			return
		}
		s.inheritedEpochs.Store(number, true)
		s.runtime.Logger.Info("adopted the keys of an earlier epoch", "earlier_epoch", number, "header_count", len(outcome.Headers))
		return
	}
}

// fetchFinalHeaders returns the certified headers of an epoch, which it seals first unless isSettled. With an error, some may be missing.
func fetchFinalHeaders(ctx context.Context, sealer term.Sealer, fetcher *retrieval.Fetcher, isSettled bool) (term.Outcome, error) {
	fetchOutcome, timeout := sealer.Seal, sealAttemptTimeout
	if isSettled {
		fetchOutcome, timeout = sealer.FetchHistory, historyTimeout
	}
	fetchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcome, err := fetchOutcome(fetchCtx)
	settleTime, lastHeight := time.Now().Add(settleDelay), uint64(0)
	for _, reported := range outcome.Headers {
		lastHeight = max(lastHeight, reported.Header.Height)
	}
	outcome.Headers = slices.DeleteFunc(outcome.Headers, func(reported term.ReportedHeader) bool {
		if reported.Age > 0 || err != nil { // Only a certified header has an age.
			return reported.Age == 0
		}
		_, lookupErr := fetcher.FindByHash(ctx, reported.Header.Hash())
		if isUncertified(lookupErr) && reported.Header.Height+pipelineDepth > lastHeight && !isSettled {
			timing.Sleep(ctx, time.Until(settleTime))
			_, lookupErr = fetcher.FindByHash(ctx, reported.Header.Hash())
		}
		if lookupErr != nil && !isUncertified(lookupErr) {
			err = fmt.Errorf("find the certificates of epoch %d: %w", sealer.Ended.Epoch, lookupErr)
		}
		return lookupErr != nil
	})
	return outcome, err
}

// adoptFinalHeaders frees the keys of the other undecided blocks of network. Reservations bind those of version 1.
func (s *Sequencer) adoptFinalHeaders(network *roster.Network, outcome term.Outcome) {
	isKept := map[blocklog.ID]bool{}
	for _, reported := range outcome.Headers {
		isKept[blocklog.GetID(reported.Header)] = true
	}
	for _, block := range s.log.ListBlocks(blocklog.StateMissing, blocklog.StatePending) {
		if block.Epoch == network.Epoch && !isKept[block.ID] && block.Term > 0 {
			s.abandonHeight(block, errEpochEnded)
		}
	}
	s.log.AdoptKeys(network, outcome)
}

func isUncertified(err error) bool {
	return errors.Is(err, retrieval.ErrNotCertified) || errors.Is(err, retrieval.ErrNotFound) || errors.Is(err, retrieval.ErrPruned)
}

// waitUntilOpen returns false if ctx ends before the handover.
func (s *epochSequencer) waitUntilOpen(ctx context.Context) bool {
	for !timing.IsClosed(s.isOpen) && ctx.Err() == nil {
		s.setReadiness(cmp.Or(*cmp.Or(s.handoverFailure.Load(), new(error)), s.checkWorking()))
		timing.WaitForSignalOrTimeout(ctx, s.isOpen, retryPollInterval)
	}
	return ctx.Err() == nil
}

// hasEnded reports whether the epoch's servers cast no further vote.
func (s *epochSequencer) hasEnded() bool {
	return s.candidate.GetState().IsSealed() || s.host.Chain.GetProgress().StartedEpoch > s.runtime.Network.Epoch
}

// hasFreeHeight reports whether the epoch may get another block.
func (s *epochSequencer) hasFreeHeight() bool {
	return s.log.GetLastHeight()+1 < s.runtime.Epoch.GetEndHeight() && !s.hasEnded()
}

// waitUntilEnded returns once hasEnded holds or ctx has ended.
func (s *epochSequencer) waitUntilEnded(ctx context.Context) {
	for chain, changed := s.host.Chain.Get(); chain.Latest().Epoch == s.runtime.Network.Epoch; chain, changed = s.host.Chain.Get() {
		if !timing.WaitForSignal(ctx, changed) {
			return
		}
	}
	for !s.hasEnded() && timing.Sleep(ctx, retryPollInterval) {
	}
}

// resolveEndedBlocks finishes the pending blocks that no running epoch disperses, until ctx ends.
func (s *Sequencer) resolveEndedBlocks(ctx context.Context) error {
	for timing.Sleep(ctx, lookupRetryInterval) {
		for _, block := range s.log.ListDispersible() {
			if s.isInEndedEpoch(block) {
				s.resolveBlock(ctx, block)
			}
		}
	}
	return nil
}

func (s *Sequencer) isInEndedEpoch(block *blocklog.Block) bool {
	if running := s.findEpoch(block.Epoch); running != nil {
		return running.hasEnded()
	}
	return block.Epoch < s.host.Chain.GetProgress().LatestEpoch
}

// resolveBlock asks the servers of the block's epoch for its outcome. An ended epoch certifies nothing more, and
// the handover adopts a block again if its last votes combine.
func (s *Sequencer) resolveBlock(ctx context.Context, block *blocklog.Block) {
	if !s.isInEndedEpoch(block) {
		if running := s.findEpoch(block.Epoch); running != nil {
			running.resolveFromNetwork(ctx, block)
		}
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	network, fetcher := s.getEpochFetcher(block.Epoch)
	switch entry, err := fetcher.FindByHash(ctx, block.Hash); {
	case err == nil:
		s.log.MarkCertified(entry.Header, entry.Certificate)
	case isUncertified(err), s.host.Chain.IsClosedFor(block.Epoch, blocklog.GetMaxReceiptAge(network)):
		s.abandonHeight(block, errEpochEnded)
	}
}

// getEpochFetcher returns an epoch of the chain, and a Fetcher of its servers that also works without a key in it.
func (s *Sequencer) getEpochFetcher(number uint32) (*roster.Network, *retrieval.Fetcher) {
	s.copyLinks()
	network, found := s.chainFetcher.Chain.Get().GetNetwork(number)
	if !found {
		network = s.chainFetcher.Chain.Get().Latest()
	}
	return network, s.chainFetcher.GetFetcher(network)
}
