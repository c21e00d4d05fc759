// Package retained defines the record that a light node stores for each block:
// the header and a few verified cells with their proofs.
// docs/formats/light-store.md specifies the format.
package retained

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// MaxCellCount is the number of cells that a record holds if they fit.
	MaxCellCount = 7
	// MaxSize bounds the encoded record of a block of up to 8 MiB. It leaves 32 bytes of 4.25 KiB for the record's key.
	MaxSize = 4352 - 32
	// MaxLargeSize bounds the encoded record of a larger block. It leaves 32 bytes of 8 KiB.
	MaxLargeSize = 8192 - 32

	largeBlockThreshold = 8 << 20

	// Only formatVersion may hold a certificate. In shardSeedVersion, the node derived the cell indices differently.
	formatVersion, shardSeedVersion = 4, 2

	hashSize = len(square.Hash{})
	// The header's version is followed by the network ID, which a record omits.
	networkIDOffset = 1
	fixedSize       = 1 + 1 + 4 + 4 + header.MaxSize - hashSize + wire.ChecksumSize
)

// shardTree holds the Merkle tree over the shard roots. The root has index 1, and node i has children 2i and 2i+1.
type shardTree [2 * square.ShardCount]square.Hash

// Record is what a light node keeps of one block.
type Record struct {
	Header header.Header
	// Status is the verdict's numeric value.
	Status    uint8
	FirstSeen time.Time
	// Samples is indexed by shard, and is nil for a shard whose cell is not retained.
	Samples [square.ShardCount][]byte
	// Certificate is the header's joint certificate, or empty.
	Certificate header.Certificate
	// HasShardSeeds is set in a decoded record of version 2, whose cells were chosen with one seed per shard.
	HasShardSeeds bool

	// siblings completes the samples' paths to the row root, in the order of listSiblings.
	siblings []square.Hash
}

// Fits reports whether a record can hold the cells of the shards in shardMask, and a certificate of certificateSize bytes.
func Fits(geometry square.Geometry, shardMask uint32, certificateSize int) bool {
	cellCount := bits.OnesCount32(shardMask)
	size := fixedSize + cellCount*geometry.SampleSize() + bits.OnesCount64(findSiblings(shardMask))*hashSize + certificateSize
	return cellCount <= MaxCellCount && size <= GetMaxSize(geometry.BlockLength)
}

// GetMaxSize returns the bound on the encoded record of a block of blockLength bytes.
func GetMaxSize(blockLength int) int {
	if blockLength > largeBlockThreshold {
		return MaxLargeSize
	}
	return MaxSize
}

// findSiblings returns the mask of the tree nodes that are beside a path from a shard in shardMask, but on none.
func findSiblings(shardMask uint32) uint64 {
	var onPath, besidePath uint64
	for ; shardMask != 0; shardMask &= shardMask - 1 {
		for node := square.ShardCount + bits.TrailingZeros32(shardMask); node > 1; node /= 2 {
			onPath, besidePath = onPath|1<<node, besidePath|1<<(node^1)
		}
	}
	return besidePath &^ onPath
}

// listSiblings returns the nodes of findSiblings in descending order.
func listSiblings(shardMask uint32) (nodes []int) {
	for mask := findSiblings(shardMask); mask != 0; mask &^= 1 << nodes[len(nodes)-1] {
		nodes = append(nodes, bits.Len64(mask)-1)
	}
	return nodes
}

// ShardMask has bit i set if the cell of shard i is retained.
func (r *Record) ShardMask() (mask uint32) {
	for shardIndex, sample := range r.Samples {
		if sample != nil {
			mask |= 1 << shardIndex
		}
	}
	return mask
}

// Encode returns the stored form. shardRoots may be nil if the record has no samples.
func (r *Record) Encode(shardRoots *square.ShardRoots) []byte {
	mask := r.ShardMask()
	siblings := listSiblings(mask)
	size := fixedSize + bits.OnesCount32(mask)*r.Header.Commitment.Geometry().SampleSize() + len(siblings)*hashSize + len(r.Certificate)
	encoded := append(make([]byte, 0, size), formatVersion, r.Status)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(r.FirstSeen.Unix()))
	encoded = binary.BigEndian.AppendUint32(encoded, mask)
	encoded = append(encoded, slices.Delete(r.Header.Append(nil), networkIDOffset, networkIDOffset+hashSize)...)
	for _, sample := range r.Samples {
		encoded = append(encoded, sample...)
	}
	for _, node := range siblings {
		hash := computeNode(shardRoots, node)
		encoded = append(encoded, hash[:]...)
	}
	return wire.AppendChecksum(append(encoded, r.Certificate...))
}

func computeNode(shardRoots *square.ShardRoots, node int) square.Hash {
	if node >= square.ShardCount {
		return shardRoots[node-square.ShardCount]
	}
	return square.HashNode(computeNode(shardRoots, 2*node), computeNode(shardRoots, 2*node+1))
}

// Decode parses a record of the network with networkID. The samples and the certificate alias data.
func Decode(networkID [32]byte, data []byte) (*Record, error) {
	reader := wire.NewCheckedReader(data)
	version := reader.ReadUint8()
	if version < shardSeedVersion || version > formatVersion {
		reader.Fail(fmt.Errorf("version %d, expected %d to %d", version, shardSeedVersion, formatVersion))
	}
	record := &Record{Status: reader.ReadUint8(), FirstSeen: time.Unix(int64(reader.ReadUint32()), 0)}
	record.HasShardSeeds = version == shardSeedVersion
	mask := reader.ReadUint32()
	headerVersion := reader.ReadUint8()
	headerFields := reader.ReadBytes(max(header.GetSize(headerVersion)-networkIDOffset-hashSize, 0))
	encodedHeader := slices.Concat([]byte{headerVersion}, networkID[:], headerFields)
	var err error
	record.Header, err = header.Decode(encodedHeader)
	if reader.Fail(err); reader.Err() == nil {
		for remaining := mask; remaining != 0; remaining &= remaining - 1 {
			record.Samples[bits.TrailingZeros32(remaining)] = reader.ReadBytes(record.Header.Commitment.Geometry().SampleSize())
		}
		for range listSiblings(mask) {
			record.siblings = append(record.siblings, reader.ReadHash())
		}
	}
	if version == formatVersion {
		record.Certificate = reader.ReadRemaining()
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode block record: %w", err)
	}
	return record, nil
}

// ProveCells returns the cells of a decoded record, by shard index, with their paths to the header's row root.
func (r *Record) ProveCells(getCellIndex func(shardIndex int) int) (map[int]square.ProvenCell, error) {
	geometry := r.Header.Commitment.Geometry()
	var tree shardTree
	for index, node := range listSiblings(r.ShardMask()) {
		tree[node] = r.siblings[index]
	}
	for shardIndex, sample := range r.Samples {
		if sample == nil {
			continue
		}
		root, err := square.ComputeSampleRoot(geometry, getCellIndex(shardIndex), sample)
		if err != nil {
			return nil, fmt.Errorf("sample of shard %d: %w", shardIndex, err)
		}
		// A node is right once the last shard below it has been visited.
		node := square.ShardCount + shardIndex
		for tree[node] = root; node > 1; node /= 2 {
			tree[node/2] = square.HashNode(tree[node&^1], tree[node|1])
		}
	}
	if r.ShardMask() != 0 && tree[1] != r.Header.Commitment.RowRoot {
		return nil, fmt.Errorf("cells retained at height %d do not match the header", r.Header.Height)
	}
	cells := map[int]square.ProvenCell{}
	for shardIndex, sample := range r.Samples {
		if sample == nil {
			continue
		}
		var path [5]square.Hash
		for level := range path {
			path[level] = tree[(square.ShardCount+shardIndex)>>level^1]
		}
		cells[shardIndex] = square.NewProvenCell(geometry, shardIndex, getCellIndex(shardIndex), sample, path)
	}
	return cells, nil
}
