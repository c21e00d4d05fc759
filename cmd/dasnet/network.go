package main

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network",
		Short: "Assemble and inspect network files",
		Args:  cobra.NoArgs,
		// Without RunE, cobra would answer an unknown subcommand with exit status 0.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newNetworkCreateCommand(), newNetworkShowCommand(), newNetworkVerifyCommand(), newNetworkMemberCommand())
	return command
}

type networkCreateFlags struct {
	name, id, outputPath        string
	epoch                       uint32
	maxBlockSize                tomlfile.Size
	retention, minBlockInterval tomlfile.Duration
	force                       bool
}

func newNetworkCreateCommand() *cobra.Command {
	options := networkCreateFlags{
		maxBlockSize:     roster.DefaultMaxBlockSize,
		retention:        tomlfile.Duration(roster.DefaultRetention),
		minBlockInterval: tomlfile.Duration(roster.DefaultMinBlockInterval),
	}
	command := &cobra.Command{
		Use:   "create --name NAME [--output FILE] MEMBER...",
		Short: "Assemble a network file from operators' member files",
		Long: `Assemble a network file from the member files of 1 producer, 6 to 1000 storage
nodes and 6 to 1000 relays. Each MEMBER is a file written by "dasnet keygen", or
a directory whose *.pub files are read in name order. Nodes are numbered in the
order given; the same inputs always give the same file.`,
		Example: "  dasnet network create --name testnet --output network.toml members/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			network, err := options.assembleNetwork(paths)
			if err != nil {
				return err
			}
			if err := options.saveNetwork(network); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "wrote", options.outputPath)
			return printNetworkSummary(command.OutOrStdout(), network)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.name, "name", "", "name of the network (required)")
	flags.StringVarP(&options.outputPath, "output", "o", "network.toml", "network `file` to write")
	flags.StringVar(&options.id, "id", "", "network ID in `hex` (default: derived from the name and the producer's key)")
	flags.Uint32Var(&options.epoch, "epoch", 1, "roster version; nodes accept only headers of their own epoch")
	flags.Var(&options.maxBlockSize, "max-block-size", "largest block")
	flags.Var(&options.retention, "retention", "how long storage nodes keep a block")
	flags.Var(&options.minBlockInterval, "min-block-interval", "shortest sustained interval between blocks")
	flags.BoolVar(&options.force, "force", false, "replace the output file if it exists")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

func (f *networkCreateFlags) assembleNetwork(memberPaths []string) (*roster.Network, error) {
	// roster.NewNetwork would replace a zero by the default.
	if f.epoch == 0 || f.maxBlockSize == 0 || f.retention == 0 || f.minBlockInterval == 0 {
		return nil, errors.New("--epoch, --max-block-size, --retention and --min-block-interval must be positive")
	}
	parameters := roster.Parameters{
		Name:             f.name,
		Epoch:            f.epoch,
		MaxBlockSize:     int(f.maxBlockSize),
		Retention:        time.Duration(f.retention),
		MinBlockInterval: time.Duration(f.minBlockInterval),
	}
	if f.id != "" {
		id, err := hex.DecodeString(f.id)
		if err != nil || len(id) != len(parameters.ID) {
			return nil, fmt.Errorf("invalid --id %q: expected 64 hexadecimal digits", f.id)
		}
		parameters.ID = [32]byte(id)
	}
	members, err := roster.LoadMembers(memberPaths)
	if err != nil {
		return nil, err
	}
	return roster.NewNetwork(parameters, members)
}

func (f *networkCreateFlags) saveNetwork(network *roster.Network) error {
	data, err := network.Encode()
	if err != nil {
		return err
	}
	if f.force {
		return atomicfile.Write(f.outputPath, data, 0o644)
	}
	if err = atomicfile.Create(f.outputPath, data, 0o644); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; pass --force to replace it", f.outputPath)
	}
	return err
}

func newNetworkShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show FILE",
		Short: "Print a network file's parameters, nodes and shard assignment",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			network, err := roster.LoadNetwork(paths[0])
			if err != nil {
				return err
			}
			return errors.Join(printNetworkSummary(command.OutOrStdout(), network), printNetworkNodes(command.OutOrStdout(), network))
		},
	}
}

func newNetworkVerifyCommand() *cobra.Command {
	var keyPath string
	command := &cobra.Command{
		Use:   "verify FILE [--key FILE]",
		Short: "Validate a network file, and check that it lists your key",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			network, err := roster.LoadNetwork(paths[0])
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), paths[0], "is valid")
			if keyPath == "" {
				return nil
			}
			key, err := roster.LoadKey(keyPath)
			if err != nil {
				return err
			}
			id, err := network.IdentifyKey(key)
			if err != nil {
				return err
			}
			member, _ := network.GetMember(id)
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s is the key of %s at %s\n", keyPath, id, member.Address)
			return err
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "private key `file` that the network must list")
	return command
}

func newNetworkMemberCommand() *cobra.Command {
	var keyPath string
	var advertise advertiseFlags
	command := &cobra.Command{
		Use:   "member --key FILE --address HOST:PORT",
		Short: "Print the member file of an existing key, for example with a new address",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := roster.LoadKey(keyPath)
			if err != nil {
				return err
			}
			memberFile, err := advertise.encodeMemberFile(key)
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(memberFile)
			return err
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "private key `file` (required)")
	advertise.registerFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return command
}

// printNetworkSummary includes a fingerprint of the canonical encoding, which
// operators compare to confirm that their files have the same content.
func printNetworkSummary(output io.Writer, network *roster.Network) error {
	canonical, err := network.Encode()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "name\t%s\nid\t%x\nepoch\t%d\n", network.Name, network.ID, network.Epoch)
	fmt.Fprintf(table, "fingerprint\t%x\n", sha256.Sum256(canonical))
	fmt.Fprintf(table, "max block size\t%s\n", tomlfile.Size(network.MaxBlockSize))
	fmt.Fprintf(table, "retention\t%s\n", tomlfile.Duration(network.Retention))
	fmt.Fprintf(table, "min block interval\t%s\n", tomlfile.Duration(network.MinBlockInterval))
	fmt.Fprintf(table, "storage nodes\t%d (quorum %d, %d of 32 shards each)\n",
		len(network.Storage), network.Quorum(), len(custody.GetStorageShards(len(network.Storage), 0)))
	fmt.Fprintf(table, "relays\t%d (%d distinct exits per verdict)\n", len(network.Relays), network.RequiredExitCount())
	return table.Flush()
}

func printNetworkNodes(output io.Writer, network *roster.Network) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tIDENTITY KEY\tADDRESS\tLIGHT URL\tSHARDS")
	for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := network.GetMember(id)
		lightURL, shards := "-", "-"
		switch id.Role {
		case roster.RoleStorage:
			shards = fmt.Sprint(custody.GetStorageShards(len(network.Storage), id.Index))
		case roster.RoleRelay:
			lightURL, shards = member.LightURL, fmt.Sprint(custody.GetRelayShards(len(network.Relays), id.Index))
		}
		fmt.Fprintf(table, "%s\t%.8x...\t%s\t%s\t%s\n", id, member.IdentityKey, member.Address, lightURL, shards)
	}
	return table.Flush()
}
