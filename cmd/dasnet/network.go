package main

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network",
		Short: "Assemble and inspect network files, and change members, keys and limits",
		Args:  cobra.NoArgs,
		// Without RunE, cobra would answer an unknown subcommand with exit status 0.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newNetworkCreateCommand(), newNetworkUpgradeCommand(), newNetworkShowCommand(),
		newNetworkVerifyCommand(), newNetworkMemberCommand(), newNetworkExportRosterCommand())
	command.AddCommand(makeInterruptible(newNetworkProposeCommand()), newNetworkSignCommand(), makeInterruptible(newNetworkPublishCommand()),
		makeInterruptible(newNetworkUpdateCommand()), makeInterruptible(newNetworkStatusCommand()))
	return command
}

// networkOutputFlags name the network file that a command writes.
type networkOutputFlags struct {
	outputPath string
	force      bool
}

type networkCreateFlags struct {
	networkOutputFlags
	limitFlags
	administratorFlags
	isNew    bool
	name, id string
	epoch    uint32
}

func newNetworkCreateCommand() *cobra.Command {
	options := networkCreateFlags{limitFlags: defaultLimitFlags}
	command := &cobra.Command{
		Use:   "create --name NAME [--output FILE] MEMBER...",
		Short: "Assemble a network file from operators' member files",
		Long: `Assemble a network file from the member files of 1 to 8 producers, 6 to 1000 storage
nodes, 6 to 1000 relays and up to 16 administrators, without whom no member or key
can change. Each MEMBER is a file written by "dasnet keygen", or
a directory whose *.pub files are read in name order. Nodes are numbered in the
order given; the same inputs always give the same file. If --force replaces a
file of the same name or ID, the keys must stay the same, and omitted flags keep
that file's values. Its addresses stay too, unless a member file was printed by
"dasnet network member" and the parameters do not change.`,
		Example: "  dasnet network create --name testnet --output network.toml members/\n  dasnet network create --name mainnet --limits large members/",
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
	flags.StringVar(&options.id, "id", "", "network ID in `hex` (default: derived from the name and the first producer's key)")
	flags.BoolVar(&options.isNew, "new", false, "accept files of \"dasnet network member\" for a network that has never run")
	flags.Uint32Var(&options.epoch, "epoch", 1, "number of the first epoch")
	options.registerLimitFlags(command)
	options.registerThresholdFlag(command)
	options.registerFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

// assembleNetwork also returns a line for each member whose file disagrees with the replaced network file.
func (f *networkCreateFlags) assembleNetwork(command *cobra.Command, memberPaths []string) (*roster.Network, []string, error) {
	files, err := roster.LoadMemberFiles(memberPaths)
	if err = cmp.Or(f.applyPreset(command), err); err != nil {
		return nil, nil, err
	}
	members, administratorKeys := roster.SplitMemberFiles(files)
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
		network, err := f.createNetwork(networkID, members, administratorKeys)
		return network, nil, cmp.Or(err, f.checkReprintedMembers(reprintedPaths))
	}
	f.inheritLimits(command, replaced)
	inheritFlag(command, "epoch", &f.epoch, replaced.Epoch)
	inheritFlag(command, thresholdFlag, &f.threshold, replaced.Administrators.Threshold)
	if len(administratorKeys) == 0 {
		administratorKeys = replaced.Administrators.Keys
	}
	addressReport, err := inheritAddresses(replaced, members, reprintedPaths)
	if err != nil {
		return nil, nil, err
	}
	network, err := f.createNetwork(networkID, members, administratorKeys)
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

func (f *networkCreateFlags) createNetwork(networkID [32]byte, members []roster.Member, administratorKeys []*bls.PublicKey) (*roster.Network, error) {
	// roster.NewNetwork would replace a zero by the default.
	if f.epoch == 0 || f.maxBlockSize == 0 || f.retention == 0 || f.minBlockInterval == 0 {
		return nil, errors.New("--epoch, --max-block-size, --retention and --min-block-interval must be positive")
	}
	if f.maxBytesPerSecond == 0 || f.burstBlockCount == 0 || f.burstSize == 0 {
		return nil, errors.New("--max-bytes-per-second, --burst-block-count and --burst-size must be positive")
	}
	parameters := f.getLimits()
	parameters.Name, parameters.ID, parameters.Epoch = f.name, networkID, f.epoch
	network, err := roster.NewNetwork(parameters, members)
	if err != nil {
		return nil, err
	}
	network.KeepLegacyCommitments(f.outputPath)
	return f.addAdministrators(network, administratorKeys)
}

type networkUpgradeFlags struct {
	networkOutputFlags
	administratorFlags
	allowsMissing bool
}

func newNetworkUpgradeCommand() *cobra.Command {
	var options networkUpgradeFlags
	command := &cobra.Command{
		Use:   "upgrade [--output FILE] [--allow-missing] OLD_FILE MEMBER...",
		Short: "Add administrators, or the relays' BLS keys, to an earlier network file",
		Long: `Add what an earlier network file lacks. The network ID, the parameters, the node
indices and the validity hash stay the same, so all data directories and
commitments remain valid. Each MEMBER is a member file, or a directory of *.pub files.

A file without administrators takes those of "dasnet keygen --role administrator".
A file of version 3 also needs the relays' BLS keys: each relay's operator first
regenerates its member file from the existing key with "dasnet network member".`,
		Example: `  dasnet network upgrade --output upgraded.toml network.toml administrators/
  dasnet network upgrade --output upgraded.toml network-v3.toml relays/ administrators/`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			upgraded, err := options.upgradeNetwork(paths[0], paths[1:])
			if err != nil {
				return err
			}
			if err := options.checkUneditedOutput(upgraded); err != nil {
				return err
			}
			return options.writeNetwork(command.OutOrStdout(), upgraded)
		},
	}
	command.Flags().BoolVar(&options.allowsMissing, "allow-missing", false,
		"keep up to a third of the relays without a member file; they carry samples but never vote")
	options.registerThresholdFlag(command)
	options.registerFlags(command)
	return command
}

func (f *networkUpgradeFlags) upgradeNetwork(networkPath string, memberPaths []string) (*roster.Network, error) {
	network, err := roster.LoadNetwork(networkPath)
	if err != nil {
		return nil, err
	}
	files, err := roster.LoadMemberFiles(memberPaths)
	if err != nil {
		return nil, err
	}
	members, administratorKeys := roster.SplitMemberFiles(files)
	if len(network.Administrators.Keys) > 0 {
		return nil, fmt.Errorf("%s already has administrators; change this network with \"dasnet network propose\"", networkPath)
	}
	if network.RequireRelayKeys() == nil && len(administratorKeys) > 0 {
		for _, member := range members {
			if _, isListed := network.FindNode(member.IdentityKey); !isListed {
				return nil, fmt.Errorf("the %s at %s is not in network %q; add it afterwards with \"dasnet network propose\"", member.Role, member.Address, network.Name)
			}
		}
		return f.addAdministrators(network, administratorKeys)
	}
	if f.allowsMissing {
		placeholders, err := network.CreatePlaceholders(members)
		if err != nil {
			return nil, err
		}
		members = append(members, placeholders...)
	}
	if network, err = network.Upgrade(members); err != nil {
		return nil, err
	}
	return f.addAdministrators(network, administratorKeys)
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
	return printNetworkSummary(output, epoch.NewTracker(network).Get(), network)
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
