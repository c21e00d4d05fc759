package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/store/archive"
	"github.com/baltra/dasnet/internal/store/archive/s3store"
)

func newGatewayCommand() *cobra.Command {
	var flags nodeFlags
	var options gateway.Options
	var archiveLocation, archiveEndpoint string
	var forwardedLayers []string
	command := &cobra.Command{
		Use:   "gateway --network FILE",
		Short: "Serve verified OP Stack Alt-DA reads without the producer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			for _, text := range forwardedLayers {
				if err := options.OtherLayers.AddServer(text); err != nil {
					return fmt.Errorf("--forward-layer: %w", err)
				}
			}
			switch {
			case strings.HasPrefix(archiveLocation, s3store.Scheme):
				options.Archive, err = s3store.New(archiveLocation, archiveEndpoint)
			case archiveEndpoint != "" || strings.Contains(archiveLocation, "://"):
				err = errors.New("--archive must be s3://BUCKET[/PREFIX] if it is a URL or --archive-endpoint is set")
			case archiveLocation != "":
				options.Archive = archive.Directory(archiveLocation)
			case options.IsArchiveReadOnly || command.Flags().Changed("archive"):
				err = errors.New("--archive needs a directory or s3://BUCKET[/PREFIX]")
			}
			if err != nil {
				return err
			}
			if options.RollupRecordFile, err = gateway.GetRollupRecordPath(config.HTTPAddress); err != nil {
				gateway.WarnOfMissingRollupRecord(config.Logger, err)
			}
			return gateway.Run(command.Context(), config, options)
		},
	}
	flags.registerWithoutDataDirectory(command)
	registerLegacyCommitmentsFlag(command, &options.LegacyCommitmentsFile)
	command.Flags().StringVar(&archiveLocation, "archive", "",
		"`LOCATION`, a directory or s3://BUCKET[/PREFIX], that receives every block and supplies it after retention")
	command.Flags().StringVar(&archiveEndpoint, "archive-endpoint", "",
		"`URL` of the S3-compatible server (default: $AWS_ENDPOINT_URL, or Amazon S3)")
	command.Flags().BoolVar(&options.IsArchiveReadOnly, "archive-read-only", false, "never write to the archive")
	command.Flags().StringArrayVar(&forwardedLayers, "forward-layer", nil,
		"`LAYER=URL` of the Alt-DA server of another layer that the rollup has used, such as 0x0c=http://127.0.0.1:3101; repeatable")
	command.Flags().BoolVar(&options.OtherLayers.IsDiscarded, "discard-other-layers", false,
		"treat commitments of layers without --forward-layer as invalid, instead of answering 503")
	return command
}

func registerLegacyCommitmentsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "legacy-commitments", "",
		"`FILE` that lists the valid 43-byte Alt-DA commitments; required if the network file has its digest")
}
