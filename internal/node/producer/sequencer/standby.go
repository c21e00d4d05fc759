package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/term"
)

const (
	surveyInterval = 500 * time.Millisecond
	// slowSurveyDuration exceeds the two round trips in which a survey finds an active producer.
	slowSurveyDuration = 750 * time.Millisecond
)

// ErrStandby refuses a submission while another producer is active.
var ErrStandby = errors.New("this producer is a standby")

// The values of Activity.State.
const (
	StateActive  = "active"
	StateStandby = "standby"
	// StateWaiting means that the producer can neither work nor find another one that does.
	StateWaiting = "waiting"
)

// Activity is the producer's part in the failover. It is also the JSON reply of /activez.
type Activity struct {
	State string `json:"state"`
	Epoch uint32 `json:"epoch"`
	// Term is the latest that the producer knows.
	Term uint64 `json:"term"`
	// Cause says why the producer is not active.
	Cause string `json:"cause,omitempty"`
}

// GetActivity does not block.
func (s *Sequencer) GetActivity() Activity {
	activity, next := Activity{State: StateActive, Epoch: s.host.Chain.GetProgress().LatestEpoch}, s.findNextEpoch()
	if next != nil {
		activity.Epoch, activity.Term = next.runtime.Network.Epoch, next.candidate.GetState().GetPromisedTerm()
	}
	if err := s.checkStandbyIn(next); err != nil {
		activity.State, activity.Cause = StateStandby, err.Error()
	} else if err := next.candidate.CheckActive(); err != nil {
		activity.State, activity.Cause = StateWaiting, cmp.Or(next.runtime.GetUnreadyCause(), err).Error()
	} else if failure := next.handoverFailure.Load(); failure != nil && !timing.IsClosed(next.isOpen) {
		activity.State, activity.Cause = StateWaiting, (*failure).Error()
	}
	return activity
}

// CheckStandby returns an error that wraps ErrStandby while the next block belongs to another producer.
func (s *Sequencer) CheckStandby() error { return s.checkStandbyIn(s.findNextEpoch()) }

func (s *Sequencer) checkStandbyIn(next *epochSequencer) error {
	if next == nil {
		return fmt.Errorf("%w: it is not a member of the epoch that has the next height", ErrStandby)
	}
	if incumbent := next.incumbent.Load(); incumbent != nil {
		return fmt.Errorf("%w: submit to %s", ErrStandby, incumbent)
	}
	// A process that has seen the last height of the previous epoch lets its submissions wait for the handover.
	if network := next.runtime.Network; next.isPredecessorLive.Load() && s.log.GetLastHeight()+1 < network.FirstHeight {
		return fmt.Errorf("%w until epoch %d starts, at height %d", ErrStandby, network.Epoch, network.FirstHeight)
	}
	return nil
}

// opening is what a producer needs before it claims a term.
type opening struct {
	vacancy *term.Vacancy
	// latest proves a start quorum, so that a process without one supersedes no term.
	latest retrieval.Latest
}

// findOpening fails with a *term.IncumbentError while another producer is active. It looks up the latest heights during a slow survey.
func (s *epochSequencer) findOpening(ctx context.Context) (opening, error) {
	if err := s.witnesses.CheckLinks(); err != nil {
		return opening{}, err
	}
	var latest retrieval.Latest
	var lookupErr error
	var lookup sync.WaitGroup
	defer lookup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isVacant := make(chan struct{})
	lookup.Go(func() {
		timing.WaitForSignalOrTimeout(ctx, isVacant, slowSurveyDuration)
		if lookupErr = ctx.Err(); lookupErr == nil {
			latest, lookupErr = s.findLatest(ctx)
		}
	})
	vacancy, err := s.candidate.FindVacancy(ctx, *cmp.Or(s.incumbent.Load(), &roster.NodeID{}))
	if err = cmp.Or(err, s.candidate.CheckDisk()); err != nil {
		return opening{}, err
	}
	close(isVacant)
	lookup.Wait()
	return opening{vacancy, latest}, lookupErr
}

// runStandby follows incumbent and its successors, and returns the first other result of findOpening.
// Meanwhile it completes the blocks of its own earlier terms that the incumbent has kept.
func (s *epochSequencer) runStandby(ctx context.Context, incumbent roster.NodeID) (opening, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.incumbent.Store(nil)
	var appliedTerm uint64
	for isFirst := true; ; isFirst = false {
		if previous := s.incumbent.Swap(new(incumbent)); previous == nil || *previous != incumbent {
			s.runtime.Logger.Info("standing by", "active", incumbent.String())
		}
		s.setReadiness(s.candidate.CheckDisk())
		if allocation := s.candidate.GetState().Allocation; allocation.Term > appliedTerm {
			s.abandonExcludedBlocks(allocation)
			appliedTerm = allocation.Term
		}
		if isFirst {
			tasks.Go(func() { s.runRetries(ctx) })
			tasks.Go(func() { s.recordHead(ctx) })
		}
		if !timing.Sleep(ctx, surveyInterval) {
			return opening{}, ctx.Err()
		}
		found, err := s.findOpening(ctx)
		active, isActive := errors.AsType[*term.IncumbentError](err)
		if !isActive {
			return found, err
		}
		incumbent = active.Incumbent
	}
}

// recordHead keeps the certified height on a standby's disk, with which it needs no larger start quorum than the incumbent.
func (s *epochSequencer) recordHead(ctx context.Context) {
	for hasAnswer := false; timing.Sleep(ctx, surveyInterval); {
		if !hasAnswer { // An idle network sends no certificate.
			latest, err := s.fetcher.FindLatest(ctx)
			hasAnswer = err == nil && s.adoptHeights(s.getNetworkHead(latest), latest) == nil
		}
		height := s.sender.GetLatestCertificate().Header.Height
		_ = s.log.RaiseHeights(height, height) // CheckDisk reports a failure.
	}
}

// followCertificate charges the blocks of another producer to the pacer, because the servers' buckets outlast a term.
// It runs on a link's reader goroutine.
func (s *epochSequencer) followCertificate(certified header.Header, previousHeight uint64) {
	if s.incumbent.Load() == nil {
		return
	}
	s.applyLimits(s.runtime.Network)
	blockCount := uint64(1)
	if previousHeight > 0 { // A certificate may overtake that of a lower height.
		blockCount = min(certified.Height-previousHeight, roster.MaxBurstBlockCount)
	}
	for range blockCount {
		s.pacer.chargeBlock(certified.Commitment.BlockLength)
	}
}

// abandonExcludedBlocks abandons the blocks whose heights allocation gives to another term.
func (s *epochSequencer) abandonExcludedBlocks(allocation term.Record) {
	for _, block := range s.listOwnBlocks(s.log.ListBlocks(blocklog.StateMissing, blocklog.StateCertified)) {
		if !allocation.Admits(block.Height, block.Term) {
			s.abandonHeight(block, fmt.Errorf("its height no longer belongs to term %d", block.Term))
		}
	}
}
