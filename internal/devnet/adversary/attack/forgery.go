package attack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/square"
)

// ForgeFraudProofs returns well-formed fraud proofs against valid, the correct
// encoding of the block: line proofs from its committed cells in order,
// exchanged, repeated and altered, and the genuine proof of a square that
// differs from it in one cell.
func (a Attack) ForgeFraudProofs(valid Encoding) ([][]byte, error) {
	cells := make([]square.ProvenCell, valid.Square.Geometry().K)
	for column := range cells {
		cells[column] = valid.Square.ProveCell(0, column)
	}
	exchanged, repeated, altered := slices.Clone(cells), slices.Clone(cells), slices.Clone(cells)
	exchanged[0], exchanged[1] = cells[1], cells[0]
	repeated[1] = cells[0]
	altered[0] = valid.Square.ProveCell(0, 0)
	altered[0].Data[0] ^= 1
	var proofs [][]byte
	for _, line := range [][]square.ProvenCell{cells, exchanged, repeated, altered} {
		proofs = append(proofs, encodeFirstRowProof(valid.Roots, line))
	}
	a.Block.Behavior = BadEncoding
	defective, err := a.Encode(0)
	if err != nil {
		return nil, err
	}
	defer defective.Square.Release()
	genuine, err := defective.proveFraud()
	return append(proofs, genuine), err
}

// encodeFirstRowProof claims that cells are the left half of row 0 and
// contradict its root. Package square encodes only genuine proofs.
func encodeFirstRowProof(roots *square.RootList, cells []square.ProvenCell) []byte {
	const version, kindLine, axisRow, rootPosition = 2, 2, 0, 0xFFFF
	proof := binary.BigEndian.AppendUint16([]byte{version, kindLine, axisRow, 0, 0}, rootPosition)
	proof = appendHashes(append(proof, roots.Rows[0][:]...), roots.ProveRow(0))
	for position, cell := range cells {
		proof = append(binary.BigEndian.AppendUint16(proof, uint16(position)), axisRow)
		proof = append(proof, cell.Data...)
	}
	return appendHashes(proof, cells[0].Proof[bits.TrailingZeros(uint(len(cells))):])
}

func appendHashes(dst []byte, hashes []square.Hash) []byte {
	for _, hash := range hashes {
		dst = append(dst, hash[:]...)
	}
	return dst
}

// proveFraud returns the proof that an honest server derives from e.
func (e Encoding) proveFraud() ([]byte, error) {
	decoder, err := square.NewDecoder(e.ComputeCommitment())
	if err != nil {
		return nil, err
	}
	defer decoder.Release()
	if err := decoder.SetRootList(e.Roots); err != nil {
		return nil, err
	}
	for _, row := range e.ListRows(CellSet{}) {
		_ = decoder.AddHalfRow(row) // The decoder refuses a defective row.
	}
	_, err = decoder.Decode()
	if fraud, isFraud := errors.AsType[*square.FraudError](err); isFraud {
		return fraud.Proof, nil
	}
	return nil, errors.Join(fmt.Errorf("square of geometry %+v yields no fraud proof", e.Square.Geometry()), err)
}
