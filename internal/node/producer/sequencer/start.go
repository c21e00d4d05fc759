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

var errAwaitingOffers = errors.New("no server has a certified header; waiting briefly for light nodes to offer lost ones")

// runTerms wins a term and works in it, and starts again whenever another process has superseded it.
func (s *epochSequencer) runTerms(ctx context.Context) {
	for _, block := range s.listOwnBlocks(s.log.ListDispersible()) {
		if extended, _ := s.log.LoadSquare(block); extended != nil { // A corrupt file stops counting toward the limits.
			extended.Release()
		}
	}
	for held := s.waitForTerm(ctx); held != nil; held = s.waitForTerm(ctx) {
		if s.waitUntilOpen(held.ctx) {
			s.workInTerm(held)
		}
		if ctx.Err() == nil && !s.hasEnded() {
			s.setReadiness(context.Cause(held.ctx))
			s.runtime.Logger.Warn("the term has ended", "term", held.number, "cause", context.Cause(held.ctx))
		}
	}
}

// heldTerm is a term that the process has won.
type heldTerm struct {
	number uint64
	ctx    context.Context // ends when the term is superseded
}

// workInTerm assigns heights while the epoch has free ones, and disperses the pending blocks until the term ends.
func (s *epochSequencer) workInTerm(held *heldTerm) {
	if firstHeight := s.runtime.Network.FirstHeight; firstHeight > 0 {
		// An ended epoch stores no revision, so a disk cannot tell which of its receipts were sent.
		s.logHeightError(errors.Join(s.log.MarkDiskOld(firstHeight-1), s.log.RaiseHeights(firstHeight-1, 0)))
	}
	current := &tenure{epoch: s, term: held.number}
	current.ctx, current.end = context.WithCancel(held.ctx)
	defer s.endTenure(current)
	if s.hasFreeHeight() {
		s.applyLimits(s.runtime.Network)
		if previous := s.tenure.Swap(current); previous != nil {
			s.endTenure(previous)
		}
		s.announceTenure()
		status, _ := s.log.GetStatus()
		s.runtime.Logger.Info("accepting blocks", "term", held.number, "next_height", s.log.GetLastHeight()+1, "pending_blocks", status.PendingCount)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runRetries(held.ctx) })
	tasks.Go(func() { s.resignAtUndecidedBlock(held.ctx) })
	tasks.Go(func() { s.pollNetworkHeight(held.ctx) })
	for isHeld := true; isHeld; isHeld = timing.Sleep(held.ctx, retryPollInterval) {
		s.setReadiness(s.checkWorking()) // Any two quorums intersect, so a replaced process is not ready.
		if !s.hasFreeHeight() {
			s.endTenure(current)
		}
	}
}

// checkWorking lets a producer without standbys stay ready while it lacks only witnesses.
func (s *epochSequencer) checkWorking() error {
	if err := s.checkStorageLinks(); err != nil || len(s.runtime.Network.Producers) == 1 {
		return err
	}
	return s.candidate.CheckActive()
}

func (s *epochSequencer) setReadiness(cause error) {
	s.runtime.SetUnreadyCause(cause)
	s.runtime.SetReady(cause == nil)
}

// waitForTerm needs a start quorum each time, because the producer cannot tell whether its disk is old. It returns nil if ctx ends first.
func (s *epochSequencer) waitForTerm(ctx context.Context) *heldTerm {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var offerDeadline, yieldDeadline time.Time
	for delay := time.Duration(0); timing.Sleep(ctx, delay); delay = electionInterval/2 + rand.N(electionInterval) {
		found, err := s.findOpening(ctx)
		if active, isActive := errors.AsType[*term.IncumbentError](err); isActive {
			found, err = s.runStandby(ctx, active.Incumbent)
			offerDeadline = time.Now() // The incumbent has waited.
		}
		if err == nil && s.mayHaveLostEveryDisk(found.latest) {
			if offerDeadline = cmp.Or(offerDeadline, time.Now().Add(offerTimeout+time.Duration(s.runtime.Self.Index)*offerTimeoutStep)); time.Now().Before(offerDeadline) {
				s.setReadiness(errAwaitingOffers)
				timing.Sleep(ctx, min(heightPollInterval, time.Until(offerDeadline)))
				continue
			}
		}
		if err == nil && s.yieldsToIncumbent() {
			if yieldDeadline = cmp.Or(yieldDeadline, time.Now().Add(yieldTimeout)); time.Now().Before(yieldDeadline) {
				continue
			}
		}
		if err == nil {
			var current *heldTerm
			if current, err = s.runElection(ctx, found.vacancy, found.latest); err == nil {
				return current
			}
		}
		if ctx.Err() != nil {
			break
		}
		s.setReadiness(err)
		logLimit.Do(func() { s.runtime.Logger.Info("waiting for a quorum of storage nodes and relays", "error", err) })
	}
	return nil
}

// mayHaveLostEveryDisk also holds for a new network, which looks the same until light nodes have returned. With an empty
// disk it still holds after their first offers, because higher headers and the links to later epochs may follow those.
func (s *epochSequencer) mayHaveLostEveryDisk(latest retrieval.Latest) bool {
	if s.runtime.Network.FirstHeight > 0 || s.log.GetLastHeight() > 0 || s.getNetworkHead(latest) > 0 {
		return false
	}
	return latest.Signed.Height == 0 || s.candidate.GetState().GetPromisedTerm() == 0
}

func (s *epochSequencer) findLatest(ctx context.Context) (retrieval.Latest, error) {
	latest, err := s.fetcher.FindLatestWithQuorum(ctx, s.checkStartQuorumForDisk)
	if err != nil {
		return latest, err
	}
	return latest, s.checkReportedHeads(latest)
}

func (s *epochSequencer) runElection(ctx context.Context, vacancy *term.Vacancy, latest retrieval.Latest) (*heldTerm, error) {
	// The heights below an epoch count as used only after the handover.
	endOfPredecessor := max(s.runtime.Network.FirstHeight, 1) - 1
	localHeight := max(s.log.GetLastHeight(), endOfPredecessor)
	blocks := s.listOwnBlocks(s.log.ListBlocks(blocklog.StateMissing, blocklog.StateDelivered))
	inherited := &inheritedBlobBlocks{epochSequencer: s}
	election := term.Election{
		LastHeight: max(localHeight, s.getNetworkHeight(latest)), Terms: map[uint64][]uint64{}, CheckStartQuorum: s.checkStartQuorumForDisk,
		FilterHeaders: inherited.filterHeaders, Vacancy: vacancy,
		BeforeAllocation: func(outcome term.Outcome) {
			if networkHeight := outcome.Allocation.GetFirstHeight() - 1; outcome.IsDiskOld || networkHeight > localHeight {
				if len(s.runtime.Network.Producers) == 1 {
					s.runtime.Logger.Warn("the data directory is behind the network", "local_height", localHeight, "network_height", networkHeight)
				}
				s.logHeightError(s.log.MarkDiskOld(s.log.GetLastHeight()))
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
	if lastHeight := allocation.GetFirstHeight() - 1; lastHeight > endOfPredecessor {
		s.logHeightError(s.adoptHeights(lastHeight, latest))
	}
	s.log.AdoptKeys(s.runtime.Network, outcome)
	inherited.storeDownloads(ctx)
	s.abandonExcludedBlocks(allocation)
	return &heldTerm{allocation.Term, termCtx}, nil
}

// logHeightError does not stop the producer, because each block is bound to its height by a file of its own.
func (s *epochSequencer) logHeightError(err error) {
	if err != nil {
		s.runtime.Logger.Warn("cannot store the network's height", "error", err)
	}
}

// checkStartQuorumForDisk takes no server as current if the disk has no height, because one lying server can make the others so.
func (s *epochSequencer) checkStartQuorumForDisk(hasAnswered func(roster.NodeID) bool) error {
	if err := s.checkStartQuorum(hasAnswered); err != nil || s.log.GetLastHeight() > 0 {
		return err
	}
	return s.runtime.Network.CheckStartQuorum(hasAnswered, roster.NodeSet{}.Has)
}

// checkStartQuorum takes the storage nodes that answered as current, because no other storage node answers.
// Its error prefers to name the members that are not connected, since the running ones wait for those too.
func (s *epochSequencer) checkStartQuorum(hasAnswered func(roster.NodeID) bool) error {
	network := s.runtime.Network
	isCurrent := func(node roster.NodeID) bool { return node.Role == roster.RoleStorage && hasAnswered(node) }
	if err := network.CheckStartQuorum(hasAnswered, isCurrent); err != nil {
		return cmp.Or(network.CheckStartQuorum(s.runtime.Mesh.IsConnected, isCurrent), err)
	}
	return nil
}

// adoptHeights excludes the heights up to lastHeight and records the network's head.
func (s *epochSequencer) adoptHeights(lastHeight uint64, latest retrieval.Latest) error {
	s.sender.SetLatestCertificate(latest.Certified.Header, latest.Certified.Certificate)
	return s.log.RaiseHeights(lastHeight, s.getNetworkHead(latest))
}

// pollNetworkHeight finds the headers that appear after the election: if every server lost its disk, light nodes
// bring them back later. It asks every server only after one of a sample has reported an unknown height.
func (s *epochSequencer) pollNetworkHeight(ctx context.Context) {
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
