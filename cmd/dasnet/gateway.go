package main

import (
	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

func newGatewayCommand() *cobra.Command {
	var networkFile, httpAddress, logLevel string
	command := &cobra.Command{
		Use:   "gateway --network FILE",
		Short: "Serve verified OP Stack Alt-DA reads without the producer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, err := service.NewLogger(command.ErrOrStderr(), logLevel)
			if err != nil {
				return err
			}
			network, err := roster.LoadNetwork(networkFile)
			if err != nil {
				return err
			}
			return gateway.Run(command.Context(), network, httpAddress, logger)
		},
	}
	command.Flags().StringVar(&networkFile, "network", "", "network `FILE` (required)")
	command.Flags().StringVar(&httpAddress, "http", service.DefaultHTTPAddress, "`HOST:PORT` of the HTTP API; port 0 selects a free port, which is logged")
	command.Flags().StringVar(&logLevel, "log-level", "info", "lowest `LEVEL` logged: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	return command
}
