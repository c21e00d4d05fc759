package agreement

import (
	"context"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// CertifyLinkWithoutWitnesses is a malicious coordinator. It asks only the first quorum of storage nodes, and does not spread the link.
func (s *Server) CertifyLinkWithoutWitnesses(ctx context.Context, proposal *epoch.Proposal, firstHeight uint64) (link *epoch.Link, _ error) {
	network := s.runtime.Network
	next := request{statement: statement{phaseEndorse, ballot{proposalHash: proposal.Hash()}}}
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
			return false, err
		}
		for _, node := range network.ListNodes(roster.RoleStorage)[:network.Quorum()] {
			if _, err := c.requestVote(ctx, node); err != nil {
				return nil, err
			}
		}
		next = request{statement{next.phase + 1, ballot{1, proposal.Hash(), firstHeight}}, result}
	}
	return link, nil
}
