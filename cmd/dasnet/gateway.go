package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/gateway"
)

func newGatewayCommand() *cobra.Command {
	var flags nodeFlags
	command := &cobra.Command{
		Use:   "gateway --network FILE",
		Short: "Serve verified OP Stack Alt-DA reads without the producer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			return gateway.Run(command.Context(), config.Network, config.HTTPAddress, config.Logger)
		},
	}
	flags.registerWithoutDataDirectory(command)
	return command
}
