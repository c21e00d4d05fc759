package square

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/square/treehash"
)

// Commitment binds a block's length and every cell of its extended square.
type Commitment struct {
	BlockLength int
	// RowRoot is the root over the row roots, ColumnRoot over the column roots.
	RowRoot, ColumnRoot Hash
	// IsVersion1 marks the commitment in a header of version 1, whose geometry differs above 12 MiB.
	IsVersion1 bool
}

// Geometry returns the geometry of the block, or the zero Geometry if
// BlockLength is out of range. No proof verifies under the zero Geometry.
func (c Commitment) Geometry() Geometry {
	g, _ := selectGeometry(c.BlockLength, c.IsVersion1)
	return g
}

// ErrBlockMismatch means that a block is not the one that a commitment binds.
var ErrBlockMismatch = errors.New("block does not match the header's commitment")

// Extend returns the square of block in the geometry of c, or ErrBlockMismatch if it has another commitment.
func (c Commitment) Extend(block []byte) (*Square, error) {
	if len(block) != c.BlockLength {
		return nil, ErrBlockMismatch
	}
	extended, err := ExtendWithGeometry(c.Geometry(), block)
	if err == nil && extended.Commitment() != c {
		extended.Release()
		return nil, ErrBlockMismatch
	}
	return extended, err
}

// ShardRoots holds, for each shard, the root over the roots of its rows.
type ShardRoots [ShardCount]Hash

// ComputeRowRoot returns the root over the shard roots.
func (r ShardRoots) ComputeRowRoot() Hash {
	var interior [ShardCount]Hash
	t := tree{leaves: r[:], interior: interior[:]}
	t.hashInterior()
	return t.root()
}

// ComputeShardPath returns the siblings from shard shardIndex up to RowRoot.
func (r ShardRoots) ComputeShardPath(shardIndex int) [shardTreeDepth]Hash {
	assertIndex("shardIndex", shardIndex, ShardCount)
	return [shardTreeDepth]Hash(buildTree(r[:]).getPath(shardIndex))
}

// RootList holds the root of each row and each column of an extended square.
type RootList struct {
	Rows, Columns []Hash
}

// RootListSize returns the length in bytes of an encoded RootList.
func (g Geometry) RootListSize() int { return 2 * g.Width() * hashSize }

// DecodeRootList parses and copies the output of Encode. It does not verify it.
func DecodeRootList(g Geometry, encoded []byte) (*RootList, error) {
	if err := cmp.Or(g.validate(), checkLength("root list", len(encoded), g.RootListSize())); err != nil {
		return nil, err
	}
	hashes := slices.Clone(treehash.AsHashes(encoded))
	return &RootList{Rows: getChunk(hashes, 0, g.Width()), Columns: getChunk(hashes, 1, g.Width())}, nil
}

// Encode returns the row roots followed by the column roots.
func (l *RootList) Encode() []byte {
	return slices.Concat(treehash.AsBytes(l.Rows), treehash.AsBytes(l.Columns))
}

// Verify returns nil if l is the root list that commitment binds.
func (l *RootList) Verify(commitment Commitment) error {
	return l.verify(commitment.Geometry(), commitment)
}

func (l *RootList) verify(g Geometry, commitment Commitment) error {
	if err := l.checkShape(g); err != nil {
		return err
	}
	if computed := l.ComputeCommitment(g); computed != commitment {
		return fmt.Errorf("root list has RowRoot %x and ColumnRoot %x, expected %x and %x",
			computed.RowRoot, computed.ColumnRoot, commitment.RowRoot, commitment.ColumnRoot)
	}
	return nil
}

// ShardRoots returns the shard roots of a decoded or verified list.
func (l *RootList) ShardRoots() (roots ShardRoots) {
	rowTree := buildTree(l.Rows)
	for shardIndex := range roots {
		roots[shardIndex] = *rowTree.getNode(ShardCount + shardIndex)
	}
	return roots
}

// ProveRow returns the HalfRow.Proof of a row from a decoded or verified list.
func (l *RootList) ProveRow(rowIndex int) []Hash {
	assertIndex("rowIndex", rowIndex, len(l.Rows))
	return buildTree(l.Rows).getPath(rowIndex)
}

func (l *RootList) checkShape(g Geometry) error {
	if l == nil {
		return fmt.Errorf("root list is nil, expected %d roots", 2*g.Width())
	}
	return cmp.Or(g.validate(),
		checkLength("row root list", len(l.Rows), g.Width()),
		checkLength("column root list", len(l.Columns), g.Width()))
}

// ComputeCommitment returns the commitment to l, which has the shape of g.
func (l *RootList) ComputeCommitment(g Geometry) Commitment {
	return Commitment{
		BlockLength: g.BlockLength, RowRoot: buildTree(l.Rows).root(), ColumnRoot: buildTree(l.Columns).root(), IsVersion1: g.IsVersion1,
	}
}
