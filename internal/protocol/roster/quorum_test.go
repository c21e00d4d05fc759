package roster

import (
	"fmt"
	"math/bits"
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

// The old disks are those of a third of the storage nodes and of fewer than a third of the relays, or
// those of every relay and of fewer than a third of the storage nodes.
func TestEveryTwoWitnessQuorumsShareACurrentDisk(t *testing.T) {
	const size, third = 6, 2
	network := newSizedNetwork(size, size)
	var quorums, oldDiskSets []serverSubset
	for storage := range uint(1 << size) {
		for relays := range uint(1 << size) {
			subset := serverSubset{storage, relays}
			if network.HasWitnessQuorum(subset.has) {
				quorums = append(quorums, subset)
			}
			if count := bits.OnesCount(storage); count < third || count == third && bits.OnesCount(relays) < third {
				oldDiskSets = append(oldDiskSets, subset)
			}
		}
	}
	if expected := 7*64 + 15*22; len(quorums) != expected {
		t.Errorf("%d subsets are witness quorums, expected %d", len(quorums), expected)
	}
	for _, stored := range quorums {
		for _, answered := range quorums {
			for _, old := range oldDiskSets {
				if stored.storage&answered.storage&^old.storage == 0 && stored.relays&answered.relays&^old.relays == 0 {
					t.Fatalf("%06b and %06b share only the old disks %06b", stored, answered, old)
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
