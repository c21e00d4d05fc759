package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// findReplacedNetwork returns the content of the output file if it has the ID of network, and otherwise nil.
func (f *networkOutputFlags) findReplacedNetwork(network *roster.Network) *roster.Network {
	if replaced, err := roster.LoadNetwork(f.outputPath); err == nil && replaced.ID == network.ID {
		return replaced
	}
	return nil
}

// checkReplacement fails if network would give other keys to the network ID of the output file, or if that file is invalid.
func (f *networkOutputFlags) checkReplacement(network *roster.Network) error {
	if err := checkNotKeyFile(f.outputPath); err != nil {
		return err
	}
	replaced, err := roster.LoadNetwork(f.outputPath)
	if err != nil {
		if info, statErr := os.Stat(f.outputPath); statErr == nil && info.Mode().IsRegular() && info.Size() > 0 {
			return fmt.Errorf("%w; --force cannot keep the ID and parameters of this file, so correct it, "+
				"or delete it if its network has never certified a block", err)
		}
	}
	if replaced == nil || replaced.ID != network.ID {
		return nil
	}
	if err := replaced.ComputeDigest().Compare(network.ComputeDigest(), "the new roster"); err != nil {
		return fmt.Errorf("%w; every certified block would become invalid, so create a network with another name, "+
			"or delete %s if its network has never certified a block", err, f.outputPath)
	}
	return nil
}

// checkSameParameters fails if the output file describes the network of upgraded with other parameters.
func (f *networkOutputFlags) checkSameParameters(upgraded *roster.Network) error {
	listParameters := func(n *roster.Network) [7]any {
		return [...]any{n.LegacyCommitments, n.MaxBlockSize, n.Retention, n.MinBlockInterval, n.MaxBytesPerSecond, n.BurstBlockCount, n.BurstSize}
	}
	if replaced := f.findReplacedNetwork(upgraded); replaced != nil && listParameters(replaced) != listParameters(upgraded) {
		return fmt.Errorf("%s has other parameters (limits, retention or legacy_commitments) than the old file, "+
			"and replacing it would lose them; choose another output file", f.outputPath)
	}
	return nil
}

// checkNotKeyFile fails if writing to path would destroy a private key.
func checkNotKeyFile(path string) error {
	if roster.IsKeyFile(path) {
		return fmt.Errorf("%s contains a private key, which is never replaced; choose another output file", path)
	}
	return nil
}

// checkReprintedMembers fails if network may be running although its current file is not the output file.
// The defaults would then replace its limits and its legacy_commitments, which decides a rollup's history.
func (f *networkCreateFlags) checkReprintedMembers(network *roster.Network, memberPaths []string) error {
	if f.isNew || f.findReplacedNetwork(network) != nil {
		return nil
	}
	if path, found := roster.FindReprintedMember(memberPaths); found {
		return fmt.Errorf("%s was printed by \"dasnet network member\", and %s is not a file of this network; to move a server, "+
			"edit its address in the current network file, or pass --new if this network has never run", path, f.outputPath)
	}
	return nil
}

// inheritParameters replaces the default of each omitted flag with its value in replaced.
func (f *networkCreateFlags) inheritParameters(command *cobra.Command, replaced *roster.Network) {
	inheritFlag(command, "epoch", &f.epoch, replaced.Epoch)
	inheritFlag(command, "max-block-size", &f.maxBlockSize, tomlfile.Size(replaced.MaxBlockSize))
	inheritFlag(command, "retention", &f.retention, tomlfile.Duration(replaced.Retention))
	inheritFlag(command, "min-block-interval", &f.minBlockInterval, tomlfile.Duration(replaced.MinBlockInterval))
	inheritFlag(command, "max-bytes-per-second", &f.maxBytesPerSecond, tomlfile.Size(replaced.MaxBytesPerSecond))
	inheritFlag(command, "burst-block-count", &f.burstBlockCount, replaced.BurstBlockCount)
	inheritFlag(command, "burst-size", &f.burstSize, tomlfile.Size(replaced.BurstSize))
}

func inheritFlag[T any](command *cobra.Command, name string, target *T, value T) {
	if !command.Flags().Changed(name) {
		*target = value
	}
}
