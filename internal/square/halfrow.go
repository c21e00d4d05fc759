package square

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/wire"
)

// HalfRow is the left half of any of the 2K rows, with the siblings from the
// row's root up to RowRoot. The left half determines the right half.
type HalfRow struct {
	Row   int
	Data  []byte
	Proof []Hash
}

// DecodeHalfRow parses the output of Append without verifying it. The result
// aliases encoded.
func DecodeHalfRow(g Geometry, encoded []byte) (HalfRow, error) {
	if err := cmp.Or(g.validate(), checkLength("encoded half-row", len(encoded), g.EncodedHalfRowSize())); err != nil {
		return HalfRow{}, err
	}
	return readHalfRow(wire.NewReader(encoded), g), nil
}

func readHalfRow(reader *wire.Reader, g Geometry) HalfRow {
	return HalfRow{
		Row:   int(reader.ReadUint16()),
		Data:  reader.ReadBytes(g.HalfRowSize()),
		Proof: readHashes(reader, g.lineDepth()),
	}
}

// Append appends the encoding of h, EncodedHalfRowSize bytes, to dst.
func (h HalfRow) Append(dst []byte) []byte {
	dst = slices.Grow(dst, indexSize+len(h.Data)+len(h.Proof)*hashSize)
	return appendHashes(append(appendIndex(dst, h.Row), h.Data...), h.Proof)
}

// Verify returns nil if commitment binds the extension of h.Data as row h.Row.
func (h HalfRow) Verify(commitment Commitment) error {
	g := commitment.Geometry()
	if err := h.checkShape(g); err != nil {
		return err
	}
	return h.checkRoot(computeRowRoot(g, h.Data, nil), commitment)
}

func (h HalfRow) checkShape(g Geometry) error {
	return cmp.Or(g.validate(),
		checkIndex("row", h.Row, g.Width()),
		checkLength("half-row", len(h.Data), g.HalfRowSize()),
		checkLength("half-row proof", len(h.Proof), g.lineDepth()))
}

// checkRoot returns nil if h.Proof leads from rowRoot to the committed RowRoot.
func (h HalfRow) checkRoot(rowRoot Hash, commitment Commitment) error {
	if computePathRoot(rowRoot, h.Row, h.Proof) != commitment.RowRoot {
		return newRowMismatchError(h.Row)
	}
	return nil
}

func newRowMismatchError(rowIndex int) error {
	return fmt.Errorf("extension of half-row %d does not match its committed root", rowIndex)
}

// VerifyShard returns nil if shard holds the left halves of the rows of shard
// shardIndex. The caller has verified roots against the commitment.
func VerifyShard(g Geometry, roots *RootList, shardIndex int, shard []byte) error {
	if err := roots.checkShape(g); err != nil {
		return err
	}
	return visitShardRows(g, shardIndex, shard, func(rowIndex int, left []byte) error {
		if computeRowRoot(g, left, nil) != roots.Rows[rowIndex] {
			return newRowMismatchError(rowIndex)
		}
		return nil
	})
}

// visitShardRows calls visit in parallel for every half-row of shard, and
// returns the error of the lowest row.
func visitShardRows(g Geometry, shardIndex int, shard []byte, visit func(rowIndex int, left []byte) error) error {
	if err := cmp.Or(checkIndex("shardIndex", shardIndex, ShardCount), checkLength("shard", len(shard), g.ShardSize())); err != nil {
		return err
	}
	rowErrors := make([]error, g.RowsPerShard())
	parallel.RunTasks(len(rowErrors), func(offset int) {
		rowErrors[offset] = visit(shardIndex*g.RowsPerShard()+offset, getChunk(shard, offset, g.HalfRowSize()))
	})
	return cmp.Or(rowErrors...)
}
