// Package custody assigns the shards of every block to storage nodes and relays.
//
// Invariant: any n - 2*ceil(n/3) of n storage nodes together hold at least 16
// distinct shards, for n from 6 to 1,000. docs/custody.md has the proof.
package custody

import (
	"fmt"
	"math/bits"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	shardCount = square.ShardCount
	halfCount  = square.RequiredShardCount

	// The smallest rosters from which on 4 and 2 shards per node satisfy the invariant.
	minFourShardStorageCount = 41
	minTwoShardStorageCount  = 173
)

// shardSet has bit s set if it contains shard s.
type shardSet = uint32

// GetStorageShards returns, in ascending order, the shards that the storage node
// at index keeps. It panics unless a roster can contain that node.
func GetStorageShards(storageCount, index int) []int {
	var shards []int
	for set := getShardSet(storageCount, index); set != 0; set &= set - 1 {
		shards = append(shards, bits.TrailingZeros32(set))
	}
	return shards
}

func getShardSet(storageCount, index int) shardSet {
	if storageCount < roster.MinStorageCount || storageCount > roster.MaxStorageCount || index < 0 || index >= storageCount {
		panic(fmt.Sprintf("custody: unsupported index %d of storageCount %d", index, storageCount))
	}
	switch {
	case storageCount >= minTwoShardStorageCount:
		return getRunPair(1, index)
	case storageCount >= minFourShardStorageCount:
		return getRunPair(2, index)
	}
	return getInterval(storageCount, index)
}

// getRunPair returns one aligned run of runLength shards from each half. With m
// runs per half, m*m consecutive indices receive distinct pairs, and each
// aligned group of m indices covers every shard once.
func getRunPair(runLength, index int) shardSet {
	runCount, run := halfCount/runLength, shardSet(1)<<runLength-1
	lower, upper := index%runCount, (index+index/runCount)%runCount
	return run<<(lower*runLength) | run<<(halfCount+upper*runLength)
}

// getInterval returns one of storageCount evenly spaced cyclic intervals, just
// long enough that survivorCount adjacent ones cover 16 shards.
func getInterval(storageCount, index int) shardSet {
	survivorCount := storageCount - 2*getFailureCount(storageCount)
	length := halfCount - (survivorCount-1)*shardCount/storageCount
	return bits.RotateLeft32(1<<length-1, index*shardCount/storageCount)
}

// getFailureCount returns ceil(storageCount/3).
func getFailureCount(storageCount int) int { return (storageCount + 2) / 3 }
