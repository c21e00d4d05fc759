package custody

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/custody/invariant"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func buildLayout(storageCount int) []shardSet {
	layout := make([]shardSet, storageCount)
	for index := range layout {
		for _, shard := range GetStorageShards(storageCount, index) {
			layout[index] |= 1 << shard
		}
	}
	return layout
}

// computeSmallestUnion returns, by enumeration, the fewest shards that union
// and any nodeCount sets of layout hold together.
func computeSmallestUnion(union shardSet, layout []shardSet, nodeCount int) int {
	if nodeCount == 0 {
		return bits.OnesCount32(union)
	}
	smallest := shardCount
	for index, set := range layout {
		smallest = min(smallest, computeSmallestUnion(union|set, layout[index+1:], nodeCount-1))
	}
	return smallest
}

// A proof for one layout and group size covers every prefix of that layout with
// groups at least as large, so the test proves a stronger claim where it holds.
func TestInvariantHoldsForEveryRosterSize(t *testing.T) {
	var provenLayout []shardSet
	provenGroupSize := roster.MaxStorageCount
	for storageCount := roster.MaxStorageCount; storageCount >= roster.MinStorageCount; storageCount-- {
		layout, groupSize := buildLayout(storageCount), invariant.GetGroupSize(storageCount)
		if groupSize >= provenGroupSize && slices.Equal(layout, provenLayout[:storageCount]) {
			continue
		}
		provenLayout, provenGroupSize = layout, groupSize-groupSize/8
		if _, found := invariant.FindViolation(layout, provenGroupSize); !found {
			continue
		}
		provenGroupSize = groupSize
		if shards, found := invariant.FindViolation(layout, groupSize); found {
			t.Fatalf("%d of %d nodes hold only the shards %032b", groupSize, storageCount, shards)
		}
	}
}

func TestFindViolationAgreesWithEnumeration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	outcomeCounts := map[bool]int{}
	for range 500 {
		layout, groupSize := make([]shardSet, 12), 2+random.IntN(5)
		for index := range layout {
			layout[index] = random.Uint32()&random.Uint32() | 1<<index
		}
		_, found := invariant.FindViolation(layout, groupSize)
		if expected := computeSmallestUnion(0, layout, groupSize) < halfCount; found != expected {
			t.Fatalf("FindViolation(%x, %d) is %t, expected %t", layout, groupSize, found, expected)
		}
		outcomeCounts[found]++
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 50 {
		t.Errorf("outcome counts %v, expected at least 50 of each", outcomeCounts)
	}
}

func TestStorageShardsMatchDocumentedVectors(t *testing.T) {
	for node, expected := range map[[2]int][]int{
		{12, 11}:    {0, 1, 2, 3, 4, 29, 30, 31},
		{41, 9}:     {2, 3, 20, 21},
		{200, 199}:  {7, 19},
		{1000, 999}: {7, 21},
	} {
		if shards := GetStorageShards(node[0], node[1]); !slices.Equal(shards, expected) {
			t.Errorf("GetStorageShards%v is %v, expected %v", node, shards, expected)
		}
	}
}

func TestAtLeastTwoRelaysCacheEachShard(t *testing.T) {
	for relayCount := roster.MinRelayCount; relayCount <= roster.MaxRelayCount; relayCount++ {
		var holderCounts [shardCount]int
		for index := range relayCount {
			for _, shard := range slices.Compact(slices.Sorted(slices.Values(GetRelayShards(relayCount, index)))) {
				holderCounts[shard]++
			}
		}
		if slices.Min(holderCounts[:]) < 2 {
			t.Errorf("%d relays: holder counts %v, expected at least 2", relayCount, holderCounts)
		}
	}
}

func TestWorstFailureSetLeavesFewestShards(t *testing.T) {
	for storageCount := roster.MinStorageCount; storageCount <= 20; storageCount++ {
		layout, failed := buildLayout(storageCount), FindWorstFailureSet(storageCount)
		var remaining shardSet
		for index, set := range layout {
			if !slices.Contains(failed, index) {
				remaining |= set
			}
		}
		expected := computeSmallestUnion(0, layout, storageCount-len(failed))
		if len(failed) != getFailureCount(storageCount) || bits.OnesCount32(remaining) != expected {
			t.Errorf("failure of %v of %d nodes leaves %032b, expected %d shards", failed, storageCount, remaining, expected)
		}
	}
}
