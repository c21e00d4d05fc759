package square

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// ProvenCell is a cell with the siblings from its leaf up to RowRoot.
type ProvenCell struct {
	Row, Column int
	Data        []byte
	Proof       []Hash
}

// NewProvenCell copies a sample of SampleSize bytes and completes its path with
// shardPath, the siblings from the shard root up to RowRoot.
func NewProvenCell(g Geometry, shardIndex, cellIndex int, sample []byte, shardPath [shardTreeDepth]Hash) ProvenCell {
	rowIndex, column := g.LocateCell(shardIndex, cellIndex)
	return ProvenCell{
		Row:    rowIndex,
		Column: column,
		Data:   slices.Clone(sample[:g.CellSize]),
		Proof:  slices.Concat(treehash.AsHashes(sample[g.CellSize:]), shardPath[:]),
	}
}

// DecodeProvenCell parses the output of Append without verifying it. The result
// aliases encoded.
func DecodeProvenCell(g Geometry, encoded []byte) (ProvenCell, error) {
	if err := cmp.Or(g.validate(), checkLength("proven cell", len(encoded), g.ProvenCellSize())); err != nil {
		return ProvenCell{}, err
	}
	return readProvenCell(wire.NewReader(encoded), g), nil
}

func readProvenCell(reader *wire.Reader, g Geometry) ProvenCell {
	return ProvenCell{
		Row:    int(reader.ReadUint16()),
		Column: int(reader.ReadUint16()),
		Data:   reader.ReadBytes(g.CellSize),
		Proof:  readHashes(reader, 2*g.lineDepth()),
	}
}

// Append appends the encoding of c, ProvenCellSize bytes, to dst.
func (c ProvenCell) Append(dst []byte) []byte {
	dst = appendIndex(appendIndex(dst, c.Row), c.Column)
	return appendHashes(append(dst, c.Data...), c.Proof)
}

// Verify returns nil if commitment binds c.Data at c.Row and c.Column.
func (c ProvenCell) Verify(commitment Commitment) error {
	g := commitment.Geometry()
	if err := c.checkShape(g); err != nil {
		return err
	}
	return c.checkRoot(computePathRoot(treehash.HashLeaf(c.Data), c.Row*g.Width()+c.Column, c.Proof), commitment)
}

func (c ProvenCell) checkShape(g Geometry) error {
	return cmp.Or(g.validate(),
		checkIndex("row", c.Row, g.Width()),
		checkIndex("column", c.Column, g.Width()),
		checkLength("cell", len(c.Data), g.CellSize),
		checkLength("cell proof", len(c.Proof), 2*g.lineDepth()))
}

func (c ProvenCell) checkRoot(computed Hash, commitment Commitment) error {
	if computed != commitment.RowRoot {
		return fmt.Errorf("cell (%d, %d) does not match root %x", c.Row, c.Column, commitment.RowRoot)
	}
	return nil
}

func appendIndex(dst []byte, index int) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(index))
}

func appendHashes(dst []byte, hashes []Hash) []byte { return append(dst, treehash.AsBytes(hashes)...) }

// readHashes returns the next count hashes. The result aliases the input.
func readHashes(reader *wire.Reader, count int) []Hash {
	return treehash.AsHashes(reader.ReadBytes(count * hashSize))
}
