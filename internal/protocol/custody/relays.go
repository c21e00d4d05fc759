package custody

import "github.com/baltra/dasnet/internal/protocol/onion"

// cacheCopyCount is the number of relays that cache each class, if none has to cache more than half of the classes.
const cacheCopyCount = 4

// IsCachedByRelay reports whether the relay at index caches the shards of class on disk. Each relay
// caches consecutive classes, continuing where the previous relay's end.
func IsCachedByRelay(relayCount, index int, class onion.Class) bool {
	classCount := min((cacheCopyCount*onion.ClassCount+relayCount-1)/relayCount, onion.ClassCount/2)
	firstClass := index * classCount % onion.ClassCount
	return (int(class)+onion.ClassCount-firstClass)%onion.ClassCount < classCount
}

// GetRelayShards returns, in ascending order, the shards that the relay at index caches on disk.
func GetRelayShards(relayCount, index int) (shards []int) {
	for shardIndex := range shardCount {
		if IsCachedByRelay(relayCount, index, onion.Class(shardIndex%onion.ClassCount)) {
			shards = append(shards, shardIndex)
		}
	}
	return shards
}
