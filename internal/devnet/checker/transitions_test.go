package checker

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// addTransition starts epoch 2 directly above the first block.
func (f *fixture) addTransition() {
	link, at := history.Link{Hash: history.Hash{2}, FirstHeight: f.honest.Height + 1}, f.honest.Scheduled
	f.Run.TransitionCount = 1
	for _, kind := range history.ProposalAttacks {
		f.Add(history.Proposal{Started: at, Time: at.Add(time.Second), Epoch: 2, Kind: kind, Error: "refused"})
	}
	f.Add(
		history.Proposal{Started: at, Time: at.Add(time.Second), Epoch: 2, Kind: history.ProposalPlanned, Link: link},
		history.ServerChain{Time: f.End.Time, Node: storageNode, IsMember: true, Links: []history.Link{link}},
		history.ServerChain{Time: f.End.Time, Node: history.Node{Role: history.RoleRelay}},
		history.HeaderEpoch{Time: f.End.Time, Header: f.honest.Header, Epoch: 1},
		history.HeaderEpoch{Time: f.End.Time, Header: f.backlogNew.Header, Epoch: 2},
	)
}

func certifyProposal(kind history.ProposalKind) func(*fixture) {
	return editEvents(func(e *history.Proposal) {
		if e.Kind == kind {
			e.Error, e.Link = "", history.Link{Hash: history.Hash{3}, FirstHeight: 2}
		}
	})
}

var transitionMutations = []mutation{
	{"forged link", "a forged proposal for epoch 2 was certified", certifyProposal(history.ProposalForged)},
	{"replayed link", "a replayed proposal for epoch 2 was certified", certifyProposal(history.ProposalReplayed)},
	{"two links", "epoch 2 has 2 links", certifyProposal(history.ProposalConflicting)},
	{"failed proposals", "epoch 2 has no link: timeout", editEvents(func(e *history.Proposal) { e.Error = "timeout" })},
	{"unpublished transition", "1 of 2 transitions have a link", func(f *fixture) { f.Run.TransitionCount++ }},
	{"no server was asked", "0 servers were asked", removeEvents[history.ServerChain]},
	{"server on another chain", "has other links", editEvents(func(e *history.ServerChain) { e.Links = []history.Link{{FirstHeight: 2}} })},
	{"member without the link", "has 0 of the 1 links", editEvents(func(e *history.ServerChain) { e.IsMember = true })},
	{"silent server", "did not supply its links", editEvents(func(e *history.ServerChain) { e.Error = "refused" })},
	{"block of retired keys", "available with the keys of epoch 1", editEvents(func(e *history.HeaderEpoch) { e.Epoch = 1 })},
	{"epoch without a block", "no block of epoch 2", editEvents(func(e *history.Proposal) { e.Link.FirstHeight = 1000 })},
}
