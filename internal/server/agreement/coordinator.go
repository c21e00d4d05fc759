package agreement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

const (
	// phaseTimeout bounds the collection of one certificate.
	phaseTimeout = 8 * time.Second
	// A storage node coordinates after it has seen no progress for takeoverDelay, plus
	// a random time of up to takeoverSpread per storage node, which keeps them apart.
	takeoverDelay, takeoverSpread = 3 * time.Second, 500 * time.Millisecond
)

// Submit returns nil once a quorum of the storage nodes has endorsed proposal. Run then finishes the agreement.
// Only a storage node calls it.
func (s *Server) Submit(ctx context.Context, proposal *epoch.Proposal) error {
	hash := proposal.ApprovedHash()
	if current, _ := s.getState(); current.best.proposalHash == hash {
		return nil
	}
	if err := s.endorseProposal(hash, proposal); err != nil && s.hasLink() {
		return err // It may be the link of this proposal.
	} else if err != nil {
		return transport.WithCode(chainsync.CodeInvalidProposal, err)
	}
	endorsement, err := s.certifyStatement(ctx, request{statement: statement{phaseEndorse, ballot{proposalHash: hash}}}, proposal)
	if err != nil {
		return fmt.Errorf("the proposal is not endorsed: %w", err)
	}
	s.runtime.Logger.Info("proposal endorsed", "next_epoch", proposal.Epoch, "proposal_hash", proposal.Hash())
	if err := s.mergeState(state{best: endorsement}, proposal); err != nil {
		return err
	}
	timing.SendSignal(s.submitted)
	return s.saveState()
}

// Run confirms this node's promises, and coordinates whenever the agreement has stalled, until ctx ends or the link is known. Only a storage node calls it.
func (s *Server) Run(ctx context.Context) {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations.Go(func() { s.confirmPromises(ctx) })
	network := s.runtime.Network
	for !s.hasLink() {
		var takeover <-chan time.Time
		if current, _ := s.getState(); current.best.phase != phaseNone {
			takeover = time.After(takeoverDelay + rand.N(takeoverSpread*time.Duration(len(network.Storage))))
		}
		select {
		case <-ctx.Done():
			return
		case <-s.progressed:
			continue
		case <-s.submitted:
		case <-takeover:
		}
		if s.hasLink() {
			return
		}
		err := cmp.Or(s.checkCurrent(), network.CheckWitnessQuorum(s.isReachable))
		if err == nil {
			err = s.coordinateRound(ctx)
		}
		if err != nil && ctx.Err() == nil && !s.hasLink() {
			s.runtime.Logger.Warn("the link that ends this epoch is not decided yet", "error", err)
		}
	}
}

func (s *Server) isReachable(node roster.NodeID) bool {
	return node == s.runtime.Self || s.runtime.Mesh.IsConnected(node)
}

// coordinateRound returns nil once the link is in the chain.
func (s *Server) coordinateRound(ctx context.Context) error {
	current, proposal := s.getState()
	next := current.getNextRequest(s.getHighestHeight() + uint64(proposal.LeadHeights) + 1)
	for next.phase < phaseSign {
		result, err := s.certifyStatement(ctx, next, proposal)
		if err != nil {
			return fmt.Errorf("phase %d of round %d: %w", next.phase, next.round, err)
		}
		next = request{statement{next.phase + 1, next.ballot}, result}
	}
	var link *epoch.Link
	aggregator := epoch.NewAggregator(s.runtime.Network, proposal, next.firstHeight)
	err := s.collectVotes(ctx, next, proposal, func(storageIndex int, vote header.Vote) (_ bool, err error) {
		link, err = aggregator.Add(storageIndex, vote)
		return link != nil, err
	})
	if err != nil {
		return fmt.Errorf("collect the votes for the link: %w", err)
	}
	return s.runtime.Chain.Extend(link)
}

func (s *Server) certifyStatement(ctx context.Context, r request, proposal *epoch.Proposal) (result certified, _ error) {
	aggregator := header.NewStatementAggregator(s.runtime.Network, r.encodePreimage(s.runtime.Network))
	result.statement = r.statement
	err := s.collectVotes(ctx, r, proposal, func(storageIndex int, vote header.Vote) (_ bool, err error) {
		result.certificate, err = aggregator.Add(storageIndex, vote)
		return result.certificate != nil, err
	})
	return result, err
}

// collection gathers the answers to one request.
type collection struct {
	*Server
	// payload omits the proposal, which few servers lack after the endorsement.
	payload, payloadWithProposal []byte

	mutex sync.Mutex
	// addVote reports whether the certificate is complete. It is not called afterwards.
	addVote    func(storageIndex int, vote header.Vote) (bool, error)
	isComplete bool
	hasVoted   roster.NodeSet
	refusal    error // the latest one
}

// collectVotes returns nil once addVote has a certificate. It also passes a promise to the relays if the storage nodes are slow, because their votes need a witness quorum.
func (s *Server) collectVotes(ctx context.Context, r request, proposal *epoch.Proposal, addVote func(int, header.Vote) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	c := &collection{
		Server: s, payload: encodeRequest(r, nil), payloadWithProposal: encodeRequest(r, proposal), addVote: addVote, hasVoted: roster.NodeSet{},
	}
	if r.phase == phaseEndorse {
		c.payload = c.payloadWithProposal
	}
	network := s.runtime.Network
	storage := network.ListNodes(roster.RoleStorage)
	requests := witness.Replication{Nodes: storage, Preferred: storage, StoreAt: c.requestVote, IsSufficient: c.hasCertificate}
	if r.phase.isPromise() {
		requests.Nodes = network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	}
	if requests.Run(ctx); c.isComplete {
		return nil
	}
	err := cmp.Or(network.CheckCount(roster.RoleStorage, network.Quorum(), c.hasVoted.Has), errors.New("too many votes are invalid"))
	if c.refusal != nil {
		err = fmt.Errorf("%w; %w", err, c.refusal)
	}
	return err
}

func (c *collection) hasCertificate(roster.NodeSet) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isComplete
}

// requestVote returns nil once node has voted, or has stored the promise if it is a relay. After a refusal it copies the state that explains it, for the next round.
func (c *collection) requestVote(ctx context.Context, node roster.NodeID) error {
	reply, err := c.sendRequest(ctx, node, kindVote, c.serveVote, c.payload)
	if transport.HasCode(err, codeUnknownProposal) {
		reply, err = c.sendRequest(ctx, node, kindVote, c.serveVote, c.payloadWithProposal)
	}
	if transport.HasCode(err, codeOutdated) {
		_ = c.CopyState(ctx, node, false)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.As(err, new(*transport.RemoteError)) {
		c.refusal = fmt.Errorf("%s answers: %w", node, err)
	}
	if err != nil || node.Role != roster.RoleStorage || c.isComplete || c.hasVoted[node] {
		return err
	}
	if len(reply) != header.VoteSize {
		err = fmt.Errorf("%s has not found the promise on a witness quorum", node)
		c.refusal = cmp.Or(c.refusal, err)
		return err
	}
	c.hasVoted[node] = true
	c.isComplete, err = c.addVote(node.Index, header.Vote(reply))
	return err
}

// sendRequest calls handler, which serves kind, if node is this server.
func (s *Server) sendRequest(ctx context.Context, node roster.NodeID, kind transport.Kind, handler transport.RequestHandler, payload []byte) ([]byte, error) {
	if node == s.runtime.Self {
		return handler(ctx, node, payload)
	}
	return s.runtime.Mesh.Request(ctx, node, kind, payload, header.VoteSize)
}
