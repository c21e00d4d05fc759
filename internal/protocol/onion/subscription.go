package onion

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// ClassCount is the number of circuits that carry one node's samples of a block.
	// journal/eight-circuits.md compares it with 4 and 32.
	ClassCount = 8
	// ShardsPerClass is the number of samples in one reply.
	ShardsPerClass = square.ShardCount / ClassCount
	// GroupLength is the number of consecutive heights that share a seed. Groups start at its multiples.
	GroupLength = 4

	maxSeedCount = SpanLength/GroupLength + 1
	cellLabel    = "cell/2"
)

// Class is the set of the shards that are congruent to it modulo ClassCount.
type Class int

// GetShard returns the shard index at position, from 0 to ShardsPerClass-1.
func (c Class) GetShard(position int) int { return int(c) + position*ClassCount }

// ShardMask has bit i set if shard i is in the class.
func (c Class) ShardMask() (mask uint32) {
	for position := range ShardsPerClass {
		mask |= 1 << c.GetShard(position)
	}
	return mask
}

// Seed keys the pseudorandom function that chooses one class's cells in one group of heights.
type Seed [16]byte

// Cell locates a sample.
type Cell struct{ ShardIndex, CellIndex int }

// DeriveCells returns the cells to sample from the block with headerHash, in ascending order of shard.
// The input has a fixed length and CellsPerShard is a power of two, so they are uniform and independent.
func (s Seed) DeriveCells(class Class, headerHash header.Hash, geometry square.Geometry) (cells [ShardsPerClass]Cell) {
	var input [len(cellLabel) + len(s) + len(headerHash)]byte
	digest := sha256.Sum256(append(append(append(input[:0], cellLabel...), s[:]...), headerHash[:]...))
	for position := range cells {
		cellIndex := binary.BigEndian.Uint32(digest[4*position:]) % uint32(geometry.CellsPerShard())
		cells[position] = Cell{ShardIndex: class.GetShard(position), CellIndex: int(cellIndex)}
	}
	return cells
}

// Subscription is what the exit learns: which cells to push for each header.
type Subscription struct {
	Class   Class
	Heights HeightRange
	// Seeds holds the seed of each group that Heights overlaps, followed by zeros.
	Seeds [maxSeedCount]Seed
}

// NewSubscription calls deriveSeed with one height of each group that heights overlaps.
func NewSubscription(class Class, heights HeightRange, deriveSeed func(Class, uint64) Seed) Subscription {
	subscription := Subscription{Class: class, Heights: heights}
	firstGroup := heights.First / GroupLength
	for group := firstGroup; group <= heights.Last/GroupLength; group++ {
		subscription.Seeds[group-firstGroup] = deriveSeed(class, group*GroupLength)
	}
	return subscription
}

// GetSeed returns the seed for height, which must be in Heights.
func (s *Subscription) GetSeed(height uint64) Seed {
	return s.Seeds[height/GroupLength-s.Heights.First/GroupLength]
}

// DeriveCells returns the subscribed cells of the block at height, which must be in Heights.
func (s *Subscription) DeriveCells(height uint64, headerHash header.Hash, geometry square.Geometry) [ShardsPerClass]Cell {
	return s.GetSeed(height).DeriveCells(s.Class, headerHash, geometry)
}
