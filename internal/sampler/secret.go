package sampler

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// retentionGroupSize is the number of adjacent shards from which retained cells preferably come.
const retentionGroupSize = 8

// Secret determines every choice of a light node that must survive a restart:
// its cells, its order of relays and the cells that it retains.
type Secret [32]byte

// span is the run of heights for which a shard has one seed.
type span struct {
	shardIndex int
	number     uint64
}

// findSpan staggers spans: those of a shard end at the heights congruent to shardIndex.
func findSpan(shardIndex int, height uint64) span {
	return span{shardIndex, (height + onion.SpanLength - 1 - uint64(shardIndex)) / onion.SpanLength}
}

func (s span) lastHeight() uint64 { return s.number*onion.SpanLength + uint64(s.shardIndex) }

func (s span) encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(s.shardIndex)}, s.number)
}

func (s Secret) deriveKey(label string, input []byte) [32]byte {
	prefix := append(append(make([]byte, 0, 64), "dasnet/1 "...), label...)
	mac := hmac.New(sha256.New, s[:])
	mac.Write(append(prefix, 0))
	mac.Write(input)
	return [sha256.Size]byte(mac.Sum(nil))
}

// generatorPool holds zeroed generators.
var generatorPool = sync.Pool{New: func() any { return new(rand.ChaCha8) }}

func (s Secret) derivePermutation(label string, input []byte, length int) []int {
	generator := generatorPool.Get().(*rand.ChaCha8)
	defer generatorPool.Put(generator)
	generator.Seed(s.deriveKey(label, input))
	permutation := rand.New(generator).Perm(length)
	*generator = rand.ChaCha8{}
	return permutation
}

// DeriveSeed returns the seed that the node sends to the exit of a shard at height.
func (s Secret) DeriveSeed(shardIndex int, height uint64) onion.Seed {
	key := s.deriveKey("seed", findSpan(shardIndex, height).encode())
	return onion.Seed(key[:])
}

// DeriveCellIndex returns the index within a shard of the only cell that the node ever requests from it.
func (s Secret) DeriveCellIndex(sampled header.Header, shardIndex int) int {
	return s.DeriveSeed(shardIndex, sampled.Height).DeriveCellIndex(sampled.Hash(), sampled.Commitment.Geometry())
}

// deriveRetentionOrder returns all shards in order of preference, those of one aligned group first.
func (s Secret) deriveRetentionOrder(hash header.Hash) (order [square.ShardCount]int) {
	permutation := s.derivePermutation("retention", hash[:], square.ShardCount)
	var shardCounts [square.ShardCount / retentionGroupSize]int
	for _, shardIndex := range permutation {
		groupRank := (shardIndex ^ permutation[0]) / retentionGroupSize
		order[groupRank*retentionGroupSize+shardCounts[groupRank]] = shardIndex
		shardCounts[groupRank]++
	}
	return order
}
