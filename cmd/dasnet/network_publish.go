package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

type networkPublishFlags struct {
	timeout           time.Duration
	allowsUnreachable bool
}

func newNetworkPublishCommand() *cobra.Command {
	options := networkPublishFlags{timeout: 2 * time.Minute}
	command := &cobra.Command{
		Use:   "publish FILE PROPOSAL SIGNATURE...",
		Short: "Have the storage nodes certify a signed proposal",
		Long: `Send PROPOSAL with the administrators' signatures to the storage nodes, which
choose the first height of the next epoch and certify the link to it. That cannot be
undone, so start every new server first, with --listen. The command may be repeated.
It returns when the next epoch's storage nodes run. It does not change the network
file FILE; "dasnet network update" does.`,
		Example: "  dasnet network publish network.toml proposal.toml alice.sig bob.sig",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, proposal, err := loadProposal(paths[0], paths[1])
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeoutFlag(command.Context(), options.timeout)
			defer cancel()
			link, err := options.publishProposal(ctx, chain, proposal, paths[2:], command.ErrOrStderr())
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "epoch %d starts at height %d\nlink hash %s\n", link.Epoch(), link.FirstHeight, link.Hash())
			if err := waitForStorageNodes(ctx, chain, link); err != nil {
				return fmt.Errorf("the link is published, but the storage nodes of epoch %d do not run it yet; see \"dasnet status\": %w", link.Epoch(), err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "its storage nodes are running; \"dasnet network update %s\" adds the link to that file\n", paths[0])
			return err
		},
	}
	registerDurationFlag(command, &options.timeout, "timeout", "limit for the wait; storage nodes that have accepted the proposal continue without this command")
	command.Flags().BoolVar(&options.allowsUnreachable, "allow-unreachable", false,
		"publish although members of the next epoch do not answer; without a quorum of them the network stops at its first height")
	return command
}

// publishProposal returns the link of proposal, which may exist already.
func (f networkPublishFlags) publishProposal(
	ctx context.Context, chain *epoch.Chain, proposal *epoch.Proposal, signaturePaths []string, warnings io.Writer,
) (*epoch.Link, error) {
	if link, err := findPublishedLink(chain, proposal); link != nil || err != nil {
		return link, err
	}
	change, err := checkProposal(chain, proposal)
	if err != nil {
		return nil, err
	}
	if proposal, err = approveProposal(chain, proposal, signaturePaths); err != nil {
		return nil, err
	}
	fetched, err := chainsync.Fetch(ctx, nil, chain)
	if err != nil {
		return nil, err
	}
	if link, err := findPublishedLink(fetched, proposal); link != nil || err != nil {
		return link, err
	}
	if err := proposal.CheckAge(time.Now()); err != nil {
		return nil, err
	}
	if err := checkNextMembers(ctx, nil, chain, change.Network, warnings); err != nil && !f.allowsUnreachable {
		return nil, fmt.Errorf("nothing was published: %w; --allow-unreachable publishes anyway", err)
	}
	return chainsync.Publish(ctx, nil, chain, proposal)
}

// waitForStorageNodes returns nil once a quorum of the newest storage nodes has learned link and caught up.
func waitForStorageNodes(ctx context.Context, chain *epoch.Chain, link *epoch.Link) error {
	const pollInterval = 250 * time.Millisecond
	fetcher := newChainFetcher(epoch.NewTracker(chain.Root()))
	defer fetcher.Close()
	if err := fetcher.Chain.Extend(link); err != nil {
		return err
	}
	for {
		if _, err := fetcher.FindLatest(ctx); err == nil || !timing.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// findPublishedLink returns nil and no error if chain has no link to the epoch of proposal.
func findPublishedLink(chain *epoch.Chain, proposal *epoch.Proposal) (*epoch.Link, error) {
	links := chain.ListLinks(proposal.Epoch - 1)
	switch {
	case proposal.NetworkID != chain.Root().ID || len(links) == 0 || links[0].Epoch() != proposal.Epoch:
		return nil, nil
	case links[0].Proposal.Hash() != proposal.Hash():
		return nil, fmt.Errorf("another proposal has started epoch %d; run \"dasnet network update\" and propose again", proposal.Epoch)
	}
	return links[0], nil
}

func approveProposal(chain *epoch.Chain, proposal *epoch.Proposal, signaturePaths []string) (*epoch.Proposal, error) {
	var signatures []epoch.Signature
	for _, path := range signaturePaths {
		signature, err := draft.LoadSignature(path)
		if err != nil {
			return nil, err
		}
		if err := chain.CheckSignature(proposal, signature); err != nil {
			return nil, fmt.Errorf("signature file %s: %w", path, err)
		}
		signatures = append(signatures, signature)
	}
	return chain.Approve(proposal, signatures)
}

// checkNextMembers fails unless every new member of next runs with its key, and next can start. Its quorums must not depend on
// an address at which nobody answers yet, because no transition could correct a wrong one. It prints each member that does not answer.
func checkNextMembers(ctx context.Context, dial transport.DialFunc, chain *epoch.Chain, next *roster.Network, warnings io.Writer) error {
	nodes := next.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
	failures, isAtOldAddress := make([]error, len(nodes)), make([]bool, len(nodes))
	var probes sync.WaitGroup
	for index, member := range next.ListMembers() {
		probes.Go(func() {
			failures[index] = chainsync.ProbeKey(ctx, dial, member.Address, member.IdentityKey)
			if current, isKnown := chain.FindMember(member.IdentityKey); failures[index] != nil && isKnown && current.Address != member.Address {
				failures[index] = chainsync.ProbeKey(ctx, dial, current.Address, member.IdentityKey)
				isAtOldAddress[index] = failures[index] == nil
			}
		})
	}
	probes.Wait()
	running, missingNewCount := roster.NodeSet{}, 0
	for index, member := range next.ListMembers() {
		if running[nodes[index]] = failures[index] == nil; failures[index] != nil {
			fmt.Fprintf(warnings, "%s of epoch %d at %s does not answer: %.200q\n", nodes[index], next.Epoch, member.Address, failures[index])
			if _, isListed := chain.Latest().FindNode(member.IdentityKey); !isListed {
				missingNewCount++
			}
		}
	}
	if missingNewCount > 0 {
		return fmt.Errorf("%d of the new members are not running; start them with the current network file and --listen", missingNewCount)
	}
	if err := cmp.Or(checkFirstQuorums(next, running), next.CheckCount(roster.RoleProducer, 1, running.Has)); err != nil {
		return fmt.Errorf("epoch %d could not certify a block, %w", next.Epoch, err)
	}
	for index, node := range nodes {
		running[node] = running[node] && !isAtOldAddress[index]
	}
	if err := checkFirstQuorums(next, running); err != nil {
		return fmt.Errorf("epoch %d depends on new addresses that do not answer yet, %w; move fewer servers in one proposal", next.Epoch, err)
	}
	return nil
}

// checkFirstQuorums returns nil if the running servers can certify the first block of network. None of them is current in a new epoch.
func checkFirstQuorums(network *roster.Network, running roster.NodeSet) error {
	return cmp.Or(network.CheckStartQuorum(running.Has, roster.NodeSet{}.Has), network.CheckRelayQuorum(running.Has))
}
