package roster

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

func newSizedNetwork(storageCount, relayCount int) *Network {
	return &Network{Storage: make([]Member, storageCount), Relays: make([]Member, relayCount)}
}

// serverSubset holds one bit per member of each role.
type serverSubset struct{ storage, relays uint }

func (s serverSubset) has(node NodeID) bool {
	if node.Role == RoleStorage {
		return s.storage>>node.Index&1 == 1
	}
	return s.relays>>node.Index&1 == 1
}

func selectFirstNodes(storageCount, relayCount int) func(NodeID) bool {
	return func(node NodeID) bool {
		return node.Role == RoleStorage && node.Index < storageCount || node.Role == RoleRelay && node.Index < relayCount
	}
}

func (s serverSubset) isEmpty() bool { return s == serverSubset{} }

func (s serverSubset) intersectWith(other serverSubset) serverSubset {
	return serverSubset{s.storage & other.storage, s.relays & other.relays}
}

func listSubsets(storageCount, relayCount int) (subsets []serverSubset) {
	for storage := range uint(1 << storageCount) {
		for relays := range uint(1 << relayCount) {
			subsets = append(subsets, serverSubset{storage, relays})
		}
	}
	return subsets
}

// The test covers every set that stored a header, every set that answers a start, and every set of current servers
// among the latter. It also requires that no witness quorum waits unless some third of each role could hide a header.
func TestStartQuorumsAreExactlyTheWitnessQuorumsThatOldDisksCannotDeceive(t *testing.T) {
	const size, third = 6, 2
	network, subsets := newSizedNetwork(size, size), listSubsets(size, size)
	quorums := slices.DeleteFunc(slices.Clone(subsets), func(s serverSubset) bool { return !network.HasWitnessQuorum(s.has) })
	if expected := 7*64 + 15*22; len(quorums) != expected {
		t.Errorf("%d subsets are witness quorums, expected %d", len(quorums), expected)
	}
	canMissHeader := func(answered, current serverSubset) bool {
		return slices.ContainsFunc(quorums, func(stored serverSubset) bool {
			shared := stored.intersectWith(answered)
			return shared.intersectWith(current).isEmpty() && max(bits.OnesCount(shared.storage), bits.OnesCount(shared.relays)) <= third
		})
	}
	for _, answered := range subsets {
		isWitnessQuorum := network.HasWitnessQuorum(answered.has)
		for _, current := range subsets {
			if current.intersectWith(answered) != current || !isWitnessQuorum && current != answered {
				continue
			}
			expected := isWitnessQuorum && !canMissHeader(answered, current)
			if err := network.CheckStartQuorum(answered.has, current.has); (err == nil) != expected {
				t.Fatalf("%06b answered and %06b are current: error is %v, expected a start: %t", answered, current, err, expected)
			}
		}
	}
}

func TestStartQuorumsTolerateAThirdOfEachRoleAtEverySize(t *testing.T) {
	for storageSize := MinStorageCount; storageSize <= 14; storageSize++ {
		for relaySize := MinRelayCount; relaySize <= 14; relaySize++ {
			network, isCurrent := newSizedNetwork(storageSize, relaySize), selectFirstNodes(0, 0)
			storageThird, relayThird := (storageSize+2)/3, (relaySize+2)/3
			canStart := func(storageCount, relayCount int) bool {
				return network.CheckStartQuorum(selectFirstNodes(storageCount, relayCount), isCurrent) == nil
			}
			if !canStart(storageSize-storageThird, relaySize) || !canStart(storageSize, 0) {
				t.Errorf("sizes %d and %d: no start with a third of the storage nodes down, or with every relay down", storageSize, relaySize)
			}
			for index := range (storageSize + 1) * (relaySize + 1) {
				storageCount, relayCount := index%(storageSize+1), index/(storageSize+1)
				isAbsentOrOld := selectFirstNodes(storageSize-storageCount+storageThird, relaySize-relayCount+relayThird)
				if canStart(storageCount, relayCount) == network.HasWitnessQuorum(isAbsentOrOld) {
					t.Fatalf("sizes %d and %d: wrong result for %d storage nodes and %d relays", storageSize, relaySize, storageCount, relayCount)
				}
			}
		}
	}
}

func TestWitnessQuorumsIntersectAndSurviveAThirdDownAtEverySize(t *testing.T) {
	for size := MinStorageCount; size <= 40; size++ {
		network, third := newSizedNetwork(size, size), (size+2)/3
		if !network.HasWitnessQuorum(selectFirstNodes(size-third, size-third)) || !network.HasWitnessQuorum(selectFirstNodes(size, 0)) {
			t.Errorf("size %d: no witness quorum with a third of each role down, or with every relay down", size)
		}
		var quorums [][2]int
		for storageCount := range size + 1 {
			for relayCount := range size + 1 {
				if network.HasWitnessQuorum(selectFirstNodes(storageCount, relayCount)) {
					quorums = append(quorums, [2]int{storageCount, relayCount})
				}
			}
		}
		for _, left := range quorums {
			for _, right := range quorums {
				sharedStorageCount, sharedRelayCount := left[0]+right[0]-size, left[1]+right[1]-size
				if sharedStorageCount <= third && min(sharedStorageCount, sharedRelayCount) < size-2*third {
					t.Fatalf("size %d: %v and %v share %d storage nodes and %d relays", size, left, right, sharedStorageCount, sharedRelayCount)
				}
			}
		}
	}
}

func TestMissingWitnessesAreNamed(t *testing.T) {
	network := newSizedNetwork(6, 12)
	for relayCount, expected := range map[int]string{5: "waiting for 1 more of the relay nodes relay-5, ", 6: "<nil>"} {
		if actual := fmt.Sprint(network.CheckRelayQuorum(selectFirstNodes(0, relayCount))); !strings.HasPrefix(actual, expected) {
			t.Errorf("with %d relays, error is %q, expected the prefix %q", relayCount, actual, expected)
		}
	}
	for counts, expected := range map[[2]int]string{
		{5, 0}:  "<nil>",
		{3, 12}: "waiting for 1 more of the storage nodes storage-3, storage-4, storage-5",
		{3, 0}:  "waiting for 2 more of the storage nodes storage-3, storage-4, storage-5",
		{4, 0}: "waiting for 1 more of the storage nodes storage-4, storage-5, or for 8 more of the relay nodes " +
			"relay-0, relay-1, relay-2, relay-3, relay-4, relay-5, relay-6, relay-7, relay-8, relay-9, and 2 others",
	} {
		if actual := fmt.Sprint(network.CheckWitnessQuorum(selectFirstNodes(counts[0], counts[1]))); actual != expected {
			t.Errorf("with %v storage nodes and relays, error is %q, expected %q", counts, actual, expected)
		}
	}
}
