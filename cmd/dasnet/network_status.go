package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval"
)

// chainReport is the output of "dasnet network status".
type chainReport struct {
	Head   uint64        `json:"head"`
	Epochs []epochReport `json:"epochs"`
	// FormerMembers are those that the latest epoch does not list.
	FormerMembers []formerMemberReport `json:"former_members"`
}

type epochReport struct {
	Epoch        uint32 `json:"epoch"`
	FirstHeight  uint64 `json:"first_height"`
	State        string `json:"state"`
	StorageCount int    `json:"storage_nodes"`
	RelayCount   int    `json:"relays"`

	heights string
}

type formerMemberReport struct {
	Name         string `json:"name"`
	LastEpoch    uint32 `json:"last_epoch"`
	Address      string `json:"address"`
	IdentityKey  string `json:"identity_key"`
	IsLost       bool   `json:"lost"`
	MaySwitchOff bool   `json:"may_switch_off"`
}

func newNetworkStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status FILE",
		Short: "List the epochs of a running network, and which former members may be switched off",
		Long: `Ask the storage nodes for the network's epochs. An epoch is announced until it has
certified a block, active until the next one has, retained until its last block has
been pruned, and then expired. A former member may be switched off once its last epoch has expired.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			fetcher := newChainFetcher(epoch.NewTracker(chain.Root()))
			defer fetcher.Close()
			report, err := createChainReport(command.Context(), fetcher)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return printChainReport(command.OutOrStdout(), report)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object instead of tables")
	return command
}

func createChainReport(ctx context.Context, fetcher *retrieval.ChainFetcher) (chainReport, error) {
	latest, err := fetcher.FindLatest(ctx)
	chain := fetcher.Chain.Get()
	if err != nil {
		return chainReport{}, fmt.Errorf("the latest known epoch is %d, with the heights %s; \"dasnet status\" lists its members: %w",
			chain.Latest().Epoch, formatEpochHeights(chain, chain.Latest()), err)
	}
	report := chainReport{Head: max(latest.ReportedHead, latest.Certified.Header.Height), FormerMembers: []formerMemberReport{}}
	active, isReported := chain.GetNetworkAt(report.Head), map[string]bool{}
	for _, network := range slices.Backward(chain.Networks()) {
		state := "retained"
		switch {
		case fetcher.IsExpired(network):
			state = "expired"
		case network == active:
			state = "active"
		case network.Epoch > active.Epoch:
			state = "announced"
		}
		report.Epochs = append(report.Epochs, epochReport{
			network.Epoch, max(network.FirstHeight, 1), state, len(network.Storage), len(network.Relays), formatEpochHeights(chain, network),
		})
		for _, member := range network.ListMembers() {
			if key := hex.EncodeToString(member.IdentityKey); !isReported[key] {
				if isReported[key] = true; network != chain.Latest() {
					id, _ := network.FindNode(member.IdentityKey)
					isLost := chain.IsLost(member.IdentityKey)
					report.FormerMembers = append(report.FormerMembers, formerMemberReport{
						id.String(), network.Epoch, member.Address, key, isLost, fetcher.IsExpired(network) || isLost && network.Epoch < active.Epoch,
					})
				}
			}
		}
	}
	slices.Reverse(report.Epochs)
	return report, nil
}

func printChainReport(output io.Writer, report chainReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "head %d\n\nEPOCH\tHEIGHTS\tSTORAGE NODES\tRELAYS\tSTATE\n", report.Head)
	for _, row := range report.Epochs {
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%s\n", row.Epoch, row.heights, row.StorageCount, row.RelayCount, row.State)
	}
	if len(report.FormerMembers) > 0 {
		fmt.Fprintln(table, "\nFORMER MEMBER\tLAST EPOCH\tIDENTITY KEY\tADDRESS\tSTATE")
	}
	for _, member := range report.FormerMembers {
		state := "keep running"
		if member.IsLost {
			state = "lost"
		} else if member.MaySwitchOff {
			state = "may be switched off"
		}
		fmt.Fprintf(table, "%s\t%d\t%.16s...\t%s\t%s\n", member.Name, member.LastEpoch, member.IdentityKey, member.Address, state)
	}
	return table.Flush()
}
