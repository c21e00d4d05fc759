package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/sizing"
)

func newNetworkShowCommand() *cobra.Command {
	var epochNumber uint32
	var walletCount int
	command := &cobra.Command{
		Use:   "show FILE [PROPOSAL]",
		Short: "Print a network file's parameters, nodes and the resources that each role needs, or what a proposal changes",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, paths []string) error {
			output := command.OutOrStdout()
			if len(paths) == 2 {
				chain, proposal, err := loadProposal(paths[0], paths[1])
				if err != nil {
					return err
				}
				return printProposal(output, chain, proposal)
			}
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			inheritFlag(command, "epoch", &epochNumber, chain.Latest().Epoch)
			network, isKnown := chain.GetNetwork(epochNumber)
			if !isKnown {
				return fmt.Errorf("--epoch %d out of range [%d, %d] of %s", epochNumber, chain.Root().Epoch, chain.Latest().Epoch, paths[0])
			}
			inheritFlag(command, "wallets", &walletCount, sizing.SubscribersPerRelay*len(network.Relays))
			if walletCount < 0 || walletCount > maxWalletCount {
				return fmt.Errorf("--wallets %d out of range [0, %d]", walletCount, maxWalletCount)
			}
			return errors.Join(printNetworkSummary(output, chain, network), printNetworkNodes(output, network), printNetworkSizing(output, network, walletCount))
		},
	}
	command.Flags().Uint32Var(&epochNumber, "epoch", 0, "`NUMBER` of the epoch to print (default: the latest in FILE)")
	command.Flags().IntVar(&walletCount, "wallets", 0, fmt.Sprintf("`NUMBER` of wallets online, for the resources (default: %d per relay)", sizing.SubscribersPerRelay))
	return command
}

func newNetworkVerifyCommand() *cobra.Command {
	var keyPath string
	command := &cobra.Command{
		Use:   "verify FILE [--key FILE]",
		Short: "Validate a network file, and check that it lists your key",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), paths[0], "is valid")
			if keyPath == "" {
				return nil
			}
			owner, err := describeKeyOwner(chain, keyPath)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s is the key of %s\n", keyPath, owner)
			return err
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "private key `file` that the network must list")
	return command
}

// describeKeyOwner fails unless the latest epoch of chain lists the server or administrator whose key is at keyPath.
func describeKeyOwner(chain *epoch.Chain, keyPath string) (string, error) {
	latest := chain.Latest()
	if key, err := roster.LoadAdministratorKey(keyPath); !errors.Is(err, roster.ErrNotAdministrator) {
		if err != nil {
			return "", err
		}
		if index := latest.Administrators.FindKey(key.DerivePublicKey()); index >= 0 {
			return draft.FormatAdministrator(index), nil
		}
		return "", fmt.Errorf("%s is not an administrator's key of epoch %d", keyPath, latest.Epoch)
	}
	key, err := roster.LoadKey(keyPath)
	if err != nil {
		return "", err
	}
	member, wasListed := chain.FindMember(key.IdentityKey())
	if _, isListed := latest.FindNode(key.IdentityKey()); wasListed && !isListed {
		return "", fmt.Errorf("the %s key of %s is no member of epoch %d; \"dasnet network status\" shows whether it may be switched off",
			member.Role, member.Address, latest.Epoch)
	}
	id, err := latest.IdentifyKey(key)
	return fmt.Sprint(id, " at ", member.Address), err
}

// computeFingerprint hashes the root epoch's canonical encoding. Operators compare it to confirm that their files have the same content.
func computeFingerprint(chain *epoch.Chain) ([sha256.Size]byte, error) {
	root := *chain.Root()
	root.EncodedLinks = nil
	canonical, err := root.Encode()
	return sha256.Sum256(canonical), err
}

// printNetworkSummary describes network, which is an epoch of chain.
func printNetworkSummary(output io.Writer, chain *epoch.Chain, network *roster.Network) error {
	fingerprint, err := computeFingerprint(chain)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "name\t%s\nid\t%x\nepoch\t%d\n", network.Name, network.ID, network.Epoch)
	if chain.Latest() != chain.Root() {
		fmt.Fprintf(table, "heights\t%s\nlink hash\t%x\n", formatEpochHeights(chain, network), network.LinkHash)
	}
	fmt.Fprintf(table, "fingerprint\t%x\n", fingerprint)
	fmt.Fprintf(table, "max block size\t%s\n", tomlfile.Size(network.MaxBlockSize))
	fmt.Fprintf(table, "retention\t%s\n", tomlfile.Duration(network.Retention))
	fmt.Fprintf(table, "min block interval\t%s\n", tomlfile.Duration(network.MinBlockInterval))
	fmt.Fprintf(table, "max bytes per second\t%s\n", tomlfile.Size(network.MaxBytesPerSecond))
	fmt.Fprintf(table, "burst\t%d blocks, %s\n", network.BurstBlockCount, tomlfile.Size(network.BurstSize))
	fmt.Fprintf(table, "legacy commitments\t%s\n", cmp.Or(network.LegacyCommitments, "not pinned"))
	if validityHash, err := altda.ComputeValidityHash(chain.Root()); err == nil {
		fmt.Fprintf(table, "validity hash\t%s\n", validityHash)
	}
	if administrators := network.Administrators; len(administrators.Keys) > 0 {
		fmt.Fprintf(table, "administrators\t%d (threshold %d)\n", len(administrators.Keys), administrators.Threshold)
	} else {
		fmt.Fprintln(table, "administrators\tnone: no member or key can change until \"dasnet network upgrade\" adds some")
	}
	fmt.Fprintf(table, "storage nodes\t%d (quorum %d, %d of 32 shards each)\n",
		len(network.Storage), network.Quorum(), len(custody.GetStorageShards(len(network.Storage), 0)))
	fmt.Fprintf(table, "relays\t%d (quorum %d)\n", len(network.Relays), network.RelayQuorum())
	printWarnings(table, network)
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
	for index, key := range network.Administrators.Keys {
		fmt.Fprintf(table, "%s\t%.8x...\t-\t-\t-\n", draft.FormatAdministrator(index), key.Bytes())
	}
	return table.Flush()
}

func printWarnings(table io.Writer, network *roster.Network) {
	if len(network.Relays) < roster.MinUnlinkableRelayCount {
		fmt.Fprintf(table, "anonymity\treduced: with fewer than %d relays, one relay can link a light node's cells\n", roster.MinUnlinkableRelayCount)
	}
	for _, warning := range sizing.ListWarnings(network) {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
}

func formatEpochHeights(chain *epoch.Chain, network *roster.Network) string {
	if network == chain.Latest() {
		return fmt.Sprint("from ", max(network.FirstHeight, 1))
	}
	return fmt.Sprint(max(network.FirstHeight, 1), " to ", chain.GetLastHeight(network.Epoch))
}
