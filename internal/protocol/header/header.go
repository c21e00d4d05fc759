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
	// MinSize is the length in bytes of an encoded Header of version 1.
	MinSize = version1BodySize + ed25519.SignatureSize
	// MaxSize is the length in bytes of an encoded Header of version 2.
	MaxSize = version2BodySize + ed25519.SignatureSize

	version1BodySize = 1 + 32 + 4 + 8 + 4 + 32 + 32
	version2BodySize = version1BodySize + 32 + 8 + 2 + 1 + len(KeyDigest{})

	// headerDomain is followed by the header's version byte, which separates the versions.
	headerDomain    = "dasnet/header/v1"
	maxPreimageSize = len(headerDomain) + version2BodySize
)

// PayloadFormat tells readers how to interpret a block. No value makes a header invalid,
// so the validity of a commitment does not depend on the formats that a verifier knows.
type PayloadFormat uint8

// The defined payload formats.
const (
	// PayloadRaw marks a block that is one submission.
	PayloadRaw PayloadFormat = 0
	// PayloadBlobs marks a block that starts with an index of its blobs.
	PayloadBlobs PayloadFormat = 1
)

// KeyDigest identifies an idempotency key. It is zero for a submission without one.
type KeyDigest [16]byte

// HashKey returns the KeyDigest of an idempotency key.
func HashKey(key string) KeyDigest {
	hash := sha256.Sum256([]byte(key))
	return KeyDigest(hash[:])
}

// Header commits to one block. Headers are comparable with ==.
// A header has version 1 if Commitment.IsVersion1 is set, and version 2 otherwise.
type Header struct {
	NetworkID  [32]byte
	Epoch      uint32
	Height     uint64
	Commitment square.Commitment

	// The fields from LinkHash to KeyDigest are zero in a header of version 1.

	// LinkHash is the hash of the link that leads to Epoch. It is zero in the root epoch, which has no link.
	LinkHash [32]byte
	// Term is the term that the producer held when it assigned Height.
	Term uint64
	// ProducerIndex is the index of the signer among the epoch's producers.
	ProducerIndex uint16
	PayloadFormat PayloadFormat
	KeyDigest     KeyDigest

	Signature [ed25519.SignatureSize]byte
}

// Sign returns the signed header of a raw block with term 0 and no idempotency key.
// The header has the version of commitment.
func Sign(network *roster.Network, key *roster.PrivateKey, height uint64, commitment square.Commitment) Header {
	return Header{Height: height, Commitment: commitment}.Sign(network, key)
}

// Sign returns h with the NetworkID, Epoch and LinkHash of network and the ProducerIndex of key, and signed with key.
func (h Header) Sign(network *roster.Network, key *roster.PrivateKey) Header {
	h.NetworkID, h.Epoch, h.LinkHash = network.ID, network.Epoch, network.LinkHash
	if signer, isMember := network.FindNode(key.IdentityKey()); isMember && signer.Role == roster.RoleProducer {
		h.ProducerIndex = uint16(signer.Index)
	}
	copy(h.Signature[:], ed25519.Sign(key.Identity, h.appendPreimage(nil)))
	return h
}

// Version returns 1 or 2.
func (h Header) Version() uint8 {
	if h.Commitment.IsVersion1 {
		return 1
	}
	return 2
}

// Size returns the length in bytes of the encoded header.
func (h Header) Size() int { return GetSize(h.Version()) }

// GetSize returns the length in bytes of an encoded header that starts with version, or 0 for an unknown version.
func GetSize(version uint8) int {
	switch version {
	case 1:
		return MinSize
	case 2:
		return MaxSize
	}
	return 0
}

// Hash covers every field except Signature, so signing again creates no new header.
func (h Header) Hash() Hash {
	var buffer [maxPreimageSize]byte
	return sha256.Sum256(h.appendPreimage(buffer[:0]))
}

// Verify checks that h belongs to network, is well-formed and is signed by its producer. It ignores
// network.MaxBlockSize, which operators may lower after h was certified: servers apply that to new blocks.
func (h Header) Verify(network *roster.Network) error {
	if err := h.CheckEpoch(network); err != nil {
		return err
	}
	switch {
	case h.Height < 1 || h.Height > MaxHeight:
		return fmt.Errorf("header height %d out of range [1, %d]", h.Height, MaxHeight)
	case h.Commitment.BlockLength < 1 || h.Commitment.BlockLength > square.MaxBlockLength:
		return fmt.Errorf("header block length %d out of range [1, %d]", h.Commitment.BlockLength, square.MaxBlockLength)
	case int(h.ProducerIndex) >= len(network.Producers):
		return fmt.Errorf("header producer index %d out of range [0, %d)", h.ProducerIndex, len(network.Producers))
	case h.Commitment.IsVersion1 && (h.Term != 0 || h.ProducerIndex != 0 || h.PayloadFormat != PayloadRaw || h.KeyDigest != KeyDigest{}):
		return fmt.Errorf("header of version 1 at height %d has a term, producer index, payload format or key digest, which its signature does not cover", h.Height)
	case !h.hasValidSignature(network):
		return fmt.Errorf("header at height %d has an invalid producer signature", h.Height)
	}
	return nil
}

// CheckEpoch returns an error unless the NetworkID, Epoch and LinkHash of h name the roster of network, and its
// Height is not below network.FirstHeight. Only an epoch.Chain knows the height at which an epoch ends.
func (h Header) CheckEpoch(network *roster.Network) error {
	switch {
	case h.NetworkID != network.ID:
		return fmt.Errorf("header has network ID %x, expected %x", h.NetworkID, network.ID)
	case h.Epoch != network.Epoch:
		return fmt.Errorf("header has epoch %d, expected %d", h.Epoch, network.Epoch)
	case h.LinkHash != network.LinkHash:
		return fmt.Errorf("header has link hash %x, expected %x in epoch %d", h.LinkHash, network.LinkHash, network.Epoch)
	case h.Commitment.IsVersion1 && h.LinkHash != [32]byte{}:
		return fmt.Errorf("header has version 1, which is valid only in the root epoch, and epoch %d", h.Epoch)
	case h.Height < network.FirstHeight:
		return fmt.Errorf("header has height %d, and epoch %d starts at height %d", h.Height, network.Epoch, network.FirstHeight)
	}
	return nil
}

func (h Header) hasValidSignature(network *roster.Network) bool {
	preimage := h.appendPreimage(make([]byte, 0, maxPreimageSize))
	return network.CheckSignature(preimage, h.Signature[:], func() bool {
		return ed25519.Verify(network.Producers[h.ProducerIndex].IdentityKey, preimage, h.Signature[:])
	})
}

// Append appends the encoding of h, which has h.Size() bytes, to dst.
func (h Header) Append(dst []byte) []byte { return append(h.AppendBody(dst), h.Signature[:]...) }

// AppendBody appends the encoding of h without its Signature to dst.
func (h Header) AppendBody(dst []byte) []byte {
	dst = append(dst, h.Version())
	dst = append(dst, h.NetworkID[:]...)
	dst = binary.BigEndian.AppendUint32(dst, h.Epoch)
	dst = binary.BigEndian.AppendUint64(dst, h.Height)
	dst = binary.BigEndian.AppendUint32(dst, uint32(h.Commitment.BlockLength))
	dst = append(dst, h.Commitment.RowRoot[:]...)
	dst = append(dst, h.Commitment.ColumnRoot[:]...)
	if h.Commitment.IsVersion1 {
		return dst
	}
	dst = append(dst, h.LinkHash[:]...)
	dst = binary.BigEndian.AppendUint64(dst, h.Term)
	dst = binary.BigEndian.AppendUint16(dst, h.ProducerIndex)
	dst = append(dst, byte(h.PayloadFormat))
	return append(dst, h.KeyDigest[:]...)
}

// appendPreimage appends the message that is both hashed and signed.
func (h Header) appendPreimage(dst []byte) []byte { return h.AppendBody(append(dst, headerDomain...)) }

// Decode parses exactly one header of either version. The result has a valid
// Commitment.Geometry, but is not authenticated until Verify succeeds.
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
	header := ReadBody(reader)
	reader.ReadInto(header.Signature[:])
	return header
}

// ReadBody is Read for the output of AppendBody.
func ReadBody(reader *wire.Reader) Header {
	version := reader.ReadUint8()
	if GetSize(version) == 0 {
		reader.Fail(fmt.Errorf("header version %d, expected 1 or 2", version))
	}
	header := Header{NetworkID: reader.ReadHash(), Epoch: reader.ReadUint32(), Height: reader.ReadUint64()}
	header.Commitment = square.Commitment{
		BlockLength: int(reader.ReadUint32()),
		RowRoot:     reader.ReadHash(),
		ColumnRoot:  reader.ReadHash(),
		IsVersion1:  version == 1,
	}
	if !header.Commitment.IsVersion1 {
		header.LinkHash, header.Term, header.ProducerIndex = reader.ReadHash(), reader.ReadUint64(), reader.ReadUint16()
		header.PayloadFormat = PayloadFormat(reader.ReadUint8())
		reader.ReadInto(header.KeyDigest[:])
	}
	_, err := square.NewGeometry(header.Commitment.BlockLength)
	reader.Fail(err)
	return header
}
