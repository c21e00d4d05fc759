package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/server"
)

func newScenarioGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	var planDirectory string
	var gatewayIndex int
	command := &cobra.Command{
		Use:    "gateway",
		Short:  "Run a gateway with a scenario's links (started by devnet)",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			run, err := plan.Load(planDirectory)
			if err != nil {
				return err
			}
			return server.RunGateway(command.Context(), config, run, gatewayIndex)
		},
	}
	flags.register(command)
	registerPlanFlag(command, &planDirectory)
	command.Flags().IntVar(&gatewayIndex, "index", 0, "this gateway's `NUMBER` in the plan")
	return command
}
