package square

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
)

// MaxFraudProofSize bounds the length in bytes of every fraud proof.
const MaxFraudProofSize = 1280 << 10

// MaxCompactProofSize bounds the length in bytes of every line proof and padding proof.
const MaxCompactProofSize = 256 << 10

// IsCompactProofSize reports whether size is that of a fraud proof which every light node can afford to download.
func IsCompactProofSize(size int) bool { return size > 0 && size <= MaxCompactProofSize }

// A fraud proof starts with fraudProofVersion and its kind.
const (
	fraudProofVersion    = 2
	fraudProofPrefixSize = 2

	kindPadding = 1
	kindLine    = 2
	kindSubtree = 3
	kindSquare  = 4
)

var errNoContradiction = errors.New("proven data is consistent with a correct encoding")

// FraudError reports an incorrectly encoded block.
type FraudError struct {
	// Proof passes VerifyFraudProof for the block's commitment. It is read-only.
	Proof []byte
}

func (e *FraudError) Error() string {
	return fmt.Sprintf("block is encoded incorrectly (fraud proof of %d bytes)", len(e.Proof))
}

// IsFallback reports whether the proof is of a large kind, which a node with the root list never needs.
func (e *FraudError) IsFallback() bool { return e.Proof[1] == kindSubtree || e.Proof[1] == kindSquare }

// VerifyFraudProof returns nil if proof shows that commitment is not the
// commitment of any correctly encoded block.
func VerifyFraudProof(commitment Commitment, proof []byte) error {
	g, err := selectGeometry(commitment.BlockLength, commitment.IsVersion1)
	if err != nil {
		return err
	}
	if len(proof) > MaxFraudProofSize {
		return fmt.Errorf("fraud proof of %d bytes exceeds the limit of %d", len(proof), MaxFraudProofSize)
	}
	reader := wire.NewReader(proof)
	reader.ExpectVersion(fraudProofVersion)
	switch kind := reader.ReadUint8(); kind {
	case kindPadding:
		err = verifyPaddingProof(reader, g, commitment)
	case kindLine:
		err = verifyLineProof(reader, g, commitment)
	case kindSubtree:
		err = verifySubtreeProof(reader, g, commitment)
	case kindSquare:
		err = verifySquareProof(reader, g, commitment)
	default:
		err = cmp.Or(reader.Err(), fmt.Errorf("unknown kind %d", kind))
	}
	if err != nil {
		return fmt.Errorf("invalid fraud proof: %w", err)
	}
	return nil
}

// findNonZeroPadding returns the column of the first non-zero padding byte in
// cells, which start at firstColumn of row rowIndex and lie in one half of it.
func (g Geometry) findNonZeroPadding(rowIndex, firstColumn int, cells []byte) (column int, found bool) {
	if rowIndex >= g.K || firstColumn >= g.K {
		return 0, false
	}
	dataLength := min(max(g.BlockLength-(rowIndex*g.K+firstColumn)*g.CellSize, 0), len(cells))
	padding := cells[dataLength:]
	if bytes.Count(padding, []byte{0}) == len(padding) { // Vectorized, unlike IndexFunc.
		return 0, false
	}
	offset := dataLength + slices.IndexFunc(padding, func(value byte) bool { return value != 0 })
	return firstColumn + offset/g.CellSize, true
}

// encodePaddingProof returns the proof that cell has non-zero padding.
func encodePaddingProof(cell ProvenCell) []byte {
	return cell.Append([]byte{fraudProofVersion, kindPadding})
}

func verifyPaddingProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	cell := readProvenCell(reader, g)
	if err := cmp.Or(reader.Finish(), cell.Verify(commitment)); err != nil {
		return err
	}
	if _, found := g.findNonZeroPadding(cell.Row, cell.Column, cell.Data); !found {
		return errNoContradiction
	}
	return nil
}

func (g Geometry) squareProofSize() int { return fraudProofPrefixSize + g.K*g.EncodedHalfRowSize() }

// encodeSquareProof returns the proof that K half-rows, in ascending order,
// determine a square with another commitment. It needs no further opened root,
// but fits MaxFraudProofSize only for blocks of up to 1 MiB.
func encodeSquareProof(halfRows []HalfRow) []byte {
	proof := []byte{fraudProofVersion, kindSquare}
	for _, halfRow := range halfRows {
		proof = halfRow.Append(proof)
	}
	return proof
}

func verifySquareProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	if err := checkLength("square proof", fraudProofPrefixSize+reader.Len(), g.squareProofSize()); err != nil {
		return err
	}
	cells := newGrid(g)
	defer cells.release()
	present, previousRow := make([]bool, g.Width()), -1
	for range g.K {
		halfRow := readHalfRow(reader, g)
		if err := cmp.Or(checkAscending(previousRow, halfRow.Row), halfRow.Verify(commitment)); err != nil {
			return err
		}
		copy(cells.getLeft(halfRow.Row), halfRow.Data)
		present[halfRow.Row], previousRow = true, halfRow.Row
	}
	cells.repairLeftHalves(present)
	if cells.computeRoots(cells.hashRow).ComputeCommitment(g) == commitment {
		return errNoContradiction
	}
	return nil
}

func checkAscending(previous, position int) error {
	if position <= previous {
		return fmt.Errorf("position %d follows position %d, expected strictly ascending order", position, previous)
	}
	return nil
}
