package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/server"
	"github.com/baltra/dasnet/internal/devnet/swarm"
)

func newSwarmCommand() *cobra.Command {
	var config swarm.Config
	var planDirectory string
	command := &cobra.Command{
		Use:   "swarm --plan DIR --index NUMBER --data-dir DIR --history-dir DIR",
		Short: "Run many light nodes of a devnet in one process (started by devnet)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Plan, err = plan.Load(planDirectory); err != nil {
				return err
			}
			return swarm.Run(command.Context(), config)
		},
	}
	registerRunFlags(command, &planDirectory, &config.HistoryDirectory)
	command.Flags().IntVar(&config.SwarmIndex, "index", 0, "this swarm's `NUMBER` in the plan")
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "data `DIR`, created if absent (required)")
	requireDevnetFlags(command, "data-dir")
	return command
}

func newScenarioServerCommand() *cobra.Command {
	var flags serverFlags
	var config server.Config
	var planDirectory string
	command := &cobra.Command{
		Use:    "server",
		Short:  "Run a server with a scenario's behavior, links and clock (started by devnet)",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Service, err = flags.loadConfig(); err != nil {
				return err
			}
			if config.Plan, err = plan.Load(planDirectory); err != nil {
				return err
			}
			return server.Run(command.Context(), config)
		},
	}
	flags.register(command)
	registerRunFlags(command, &planDirectory, &config.HistoryDirectory)
	command.Flags().StringVar(&config.Relay.LightListenAddress, "light-listen", "", "`HOST:PORT` on which a relay accepts light nodes")
	command.Flags().IntVar(&config.Relay.MaxClientCount, "max-clients", 0, "largest `NUMBER` of light nodes whose entry a relay is")
	return command
}

// registerRunFlags adds the flags with which a child process finds its run.
func registerRunFlags(command *cobra.Command, planDirectory, historyDirectory *string) {
	registerPlanFlag(command, planDirectory)
	command.Flags().StringVar(historyDirectory, "history-dir", "", "`DIR` that holds this machine's history (required)")
	requireDevnetFlags(command, "history-dir")
}
