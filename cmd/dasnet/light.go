package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/lightapi"
	"github.com/baltra/dasnet/light"
)

func newLightCommand() *cobra.Command {
	var flags nodeFlags
	var isOnDemand, shouldSkipBacklog bool
	retention := light.DefaultRetention
	command := &cobra.Command{
		Use:   "light --network FILE --data-dir DIR",
		Short: "Run a light node, which samples blocks and serves its verdicts over HTTP",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			return lightapi.Run(command.Context(), lightapi.Config{
				Network: config.Network, DataDirectory: config.DataDirectory, HTTPAddress: config.HTTPAddress,
				Retention: retention, OnDemand: isOnDemand, SkipBacklog: shouldSkipBacklog, Logger: config.Logger,
			})
		},
	}
	flags.register(command)
	registerDurationFlag(command, &retention, "retention", "how long verdicts and retained cells are kept, at most the network's retention")
	command.Flags().BoolVar(&isOnDemand, "on-demand", false,
		"sample only the blocks requested with POST /v1/verdicts/{height}")
	command.Flags().BoolVar(&shouldSkipBacklog, "skip-backlog", false,
		"start at the newest block, and leave the missed ones unknown")
	return command
}
