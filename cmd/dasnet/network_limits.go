package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// limitFlags hold the limits of a network.
type limitFlags struct {
	presetName                                 string
	burstBlockCount                            int
	maxBlockSize, maxBytesPerSecond, burstSize tomlfile.Size
	retention, minBlockInterval                tomlfile.Duration
}

var limitPresets = map[string]roster.Parameters{"default": roster.DefaultLimits, "large": roster.LargeLimits}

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
	flags.StringVar(&f.presetName, "limits", "",
		"`NAME` of a preset for the block size and the rate limits: default (8 MiB every 2 s) or large (32 MiB every 2 s); other flags override it")
	command.Flags().AddFlagSet(flags)
}

// inheritLimits replaces the default of each omitted flag with its value in network.
func (f *limitFlags) inheritLimits(command *cobra.Command, network *roster.Network) {
	inheritFlag(command, "retention", &f.retention, tomlfile.Duration(network.Retention))
	if f.presetName == "" {
		f.inheritRates(command, roster.Parameters{
			MaxBlockSize: network.MaxBlockSize, MinBlockInterval: network.MinBlockInterval, BurstBlockCount: network.BurstBlockCount,
			MaxBytesPerSecond: network.MaxBytesPerSecond, BurstSize: network.BurstSize,
		})
	}
}

// applyPreset replaces the default of each omitted flag with its value in the preset of --limits, if any.
func (f *limitFlags) applyPreset(command *cobra.Command) error {
	if preset, isKnown := limitPresets[f.presetName]; isKnown {
		f.inheritRates(command, preset)
	} else if command.Flags().Changed("limits") {
		return fmt.Errorf("invalid --limits %q: expected default or large", f.presetName)
	}
	return nil
}

func (f *limitFlags) inheritRates(command *cobra.Command, limits roster.Parameters) {
	inheritFlag(command, "max-block-size", &f.maxBlockSize, tomlfile.Size(limits.MaxBlockSize))
	inheritFlag(command, "min-block-interval", &f.minBlockInterval, tomlfile.Duration(limits.MinBlockInterval))
	inheritFlag(command, "max-bytes-per-second", &f.maxBytesPerSecond, tomlfile.Size(limits.MaxBytesPerSecond))
	inheritFlag(command, "burst-block-count", &f.burstBlockCount, limits.BurstBlockCount)
	inheritFlag(command, "burst-size", &f.burstSize, tomlfile.Size(limits.BurstSize))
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
