package custody

import (
	"math/bits"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// nodeSet has bit i set if it contains the storage node at index i.
type nodeSet [(roster.MaxStorageCount + 63) / 64]uint64

func (s *nodeSet) add(index int) { s[index/64] |= 1 << (index % 64) }

func (s *nodeSet) has(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

// computeUnion returns the union of a and b and its size.
func computeUnion(a, b nodeSet) (nodeSet, int) {
	size := 0
	for i := range a {
		a[i] |= b[i]
		size += bits.OnesCount64(a[i])
	}
	return a, size
}

// FindWorstFailureSet returns, in ascending order, the indices of ceil(n/3)
// storage nodes whose failure leaves the fewest distinct shards on the others.
// The search is exhaustive and deterministic, and visits a few million shard sets.
func FindWorstFailureSet(storageCount int) []int {
	search := failureSearch{failureCount: getFailureCount(storageCount)}
	for index := range storageCount {
		for _, shard := range GetStorageShards(storageCount, index) {
			search.holders[shard].add(index)
		}
	}
	search.extendLostShards(nodeSet{}, 0, 0, 0)
	// No further shard can be lost, so any nodes complete the set.
	spareCount := search.failureCount - search.bestSize
	var indices []int
	for index := range storageCount {
		if !search.best.has(index) {
			if spareCount == 0 {
				continue
			}
			spareCount--
		}
		indices = append(indices, index)
	}
	return indices
}

// failureSearch finds the most shards whose holders number at most failureCount.
type failureSearch struct {
	failureCount int
	holders      [shardCount]nodeSet

	best                    nodeSet
	bestSize, bestLostCount int
}

// extendLostShards tries each shard from firstShard on as the next lost one.
// failed holds the size nodes that keep the lostCount shards chosen so far.
func (s *failureSearch) extendLostShards(failed nodeSet, size, lostCount, firstShard int) {
	if lostCount > s.bestLostCount {
		s.best, s.bestSize, s.bestLostCount = failed, size, lostCount
	}
	for shard := firstShard; lostCount+shardCount-shard > s.bestLostCount; shard++ {
		if union, unionSize := computeUnion(failed, s.holders[shard]); unionSize <= s.failureCount {
			s.extendLostShards(union, unionSize, lostCount+1, shard+1)
		}
	}
}
