package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

const (
	// publishTimeout bounds the wait for a link, and attackTimeout that for the refusal of an invalid proposal.
	publishTimeout, attackTimeout = 2 * time.Minute, 5 * time.Second
	// The approval of an encoded proposal lies between these offsets; see docs/formats/epochs.md.
	approvalOffset, approvalEnd = 165, 263
)

// runTransitions acts as the administrators, on the reader host. Each transition waits for the link of the previous one.
func (r *runner) runTransitions(ctx context.Context) {
	if !r.isReaderHost() || len(r.timeline.Transitions) == 0 {
		return
	}
	chain, err := epoch.LoadChain(r.Plan.GetNetworkPath())
	if err == nil && r.launchOffset > 0 {
		chain, err = chainsync.Fetch(ctx, nil, chain)
	}
	for err == nil && chain.Latest().Epoch < r.timeline.GetLastEpoch() {
		chain, err = r.runTransition(ctx, chain, r.timeline.Transitions[chain.Latest().Epoch-scenario.FirstEpoch])
	}
	if ctx.Err() == nil {
		r.recordFailure(err)
	}
}

func (r *runner) runTransition(ctx context.Context, chain *epoch.Chain, transition scenario.Transition) (*epoch.Chain, error) {
	proposals, err := r.createProposals(chain, transition)
	if err != nil {
		return nil, fmt.Errorf("propose epoch %d: %w", chain.Latest().Epoch+1, err)
	}
	if !r.Start.WaitUntil(ctx, transition.At) {
		return nil, ctx.Err()
	}
	for _, kind := range []history.ProposalKind{history.ProposalForged, history.ProposalReplayed} {
		if proposals[kind] != nil {
			_, _ = r.publishProposal(ctx, chain, kind, proposals[kind], attackTimeout) // The checker judges the result.
		}
	}
	var rival *epoch.Link
	var publications sync.WaitGroup
	if proposal := proposals[history.ProposalConflicting]; proposal != nil {
		publications.Go(func() {
			rival, _ = r.publishProposal(ctx, chain, history.ProposalConflicting, proposal, publishTimeout)
		})
	}
	link, err := r.publishProposal(ctx, chain, history.ProposalPlanned, proposals[history.ProposalPlanned], publishTimeout)
	if publications.Wait(); link == nil && rival == nil {
		return nil, fmt.Errorf("publish epoch %d: %w", chain.Latest().Epoch+1, err)
	} else if link == nil {
		link = rival
	}
	members := transition.Members
	r.console.Printf("epoch %d starts at height %d, with %d storage nodes and %d relays",
		link.Epoch(), link.FirstHeight, len(members[scenario.RoleStorage]), len(members[scenario.RoleRelay]))
	return chain.Extend(link)
}

// createProposals returns the planned proposal and those of the transition's attacks.
func (r *runner) createProposals(chain *epoch.Chain, transition scenario.Transition) (map[history.ProposalKind]*epoch.Proposal, error) {
	latest := chain.Latest()
	members, err := r.Plan.LoadMembers(latest.Epoch + 1)
	if err != nil {
		return nil, err
	}
	next, err := latest.NewSuccessor(latest.GetParameters(), members, latest.Administrators)
	if err != nil {
		return nil, err
	}
	change := epoch.Change{Network: next, CreatedAt: time.Now(), LeadHeights: transition.LeadHeights}
	planned, err := r.approveChange(chain, change)
	if err != nil {
		return nil, err
	}
	change.CreatedAt = change.CreatedAt.Add(-time.Second)
	other, err := r.approveChange(chain, change)
	proposals := map[history.ProposalKind]*epoch.Proposal{history.ProposalPlanned: planned}
	for _, kind := range transition.Attacks {
		switch {
		case err != nil:
		case kind == history.ProposalConflicting:
			proposals[kind] = other
		case kind == history.ProposalReplayed:
			proposals[kind] = chain.ListLinks(latest.Epoch - 1)[0].Proposal
		default:
			forged := other.Encode()
			copy(forged[approvalOffset:approvalEnd], planned.Encode()[approvalOffset:])
			proposals[kind], err = epoch.DecodeProposal(forged)
		}
	}
	return proposals, err
}

func (r *runner) approveChange(chain *epoch.Chain, change epoch.Change) (*epoch.Proposal, error) {
	proposal, err := chain.Propose(change)
	if err != nil {
		return nil, err
	}
	signatures := make([]epoch.Signature, plan.AdministratorThreshold)
	for index := range signatures {
		key, err := roster.LoadAdministratorKey(r.Plan.GetAdministratorKeyPath(index))
		if err == nil {
			signatures[index], err = chain.SignProposal(key, proposal)
		}
		if err != nil {
			return nil, err
		}
	}
	return chain.Approve(proposal, signatures)
}

// publishProposal records the result unless ctx ends first.
func (r *runner) publishProposal(
	ctx context.Context, chain *epoch.Chain, kind history.ProposalKind, proposal *epoch.Proposal, timeout time.Duration,
) (*epoch.Link, error) {
	recorded := history.Proposal{Started: history.Now(), Epoch: chain.Latest().Epoch + 1, Kind: kind}
	publishCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	link, err := chainsync.Publish(publishCtx, nil, chain, proposal)
	if err != nil {
		recorded.Error = err.Error()
	} else {
		recorded.Link = describeLink(link)
	}
	if ctx.Err() == nil {
		r.recorder.Record(recorded)
	}
	return link, err
}

func describeLink(link *epoch.Link) history.Link {
	return history.Link{Hash: history.Hash(link.Hash()), FirstHeight: link.FirstHeight}
}

// recordEpochs collects the evidence of the check "transitions", and rebuilds the last honest block of each earlier epoch.
func (r *runner) recordEpochs(ctx context.Context) {
	if len(r.timeline.Transitions) == 0 {
		return
	}
	r.recordServerChains(ctx)
	var mutex sync.Mutex
	lastBlocks := map[uint32]report.Block{}
	forEach(r.listBlocks(), maxConcurrentRequests, func(block report.Block) {
		if !r.isOwed(block) || r.isOlderThan(block, r.timeline.Network.Retention/2) {
			return
		}
		signed, err := retryFetch(ctx, fetchRetryInterval, func(ctx context.Context) (client.Header, error) {
			return r.honestReader.FindSignedHeader(ctx, client.Hash(block.HeaderHash))
		})
		if ctx.Err() != nil {
			return
		} else if err != nil {
			r.recordFailure(fmt.Errorf("find the header at height %d: %w", block.Height, err))
			return
		}
		r.recorder.Record(history.HeaderEpoch{Header: block.HeaderHash, Epoch: signed.Epoch})
		mutex.Lock()
		defer mutex.Unlock()
		if signed.Epoch < r.timeline.GetLastEpoch() && block.Height > lastBlocks[signed.Epoch].Height {
			lastBlocks[signed.Epoch] = block
		}
	})
	for _, block := range lastBlocks {
		r.rebuildBlock(ctx, block.HeaderHash, fetchRetryInterval)
	}
}

// recordServerChains asks each honest storage node and relay that the scenario leaves running.
func (r *runner) recordServerChains(ctx context.Context) {
	root, err := epoch.LoadChain(r.Plan.GetNetworkPath())
	if err != nil {
		r.recordFailure(err)
		return
	}
	forEach(r.Plan.Hosts, maxConcurrentRequests, func(host plan.Host) {
		for _, server := range host.Servers {
			state := r.timeline.GetInitialState(server.Node)
			for _, event := range r.timeline.Events {
				if event.Nodes.Contains(server.Node) {
					state = state.Apply(event)
				}
			}
			if server.Role != scenario.RoleProducer && state.Running && !state.Paused && !isColluding(r.timeline, server.Node) {
				r.recordServerChain(ctx, root, host, server)
			}
		}
	})
}

func (r *runner) recordServerChain(ctx context.Context, root *epoch.Chain, host plan.Host, server plan.Server) {
	address, _ := host.GetAddresses(server)
	recorded := history.ServerChain{
		Node:     history.Node{Role: string(server.Role), Index: server.Index},
		IsMember: r.timeline.GetMembers(r.timeline.GetLastEpoch()).Contains(server.Node),
	}
	state, err := retryFetch(ctx, fetchRetryInterval, func(ctx context.Context) (chainsync.State, error) {
		return chainsync.State{Chain: root}.Pull(ctx, func(ctx context.Context, kind transport.Kind, payload []byte, maxSize int) ([]byte, error) {
			return transport.RequestPort(ctx, nil, address, kind, payload, maxSize)
		})
	})
	if err != nil {
		recorded.Error = err.Error()
	}
	for _, link := range state.Chain.ListLinks(0) {
		recorded.Links = append(recorded.Links, describeLink(link))
	}
	if ctx.Err() == nil {
		r.recorder.Record(recorded)
	}
}

func isColluding(timeline *scenario.Timeline, node scenario.Node) bool {
	return slices.ContainsFunc(timeline.ListGroups(node), func(group scenario.Group) bool { return group.Collude })
}
