package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network",
		Short: "Assemble, upgrade and inspect network files",
		Args:  cobra.NoArgs,
		// Without RunE, cobra would answer an unknown subcommand with exit status 0.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newNetworkCreateCommand(), newNetworkUpgradeCommand(), newNetworkShowCommand(),
		newNetworkVerifyCommand(), newNetworkMemberCommand(), newNetworkExportRosterCommand())
	return command
}

// networkOutputFlags name the network file that a command writes.
type networkOutputFlags struct {
	outputPath string
	force      bool
}

type networkCreateFlags struct {
	networkOutputFlags
	isNew                                      bool
	name, id                                   string
	epoch                                      uint32
	burstBlockCount                            int
	maxBlockSize, maxBytesPerSecond, burstSize tomlfile.Size
	retention, minBlockInterval                tomlfile.Duration
}

func newNetworkCreateCommand() *cobra.Command {
	options := networkCreateFlags{
		maxBlockSize:      roster.DefaultMaxBlockSize,
		maxBytesPerSecond: roster.DefaultMaxBytesPerSecond,
		burstSize:         roster.DefaultBurstSize,
		retention:         tomlfile.Duration(roster.DefaultRetention),
		minBlockInterval:  tomlfile.Duration(roster.DefaultMinBlockInterval),
	}
	command := &cobra.Command{
		Use:   "create --name NAME [--output FILE] MEMBER...",
		Short: "Assemble a network file from operators' member files",
		Long: `Assemble a network file from the member files of 1 producer, 6 to 1000 storage
nodes and 6 to 1000 relays. Each MEMBER is a file written by "dasnet keygen", or
a directory whose *.pub files are read in name order. Nodes are numbered in the
order given; the same inputs always give the same file. If --force replaces a
file of the same name or ID, the keys must stay the same, and omitted flags keep
that file's values. Its addresses stay too, unless a member file was printed by
"dasnet network member" and the parameters do not change.`,
		Example: "  dasnet network create --name testnet --output network.toml members/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			network, addressReport, err := options.assembleNetwork(command, paths)
			if err != nil {
				return err
			}
			if err := options.writeNetwork(command.OutOrStdout(), network); err != nil {
				return err
			}
			for _, line := range addressReport {
				fmt.Fprintln(command.OutOrStdout(), line)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.name, "name", "", "name of the network (required)")
	flags.StringVar(&options.id, "id", "", "network ID in `hex` (default: derived from the name and the producer's key)")
	flags.BoolVar(&options.isNew, "new", false, "accept files of \"dasnet network member\" for a network that has never run")
	flags.Uint32Var(&options.epoch, "epoch", 1, "number that every header repeats; fixed for the life of the network")
	flags.Var(&options.maxBlockSize, "max-block-size", "largest block")
	flags.Var(&options.retention, "retention", "how long storage nodes keep a block")
	flags.Var(&options.minBlockInterval, "min-block-interval", "shortest sustained interval between blocks")
	flags.Var(&options.maxBytesPerSecond, "max-bytes-per-second", "highest sustained rate of block data")
	flags.IntVar(&options.burstBlockCount, "burst-block-count", roster.DefaultBurstBlockCount,
		"most blocks admitted at once")
	flags.Var(&options.burstSize, "burst-size", "most block data admitted at once; at least --max-block-size")
	options.registerFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

// assembleNetwork also returns a line for each member whose file disagrees with the replaced network file.
func (f *networkCreateFlags) assembleNetwork(command *cobra.Command, memberPaths []string) (*roster.Network, []string, error) {
	members, err := roster.LoadMembers(memberPaths)
	if err != nil {
		return nil, nil, err
	}
	networkID, err := f.selectNetworkID()
	if err != nil {
		return nil, nil, err
	}
	withDefaults, err := roster.NewNetwork(roster.Parameters{Name: f.name, ID: networkID}, members)
	if err != nil {
		return nil, nil, err
	}
	reprintedPaths := roster.ListReprintedMemberFiles(memberPaths)
	replaced := f.findReplacedNetwork(withDefaults)
	if replaced == nil {
		network, err := f.createNetwork(networkID, members)
		return network, nil, cmp.Or(err, f.checkReprintedMembers(reprintedPaths))
	}
	f.inheritParameters(command, replaced)
	addressReport, err := inheritAddresses(replaced, members, reprintedPaths)
	if err != nil {
		return nil, nil, err
	}
	network, err := f.createNetwork(networkID, members)
	if err != nil {
		return nil, nil, err
	}
	if moves := listMoves(replaced, network); len(moves) > 0 && !haveSameParameters(replaced, network) {
		return nil, nil, fmt.Errorf("the member files would also move %s, and may be older than %s; print them again with "+
			"\"dasnet network member\", or move the server first, in a run that changes no parameter", strings.Join(moves, ", "), f.outputPath)
	}
	return network, addressReport, nil
}

// selectNetworkID returns zero if the ID is to be derived.
func (f *networkCreateFlags) selectNetworkID() (networkID [32]byte, err error) {
	if f.id != "" {
		id, err := hex.DecodeString(f.id)
		if err != nil || len(id) != len(networkID) {
			return networkID, fmt.Errorf("invalid --id %q: expected 64 hexadecimal digits", f.id)
		}
		return [32]byte(id), nil
	}
	if replaced, err := roster.LoadNetwork(f.outputPath); err == nil && replaced.Name == f.name {
		return replaced.ID, nil
	}
	return networkID, nil
}

func (f *networkCreateFlags) createNetwork(networkID [32]byte, members []roster.Member) (*roster.Network, error) {
	// roster.NewNetwork would replace a zero by the default.
	if f.epoch == 0 || f.maxBlockSize == 0 || f.retention == 0 || f.minBlockInterval == 0 {
		return nil, errors.New("--epoch, --max-block-size, --retention and --min-block-interval must be positive")
	}
	if f.maxBytesPerSecond == 0 || f.burstBlockCount == 0 || f.burstSize == 0 {
		return nil, errors.New("--max-bytes-per-second, --burst-block-count and --burst-size must be positive")
	}
	parameters := roster.Parameters{
		Name:              f.name,
		ID:                networkID,
		Epoch:             f.epoch,
		MaxBlockSize:      int(f.maxBlockSize),
		Retention:         time.Duration(f.retention),
		MinBlockInterval:  time.Duration(f.minBlockInterval),
		MaxBytesPerSecond: int64(f.maxBytesPerSecond),
		BurstBlockCount:   f.burstBlockCount,
		BurstSize:         int64(f.burstSize),
	}
	network, err := roster.NewNetwork(parameters, members)
	if err == nil {
		network.KeepLegacyCommitments(f.outputPath)
	}
	return network, err
}

func newNetworkUpgradeCommand() *cobra.Command {
	var options networkOutputFlags
	var allowsMissing bool
	command := &cobra.Command{
		Use:   "upgrade [--output FILE] [--allow-missing] OLD_FILE MEMBER...",
		Short: "Add the relays' BLS keys to a network file of version 3",
		Long: `Convert a network file of version 3 to version 4. The network ID, the parameters
and the node indices stay the same, so all data directories remain valid. Each
relay's operator first regenerates its member file from the existing key with
"dasnet network member". Each MEMBER is such a file, or a directory of *.pub files.`,
		Example: "  dasnet network upgrade --output network-v4.toml network.toml relays/",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			network, err := roster.LoadNetwork(paths[0])
			if err != nil {
				return err
			}
			members, err := roster.LoadMembers(paths[1:])
			if err != nil {
				return err
			}
			if allowsMissing {
				placeholders, err := network.CreatePlaceholders(members)
				if err != nil {
					return err
				}
				members = append(members, placeholders...)
			}
			upgraded, err := network.Upgrade(members)
			if err != nil {
				return err
			}
			if err := options.checkUneditedOutput(upgraded); err != nil {
				return err
			}
			return options.writeNetwork(command.OutOrStdout(), upgraded)
		},
	}
	command.Flags().BoolVar(&allowsMissing, "allow-missing", false,
		"keep up to a third of the relays without a member file; they carry samples but never vote")
	options.registerFlags(command)
	return command
}

func (f *networkOutputFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVarP(&f.outputPath, "output", "o", "network.toml", "network `file` to write")
	command.Flags().BoolVar(&f.force, "force", false, "replace the output file if it exists")
}

// writeNetwork saves network and prints its summary to output.
func (f *networkOutputFlags) writeNetwork(output io.Writer, network *roster.Network) error {
	if err := f.saveNetwork(network); err != nil {
		return err
	}
	fmt.Fprintln(output, "wrote", f.outputPath)
	return printNetworkSummary(output, network)
}

func (f *networkOutputFlags) saveNetwork(network *roster.Network) error {
	data, err := network.Encode()
	if err != nil {
		return err
	}
	if f.force {
		if err := f.checkReplacement(network); err != nil {
			return err
		}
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
			_, err = command.OutOrStdout().Write(roster.MarkReprinted(memberFile))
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
	fmt.Fprintf(table, "max bytes per second\t%s\n", tomlfile.Size(network.MaxBytesPerSecond))
	fmt.Fprintf(table, "burst\t%d blocks, %s\n", network.BurstBlockCount, tomlfile.Size(network.BurstSize))
	fmt.Fprintf(table, "legacy commitments\t%s\n", cmp.Or(network.LegacyCommitments, "not pinned"))
	if validityHash, err := altda.ComputeValidityHash(network); err == nil {
		fmt.Fprintf(table, "validity hash\t%s\n", validityHash)
	}
	fmt.Fprintf(table, "storage nodes\t%d (quorum %d, %d of 32 shards each)\n",
		len(network.Storage), network.Quorum(), len(custody.GetStorageShards(len(network.Storage), 0)))
	fmt.Fprintf(table, "relays\t%d (quorum %d)\n", len(network.Relays), network.RelayQuorum())
	if len(network.Relays) < roster.MinUnlinkableRelayCount {
		fmt.Fprintf(table, "anonymity\treduced: with fewer than %d relays, one relay can link a light node's cells\n", roster.MinUnlinkableRelayCount)
	}
	for _, id := range network.ListNodes(roster.RoleRelay) {
		if relay := network.Relays[id.Index]; relay.NonVoting {
			secret := "the creator of this file may know its secret"
			if relay.HasDerivedPlaceholder() {
				secret = "nobody knows its secret"
			}
			fmt.Fprintf(table, "non-voting\t%s (%s), %s\n", id, relay.Address, secret)
		}
	}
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
