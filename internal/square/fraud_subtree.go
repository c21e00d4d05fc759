package square

import (
	"fmt"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/wire"
)

// subtreeProof shows that RowRoot and ColumnRoot bind different leaves for the
// 2^height rows under one node of the tree over the row roots. It does not need
// that node to be opened.
type subtreeProof struct {
	height    int
	nodeIndex int // The index of node among the nodes at height.
	node      Hash
	nodePath  []Hash // Siblings from node up to RowRoot.
	leaves    []Hash // The rows' leaf hashes under ColumnRoot, row-major.
	// columnPaths holds, for each column, the siblings from the node over these
	// rows up to the column's root.
	columnPaths []Hash
}

func (g Geometry) subtreeProofSize(height int) int {
	pathLength := g.lineDepth() - height
	hashCount := 1 + pathLength + g.Width()<<height + g.Width()*pathLength
	return fraudProofPrefixSize + 2*indexSize + hashCount*hashSize
}

// newSubtreeProof takes the node from rowRoots and all other hashes from cells.
func newSubtreeProof(cells *grid, rowRoots tree, height, nodeIndex int) *subtreeProof {
	width, pathLength := cells.Width(), cells.lineDepth()-height
	position := width>>height + nodeIndex
	p := &subtreeProof{
		height:      height,
		nodeIndex:   nodeIndex,
		node:        *rowRoots.getNode(position),
		nodePath:    rowRoots.getNodePath(position),
		leaves:      getChunk(cells.base.hashes, nodeIndex, width<<height),
		columnPaths: make([]Hash, width*pathLength),
	}
	parallel.RunTasks(pathLength, func(level int) {
		siblings := make([]Hash, width)
		cells.hashColumns(siblings, getChunk(cells.base.hashes, nodeIndex>>level^1, width<<(height+level)))
		for column, sibling := range siblings {
			p.columnPaths[column*pathLength+level] = sibling
		}
	})
	return p
}

func (p *subtreeProof) encode() []byte {
	encoded := appendIndex(appendIndex([]byte{fraudProofVersion, kindSubtree}, p.height), p.nodeIndex)
	for _, hashes := range [][]Hash{{p.node}, p.nodePath, p.leaves, p.columnPaths} {
		encoded = appendHashes(encoded, hashes)
	}
	return encoded
}

func readSubtreeProof(reader *wire.Reader, g Geometry) (*subtreeProof, error) {
	height := readIndex(reader, "height", g.lineDepth()+1)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	pathLength := g.lineDepth() - height
	p := &subtreeProof{
		height:      height,
		nodeIndex:   readIndex(reader, "nodeIndex", g.Width()>>height),
		node:        reader.ReadHash(),
		nodePath:    readHashes(reader, pathLength),
		leaves:      readHashes(reader, g.Width()<<height),
		columnPaths: readHashes(reader, g.Width()*pathLength),
	}
	return p, reader.Finish()
}

func verifySubtreeProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	p, err := readSubtreeProof(reader, g)
	if err != nil {
		return err
	}
	if computePathRoot(p.node, p.nodeIndex, p.nodePath) != commitment.RowRoot {
		return fmt.Errorf("node %d at height %d does not match RowRoot", p.nodeIndex, p.height)
	}
	columnRoots := make([]Hash, g.Width())
	g.hashColumns(columnRoots, p.leaves)
	for column, node := range columnRoots {
		columnRoots[column] = computePathRoot(node, p.nodeIndex, getChunk(p.columnPaths, column, len(p.nodePath)))
	}
	if buildTree(columnRoots).root() != commitment.ColumnRoot {
		return fmt.Errorf("leaves under node %d at height %d do not match ColumnRoot", p.nodeIndex, p.height)
	}
	if buildTree(p.leaves).root() == p.node {
		return errNoContradiction
	}
	return nil
}
