package agreement

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/witness"
)

// CertifyHiddenLink is a malicious coordinator. It asks only nodes, and does not spread the link. It returns nil if a phase gets no certificate.
func (s *Server) CertifyHiddenLink(ctx context.Context, proposal *epoch.Proposal, firstHeight uint64, nodes []roster.NodeID) (link *epoch.Link) {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	confirmations.Go(func() { s.confirmPromises(ctx) })
	network := s.runtime.Network
	next := request{statement: statement{phaseEndorse, ballot{proposalHash: proposal.ApprovedHash()}}}
	for link == nil {
		result := certified{statement: next.statement}
		statementVotes, linkVotes := header.NewStatementAggregator(network, next.encodePreimage(network)), epoch.NewAggregator(network, proposal, firstHeight)
		c := &collection{Server: s, payload: encodeRequest(next, proposal), hasVoted: roster.NodeSet{}}
		c.addVote = func(storageIndex int, vote header.Vote) (_ bool, err error) {
			if next.phase == phaseSign {
				link, err = linkVotes.Add(storageIndex, vote)
			} else {
				result.certificate, err = statementVotes.Add(storageIndex, vote)
			}
			return link != nil || result.certificate != nil, err
		}
		if (witness.Replication{Nodes: nodes, Preferred: nodes, StoreAt: c.requestVote, IsSufficient: c.hasCertificate}).Run(ctx); !c.isComplete {
			return nil
		}
		next = request{statement{next.phase + 1, ballot{1, proposal.ApprovedHash(), firstHeight}}, result}
	}
	return link
}
