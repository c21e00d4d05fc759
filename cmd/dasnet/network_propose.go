package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

type networkProposeFlags struct {
	limitFlags
	addedPaths, removed, lost, moves []string
	threshold, leadHeights           int
	outputPath                       string
	isOffline, allowsSharedAddress   bool
}

func newNetworkProposeCommand() *cobra.Command {
	var options networkProposeFlags
	command := &cobra.Command{
		Use:   "propose FILE [--add MEMBER_FILE] [--remove MEMBER] [--lost MEMBER] [--move MEMBER=ADDRESS] [--output FILE]",
		Short: "Write a proposal that changes members, keys or limits",
		Long: `Write the proposal for the epoch after the latest one in the network file FILE. It
changes nothing until the administrators have signed it and it is published.

MEMBER is a name such as storage-3 or administrator-1, an address, or the first
16 digits of an identity key. To replace a key, remove its member and add the
member file of the new key. A removed storage node must keep running until its
blocks have expired. Name it as lost if it cannot, or if its key has leaked.`,
		Example: `  dasnet network propose network.toml --remove storage-3 --add store7.key.pub
  dasnet network propose network.toml --lost producer-0 --add producer2.key.pub
  dasnet network propose network.toml --move relay-2=relay2.example.net:7400 --retention 14d`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			proposal, err := options.createProposal(command, chain)
			if err != nil {
				return err
			}
			if err := options.checkRetainedEpochs(command.Context(), paths[0], chain, proposal); err != nil {
				return err
			}
			if err := createOutputFile(options.outputPath, draft.EncodeProposal(proposal)); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "wrote", options.outputPath)
			return printProposal(command.OutOrStdout(), chain, proposal)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.addedPaths, "add", nil, "member `FILE` of a new server or administrator, or a directory of them; repeatable")
	flags.StringSliceVar(&options.removed, "remove", nil, "`MEMBER` that leaves; repeatable")
	flags.StringSliceVar(&options.lost, "lost", nil, "current or retired `MEMBER` that serves nothing more and never returns; repeatable")
	flags.StringArrayVar(&options.moves, "move", nil, "`MEMBER=HOST:PORT`, or MEMBER=URL for a relay's light URL; repeatable")
	flags.IntVar(&options.threshold, thresholdFlag, 0, "`COUNT` of administrators that must sign the transition after this one")
	flags.IntVar(&options.leadHeights, "lead-heights", epoch.DefaultLeadHeights, "`COUNT` of heights from the publication to the epoch's first height")
	flags.StringVarP(&options.outputPath, "output", "o", "proposal.toml", "proposal `file` to create")
	flags.BoolVar(&options.isOffline, "offline", false, "do not ask the servers whether FILE is current and which blocks they retain")
	flags.BoolVar(&options.allowsSharedAddress, "share-address", false, "let a new key take the address of a leaving one; that server then runs with both --key flags")
	options.registerLimitFlags(command)
	return command
}

func (f *networkProposeFlags) createProposal(command *cobra.Command, chain *epoch.Chain) (*epoch.Proposal, error) {
	edited := draft.New(chain)
	for _, edit := range []struct {
		flag   string
		values []string
		apply  func(string) error
	}{{"remove", f.removed, edited.Remove}, {"lost", f.lost, edited.MarkLost}, {"move", f.moves, edited.Move}} {
		for _, value := range edit.values {
			if err := edit.apply(value); err != nil {
				return nil, fmt.Errorf("--%s %s: %w", edit.flag, value, err)
			}
		}
	}
	files, err := roster.LoadMemberFiles(f.addedPaths)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if err := edited.Add(file); err != nil {
			return nil, err
		}
	}
	if err := f.applyPreset(command); err != nil {
		return nil, err
	}
	f.inheritLimits(command, chain.Latest())
	inheritFlag(command, thresholdFlag, &f.threshold, edited.Threshold)
	edited.Parameters, edited.Threshold = f.getLimits(), f.threshold
	change, err := edited.CreateChange()
	switch {
	case err != nil:
		return nil, err
	case len(draft.Describe(chain, change)) == 0:
		return nil, fmt.Errorf("the flags change nothing in epoch %d", chain.Latest().Epoch)
	case f.leadHeights == 0:
		return nil, errors.New("--lead-heights must be positive")
	}
	change.CreatedAt, change.LeadHeights = time.Now(), f.leadHeights
	return chain.Propose(change)
}

// checkRetainedEpochs refuses, before anybody signs it, a proposal that would harm the blocks that are still retained.
func (f *networkProposeFlags) checkRetainedEpochs(ctx context.Context, networkPath string, chain *epoch.Chain, proposal *epoch.Proposal) (err error) {
	retained := []*roster.Network{chain.Latest()}
	if !f.isOffline {
		if retained, err = findRetainedEpochs(ctx, networkPath, chain); err != nil {
			return err
		}
	}
	change, err := chain.CheckChange(proposal, retained[0].FirstHeight)
	if err != nil {
		return err
	}
	if leaving, isShared := draft.FindSharedAddress(chain, retained, *change); isShared && !f.allowsSharedAddress {
		return fmt.Errorf("a new key takes the address %s of a leaving %s key, which must keep running; use another address, "+
			"pass --share-address if one process will run both keys, or name the leaving one with --lost", leaving.Address, leaving.Role)
	}
	return nil
}

// findRetainedEpochs fails unless the storage nodes confirm that chain, the content of the file at networkPath, is complete.
func findRetainedEpochs(ctx context.Context, networkPath string, chain *epoch.Chain) ([]*roster.Network, error) {
	fetcher := newChainFetcher(epoch.NewTracker(chain.Root()))
	defer fetcher.Close()
	_, err := fetcher.Synchronize(ctx)
	if latest := fetcher.Chain.Get().Latest(); latest.Epoch > chain.Latest().Epoch {
		return nil, fmt.Errorf("the network has epoch %d, and %s ends with epoch %d; run \"dasnet network update %[2]s\" and check the members' names",
			latest.Epoch, networkPath, chain.Latest().Epoch)
	}
	if err != nil {
		return nil, fmt.Errorf("the storage nodes have not confirmed that %s is current, which --offline skips: %w", networkPath, err)
	}
	return fetcher.ListRetainedEpochs(), nil
}

func createOutputFile(path string, data []byte) error {
	err := atomicfile.Create(path, data, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; delete it, or choose another --output", path)
	}
	return err
}

// printProposal verifies proposal without its signatures, and prints all that it changes.
func printProposal(output io.Writer, chain *epoch.Chain, proposal *epoch.Proposal) error {
	change, err := checkProposal(chain, proposal)
	if err != nil {
		return err
	}
	fingerprint, err := computeFingerprint(chain)
	if err != nil {
		return err
	}
	previous, next := chain.Latest(), change.Network
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "proposal\t%s\nnetwork\t%s, from epoch %d to %d\n", proposal.Hash(), next.Name, previous.Epoch, next.Epoch)
	fmt.Fprintf(table, "fingerprint\t%x\n", fingerprint)
	fmt.Fprintf(table, "expires\t%s\n", proposal.CreatedAt.Add(epoch.ProposalLifetime).Format(time.RFC3339))
	fmt.Fprintf(table, "starts\t%d heights after its publication\n", proposal.LeadHeights)
	fmt.Fprintf(table, "needs\t%d of %d administrators, and %d of %d storage nodes\n",
		previous.Administrators.Threshold, len(previous.Administrators.Keys), previous.Quorum(), len(previous.Storage))
	for _, difference := range draft.Describe(chain, *change) {
		fmt.Fprintf(table, "%s\t%s\n", difference.Action, difference.Detail)
	}
	fmt.Fprintf(table, "result\tproducers: %d, storage nodes: %d, relays: %d, administrators: %d of %d\n",
		len(next.Producers), len(next.Storage), len(next.Relays), next.Administrators.Threshold, len(next.Administrators.Keys))
	printWarnings(table, next)
	return table.Flush()
}

// checkProposal applies the rules that need no server.
func checkProposal(chain *epoch.Chain, proposal *epoch.Proposal) (*epoch.Change, error) {
	change, err := chain.CheckChange(proposal, header.MaxHeight)
	if errors.Is(err, epoch.ErrMissingLink) {
		err = fmt.Errorf("%w; use a network file that \"dasnet network update\" has updated", err)
	}
	return change, err
}
