package square

import (
	"math/bits"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// Hash is a node of a Merkle tree.
type Hash = [32]byte

// HashNode returns the interior node with children left and right.
func HashNode(left, right Hash) Hash { return treehash.HashNode(&left, &right) }

// hashParent returns the parent of node, which has index in its level.
func hashParent(node, sibling *Hash, index int) Hash {
	if index&1 == 0 {
		return treehash.HashNode(node, sibling)
	}
	return treehash.HashNode(sibling, node)
}

// computePathRoot returns the root above node, which has index in its level.
// path lists the siblings from that level upward.
func computePathRoot(node Hash, index int, path []Hash) Hash {
	for level := range path {
		node = hashParent(&node, &path[level], index>>level)
	}
	return node
}

// tree is a perfect Merkle tree of at least two leaves. A position numbers its
// nodes in heap order: 1 is the root, and len(leaves)+i is leaf i.
type tree struct {
	leaves   []Hash
	interior []Hash // Indexed by position; as long as leaves.
}

// buildTree returns the tree over leaves, which it does not copy.
func buildTree(leaves []Hash) tree {
	t := tree{leaves: leaves, interior: make([]Hash, len(leaves))}
	t.hashInterior()
	return t
}

// computeLeafPath returns the siblings from leaf leafIndex up to the root over leaves.
func computeLeafPath(leaves []Hash, leafIndex int) []Hash {
	scratch := bufferpool.GetExact(len(leaves) * hashSize)
	defer scratch.Release()
	t := tree{leaves: leaves, interior: treehash.AsHashes(scratch.Bytes)}
	t.hashInterior()
	return t.getPath(leafIndex)
}

// buildLineTree returns the tree over the Width contiguous cells of a line.
func buildLineTree(g Geometry, cells []byte) tree {
	leaves := make([]Hash, g.Width())
	treehash.HashLeaves(leaves, cells, g.CellSize)
	return buildTree(leaves)
}

func (t tree) hashInterior() {
	children := t.leaves
	for count := len(children) / 2; count > 0; count /= 2 {
		parents := t.interior[count : 2*count]
		treehash.HashLevel(parents, children)
		children = parents
	}
}

func (t tree) root() Hash { return t.interior[1] }

func (t tree) getNode(position int) *Hash {
	if position >= len(t.leaves) {
		return &t.leaves[position-len(t.leaves)]
	}
	return &t.interior[position]
}

// copyPath fills path with the lowest len(path) siblings from position upward.
func (t tree) copyPath(path []Hash, position int) {
	for level := range path {
		path[level] = *t.getNode(position>>level ^ 1)
	}
}

// getNodePath returns the siblings from position up to the root.
func (t tree) getNodePath(position int) []Hash {
	path := make([]Hash, bits.Len(uint(position))-1)
	t.copyPath(path, position)
	return path
}

// getPath returns the siblings from leaf leafIndex up to the root.
func (t tree) getPath(leafIndex int) []Hash { return t.getNodePath(len(t.leaves) + leafIndex) }

// partialTree holds the nodes of a committed tree that verified proofs have
// opened. The whole path of a known node is known.
type partialTree struct {
	tree
	known []bool // Indexed by position.
}

func newPartialTree(leafCount int) partialTree {
	return partialTree{
		tree:  tree{leaves: make([]Hash, leafCount), interior: make([]Hash, leafCount)},
		known: make([]bool, 2*leafCount),
	}
}

func (t partialTree) hasLeaf(leafIndex int) bool { return t.known[len(t.leaves)+leafIndex] }

// contradictsLeaf reports whether leaf leafIndex is known and differs from hash.
func (t partialTree) contradictsLeaf(leafIndex int, hash Hash) bool {
	return t.hasLeaf(leafIndex) && t.leaves[leafIndex] != hash
}

// computeRoot returns the result of computePathRoot, but looks up the parent of
// two known nodes instead of hashing them.
func (t partialTree) computeRoot(node Hash, leafIndex int, path []Hash) Hash {
	for level := range path {
		position := (len(t.leaves) + leafIndex) >> level
		if t.known[position] && *t.getNode(position) == node && *t.getNode(position ^ 1) == path[level] {
			node = t.interior[position/2]
		} else {
			node = hashParent(&node, &path[level], position)
		}
	}
	return node
}

// addPath records a verified leaf with its siblings up to the root.
func (t partialTree) addPath(leafIndex int, leaf Hash, path []Hash) {
	node, position := leaf, len(t.leaves)+leafIndex
	for level := 0; !t.known[position]; level++ {
		*t.getNode(position), t.known[position] = node, true
		if position == 1 {
			return
		}
		*t.getNode(position ^ 1), t.known[position^1] = path[level], true
		node, position = hashParent(&node, &path[level], position), position/2
	}
}

// setLeaves records all leaves, which the caller has verified.
func (t partialTree) setLeaves(leaves []Hash) {
	copy(t.leaves, leaves)
	t.hashInterior()
	for position := range t.known {
		t.known[position] = true
	}
}

// reduceColumns sets roots[c] to the root over column c of matrix, which is
// row-major with len(roots) columns and a power-of-two row count. scratch has
// room for log2(row count) rows.
func reduceColumns(roots, matrix, scratch []Hash) {
	width, half := len(roots), len(matrix)/2
	switch len(matrix) {
	case width:
		copy(roots, matrix)
	case 2 * width:
		treehash.HashPairs(roots, matrix[:half], matrix[half:])
	default:
		reduceColumns(roots, matrix[:half], scratch)
		reduceColumns(scratch[:width], matrix[half:], scratch[width:])
		treehash.HashPairs(roots, roots, scratch[:width])
	}
}
