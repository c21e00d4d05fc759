package sampler

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// middlesPerExit is the number of middles that must fail before a circuit moves to the next exit.
	middlesPerExit = 2
	// stackRelayCount is the largest roster whose per-relay tables need no allocation.
	stackRelayCount = 128
)

// choosePath follows the span's secret orders of exits and middles, so a
// relay that drops a circuit moves it along a fixed sequence, not to a new draw.
func (s *Sampler) choosePath(c *circuit, isOld bool, contacts []int) onion.Path {
	exits := s.listUsableRelays("exits", c.span(), contacts)
	// Each block needs its own distinct exits. Pending blocks take precedence, newest first.
	for _, b := range slices.Backward(s.listPending(c.Heights)) {
		exits = s.preferUnusedExits(exits, c.ShardIndex, b.height, &b.sampleSources)
	}
	for _, height := range s.listStartHeights(c.Heights) {
		exits = s.preferUnusedExits(exits, c.ShardIndex, height, &sampleSources{})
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

// listUsableRelays returns the usable relays in the secret order that label and key select.
func (s *Sampler) listUsableRelays(label string, key span, contacts []int) []int {
	return s.selectUsableRelays(s.Secret.derivePermutation(label, key.encode(), len(s.Network.Relays)), contacts)
}

// selectUsableRelays removes the entry and its hints from a permutation of the roster, and moves contacts to the end.
// At least three relays remain, because a roster has six and hints cover at most a third.
func (s *Sampler) selectUsableRelays(order, contacts []int) []int {
	order = removeRelays(append(removeRelays(order, contacts), contacts...), s.primary.hints)
	return removeElement(order, s.primary.relayIndex)
}

// removeRelays removes the elements of removed from a permutation of the roster.
func removeRelays(order, removed []int) []int {
	isRemoved := append(make([]bool, 0, stackRelayCount), make([]bool, len(order))...)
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

// listStartHeights returns, in ascending order, each circuit's first height within heights that has no block yet.
// Any other height without a block has a subset of the circuits of one of them.
func (s *Sampler) listStartHeights(heights onion.HeightRange) (startHeights []uint64) {
	for shardIndex := range s.shards {
		for _, c := range s.shards[shardIndex].circuits {
			lastHeight := min(c.Heights.Last, heights.Last)
			for height := max(c.Heights.First, heights.First); height <= lastHeight && !slices.Contains(startHeights, height); height++ {
				if len(s.blocksByHeight[height]) == 0 {
					startHeights = append(startHeights, height)
					break
				}
			}
		}
	}
	slices.Sort(startHeights)
	return startHeights
}

// preferUnusedExits narrows exits to those that no other shard uses at height, if the other shards leave no repeat to shardIndex.
func (s *Sampler) preferUnusedExits(exits []int, shardIndex int, height uint64, sources *sampleSources) []int {
	if sources.countRepeats() >= s.getMaxExitRepeatCount() { // acceptSample would discard a sample from a known exit.
		exits = preferRelays(exits, func(exitIndex int) bool { return !slices.Contains(sources.distinctExits, exitIndex) })
	}
	shardsByExit, repeatCount := append(make([]uint32, 0, stackRelayCount), make([]uint32, len(s.Network.Relays))...), 0
	countUse := func(exitIndex, otherIndex int) {
		if shardMask := shardsByExit[exitIndex]; shardMask != 0 && shardMask>>otherIndex&1 == 0 {
			repeatCount++
		}
		shardsByExit[exitIndex] |= 1 << otherIndex
	}
	for otherIndex := range iterateBits(allShards &^ (1 << shardIndex)) {
		if sources.verifiedShards>>otherIndex&1 == 1 {
			countUse(sources.exits[otherIndex], otherIndex)
			continue
		}
		for _, other := range s.shards[otherIndex].circuits {
			if other.Heights.Contains(height) {
				countUse(other.Exit, otherIndex)
			}
		}
	}
	if repeatCount < s.getMaxExitRepeatCount() {
		return exits
	}
	return preferRelays(exits, func(exitIndex int) bool { return shardsByExit[exitIndex] == 0 })
}
