// Package invariant decides the custody invariant exactly. It is the proof
// checker of the custody tests and of the layout search; nodes do not run it.
//
// A shard set is a uint32 with bit s set if it contains shard s.
package invariant

import (
	"math/bits"
	"slices"
)

// MaxUndecodableCount is the largest number of shards that cannot rebuild a block.
const MaxUndecodableCount = 15

// weightUnit is divisible by every integer from 1 to MaxUndecodableCount.
const weightUnit = 360360

// GetGroupSize returns the size of the groups of storage nodes that must be
// able to rebuild a block: the signers of a certificate less a failed third.
func GetGroupSize(storageCount int) int { return storageCount - 2*((storageCount+2)/3) }

// FindViolation returns a set of at most 15 shards that contains groupSize of
// the non-empty shard sets in layout, or false if none exists. The search is an
// exhaustive branch and bound.
func FindViolation(layout []uint32, groupSize int) (shards uint32, found bool) {
	// Each of at most 32 recursion levels appends its list to the same array.
	missing := make([]uint32, 0, 33*len(layout))
	for _, set := range layout {
		if bits.OnesCount32(set) <= MaxUndecodableCount {
			missing = append(missing, set)
		}
	}
	return chooseShards(missing, MaxUndecodableCount, groupSize)
}

// chooseShards looks for shardBudget shards that contain neededCount of the sets
// in missing, each of which has 1 to shardBudget elements.
func chooseShards(missing []uint32, shardBudget, neededCount int) (uint32, bool) {
	if neededCount <= 0 {
		return 0, true
	}
	if len(missing) < neededCount {
		return 0, false
	}
	bound, pivot := computeUpperBound(missing, shardBudget)
	if bound < neededCount {
		return 0, false
	}

	remaining, completedCount := missing[len(missing):], 0
	for _, set := range missing {
		if set &^= pivot; set == 0 {
			completedCount++
		} else if bits.OnesCount32(set) < shardBudget {
			remaining = append(remaining, set)
		}
	}
	if shards, found := chooseShards(remaining, shardBudget-1, neededCount-completedCount); found {
		return shards | pivot, true
	}

	remaining = remaining[:0]
	for _, set := range missing {
		if set&pivot == 0 {
			remaining = append(remaining, set)
		}
	}
	return chooseShards(remaining, shardBudget, neededCount)
}

// computeUpperBound bounds the number of sets that shardBudget shards contain.
// Each set divides one unit of weight among its shards, and a contained set
// contributes all of it, so the heaviest shards' total is a bound. pivot is the
// heaviest shard, as a set.
func computeUpperBound(sets []uint32, shardBudget int) (bound int, pivot uint32) {
	var weights [32]uint32
	for _, set := range sets {
		for share := weightUnit / uint32(bits.OnesCount32(set)); set != 0; set &= set - 1 {
			weights[bits.TrailingZeros32(set)] += share
		}
	}
	pivot = 1 << slices.Index(weights[:], slices.Max(weights[:]))
	positive := slices.DeleteFunc(weights[:], func(weight uint32) bool { return weight == 0 })
	slices.Sort(positive)
	for _, weight := range positive[max(0, len(positive)-shardBudget):] {
		bound += int(weight)
	}
	return bound / weightUnit, pivot
}
