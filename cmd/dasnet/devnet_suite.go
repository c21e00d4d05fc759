package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/devnet/suite"
)

func newSuiteCommand() *cobra.Command {
	var config suite.Config
	command := &cobra.Command{
		Use:   "suite [NAME|PATTERN|FILE]...",
		Short: "Run all built-in scenarios, or the named ones, and print a table of results",
		Long: `Run each scenario as a devnet of its own size, the longest first. The exit
status is non-zero unless all of them pass. Scenarios have latency limits, so use
an idle machine with about 8 cores for each parallel run.`,
		Example:   "  dasnet devnet suite --skip soak --parallel 4\n  dasnet devnet suite 'relay*' nat-timeout\n  dasnet devnet suite --shard 1/3",
		ValidArgs: scenario.ListBuiltInNames(),
		RunE: func(command *cobra.Command, arguments []string) error {
			config.Patterns, config.Output = arguments, command.OutOrStdout()
			return suite.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.SkipPatterns, "skip", nil, "omit the scenarios whose names match `PATTERN` (repeatable)")
	flags.IntVar(&config.ParallelCount, "parallel", 1, "`NUMBER` of scenarios that run at once")
	flags.StringVar(&config.Shard, "shard", "", "run only part `I/N` of the selection; the N parts take about equally long")
	flags.StringVar(&config.OutputDirectory, "output", "",
		"keep each scenario's log and report in `DIR` (default: a temporary directory, kept after a failure)")
	return command
}
