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
func (n *Network) Quorum() int { return len(n.Storage) - n.StorageFaultCount() }

// RelayQuorum returns the number of relay votes in a joint certificate: ceil(r/2) of r relays.
func (n *Network) RelayQuorum() int { return (len(n.Relays) + 1) / 2 }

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

// getWitnessCounts returns the sizes of the two forms of a witness quorum; see HasWitnessQuorum.
func (n *Network) getWitnessCounts() (storageCount, relayCount int) {
	return 2*n.StorageFaultCount() + 1, len(n.Relays) - computeThird(len(n.Relays))
}

// HasWitnessQuorum reports whether the servers for which isPresent holds include 2f+1 storage nodes,
// where f is StorageFaultCount, or else Quorum storage nodes and two thirds of the relays.
//
// One such set stores a header before its receipt, and another answers a starting node. The two share
// more than f storage nodes, or else members of both roles. docs/durability.md has the argument.
func (n *Network) HasWitnessQuorum(isPresent func(NodeID) bool) bool {
	storageCount, relayCount := n.getWitnessCounts()
	presentCount := n.CountNodes(RoleStorage, isPresent)
	return presentCount >= storageCount || presentCount >= n.Quorum() && n.CountNodes(RoleRelay, isPresent) >= relayCount
}

// CheckWitnessQuorum returns nil if HasWitnessQuorum holds, and otherwise an error that names the missing members.
func (n *Network) CheckWitnessQuorum(isPresent func(NodeID) bool) error {
	storageCount, relayCount := n.getWitnessCounts()
	switch {
	case n.HasWitnessQuorum(isPresent):
		return nil
	case n.CountNodes(RoleRelay, isPresent) >= relayCount:
		storageCount = n.Quorum()
	case n.CountNodes(RoleStorage, isPresent) >= n.Quorum():
		return fmt.Errorf("waiting for %s, or for %s",
			n.formatShortfall(RoleStorage, storageCount, isPresent), n.formatShortfall(RoleRelay, relayCount, isPresent))
	}
	return fmt.Errorf("waiting for %s", n.formatShortfall(RoleStorage, storageCount, isPresent))
}

// CheckRelayQuorum returns an error that names the missing relays unless isPresent holds for RelayQuorum of them.
func (n *Network) CheckRelayQuorum(isPresent func(NodeID) bool) error {
	if n.CountNodes(RoleRelay, isPresent) >= n.RelayQuorum() {
		return nil
	}
	return fmt.Errorf("waiting for %s", n.formatShortfall(RoleRelay, n.RelayQuorum(), isPresent))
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
