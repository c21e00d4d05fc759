package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/inspection"
)

const maxAuditBlockCount = 1024

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --network FILE",
		Short: "Check that every storage node has its shards on disk",
		Long: `Read a random cell, with its proof, from each custody shard that every storage node has of the newest
block and of random others. Names each node that fails or is unreachable, and then exits with status 1.

A node answers from its shard files, never from its cache or a peer, and checks the whole shard's checksum.
Challenges are repeated for 1.5 s, which finds a node that keeps losing and repairing its files.
The heights lie between the medians of what the servers report as pruned and as their head.

An audit cannot prove:
  - that a node has its own copy. Modified software can fetch cells from others, and nodes can share a disk.
  - that the other blocks are there. A node without a tenth of its blocks passes one default audit in five,
    and the oldest tenth of the heights is never selected, because nodes prune at different times.
  - that the data is durable or will be served later. The page cache may answer.
  - anything to a third party. Replies are not signed, and a timeout may be the auditor's fault.

The JSON has heights and nodes, each with name, epoch, address, passed, proven_shards, failed_shards and error.`,
	}
	blockCount := command.Flags().Int("blocks", 16, fmt.Sprintf("`COUNT` of heights to audit in each retained epoch, at most %d", maxAuditBlockCount))
	command.PreRunE = func(*cobra.Command, []string) error {
		if *blockCount < 1 || *blockCount > maxAuditBlockCount {
			return fmt.Errorf("--blocks %d out of range [1, %d]", *blockCount, maxAuditBlockCount)
		}
		return nil
	}
	configureInspection(command, printAudit, func(ctx context.Context, fetcher *retrieval.ChainFetcher) (inspection.AuditReport, error) {
		return inspection.AuditEpochs(ctx, fetcher, *blockCount)
	})
	return command
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --network FILE",
		Short: "List every member's state, version, epoch, parameters, head and recent votes",
		Long: `List every member's state, version, epoch, parameters, head and recent votes. The votes come from the verified
certificates of the newest 16 heights, and the rest is the member's own report. The command also connects to
each relay's light URL, as a wallet would. It exits with status 1 only if no member is reachable.

The JSON has head, recent_blocks, parameters and members, each with name, epoch, address, reachable, ready,
version, head, pruned_height, recent_votes, latest_epoch and parameters, and where they apply producer_state,
repair_backlog, repaired_blocks, light_error and error. It has omits_relay_votes if the network file is of
version 3, which cannot verify those votes.`,
	}
	epochNumber := command.Flags().Uint32("epoch", 0, "`NUMBER` of the epoch whose members are listed (default: the latest)")
	configureInspection(command, printStatus, func(ctx context.Context, fetcher *retrieval.ChainFetcher) (inspection.StatusReport, error) {
		chain := fetcher.Chain.Get()
		network, isKnown := chain.GetNetwork(cmp.Or(*epochNumber, chain.Latest().Epoch))
		if !isKnown {
			return inspection.StatusReport{}, fmt.Errorf("--epoch %d out of range [%d, %d]", *epochNumber, chain.Root().Epoch, chain.Latest().Epoch)
		}
		inspector := inspection.NewEpochInspector(fetcher, network)
		if network.RequireRelayKeys() == nil {
			inspector.ProbeRelay = func(ctx context.Context, relayIndex int) error {
				return inspection.ProbeLightURL(ctx, network, relayIndex, nil)
			}
		}
		report, err := inspector.GetStatus(ctx)
		if report.OmitsRelayVotes {
			fmt.Fprintln(command.ErrOrStderr(), "the relays' votes are unknown: a network file of version 3 has no keys that verify them")
		}
		return report, err
	})
	return command
}

// configureInspection makes command print the report of createReport, and then return its error.
func configureInspection[Report any](
	command *cobra.Command, printTable func(io.Writer, Report), createReport func(context.Context, *retrieval.ChainFetcher) (Report, error),
) {
	networkFile := command.Flags().String("network", "", "network `FILE` (required)")
	isJSON := command.Flags().Bool("json", false, "print one JSON object instead of a table")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		chain, err := epoch.LoadChain(*networkFile)
		if err != nil {
			return err
		}
		fetcher := newChainFetcher(epoch.NewTracker(chain.Root()))
		defer fetcher.Close()
		if _, err := fetcher.Synchronize(command.Context()); errors.Is(err, epoch.ErrNoAdministrators) {
			return err // After any other failure, the report names the members that caused it.
		}
		report, err := createReport(command.Context(), fetcher)
		if cause := context.Cause(command.Context()); cause != nil {
			return cause // The report would blame the members for the cancelled requests.
		}
		if *isJSON {
			return cmp.Or(json.NewEncoder(command.OutOrStdout()).Encode(report), err)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printTable(table, report)
		return cmp.Or(table.Flush(), err)
	}
}

func printAudit(table io.Writer, report inspection.AuditReport) {
	fmt.Fprintln(table, "NODE\tADDRESS\tPROVEN SHARDS\tRESULT")
	for _, node := range report.Nodes {
		result := "passed"
		if !node.HasPassed {
			result = "FAILED: " + node.Error
		}
		if report.Nodes[0].Epoch != report.Nodes[len(report.Nodes)-1].Epoch {
			node.Name += fmt.Sprint(" of epoch ", node.Epoch)
		}
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t%s\n", node.Name, node.Address, node.ProvenShardCount, node.ProvenShardCount+node.FailedShardCount, result)
	}
	if len(report.Heights) == 0 {
		fmt.Fprintln(table, "\nno retained block was found, so only reachability was checked")
	} else {
		fmt.Fprintln(table, "\naudited heights:", report.Heights)
	}
}

func printStatus(table io.Writer, report inspection.StatusReport) {
	fmt.Fprintln(table, "MEMBER\tADDRESS\tVERSION\tEPOCH\tHEAD\tRECENT VOTES\tSTATE")
	for _, member := range report.Members {
		latestEpoch, head, votes := fmt.Sprint(member.LatestEpoch), fmt.Sprint(member.Head), fmt.Sprintf("%d/%d", member.RecentVoteCount, report.RecentBlockCount)
		if member.GetRole() == roster.RoleProducer {
			votes = "-"
		} else if report.OmitsRelayVotes && member.GetRole() == roster.RoleRelay {
			votes = "unknown"
		}
		if !member.IsReachable {
			latestEpoch, head = "-", "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			member.Name, member.Address, cmp.Or(member.Version, "-"), latestEpoch, head, votes, describeMemberState(member, report.Parameters))
	}
	if len(report.Members) == 0 {
		return
	}
	fmt.Fprintf(table, "\nparameters of epoch %d, unless a member lists others: %s\n",
		report.Members[0].Epoch, strings.Join(report.Parameters.ListDifferences(inspection.Parameters{}), ", "))
}

// describeMemberState says "ready" only of a member that does its whole job.
func describeMemberState(member inspection.MemberStatus, expected inspection.Parameters) string {
	if !member.IsReachable {
		return "unreachable: " + member.Error
	}
	var states []string
	if !member.IsReady {
		states = append(states, "not ready")
	}
	if member.ProducerState == "standby" {
		states = append(states, "standby")
	}
	if member.RepairBacklog > 0 {
		states = append(states, fmt.Sprintf("repairing: %d blocks missing, %d repaired", member.RepairBacklog, member.RepairedCount))
	}
	if member.LightError != "" {
		states = append(states, "light nodes cannot connect: "+member.LightError)
	}
	if len(states) == 0 {
		states = append(states, "ready")
	}
	return strings.Join(append(states, member.Parameters.ListDifferences(expected)...), "; ")
}
