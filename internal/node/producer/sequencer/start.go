package sequencer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/term"
)

const (
	electionInterval = 100 * time.Millisecond
	// offerTimeout is about twice the time in which a light node redials a relay that has become ready and offers its headers.
	offerTimeout = 6 * time.Second
	// offerTimeoutStep is added for each lower index, so that the first producer starts a new network.
	offerTimeoutStep = 2 * time.Second

	heightPollInterval = 500 * time.Millisecond
	heightPollTimeout  = time.Second
	// steadyLookupInterval separates the requests to every server while blocks are certified in time.
	steadyLookupInterval = 5 * time.Second
	// overdueAge leaves time for one poll before a block's first retry.
	overdueAge = retryDelayStep - 3*heightPollInterval/2
)

var errAwaitingOffers = errors.New("no server knows a header; waiting briefly for light nodes to offer lost ones")

// runTerms wins a term and works in it, and starts again whenever another process has superseded it.
func (s *Sequencer) runTerms(ctx context.Context) error {
	for _, block := range s.log.ListDispersible() {
		if extended, _ := s.log.LoadSquare(block); extended != nil { // A corrupt file stops counting toward the limits.
			extended.Release()
		}
	}
	for current := s.waitForTerm(ctx); current != nil; current = s.waitForTerm(ctx) {
		s.setTenure(current)
		var tasks sync.WaitGroup
		tasks.Go(func() { s.runRetries(current.ctx) })
		tasks.Go(func() { s.pollNetworkHeight(current.ctx) })
		for isHeld := true; isHeld; isHeld = timing.Sleep(current.ctx, retryPollInterval) {
			s.setReadiness(s.checkWorking()) // Any two quorums intersect, so a replaced process is not ready.
		}
		s.setTenure(nil)
		s.setReadiness(context.Cause(current.ctx))
		tasks.Wait()
		if ctx.Err() == nil {
			s.runtime.Logger.Warn("lost the term to another producer process", "term", current.term)
		}
	}
	return nil
}

// checkWorking lets a producer without standbys stay ready while it lacks only witnesses.
func (s *Sequencer) checkWorking() error {
	if err := s.checkStorageLinks(); err != nil || len(s.runtime.Network.Producers) == 1 {
		return err
	}
	return s.candidate.CheckActive()
}

func (s *Sequencer) setReadiness(cause error) {
	s.runtime.SetUnreadyCause(cause)
	s.runtime.SetReady(cause == nil)
}

// waitForTerm needs a start quorum each time, because the producer cannot tell whether its disk is old. It returns nil if ctx ends first.
func (s *Sequencer) waitForTerm(ctx context.Context) *tenure {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var offerDeadline time.Time
	for delay := time.Duration(0); timing.Sleep(ctx, delay); delay = electionInterval/2 + rand.N(electionInterval) {
		vacancy, err := s.findVacancy(ctx)
		if active, isActive := errors.AsType[*term.IncumbentError](err); isActive {
			vacancy, err = s.runStandby(ctx, active.Incumbent)
			offerDeadline = time.Now() // The incumbent has waited.
		}
		var latest retrieval.Latest
		if err == nil {
			latest, err = s.findLatest(ctx)
		}
		// A network whose disks were all erased looks like a new one until light nodes have returned.
		if err == nil && s.log.GetLastHeight() == 0 && s.getNetworkHeight(latest) == 0 {
			if offerDeadline = cmp.Or(offerDeadline, time.Now().Add(offerTimeout+time.Duration(s.runtime.Self.Index)*offerTimeoutStep)); time.Now().Before(offerDeadline) {
				s.setReadiness(errAwaitingOffers)
				timing.Sleep(ctx, min(heightPollInterval, time.Until(offerDeadline)))
				continue
			}
		}
		if err == nil {
			var current *tenure
			if current, err = s.runElection(ctx, vacancy, latest); err == nil {
				return current
			}
		}
		s.setReadiness(err)
		logLimit.Do(func() { s.runtime.Logger.Info("waiting for a quorum of storage nodes and relays", "error", err) })
	}
	return nil
}

// findLatest precedes each election, so that a process without a start quorum supersedes no term.
func (s *Sequencer) findLatest(ctx context.Context) (retrieval.Latest, error) {
	latest, err := s.fetcher.FindLatestWithQuorum(ctx, s.checkStartQuorumForDisk)
	if err != nil {
		return latest, err
	}
	return latest, s.checkReportedHeads(latest)
}

func (s *Sequencer) runElection(ctx context.Context, vacancy *term.Vacancy, latest retrieval.Latest) (*tenure, error) {
	localHeight, blocks := s.log.GetLastHeight(), s.log.ListBlocks(blocklog.StateMissing, blocklog.StateDelivered)
	inherited := &inheritedBlobBlocks{Sequencer: s}
	election := term.Election{
		LastHeight: max(localHeight, s.getNetworkHeight(latest)), Terms: map[uint64][]uint64{}, CheckStartQuorum: s.checkStartQuorumForDisk,
		FilterHeaders: inherited.filterHeaders, Vacancy: vacancy,
		BeforeAllocation: func(outcome term.Outcome) {
			if networkHeight := outcome.Allocation.GetFirstHeight() - 1; outcome.IsDiskOld || networkHeight > localHeight {
				if len(s.runtime.Network.Producers) == 1 {
					s.runtime.Logger.Warn("the data directory is behind the network", "local_height", localHeight, "network_height", networkHeight)
				}
				s.logHeightError(s.log.MarkDiskOld())
			}
		},
	}
	for _, block := range blocks {
		// No retry can supply a missing block of blobs, so it keeps its height only if filterHeaders admits it.
		if block.Format == header.PayloadRaw || s.log.GetSnapshot(block).State != blocklog.StateMissing {
			election.Terms[block.Height] = append(election.Terms[block.Height], block.Term)
		}
		if signed := s.log.GetSnapshot(block).Header; signed.Height > 0 {
			election.Signed = append(election.Signed, signed)
		}
	}
	termCtx, outcome, err := s.candidate.Elect(ctx, election)
	if err != nil {
		return nil, err
	}
	dispersal.SaveRosterDigest(s.runtime)
	allocation := outcome.Allocation
	s.logHeightError(s.adoptHeights(allocation.GetFirstHeight()-1, latest))
	s.log.AdoptKeys(outcome)
	inherited.storeDownloads(ctx)
	s.abandonExcludedBlocks(allocation)
	status, _ := s.log.GetStatus()
	s.runtime.Logger.Info("accepting blocks", "term", allocation.Term, "next_height", allocation.GetFirstHeight(), "pending_blocks", status.PendingCount)
	return &tenure{term: allocation.Term, ctx: termCtx}, nil
}

// logHeightError does not stop the producer, because each block is bound to its height by a file of its own.
func (s *Sequencer) logHeightError(err error) {
	if err != nil {
		s.runtime.Logger.Warn("cannot store the network's height", "error", err)
	}
}

// checkStartQuorumForDisk takes no server as current if the disk has no height, because one lying server can make the others so.
func (s *Sequencer) checkStartQuorumForDisk(hasAnswered func(roster.NodeID) bool) error {
	if err := s.checkStartQuorum(hasAnswered); err != nil || s.log.GetLastHeight() > 0 {
		return err
	}
	return s.runtime.Network.CheckStartQuorum(hasAnswered, roster.NodeSet{}.Has)
}

// checkStartQuorum takes the storage nodes that answered as current, because no other storage node answers.
// Its error prefers to name the members that are not connected, since the running ones wait for those too.
func (s *Sequencer) checkStartQuorum(hasAnswered func(roster.NodeID) bool) error {
	network := s.runtime.Network
	isCurrent := func(node roster.NodeID) bool { return node.Role == roster.RoleStorage && hasAnswered(node) }
	if err := network.CheckStartQuorum(hasAnswered, isCurrent); err != nil {
		return cmp.Or(network.CheckStartQuorum(s.runtime.Mesh.IsConnected, isCurrent), err)
	}
	return nil
}

// adoptHeights excludes the heights up to lastHeight and records the network's head.
func (s *Sequencer) adoptHeights(lastHeight uint64, latest retrieval.Latest) error {
	s.sender.SetLatestCertificate(latest.Certified.Header, latest.Certified.Certificate)
	return s.log.RaiseHeights(lastHeight, s.getNetworkHead(latest))
}

// pollNetworkHeight finds the headers that appear after the election: if every server lost its disk, light nodes
// bring them back later. It asks every server only after one of a sample has reported an unknown height.
func (s *Sequencer) pollNetworkHeight(ctx context.Context) {
	isOverdue := func(block *blocklog.Block) bool { return time.Since(block.SignedAt) > overdueAge }
	var lastLookupTime time.Time
	for timing.Sleep(ctx, heightPollInterval) {
		pollCtx, cancel := context.WithTimeout(ctx, heightPollTimeout)
		reportedHeight := s.candidate.PollHeight(pollCtx)
		cancel()
		if reportedHeight <= s.log.GetLastHeight() {
			continue
		}
		status, _ := s.log.GetStatus()
		isSteady := status.CertifiedCount > 0 && !slices.ContainsFunc(s.log.ListBlocks(blocklog.StatePending, blocklog.StatePending), isOverdue)
		if isSteady && time.Since(lastLookupTime) < steadyLookupInterval {
			continue
		}
		lastLookupTime = time.Now()
		latest, err := s.fetcher.FindLatest(ctx)
		if err == nil && isSteady {
			err = s.log.RaiseHeights(s.getQuorumHeight(latest), 0)
		} else if err == nil {
			err = s.adoptHeights(s.getNetworkHeight(latest), latest)
		}
		if err != nil {
			s.runtime.Logger.Debug("cannot update the network's height", "error", err)
		}
	}
}
