package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/server/service"
)

// gatewayFlags holds the flags that "gateway" and "devnet gateway" share.
type gatewayFlags struct {
	nodeFlags
	profiling bool
}

func (f *gatewayFlags) register(command *cobra.Command) {
	f.registerWithoutDataDirectory(command)
	command.Flags().BoolVar(&f.profiling, "pprof", false, "serve unauthenticated profiles at /debug/pprof/ on the HTTP address")
}

func (f *gatewayFlags) loadConfig() (service.Config, error) {
	config, err := f.nodeFlags.loadConfig()
	config.Profiling = f.profiling
	return config, err
}

func newGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	var options gateway.Options
	var location archiveFlags
	var forwardedLayers []string
	cacheSize := tomlfile.Size(gateway.DefaultCacheBytes)
	command := &cobra.Command{
		Use:   "gateway --network FILE",
		Short: "Serve verified OP Stack Alt-DA reads without the producer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			options.CacheBytes = int(cacheSize)
			for _, text := range forwardedLayers {
				if err := options.OtherLayers.AddServer(text); err != nil {
					return fmt.Errorf("--forward-layer: %w", err)
				}
			}
			if options.Archive, err = location.openStore(command); err != nil {
				return err
			}
			if options.Archive == nil && (options.IsArchiveReadOnly || options.IgnoreLostBelow != 0) {
				return errNoArchive
			}
			if options.RollupRecordFile, err = gateway.GetRollupRecordPath(config.HTTPAddress); err != nil {
				gateway.WarnOfMissingRollupRecord(config.Logger, err)
			}
			service.LimitMemory()
			return gateway.Run(command.Context(), config, options)
		},
	}
	flags.register(command)
	registerLegacyCommitmentsFlag(command, &options.LegacyCommitmentsFile)
	location.register(command, "that receives every block and supplies it after retention")
	command.Flags().Var((*heightFlag)(&options.IgnoreLostBelow), "archive-ignore-lost-below",
		"report no lost height below `H`, such as those before the rollup's first block")
	command.Flags().BoolVar(&options.IsArchiveReadOnly, "archive-read-only", false, "never write to the archive")
	command.Flags().Var(&cacheSize, "cache-size", "`BYTES` of verified blocks that are kept for 30 s for further readers")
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
