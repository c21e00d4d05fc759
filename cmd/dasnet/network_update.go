package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

func newNetworkUpdateCommand() *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "update FILE [--from HOST:PORT]",
		Short: "Append the links to later epochs to a network file",
		Long: `Download the links that follow the network file FILE, verify them, and append them
to it. Running programs find links by themselves. A file needs them for offline
checks, for the next proposal, and once all of its servers have left.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			fetched, fetchErr := fetchChain(command.Context(), chain, address)
			if links := fetched.ListLinks(chain.Latest().Epoch); len(links) > 0 {
				if err := appendLinks(paths[0], fetched, links); err != nil {
					return err
				}
				for _, link := range links {
					fmt.Fprintf(command.OutOrStdout(), "added epoch %d, which starts at height %d\n", link.Epoch(), link.FirstHeight)
				}
			}
			if fetchErr != nil {
				return fmt.Errorf("%s ends with epoch %d, and a later one may exist; if its servers have left, name a current one with --from: %w",
					paths[0], fetched.Latest().Epoch, fetchErr)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s has the latest epoch, %d\n", paths[0], fetched.Latest().Epoch)
			return err
		},
	}
	command.Flags().StringVar(&address, "from", "", "`HOST:PORT` of any current server, if none of the servers in FILE remains")
	return command
}

// fetchChain returns chain with the links that it found, and an error unless the newest storage quorum denies a further one.
func fetchChain(ctx context.Context, chain *epoch.Chain, address string) (*epoch.Chain, error) {
	if address != "" {
		var err error
		if chain, err = chainsync.FetchFrom(ctx, nil, chain, address); err != nil {
			return chain, fmt.Errorf("--from %s: %w", address, err)
		}
	}
	fetcher := newChainFetcher(epoch.NewTracker(chain.ExportRoot()))
	defer fetcher.Close()
	_, err := fetcher.Synchronize(ctx)
	return fetcher.Chain.Get(), err
}

// appendLinks adds links, with which chain ends, to the file at path. It keeps the comments of a file in UTF-8.
func appendLinks(path string, chain *epoch.Chain, links []*epoch.Link) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, link := range links {
		content = fmt.Appendf(content, "\n# Epoch %d, from height %d.\n[[link]]\ndata = '%x'\n", link.Epoch(), link.FirstHeight, link.Encode())
	}
	if _, err := roster.ParseVerifiedNetwork(content); err != nil {
		if content, err = chain.EncodeFile(); err != nil {
			return err
		}
	}
	return writeOutput(path, content, nil)
}

func newChainFetcher(chain *epoch.Tracker) *retrieval.ChainFetcher {
	return retrieval.NewChainFetcher(retrieval.ChainConfig{Chain: chain})
}
