package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// limitFlags hold the limits of a network.
type limitFlags struct {
	burstBlockCount                            int
	maxBlockSize, maxBytesPerSecond, burstSize tomlfile.Size
	retention, minBlockInterval                tomlfile.Duration
}

var defaultLimitFlags = limitFlags{
	burstBlockCount:   roster.DefaultBurstBlockCount,
	maxBlockSize:      roster.DefaultMaxBlockSize,
	maxBytesPerSecond: roster.DefaultMaxBytesPerSecond,
	burstSize:         roster.DefaultBurstSize,
	retention:         tomlfile.Duration(roster.DefaultRetention),
	minBlockInterval:  tomlfile.Duration(roster.DefaultMinBlockInterval),
}

// registerLimitFlags shows the current values of f as the defaults. If those are zero, an omitted flag keeps the network's value.
func (f *limitFlags) registerLimitFlags(command *cobra.Command) {
	flags := pflag.NewFlagSet("limits", pflag.ContinueOnError)
	flags.Var(&f.maxBlockSize, "max-block-size", "largest block")
	flags.Var(&f.retention, "retention", "how long storage nodes keep a block")
	flags.Var(&f.minBlockInterval, "min-block-interval", "shortest sustained interval between blocks")
	flags.Var(&f.maxBytesPerSecond, "max-bytes-per-second", "highest sustained rate of block data")
	flags.IntVar(&f.burstBlockCount, "burst-block-count", f.burstBlockCount, "most blocks admitted at once")
	flags.Var(&f.burstSize, "burst-size", "most block data admitted at once; at least --max-block-size")
	if *f == (limitFlags{}) {
		flags.VisitAll(func(flag *pflag.Flag) { flag.DefValue = "unchanged" })
	}
	command.Flags().AddFlagSet(flags)
}

// inheritLimits replaces the default of each omitted flag with its value in network.
func (f *limitFlags) inheritLimits(command *cobra.Command, network *roster.Network) {
	inheritFlag(command, "max-block-size", &f.maxBlockSize, tomlfile.Size(network.MaxBlockSize))
	inheritFlag(command, "retention", &f.retention, tomlfile.Duration(network.Retention))
	inheritFlag(command, "min-block-interval", &f.minBlockInterval, tomlfile.Duration(network.MinBlockInterval))
	inheritFlag(command, "max-bytes-per-second", &f.maxBytesPerSecond, tomlfile.Size(network.MaxBytesPerSecond))
	inheritFlag(command, "burst-block-count", &f.burstBlockCount, network.BurstBlockCount)
	inheritFlag(command, "burst-size", &f.burstSize, tomlfile.Size(network.BurstSize))
}

func (f *limitFlags) getLimits() roster.Parameters {
	return roster.Parameters{
		MaxBlockSize:      int(f.maxBlockSize),
		Retention:         time.Duration(f.retention),
		MinBlockInterval:  time.Duration(f.minBlockInterval),
		MaxBytesPerSecond: int64(f.maxBytesPerSecond),
		BurstBlockCount:   f.burstBlockCount,
		BurstSize:         int64(f.burstSize),
	}
}

func inheritFlag[T any](command *cobra.Command, name string, target *T, value T) {
	if !command.Flags().Changed(name) {
		*target = value
	}
}
