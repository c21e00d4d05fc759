package square

import (
	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// A multiproof proves several leaves of one tree. Level by level from the leaves, and from
// left to right, it holds the sibling of each known node whose sibling is not known.

// ascendLevel replaces indices, which strictly ascend, by their parents. For each parent it calls visit with
// the parent's position in the result, its first known child's position in indices, and whether both children are known.
func ascendLevel(indices []int, visit func(parent, child int, hasSibling bool)) []int {
	parentCount := 0
	for child := 0; child < len(indices); child++ {
		hasSibling := child+1 < len(indices) && indices[child+1] == indices[child]^1
		visit(parentCount, child, hasSibling)
		indices[parentCount] = indices[child] >> 1
		if parentCount++; hasSibling {
			child++
		}
	}
	return indices[:parentCount]
}

// appendMultiproof takes the path of each of at least one leaf. It overwrites indices and the elements of paths.
func appendMultiproof(dst []byte, indices []int, paths [][]Hash) []byte {
	for level := range len(paths[0]) {
		indices = ascendLevel(indices, func(parent, child int, hasSibling bool) {
			if paths[parent] = paths[child]; !hasSibling {
				dst = append(dst, paths[child][level][:]...)
			}
		})
	}
	return dst
}

// computeMultiproofRoot reads a multiproof for at least one leaf of a tree of depth levels. It overwrites indices and nodes.
func computeMultiproofRoot(reader *wire.Reader, indices []int, nodes []Hash, depth int) Hash {
	scratch := bufferpool.GetExact(2 * len(nodes) * hashSize)
	defer scratch.Release()
	children := treehash.AsHashes(scratch.Bytes)
	for range depth {
		indices = ascendLevel(indices, func(parent, child int, hasSibling bool) {
			known := 2*parent + indices[child]&1
			if children[known] = nodes[child]; hasSibling {
				children[known^1] = nodes[child+1]
			} else {
				reader.ReadInto(children[known^1][:])
			}
		})
		treehash.HashLevel(nodes[:len(indices)], children)
	}
	return nodes[0]
}
