package sampler

import (
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/custody"
	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/square"
)

// middlesPerExit is the number of middles that must fail before a circuit moves to the next exit.
const middlesPerExit = 2

// choosePath follows the span's secret orders of exits and middles, so a
// relay that drops a circuit moves it along a fixed sequence, not to a new draw.
func (s *Sampler) choosePath(c *circuit, isOld bool, contacts []int) onion.Path {
	exits := s.listUsableRelays("exits", c.span(), contacts)
	shardsByExit, repeatCount := s.mapExitUse(c)
	if repeatCount >= s.getMaxExitRepeatCount() {
		exits = preferRelays(exits, func(exitIndex int) bool { return shardsByExit[exitIndex] == 0 })
	}
	if isOld && c.attempt < 2*middlesPerExit {
		exits = preferRelays(exits, func(exitIndex int) bool {
			return slices.Contains(custody.GetRelayShards(len(s.Network.Relays), exitIndex), c.ShardIndex) && !slices.Contains(contacts, exitIndex)
		})
	}
	exitIndex := exits[c.attempt/middlesPerExit%len(exits)]
	middles := removeElement(s.listUsableRelays("middles", c.span(), contacts), exitIndex)
	return onion.Path{Entry: s.primary.relayIndex, Middle: middles[c.attempt%len(middles)], Exit: exitIndex}
}

// listUsableRelays returns at least three relays, because a roster has six and hints cover at most a third.
// contacts come last.
func (s *Sampler) listUsableRelays(label string, key span, contacts []int) []int {
	order := s.Secret.derivePermutation(label, key.encode(), len(s.Network.Relays))
	order = removeRelays(append(removeRelays(order, contacts), contacts...), s.primary.hints)
	return removeElement(order, s.primary.relayIndex)
}

// removeRelays removes the elements of removed from a permutation of the roster.
func removeRelays(order, removed []int) []int {
	isRemoved := make([]bool, len(order))
	for _, relayIndex := range removed {
		if relayIndex < len(order) {
			isRemoved[relayIndex] = true
		}
	}
	return slices.DeleteFunc(order, func(relayIndex int) bool { return isRemoved[relayIndex] })
}

// preferRelays keeps the preferred relays, or all if none is preferred.
func preferRelays(relayIndices []int, isPreferred func(relayIndex int) bool) []int {
	if !slices.ContainsFunc(relayIndices, isPreferred) {
		return relayIndices
	}
	return slices.DeleteFunc(relayIndices, func(relayIndex int) bool { return !isPreferred(relayIndex) })
}

// getMaxExitRepeatCount returns how many of a block's samples may come from an exit that served another.
func (s *Sampler) getMaxExitRepeatCount() int {
	return square.ShardCount - s.Network.RequiredExitCount()
}

// mapExitUse returns, for each exit, the mask of other shards that it serves at
// the heights of c, and the number of those shards beyond one per exit.
func (s *Sampler) mapExitUse(c *circuit) (shardsByExit []uint32, repeatCount int) {
	shardsByExit = make([]uint32, len(s.Network.Relays))
	for shardIndex := range s.shards {
		for _, other := range s.shards[shardIndex].circuits {
			if other.Heights.First <= c.Heights.Last && c.Heights.First <= other.Heights.Last {
				shardsByExit[other.Exit] |= 1 << shardIndex
			}
		}
	}
	for _, b := range s.listPending(c.Heights) {
		for shardIndex := range iterateBits(b.verifiedShards) {
			shardsByExit[b.exits[shardIndex]] |= 1 << shardIndex
		}
	}
	for exitIndex := range shardsByExit {
		shardsByExit[exitIndex] &^= 1 << c.ShardIndex
		repeatCount += max(0, bits.OnesCount32(shardsByExit[exitIndex])-1)
	}
	return shardsByExit, repeatCount
}
