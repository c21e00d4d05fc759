package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/gateway"
)

func newGatewayCommand() *cobra.Command {
	var flags nodeFlags
	var options gateway.Options
	command := &cobra.Command{
		Use:   "gateway --network FILE",
		Short: "Serve verified OP Stack Alt-DA reads without the producer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			return gateway.Run(command.Context(), config, options)
		},
	}
	flags.registerWithoutDataDirectory(command)
	registerLegacyCommitmentsFlag(command, &options.LegacyCommitmentsFile)
	return command
}

func registerLegacyCommitmentsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "legacy-commitments", "",
		"`FILE` that lists the valid 43-byte Alt-DA commitments; required if the network file has its digest")
}
