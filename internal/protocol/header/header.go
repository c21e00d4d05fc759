// Package header defines the producer's signed block header, the votes of storage nodes
// and relays, and their aggregate, the certificate. See docs/formats/header.md.
package header

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// Size is the length of an encoded Header in bytes.
	Size = bodySize + ed25519.SignatureSize

	bodySize      = 1 + 32 + 4 + 8 + 4 + 32 + 32
	headerVersion = 1
	headerDomain  = "dasnet/header/v1"
	preimageSize  = len(headerDomain) + bodySize
)

// Header commits to one block. Headers are comparable with ==.
type Header struct {
	NetworkID  [32]byte
	Epoch      uint32
	Height     uint64
	Commitment square.Commitment
	Signature  [ed25519.SignatureSize]byte
}

// Sign returns the header of a block, signed with the producer's key.
func Sign(network *roster.Network, key *roster.PrivateKey, height uint64, commitment square.Commitment) Header {
	header := Header{NetworkID: network.ID, Epoch: network.Epoch, Height: height, Commitment: commitment}
	preimage := header.encodePreimage()
	copy(header.Signature[:], ed25519.Sign(key.Identity, preimage[:]))
	return header
}

// Hash covers every field except Signature, so signing again creates no new header.
func (h Header) Hash() Hash {
	preimage := h.encodePreimage()
	return sha256.Sum256(preimage[:])
}

// Verify checks that h belongs to network, is well-formed and is signed by its producer. It ignores
// network.MaxBlockSize, which operators may lower after h was certified: servers apply that to new blocks.
func (h Header) Verify(network *roster.Network) error {
	switch {
	case h.NetworkID != network.ID:
		return fmt.Errorf("header has network ID %x, expected %x", h.NetworkID, network.ID)
	case h.Epoch != network.Epoch:
		return fmt.Errorf("header has epoch %d, expected %d", h.Epoch, network.Epoch)
	case h.Height < 1 || h.Height > MaxHeight:
		return fmt.Errorf("header height %d out of range [1, %d]", h.Height, MaxHeight)
	case h.Commitment.BlockLength < 1 || h.Commitment.BlockLength > square.MaxBlockLength:
		return fmt.Errorf("header block length %d out of range [1, %d]", h.Commitment.BlockLength, square.MaxBlockLength)
	case !h.hasValidSignature(network):
		return fmt.Errorf("header at height %d has an invalid producer signature", h.Height)
	}
	return nil
}

func (h Header) hasValidSignature(network *roster.Network) bool {
	preimage := h.encodePreimage()
	return network.CheckSignature(preimage[:], h.Signature[:], func() bool {
		return ed25519.Verify(network.Producer.IdentityKey, preimage[:], h.Signature[:])
	})
}

// Append appends the Size bytes of h to dst.
func (h Header) Append(dst []byte) []byte { return append(h.appendBody(dst), h.Signature[:]...) }

func (h Header) appendBody(dst []byte) []byte {
	dst = append(dst, headerVersion)
	dst = append(dst, h.NetworkID[:]...)
	dst = binary.BigEndian.AppendUint32(dst, h.Epoch)
	dst = binary.BigEndian.AppendUint64(dst, h.Height)
	dst = binary.BigEndian.AppendUint32(dst, uint32(h.Commitment.BlockLength))
	dst = append(dst, h.Commitment.RowRoot[:]...)
	return append(dst, h.Commitment.ColumnRoot[:]...)
}

// encodePreimage returns the message that is both hashed and signed.
func (h Header) encodePreimage() (preimage [preimageSize]byte) {
	h.appendBody(append(preimage[:0], headerDomain...))
	return preimage
}

// Decode parses exactly Size bytes. The result has a valid Commitment.Geometry,
// but is not authenticated until Verify succeeds.
func Decode(data []byte) (Header, error) {
	reader := wire.NewReader(data)
	header := Read(reader)
	if err := reader.Finish(); err != nil {
		return Header{}, fmt.Errorf("decode header: %w", err)
	}
	return header, nil
}

// Read is Decode for a header inside a larger message. It records failure in reader.
func Read(reader *wire.Reader) Header {
	reader.ExpectVersion(headerVersion)
	header := Header{NetworkID: reader.ReadHash(), Epoch: reader.ReadUint32(), Height: reader.ReadUint64()}
	header.Commitment = square.Commitment{
		BlockLength: int(reader.ReadUint32()),
		RowRoot:     reader.ReadHash(),
		ColumnRoot:  reader.ReadHash(),
	}
	reader.ReadInto(header.Signature[:])
	_, err := square.NewGeometry(header.Commitment.BlockLength)
	reader.Fail(err)
	return header
}
