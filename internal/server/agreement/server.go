package agreement

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// Each coordinator may begin roundBurst rounds at once, and then one per roundInterval times the number of
	// storage nodes. A malicious third therefore leaves honest coordinators three intervals between its rounds.
	roundInterval, roundBurst = 2 * time.Second, 4

	reportTimeout = 10 * time.Second
)

var errNotCurrent = errors.New("the server has not learned the headers and the transition of a start quorum")

// Ledger is what a Server needs of its node. Its functions are called concurrently.
type Ledger struct {
	// IsCurrent reports whether the node has fetched the headers and called CopyState for a start quorum, and lost no record since.
	IsCurrent func() bool
	// GetHighestHeight returns the highest height that the node reports to a starting producer.
	GetHighestHeight func() uint64
	// GetHeightLimit returns the highest height that the producer may use now, or 0 without a certified block.
	GetHeightLimit func() uint64
}

// Server is a storage node's or a relay's part in the agreement. Relays store what storage
// nodes promise, so that they complete a witness quorum, but do not vote. It is safe for concurrent use.
type Server struct {
	runtime     *service.Runtime
	ledger      Ledger
	incarnation uint64
	roundLimits []*rate.Limiter // by the coordinator's index
	// submitted starts a round at once. progressed postpones this node's next one.
	submitted, progressed chan struct{}
	// promised starts the check of confirmation.
	promised chan struct{}

	// checkMutex lets concurrent requests for one proposal share its check.
	checkMutex sync.Mutex
	// writeMutex is taken before mutex, which no write holds.
	writeMutex sync.Mutex
	saved      []byte // the state in the file

	mutex sync.Mutex
	state state
	// proposal is that of state.best, and endorsed the latest one that this process has found valid. Either may be nil.
	proposal, endorsed *epoch.Proposal
	confirmation       confirmation
}

// NewServer loads the state and registers its handlers on runtime.Mesh.
func NewServer(runtime *service.Runtime, ledger Ledger) (*Server, error) {
	s := &Server{
		runtime: runtime, ledger: ledger, incarnation: rand.Uint64(), submitted: make(chan struct{}, 1), progressed: make(chan struct{}, 1),
		promised: make(chan struct{}, 1),
	}
	storageCount := len(runtime.Network.Storage)
	for range storageCount {
		s.roundLimits = append(s.roundLimits, rate.NewLimiter(rate.Every(roundInterval*time.Duration(storageCount)), roundBurst))
	}
	if err := s.loadState(); err != nil {
		return nil, err
	}
	runtime.Mesh.HandleRequest(kindVote, transport.RequestOptions{MaxSize: maxRequestSize}, s.serveVote)
	runtime.Mesh.HandleRequest(kindGetReport, transport.RequestOptions{MaxSize: reportRequestSize}, s.serveReport)
	runtime.Mesh.HandleRequest(kindConfirm, transport.RequestOptions{MaxSize: 1 + statementSize}, s.serveConfirmation)
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_transition_pending", Help: "1 from the endorsement of a proposal until the link is known, otherwise 0.",
	}, s.getPendingMetric)
	return s, nil
}

func (s *Server) getPendingMetric() float64 {
	if current, _ := s.getState(); current.best.phase != phaseNone && !s.hasLink() {
		return 1
	}
	return 0
}

func (s *Server) getState() (state, *epoch.Proposal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.proposal
}

func (s *Server) hasLink() bool { return s.runtime.Epoch.GetEndHeight() != math.MaxUint64 }

// Admits reports whether this server may cast a first vote for a block at height, or witness it. Its header must be
// in the ledger before the call, so that any preparation that the call does not see is refused because of the header.
func (s *Server) Admits(height uint64) bool {
	if s.hasLink() {
		return height < s.runtime.Epoch.GetEndHeight() && !s.runtime.Epoch.IsClosed()
	}
	current, _ := s.getState()
	return current.admits(height)
}

// GetSuccessor returns the link that ends the epoch, or nil. Without isDecided, a link may exist although this server lacks it.
func (s *Server) GetSuccessor() (_ *epoch.Link, isDecided bool) {
	wasCurrent := s.ledger.IsCurrent()
	current, _ := s.getState()
	chain, _ := s.runtime.Chain.Get()
	if links := chain.ListLinks(s.runtime.Network.Epoch); len(links) > 0 {
		return links[0], true
	}
	// Without administrators no link is valid.
	return nil, len(s.runtime.Network.Administrators.Keys) == 0 || wasCurrent && current.fence == 0
}

// CopyState returns nil once this server has the promises of peer, or the link. With mustBeCurrent, it fails unless peer is current when it answers.
func (s *Server) CopyState(ctx context.Context, peer roster.NodeID, mustBeCurrent bool) error {
	if len(s.runtime.Network.Administrators.Keys) == 0 || s.hasLink() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	current, _ := s.getState()
	reply, err := s.runtime.Mesh.Request(ctx, peer, kindGetReport, encodeReportRequest(mustBeCurrent, current.best.proposalHash), maxReportSize)
	if err != nil {
		return err
	}
	copied, err := decodeReport(reply)
	if err != nil {
		return err
	}
	if copied.hasLink {
		if err = s.runtime.Chain.Pull(ctx, s.runtime.Mesh, peer); err == nil && !s.hasLink() {
			err = fmt.Errorf("%s reports a link that it does not supply", peer)
		}
		return err
	}
	if err := s.mergeState(copied.state, copied.proposal); err != nil {
		return err
	}
	_ = s.saveState() // The state is in memory, so a failed write is only an old disk for the next start.
	return nil
}

func (s *Server) serveReport(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	mustBeCurrent, knownProposal, err := decodeReportRequest(payload)
	if err != nil {
		return nil, err
	}
	if mustBeCurrent && !s.ledger.IsCurrent() {
		return nil, errNotCurrent
	}
	current, proposal := s.getState()
	if s.hasLink() {
		return report{hasLink: true}.encode(), nil
	}
	if current.best.proposalHash == knownProposal {
		proposal = nil
	}
	return report{state: current, proposal: proposal}.encode(), nil
}

// mergeState verifies other and adds it in memory. proposal may be nil.
func (s *Server) mergeState(other state, proposal *epoch.Proposal) error {
	if other.best.phase == phaseNone {
		return nil
	}
	if err := s.checkRound(other.round); err != nil {
		return err
	}
	proposal, err := s.verifyCertified(other.best, proposal)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setStateLocked(s.state.merge(other), proposal)
	return nil
}

// setStateLocked takes the proposal of the certified statement that next may have added.
func (s *Server) setStateLocked(next state, proposal *epoch.Proposal) {
	if next.best.proposalHash != s.state.best.proposalHash {
		s.proposal = proposal
	}
	if next.best.statement != s.state.best.statement || next.round != s.state.round {
		timing.SendSignal(s.progressed)
	}
	s.state = next
}

// checkRound keeps a malicious coordinator from using up the rounds. Honest ones count from 1, so they do not depend on clocks.
func (s *Server) checkRound(round uint64) error {
	if limit := max(s.runtime.Now().UnixMilli(), math.MaxInt32); round > uint64(limit) {
		return fmt.Errorf("round %d exceeds the limit of %d", round, limit)
	}
	return nil
}

// verifyCertified checks the certificate of c, and returns its proposal: a known one, or else supplied.
func (s *Server) verifyCertified(c certified, supplied *epoch.Proposal) (*epoch.Proposal, error) {
	s.mutex.Lock()
	best, proposals := s.state.best, []*epoch.Proposal{s.proposal, s.endorsed, supplied}
	s.mutex.Unlock()
	if network := s.runtime.Network; c.statement != best.statement {
		if err := c.certificate.VerifyStatement(network, c.encodePreimage(network)); err != nil {
			return nil, err
		}
	}
	for _, proposal := range proposals {
		if proposal != nil && proposal.ApprovedHash() == c.proposalHash {
			return proposal, nil
		}
	}
	return nil, transport.WithCode(codeUnknownProposal, fmt.Errorf("proposal %s is unknown", c.proposalHash))
}

func (s *Server) serveVote(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	r, proposal, err := decodeRequest(payload)
	switch {
	case err != nil:
		return nil, err
	case from.Role != roster.RoleStorage:
		return nil, fmt.Errorf("request for a vote from %s, which is not a storage node", from)
	case s.hasLink():
		return nil, transport.WithCode(codeOutdated, fmt.Errorf("epoch %d has a link", s.runtime.Network.Epoch))
	case r.phase == phaseEndorse:
		err = s.endorseProposal(r.proposalHash, proposal)
	default:
		proposal, err = s.storePromise(from, r, proposal)
	}
	if err != nil {
		return nil, err
	}
	if s.runtime.Self.Role != roster.RoleStorage || r.phase.isPromise() && !s.requestConfirmation(r.statement) {
		return nil, nil
	}
	var vote header.Vote
	if r.phase == phaseSign {
		vote = epoch.SignLink(s.runtime.Key, proposal, r.firstHeight)
	} else {
		vote = header.SignStatement(s.runtime.Key, r.encodePreimage(s.runtime.Network))
	}
	return vote[:], nil
}

// storePromise returns the proposal of r once r is granted and durable.
func (s *Server) storePromise(coordinator roster.NodeID, r request, supplied *epoch.Proposal) (*epoch.Proposal, error) {
	if err := s.checkCurrent(); err != nil {
		return nil, err
	}
	proposal, err := s.verifyCertified(r.basis, supplied)
	if err == nil {
		err = s.checkRound(r.round)
	}
	if err == nil {
		err = s.grantRequest(coordinator, r, proposal)
	}
	if errors.Is(err, errRefused) {
		return nil, transport.WithCode(codeOutdated, err)
	} else if err != nil {
		return nil, err
	}
	if err := s.saveState(); err != nil {
		return nil, err
	}
	return proposal, s.checkCurrent() // The reads of the ledger may have met an I/O error.
}

// checkCurrent fails on a storage node that may have forgotten a promise or a header. Any two quorums share a storage node.
func (s *Server) checkCurrent() error {
	if s.runtime.Self.Role == roster.RoleStorage && !s.ledger.IsCurrent() {
		return errNotCurrent
	}
	return nil
}

// grantRequest reads the ledger under the mutex that Admits takes, so each header is either seen here or fenced there.
func (s *Server) grantRequest(coordinator roster.NodeID, r request, proposal *epoch.Proposal) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setStateLocked(s.state.addCertified(r.basis), proposal)
	highestHeight := s.getHighestHeight()
	next, err := s.state.grant(r, highestHeight)
	if err != nil {
		return err
	}
	if next.round > s.state.round {
		// The coordinator may know any header that the producer could have sent.
		lead := uint64(proposal.LeadHeights)
		lowest, highest := highestHeight+lead/2+1, max(highestHeight+header.HeightWindow, s.ledger.GetHeightLimit())+lead+header.HeightWindow
		if r.basis.phase == phaseEndorse && (r.firstHeight < lowest || r.firstHeight > highest) {
			return fmt.Errorf("first height %d out of range [%d, %d]", r.firstHeight, lowest, highest)
		}
		if !s.roundLimits[coordinator.Index].Allow() {
			return fmt.Errorf("%s exceeds the rate limit of rounds", coordinator)
		}
	}
	s.setStateLocked(next, proposal)
	return nil
}

func (s *Server) getHighestHeight() uint64 {
	return max(s.ledger.GetHighestHeight(), max(s.runtime.Network.FirstHeight, 1)-1)
}

// endorseProposal returns nil if proposal has hash and may follow the epoch.
func (s *Server) endorseProposal(hash header.Hash, proposal *epoch.Proposal) error {
	if proposal == nil || proposal.ApprovedHash() != hash {
		return transport.WithCode(codeUnknownProposal, fmt.Errorf("the request lacks proposal %s", hash))
	}
	chain, _ := s.runtime.Chain.Get()
	if err := chain.CheckApproval(proposal); err != nil {
		return err
	}
	s.checkMutex.Lock()
	defer s.checkMutex.Unlock()
	if err := proposal.CheckAge(s.runtime.Now()); err != nil || s.endorsed != nil && s.endorsed.ApprovedHash() == hash {
		return err
	}
	if _, err := chain.CheckChange(proposal, s.runtime.GetLowestRetainedNetwork().FirstHeight); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endorsed = proposal
	return nil
}
