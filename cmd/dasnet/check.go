package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/checker"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

func newCheckCommand() *cobra.Command {
	var paths report.Paths
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Validate a recorded history against the promises P1 to P5",
		Long: `Merge the history files below DIR, correct their clocks, and validate them
against P1 to P5 and the properties that the scenario declared.

DIR is a devnet's data directory, or any directory that holds the histories of
all hosts of one run. The exit status is non-zero if a check is violated.`,
		Example: "  dasnet devnet --scenario withhold --data-dir run\n  dasnet check run --report report.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recorded, err := history.Load(history.FindDirectory(arguments[0]))
			if err != nil {
				return err
			}
			result := checker.Check(recorded)
			return errors.Join(result.WriteBlocks(command.OutOrStdout()), result.WriteSummary(command.OutOrStdout()), result.Err(), result.WriteFiles(paths))
		},
	}
	registerReportFlags(command, &paths)
	return command
}

func registerReportFlags(command *cobra.Command, paths *report.Paths) {
	command.Flags().StringVar(&paths.JSON, "report", "", "write the JSON report to `FILE`")
	command.Flags().StringVar(&paths.Phases, "phases", "", "write Markdown tables of where the blocks' time went to `FILE`")
}
