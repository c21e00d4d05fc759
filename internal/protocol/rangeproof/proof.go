package rangeproof

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// MaxSize bounds the length in bytes of an encoded Proof.
	MaxSize = square.MaxBlockLength + 1<<20

	proofVersion = 1
	// maxEnvelopeSize covers what an encoded Proof has besides its Cells.
	maxEnvelopeSize = 1 + 4 + header.MaxSize + header.MaxCertificateSize + 4 + 4 + 4
)

// Proof claims that the block of Header has certain bytes in a range.
type Proof struct {
	// Header's Signature may be zero.
	Header         header.Header
	Certificate    header.Certificate
	Offset, Length int
	// Cells are the proven cells of the range.
	Cells []byte
}

// GetMaxEncodedSize bounds the encoded Proof of a range of length bytes, in any block.
func GetMaxEncodedSize(length int) int {
	const maxRowOverhead, maxPartialCellsSize = 4 << 10, 2 << 10 // A row has at least 1 KiB, and then at most 640 bytes of hashes.
	return min(MaxSize, maxEnvelopeSize+2*min(length, MaxSize)+2*maxRowOverhead+maxPartialCellsSize)
}

// Encode returns the range proof of docs/formats/settlement.md.
func (p Proof) Encode() []byte {
	encoded := wire.AppendVariable(append(make([]byte, 0, maxEnvelopeSize+len(p.Cells)), proofVersion), append(p.Header.Append(nil), p.Certificate...))
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(p.Offset)), uint32(p.Length))
	return wire.AppendChecksum(append(encoded, p.Cells...))
}

// Decode parses the result of Encode, and authenticates nothing. Cells aliases encoded.
func Decode(encoded []byte) (Proof, error) {
	if len(encoded) > MaxSize {
		return Proof{}, fmt.Errorf("size exceeds the limit of %d bytes", MaxSize)
	}
	reader := wire.NewCheckedReader(encoded)
	reader.ExpectVersion(proofVersion)
	certified := wire.NewReader(reader.ReadVariable(header.MaxSize + header.MaxCertificateSize))
	p := Proof{Offset: int(reader.ReadUint32()), Length: int(reader.ReadUint32()), Cells: reader.ReadRemaining()}
	if err := reader.Finish(); err != nil {
		return Proof{}, err
	}
	p.Header, p.Certificate = header.Read(certified), slices.Clone(certified.ReadRemaining())
	if err := certified.Finish(); err != nil {
		return Proof{}, fmt.Errorf("decode certified header: %w", err)
	}
	return p, nil
}

// VerifyData returns the bytes of the range if Header commits to them. The caller authenticates Header.
func (p Proof) VerifyData() ([]byte, error) {
	return VerifyRange(p.Header.Commitment, p.Offset, p.Length, p.Cells)
}
