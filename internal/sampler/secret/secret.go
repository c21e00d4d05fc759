// Package secret derives the choices of a light node that must survive a restart.
package secret

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// retentionGroupSize is the number of adjacent shards from which retained cells preferably come.
const retentionGroupSize = 8

// Secret determines a light node's cells, its order of relays and the cells that it retains.
type Secret [32]byte

// keyDeriver is HMAC-SHA256 under a Secret. Several keys from one cost half as much each.
type keyDeriver struct {
	mac    hash.Hash
	buffer []byte
}

func (s Secret) newDeriver() keyDeriver {
	return keyDeriver{hmac.New(sha256.New, s[:]), make([]byte, 0, 64)}
}

func (d keyDeriver) deriveKey(label string, input []byte) [32]byte {
	d.mac.Reset()
	return d.computeMAC(label, input)
}

// computeMAC requires a new or reset mac. A single key omits the first Reset, which allocates copies of the state.
func (d keyDeriver) computeMAC(label string, input []byte) [32]byte {
	d.mac.Write(append(append(append(append(d.buffer, "dasnet/1 "...), label...), 0), input...))
	return [sha256.Size]byte(d.mac.Sum(d.buffer))
}

func (d keyDeriver) deriveSeed(class onion.Class, height uint64) onion.Seed {
	input := [9]byte{byte(class)}
	key := d.deriveKey("class seed", binary.BigEndian.AppendUint64(input[:1], height/onion.GroupLength))
	return onion.Seed(key[:])
}

func (s Secret) deriveKey(label string, input []byte) [32]byte {
	return s.newDeriver().computeMAC(label, input)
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

// DeriveRelayRanks returns the rank of each relay. The node prefers low ranks. The order of two relays
// depends only on their identity keys, so a relay that joins or leaves changes at most one preferred relay.
func (s Secret) DeriveRelayRanks(relays []roster.Member) []int {
	deriver, scores, order := s.newDeriver(), make([]uint64, len(relays)), make([]int, len(relays))
	for relayIndex := range relays {
		key := deriver.deriveKey("relay rank", relays[relayIndex].IdentityKey)
		scores[relayIndex], order[relayIndex] = binary.BigEndian.Uint64(key[:]), relayIndex
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	ranks := make([]int, len(relays))
	for rank, relayIndex := range order {
		ranks[relayIndex] = rank
	}
	return ranks
}

// NewExitGenerator returns the random source of the exits to which the node first uploads its cells of a block.
func (s Secret) NewExitGenerator(hash header.Hash) *rand.Rand {
	return rand.New(rand.NewChaCha8(s.deriveKey("upload exits", hash[:])))
}

// NewSubscription returns what the node asks an exit for.
func (s Secret) NewSubscription(class onion.Class, heights onion.HeightRange) onion.Subscription {
	return onion.NewSubscription(class, heights, s.newDeriver().deriveSeed)
}

// DeriveSeed returns the seed that the node sends to the exit of class for height.
func (s Secret) DeriveSeed(class onion.Class, height uint64) onion.Seed {
	return s.newDeriver().deriveSeed(class, height)
}

// DeriveCellIndex returns the index within a shard of the only cell that the node ever requests from it.
func (s Secret) DeriveCellIndex(sampled header.Header, shardIndex int) int {
	class := onion.Class(shardIndex % onion.ClassCount)
	cells := s.DeriveSeed(class, sampled.Height).DeriveCells(class, sampled.Hash(), sampled.Commitment.Geometry())
	return cells[shardIndex/onion.ClassCount].CellIndex
}

// DeriveStoredCellIndex is DeriveCellIndex for a record of either version; see docs/formats/light-store.md.
func (s Secret) DeriveStoredCellIndex(record *retained.Record, shardIndex int) int {
	if !record.HasShardSeeds {
		return s.DeriveCellIndex(record.Header, shardIndex)
	}
	spanNumber := (record.Header.Height + 31 - uint64(shardIndex)) / 32
	seed := s.deriveKey("seed", binary.BigEndian.AppendUint64([]byte{byte(shardIndex)}, spanNumber))
	hash := record.Header.Hash()
	digest := sha256.Sum256(slices.Concat([]byte("cell/1"), seed[:16], hash[:]))
	return int(binary.BigEndian.Uint32(digest[:]) % uint32(record.Header.Commitment.Geometry().CellsPerShard()))
}

// DeriveRetentionOrder returns all shards in order of preference, those of one aligned group first.
func (s Secret) DeriveRetentionOrder(hash header.Hash) (order [square.ShardCount]int) {
	permutation := s.derivePermutation("retention", hash[:], square.ShardCount)
	var shardCounts [square.ShardCount / retentionGroupSize]int
	for _, shardIndex := range permutation {
		groupRank := (shardIndex ^ permutation[0]) / retentionGroupSize
		order[groupRank*retentionGroupSize+shardCounts[groupRank]] = shardIndex
		shardCounts[groupRank]++
	}
	return order
}

// PrefersCertificate reports whether the node gives up a cell of a block for its certificate, if a record cannot hold both.
// Of k nodes, 4 do. A recovery needs the cells of over k*k/7 nodes, so over k/2 of those are expected to have the certificate.
func (s Secret) PrefersCertificate(hash header.Hash, geometry square.Geometry) bool {
	key := s.deriveKey("certificate", hash[:])
	return int(binary.BigEndian.Uint16(key[:]))%geometry.K < 4
}
