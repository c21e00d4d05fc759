// Package treehash computes the leaf and interior hashes of Merkle trees with
// standard keyed BLAKE3. The batch functions hash one input per SIMD lane,
// which BLAKE3 libraries offer only for the chunks of one long input.
package treehash

import (
	"encoding/binary"
	"fmt"
	"unsafe"
)

// Hash is a BLAKE3 digest.
type Hash = [Size]byte

const (
	// Size is the length of a Hash in bytes.
	Size = 32
	// MaxLeafSize is the length of one BLAKE3 chunk in bytes.
	MaxLeafSize = 1024
	// LeafKey is the BLAKE3 key of leaf hashes.
	LeafKey = "dasnet square v1 merkle leaf key"
	// NodeKey is the BLAKE3 key of interior nodes.
	NodeKey = "dasnet square v1 merkle node key"

	blockSize = 64
)

var leafKey, nodeKey = parseKey(LeafKey), parseKey(NodeKey)

func parseKey(key string) (words [8]uint32) {
	for index := range words {
		words[index] = binary.LittleEndian.Uint32([]byte(key[4*index:]))
	}
	return words
}

// batch describes equally long inputs. Block b of input i is the 32 bytes at
// offset i*stride + b*blockSize of low, then those at the same offset of high.
type batch struct {
	key        *[8]uint32
	low, high  []byte
	stride     int
	blockCount int
}

// HashLeaf returns the leaf hash of cell, whose length must be a multiple of
// 64 in [64, MaxLeafSize].
func HashLeaf(cell []byte) (hash Hash) {
	inputs := newLeafBatch(cell, len(cell))
	inputs.hashInput(&hash, 0)
	return hash
}

// HashNode returns the interior node with children left and right.
func HashNode(left, right *Hash) (hash Hash) {
	inputs := batch{key: &nodeKey, low: left[:], high: right[:], blockCount: 1}
	inputs.hashInput(&hash, 0)
	return hash
}

// HashLeaves sets hashes[i] to the leaf hash of the i-th cellSize bytes of cells.
func HashLeaves(hashes []Hash, cells []byte, cellSize int) {
	inputs := newLeafBatch(cells, cellSize)
	inputs.hashAll(hashes)
}

// HashLevel sets parents[i] to the node over children[2i] and children[2i+1].
// parents may be a prefix of children, which must not be empty.
func HashLevel(parents, children []Hash) {
	data := AsBytes(children)
	inputs := batch{key: &nodeKey, low: data, high: data[Size:], stride: 2 * Size, blockCount: 1}
	inputs.hashAll(parents)
}

// HashPairs sets parents[i] to the node over left[i] and right[i]. parents may
// be the same slice as left or right.
func HashPairs(parents, left, right []Hash) {
	inputs := batch{key: &nodeKey, low: AsBytes(left), high: AsBytes(right), stride: Size, blockCount: 1}
	inputs.hashAll(parents)
}

func newLeafBatch(cells []byte, cellSize int) batch {
	if cellSize < blockSize || cellSize > MaxLeafSize || cellSize%blockSize != 0 {
		panic(fmt.Sprintf("cellSize %d is not a multiple of 64 in [64, %d]", cellSize, MaxLeafSize))
	}
	return batch{key: &leafKey, low: cells, high: cells[Size:], stride: cellSize, blockCount: cellSize / blockSize}
}

func (b *batch) hashAll(hashes []Hash) {
	if len(hashes) == 0 {
		return
	}
	// The vector kernels do not check bounds.
	lastOffset := (len(hashes)-1)*b.stride + (b.blockCount-1)*blockSize + Size - 1
	_, _ = b.low[lastOffset], b.high[lastOffset]
	for index := b.hashVectors(hashes); index < len(hashes); index++ {
		b.hashInput(&hashes[index], index)
	}
}

// AsBytes returns the memory of hashes as bytes, without copying.
func AsBytes(hashes []Hash) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(hashes))), len(hashes)*Size)
}

// AsHashes returns the whole hashes in data, without copying.
func AsHashes(data []byte) []Hash {
	if len(data) < Size {
		return nil
	}
	return unsafe.Slice((*Hash)(data), len(data)/Size)
}
