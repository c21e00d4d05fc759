package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

func newProducerCommand() *cobra.Command {
	options := producer.Options{CertifyTimeout: producer.DefaultCertifyTimeout}
	maxPending := tomlfile.Size(producer.DefaultMaxPendingBytes)
	command := newServerCommand(roster.RoleProducer, "Run the producer, which accepts and disperses blocks", service.OpenHost,
		func(ctx context.Context, host *service.Host) (err error) {
			if options.Token, err = producer.LoadToken(options.TokenFile); err != nil {
				return err
			}
			options.MaxPendingBytes = int(maxPending)
			return producer.RunHost(ctx, host, options)
		})
	registerTokenFileFlag(command, &options.TokenFile)
	command.Flags().StringVar(&options.TenantsFile, "tenants-file", "", "TOML `FILE` with the tokens, namespaces and quotas of rollups; SIGHUP reloads it and --token-file")
	registerLegacyCommitmentsFlag(command, &options.LegacyCommitmentsFile)
	registerDurationFlag(command, &options.CertifyTimeout, "certify-timeout",
		"time after which an uncertified submission gets 503; its dispersal continues")
	command.Flags().Var(&maxPending, "max-pending", "total `SIZE` of uncertified blocks, and that of queued blobs, above which submissions get 503")
	return command
}

func registerTokenFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "token-file", "", "`FILE` with the producer's bearer token (default: $"+producer.TokenVariable+")")
}
