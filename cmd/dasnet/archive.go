package main

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/server/archiver/completeness"
	"github.com/baltra/dasnet/internal/store/archive"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "archive", Short: "Check a gateway's archive", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(makeInterruptible(newArchiveVerifyCommand()))
	return command
}

func newArchiveVerifyCommand() *cobra.Command {
	var networkFile string
	var location archiveFlags
	var isOffline bool
	var config completeness.Config
	command := &cobra.Command{
		Use:   "verify --network FILE --archive LOCATION",
		Short: "Check that an archive has a valid object of every block",
		Long: "Read and verify every object of an archive, and compare it with the blocks that the servers retain.\n" +
			"It prints each missing or damaged height, and then exits with status 1. It writes nothing.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := client.LoadNetwork(networkFile)
			if err != nil {
				return err
			}
			store, err := location.openExistingStore(command)
			if err != nil {
				return err
			}
			chain := epoch.NewTracker(network)
			config.Archive = archive.New(store, chain)
			if !isOffline {
				config.Fetcher = newChainFetcher(chain)
				defer config.Fetcher.Close()
			}
			return verifyArchive(command.Context(), config, command.OutOrStdout(), progress.NewLine(command.ErrOrStderr()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&networkFile, "network", "", "network `FILE` (required)")
	location.register(command, "to check (required)")
	flags.Var((*heightFlag)(&config.FirstHeight), "from", "first height `H` (default 1)")
	flags.Var((*heightFlag)(&config.LastHeight), "to", "last height `H` (default: the head)")
	flags.BoolVar(&config.IsQuick, "quick", false, "only list the objects, without reading them")
	flags.BoolVar(&isOffline, "offline", false, "contact no server; the head is then the highest height that the archive knows")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	cobra.CheckErr(command.MarkFlagRequired("archive"))
	return command
}

func verifyArchive(ctx context.Context, config completeness.Config, output io.Writer, line *progress.Line) error {
	config.ReportProgress = func(height uint64) { line.SetText("checking height %d", height) }
	line.SetText("listing the retained blocks")
	report, err := completeness.Verify(ctx, config)
	if line.Clear(); err != nil {
		return err
	}
	var problemCount uint64
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "%s: %v\n", formatHeights(problem.First, problem.Last), problem.Err)
		problemCount += problem.Last - problem.First + 1
	}
	verb := "verified"
	if config.IsQuick {
		verb = "listed"
	}
	fmt.Fprintf(output, "%s: %d objects (%s) %s, %d heights unused, %d missing or damaged\n", formatHeights(report.FirstHeight, report.LastHeight),
		report.ObjectCount, humanize.IBytes(report.ByteCount), verb, report.UnusedCount, problemCount)
	if report.ServerErr != nil {
		fmt.Fprintf(output, "the servers were not compared, so the head may be higher: %v\n", report.ServerErr)
	}
	if problemCount > 0 {
		return fmt.Errorf("the archive is incomplete: %d missing or damaged", problemCount)
	}
	return nil
}

func formatHeights(first, last uint64) string {
	switch {
	case first == last:
		return fmt.Sprint("height ", first)
	case first > last:
		return "no heights"
	}
	return fmt.Sprintf("heights %d to %d", first, last)
}
