package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/service"
)

func newRelayCommand() *cobra.Command {
	var options relay.Options
	command := newServerCommand(roster.RoleRelay, "Run a relay, which carries light nodes' anonymous samples", service.OpenHost,
		func(ctx context.Context, host *service.Host) error {
			host.HTTPServer().AddTask(func(ctx context.Context) { inspection.RunLightProbe(ctx, host) })
			return relay.RunHost(ctx, host, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.LightListenAddress, "light-listen", "", "`HOST:PORT` for light nodes (default: that of this relay's light URL in the network file)")
	flags.StringVar(&options.TLSCertificateFile, "tls-cert", "", "PEM certificate chain `FILE`, to serve wss://")
	flags.StringVar(&options.TLSKeyFile, "tls-key", "", "PEM private key `FILE` of the certificate")
	flags.IntVar(&options.MaxClientCount, "max-clients", 0,
		fmt.Sprintf("largest `NUMBER` of light nodes whose entry this relay is (default %d per core)", relay.DefaultClientsPerCore))
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}
