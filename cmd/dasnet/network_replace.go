package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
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
		return fmt.Errorf("%w; every certified block would become invalid, so use \"dasnet network propose\", create a network with another name, "+
			"or delete %s if its network has never certified a block", err, f.outputPath)
	}
	return checkSameAdministrators(f.outputPath, replaced, network)
}

// checkUneditedOutput fails if the output file describes the network of upgraded with other parameters or addresses.
func (f *networkOutputFlags) checkUneditedOutput(upgraded *roster.Network) error {
	replaced := f.findReplacedNetwork(upgraded)
	if replaced == nil {
		return nil
	}
	if !haveSameParameters(replaced, upgraded) {
		return fmt.Errorf("%s has other parameters (name, limits, retention or legacy_commitments) than the old file, "+
			"and replacing it would lose them; choose another output file", f.outputPath)
	}
	if moves := listMoves(replaced, upgraded); len(moves) > 0 {
		return fmt.Errorf("replacing %s would move %s; choose another output file", f.outputPath, strings.Join(moves, ", "))
	}
	return nil
}

func haveSameParameters(first, second *roster.Network) bool {
	listParameters := func(n *roster.Network) [8]any {
		return [...]any{n.Name, n.LegacyCommitments, n.MaxBlockSize, n.Retention, n.MinBlockInterval, n.MaxBytesPerSecond, n.BurstBlockCount, n.BurstSize}
	}
	return listParameters(first) == listParameters(second)
}

// listMoves describes each node of network that has other addresses in replaced.
func listMoves(replaced, network *roster.Network) (moves []string) {
	for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := network.GetMember(id)
		if listed, found := replaced.GetMember(id); found && listed.IdentityKey.Equal(member.IdentityKey) && draft.FormatAddresses(listed) != draft.FormatAddresses(member) {
			moves = append(moves, formatMove(id, listed, member))
		}
	}
	return moves
}

func formatMove(id roster.NodeID, before, after roster.Member) string {
	return fmt.Sprintf("%s from %s to %s", id, draft.FormatAddresses(before), draft.FormatAddresses(after))
}

// inheritAddresses gives each of members its addresses in replaced, unless its file is one of reprintedPaths.
// The file that keygen wrote is never newer than the network file. It returns a line for each difference.
func inheritAddresses(replaced *roster.Network, members []roster.Member, reprintedPaths []string) (report []string, err error) {
	reprinted, err := roster.LoadMembers(reprintedPaths)
	if err != nil {
		return nil, err
	}
	for index, member := range members {
		id, found := replaced.FindNode(member.IdentityKey)
		listed, _ := replaced.GetMember(id)
		switch {
		case !found || draft.FormatAddresses(listed) == draft.FormatAddresses(member):
		case slices.ContainsFunc(reprinted, func(other roster.Member) bool { return other.IdentityKey.Equal(member.IdentityKey) }):
			report = append(report, "moved "+formatMove(id, listed, member))
		default:
			report = append(report, fmt.Sprintf("kept %s at %s; its member file has %s", id, draft.FormatAddresses(listed), draft.FormatAddresses(member)))
			members[index].Address, members[index].LightURL = listed.Address, listed.LightURL
		}
	}
	return report, nil
}

// checkNotKeyFile fails if writing to path would destroy a private key.
func checkNotKeyFile(path string) error {
	if roster.IsKeyFile(path) {
		return fmt.Errorf("%s contains a private key, which is never replaced; choose another output file", path)
	}
	return nil
}

// checkReprintedMembers fails if a network that replaces no file may be running. The defaults would
// then replace its limits and its legacy_commitments, which decides a rollup's history.
func (f *networkCreateFlags) checkReprintedMembers(reprintedPaths []string) error {
	if f.isNew || len(reprintedPaths) == 0 {
		return nil
	}
	return fmt.Errorf("%s was printed by \"dasnet network member\", and %s is not a file of this network; to move a server, "+
		"edit its address in the current network file, or pass --new if this network has never run", reprintedPaths[0], f.outputPath)
}
