package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/runner"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func newDevnetCommand() *cobra.Command {
	var flags requestFlags
	var config runner.LocalConfig
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole test network on this machine",
		Long: `Start a producer, storage nodes, relays and light nodes on loopback, submit
random blocks, and print each block's verdicts and latency.

Without --blocks or --scenario, the network runs until SIGINT or SIGTERM. The
exit status is non-zero if a promise was violated. "dasnet devnet scenarios"
lists the built-in scenarios.`,
		Example: "  dasnet devnet\n  dasnet devnet --light 3000 --blocks 20 --report report.json\n  dasnet devnet --scenario storage-crash",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Request, config.Output = flags.getRequest(command), command.OutOrStdout()
			return runner.RunLocal(command.Context(), config)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&config.Directory, "data-dir", "", "keep keys, data, logs and the history in `DIR`, and resume a network that it holds (default: a temporary directory)")
	registerReportFlags(command, &config.ReportPaths)
	command.AddCommand(newScenariosCommand(), newSuiteCommand(), newPlanCommand(), newHostCommand(), newScenarioServerCommand(), newScenarioGatewayCommand())
	return command
}

func newScenariosCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "scenarios [NAME]",
		Short:     "List the built-in scenarios, or print the file of one",
		Example:   "  dasnet devnet scenarios\n  dasnet devnet scenarios relay-crash > mine.toml",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: scenario.ListAllNames(),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return scenario.WriteBuiltInList(command.OutOrStdout())
			}
			return scenario.WriteBuiltInSource(command.OutOrStdout(), arguments[0])
		},
	}
}

// requestFlags holds the flags that "devnet" and "devnet plan" share.
type requestFlags struct {
	request    runner.Request
	network    scenario.Network
	blockCount int
}

func (f *requestFlags) register(command *cobra.Command) {
	f.network = runner.NewDefaultNetwork()
	flags, network := command.Flags(), &f.network
	flags.IntVar(&network.StorageCount, "storage", network.StorageCount, "`NUMBER` of storage nodes")
	flags.IntVar(&network.RelayCount, "relays", network.RelayCount, "`NUMBER` of relays")
	flags.IntVar(&network.LightCount, "light", network.LightCount, "`NUMBER` of light nodes")
	flags.IntVar(&network.StandbyCount, "standbys", 0, "`NUMBER` of standby producers")
	flags.IntVar(&network.GatewayCount, "gateways", 0, "`NUMBER` of gateways")
	flags.Var(&network.BlockSize, "block-size", "`SIZE` of each block")
	flags.Var(&network.Interval, "interval", "time between blocks")
	flags.Var(&network.Retention, "retention", "time for which nodes keep a block")
	flags.IntVar(&f.blockCount, "blocks", 0, "stop after `NUMBER` blocks")
	flags.BoolVar(&f.request.NoLoad, "no-load", false, "submit no blocks")
	flags.StringVar(&f.request.Scenario, "scenario", "", "run a built-in scenario or a scenario file, by `NAME_OR_FILE`; other flags override its sizes")
	flags.StringVar(&f.request.LogLevel, "log-level", "info", "lowest `LEVEL` in the nodes' logs: debug, info, warn or error")
	flags.BoolVar(&f.request.Profiling, "profile", false, "serve /debug/pprof/ on every process, and save profiles of one process per role in the data directory")
	flags.BoolVar(&f.request.ShareSignatureChecks, "share-signature-checks", false,
		"verify identical signatures once per process of light nodes, which understates their CPU time")
	flags.StringArrayVar(&f.request.Environment, "env", nil, "set `ROLE:NAME=value` in the environment of a role's processes, such as swarm:GOGC=200 (repeatable)")
	command.MarkFlagsMutuallyExclusive("blocks", "no-load")
	completions := cobra.FixedCompletions(scenario.ListAllNames(), cobra.ShellCompDirectiveDefault)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("scenario", completions))
}

func (f *requestFlags) getRequest(command *cobra.Command) runner.Request {
	request := f.request
	if command.Flags().Changed("blocks") {
		request.BlockCount = &f.blockCount
	}
	request.OverrideNetwork = func(network *scenario.Network) {
		copyChangedFlag(command, "storage", &network.StorageCount, f.network.StorageCount)
		copyChangedFlag(command, "relays", &network.RelayCount, f.network.RelayCount)
		copyChangedFlag(command, "light", &network.LightCount, f.network.LightCount)
		copyChangedFlag(command, "standbys", &network.StandbyCount, f.network.StandbyCount)
		copyChangedFlag(command, "gateways", &network.GatewayCount, f.network.GatewayCount)
		copyChangedFlag(command, "block-size", &network.BlockSize, f.network.BlockSize)
		copyChangedFlag(command, "interval", &network.Interval, f.network.Interval)
		copyChangedFlag(command, "retention", &network.Retention, f.network.Retention)
	}
	return request
}

func copyChangedFlag[Value any](command *cobra.Command, name string, target *Value, value Value) {
	if command.Flags().Changed(name) {
		*target = value
	}
}
