package roster

import (
	"fmt"
	"slices"
	"strings"
)

// maxNamedCount bounds the members that one error names.
const maxNamedCount = 10

// computeThird returns ceil(count/3).
func computeThird(count int) int { return (count + 2) / 3 }

// StorageFaultCount returns how many of the n storage nodes may be down or have old disks: ceil(n/3).
func (n *Network) StorageFaultCount() int { return computeThird(len(n.Storage)) }

// Quorum returns the number of votes in a certificate: n - ceil(n/3) of n storage nodes.
func (n *Network) Quorum() int { return ComputeQuorum(len(n.Storage)) }

// ComputeQuorum returns the Quorum of storageCount storage nodes.
func ComputeQuorum(storageCount int) int { return storageCount - computeThird(storageCount) }

// RelayQuorum returns the number of relay votes in a joint certificate: ceil(r/2) of r relays.
func (n *Network) RelayQuorum() int { return ComputeRelayQuorum(len(n.Relays)) }

// ComputeRelayQuorum returns the RelayQuorum of relayCount relays.
func ComputeRelayQuorum(relayCount int) int { return (relayCount + 1) / 2 }

// NodeSet is a set of roster members.
type NodeSet map[NodeID]bool

// Has reports whether s contains node.
func (s NodeSet) Has(node NodeID) bool { return s[node] }

// CountNodes returns the number of members of role for which isPresent holds.
func (n *Network) CountNodes(role Role, isPresent func(NodeID) bool) (count int) {
	for index := range n.listMembers(role) {
		if isPresent(NodeID{role, index}) {
			count++
		}
	}
	return count
}

// computeIntersectingCount returns 2t+1, where t is a third of count. That many members share more than t with any two thirds.
func computeIntersectingCount(count int) int { return 2*computeThird(count) + 1 }

// getWitnessRelayCount returns the number of relays in a mixed witness quorum.
func (n *Network) getWitnessRelayCount() int { return len(n.Relays) - computeThird(len(n.Relays)) }

// StorageWitnessCount returns 2f+1, where f is StorageFaultCount. That many storage nodes are a witness quorum without any relay.
func (n *Network) StorageWitnessCount() int { return computeIntersectingCount(len(n.Storage)) }

// HasStorageWitnessQuorum reports whether isPresent holds for StorageWitnessCount storage nodes.
func (n *Network) HasStorageWitnessQuorum(isPresent func(NodeID) bool) bool {
	return n.CountNodes(RoleStorage, isPresent) >= n.StorageWitnessCount()
}

// HasWitnessQuorum reports whether HasStorageWitnessQuorum holds, or else isPresent holds for two thirds
// of each role. Such a set stores a header before its receipt.
func (n *Network) HasWitnessQuorum(isPresent func(NodeID) bool) bool {
	return n.hasServers(n.getWitnessRelayCount(), isPresent)
}

// CheckWitnessQuorum returns nil if HasWitnessQuorum holds, and otherwise an error that names the missing members.
func (n *Network) CheckWitnessQuorum(isPresent func(NodeID) bool) error {
	return n.checkServers(n.getWitnessRelayCount(), isPresent)
}

// CheckStartQuorum returns an error that names the missing members, unless the servers that answered are a
// witness quorum that shares, with every other one, a member whose disk is not old. Any third of each role may have
// old disks, except the servers for which isCurrent holds. docs/durability.md has the argument.
func (n *Network) CheckStartQuorum(hasAnswered, isCurrent func(NodeID) bool) error {
	for _, role := range []Role{RoleStorage, RoleRelay} {
		currentCount := n.CountNodes(role, func(node NodeID) bool { return hasAnswered(node) && isCurrent(node) })
		if currentCount > computeThird(len(n.listMembers(role))) {
			return n.CheckWitnessQuorum(hasAnswered)
		}
	}
	return n.checkServers(computeIntersectingCount(len(n.Relays)), hasAnswered)
}

// hasServers reports whether HasStorageWitnessQuorum holds, or else isPresent holds for Quorum storage nodes and relayCount relays.
func (n *Network) hasServers(relayCount int, isPresent func(NodeID) bool) bool {
	return n.HasStorageWitnessQuorum(isPresent) ||
		n.CountNodes(RoleStorage, isPresent) >= n.Quorum() && n.CountNodes(RoleRelay, isPresent) >= relayCount
}

func (n *Network) checkServers(relayCount int, isPresent func(NodeID) bool) error {
	storageCount := computeIntersectingCount(len(n.Storage))
	switch {
	case n.hasServers(relayCount, isPresent):
		return nil
	case n.CountNodes(RoleRelay, isPresent) >= relayCount:
		storageCount = n.Quorum()
	case n.CountNodes(RoleStorage, isPresent) >= n.Quorum():
		return fmt.Errorf("waiting for %s, or for %s",
			n.formatShortfall(RoleStorage, storageCount, isPresent), n.formatShortfall(RoleRelay, relayCount, isPresent))
	}
	return n.CheckCount(RoleStorage, storageCount, isPresent)
}

// SelectVoters returns a predicate that holds where isPresent does, except for non-voting relays.
func (n *Network) SelectVoters(isPresent func(NodeID) bool) func(NodeID) bool {
	return func(node NodeID) bool {
		return isPresent(node) && (node.Role != RoleRelay || !n.Relays[node.Index].NonVoting)
	}
}

// CheckRelayQuorum is CheckCount for RelayQuorum voting relays.
func (n *Network) CheckRelayQuorum(isPresent func(NodeID) bool) error {
	return n.CheckCount(RoleRelay, n.RelayQuorum(), n.SelectVoters(isPresent))
}

// CheckCount returns an error that names the missing members of role, unless isPresent holds for requiredCount of them.
func (n *Network) CheckCount(role Role, requiredCount int, isPresent func(NodeID) bool) error {
	if n.CountNodes(role, isPresent) >= requiredCount {
		return nil
	}
	return fmt.Errorf("waiting for %s", n.formatShortfall(role, requiredCount, isPresent))
}

// formatShortfall returns, for example, "1 more of the relay nodes relay-0, relay-4".
func (n *Network) formatShortfall(role Role, requiredCount int, isPresent func(NodeID) bool) string {
	missing := slices.DeleteFunc(n.ListNodes(role), isPresent)
	var names []string
	for _, node := range missing[:min(len(missing), maxNamedCount)] {
		names = append(names, node.String())
	}
	if len(missing) > maxNamedCount {
		names = append(names, fmt.Sprintf("and %d others", len(missing)-maxNamedCount))
	}
	presentCount := len(n.listMembers(role)) - len(missing)
	return fmt.Sprintf("%d more of the %s nodes %s", requiredCount-presentCount, role, strings.Join(names, ", "))
}
