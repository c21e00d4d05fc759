// Package custody assigns the shards of every block to storage nodes and relays.
//
// Invariant: any n - 2*ceil(n/3) of n storage nodes together hold at least 16
// distinct shards, for n from 6 to 1,000. docs/formats/custody.md has the proof.
package custody

import (
	"fmt"
	"math/bits"

	"github.com/baltra/dasnet/internal/roster"
)

const shardCount = 32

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
	if storageCount-2*((storageCount+2)/3) <= 56*((storageCount+255)/256) {
		return 0xffff << (index % 2 * 16)
	}
	return 1<<(index%16) | 1<<(16+(index+index/16)%16)
}

// GetRelayShards returns the shards that the relay at index caches on disk:
// max(2, ceil(64/relayCount)) consecutive ones, continuing where the previous
// relay's end and wrapping after shard 31. At least two relays cache each shard.
func GetRelayShards(relayCount, index int) []int {
	shards := make([]int, max(2, (2*shardCount+relayCount-1)/relayCount))
	for offset := range shards {
		shards[offset] = (index*len(shards) + offset) % shardCount
	}
	return shards
}
