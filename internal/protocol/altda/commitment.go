// Package altda defines the commitments that a rollup posts on its base chain, and decides
// their validity offline. See docs/formats/settlement.md.
package altda

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// prefix is Alt-DA's generic commitment type, dasnet's layer byte and the version.
	prefix = "\x01\x64\x02"
	// rangePrefix begins a commitment to a range of a block. Its offset and length follow.
	rangePrefix = "\x01\x64\x03"
	rangeSize   = 4 + 4

	maxApprovalsSize = 1 + epoch.MaxApprovalCount*epoch.ApprovalSize

	// MaxSize is the length in bytes of a commitment of the largest roster.
	// A commitment omits the producer's signature, which every voter has verified.
	MaxSize = len(rangePrefix) + rangeSize + header.MaxSize - ed25519.SignatureSize + maxApprovalsSize + header.MaxJointCertificateSize
)

// ErrInvalid marks a commitment that refers to no data, for every verifier and at any time.
// Any other error of this package means that the verifier cannot decide.
var ErrInvalid = errors.New("invalid commitment")

// ErrEarlierEpoch marks a commitment that is invalid only for a rollup that never used its epoch.
var ErrEarlierEpoch = errors.New("commitment of an earlier epoch")

// Encode returns the commitment to the block of h, which has the given joint certificate.
// approvals is the result of epoch.Chain.ListApprovals for the epoch of h.
func Encode(h header.Header, joint header.Certificate, approvals ...epoch.Approval) []byte {
	return appendCertifiedHeader([]byte(prefix), h, joint, approvals)
}

// EncodeRange is Encode for length bytes of the block from offset.
func EncodeRange(h header.Header, joint header.Certificate, offset, length int, approvals ...epoch.Approval) []byte {
	commitment := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(rangePrefix), uint32(offset)), uint32(length))
	return appendCertifiedHeader(commitment, h, joint, approvals)
}

func appendCertifiedHeader(dst []byte, h header.Header, joint header.Certificate, approvals []epoch.Approval) []byte {
	if dst = h.AppendBody(dst); len(approvals) > 0 {
		dst = epoch.AppendApprovals(dst, approvals)
	}
	return append(dst, joint...)
}

// Verify returns the header in commitment, with a zero Signature. Its result depends on the IDs and the BLS keys of chain,
// and not on a limit that operators may change. A longer chain changes it only from epoch.ErrUnknownEpoch, or to epoch.ErrEpochEnded.
func Verify(chain *epoch.Chain, commitment []byte) (header.Header, error) {
	root := chain.Root()
	if err := root.RequireRelayKeys(); err != nil {
		return header.Header{}, err
	}
	decoded, err := Decode(commitment)
	if err != nil {
		return header.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	h, joint := decoded.Header, decoded.Certificate
	_, err = chain.GetHeaderNetwork(h)
	switch {
	case err == nil:
		err = decoded.verifySignatures(chain)
	case !joint.IsWellFormedJoint():
		err = errors.New("certificate is not a joint certificate of any roster")
	case errors.Is(err, epoch.ErrUnknownEpoch):
		return header.Header{}, err
	case errors.Is(err, epoch.ErrEpochEnded):
		// A verifier without the next link accepts this certificate, so no other one may call it invalid.
		endedErr := err
		if err = decoded.verifySignatures(chain); err == nil {
			return header.Header{}, fmt.Errorf("retired keys have signed the commitment: %w", endedErr)
		}
	case h.NetworkID == root.ID && h.Epoch >= 1 && h.Epoch < root.Epoch:
		// Calling it invalid would change an answer that the earlier roster may have given.
		return header.Header{}, fmt.Errorf("%w: it has epoch %d, and the network file starts with epoch %d", ErrEarlierEpoch, h.Epoch, root.Epoch)
	}
	if err != nil {
		return header.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return h, nil
}

// IsWellFormed reports whether some network file could make commitment valid.
func IsWellFormed(commitment []byte) bool {
	decoded, err := Decode(commitment)
	return err == nil && decoded.Certificate.IsWellFormedJoint()
}

// GetCertificate returns the joint certificate in a well-formed commitment.
func GetCertificate(commitment []byte) header.Certificate {
	decoded, _ := Decode(commitment)
	return decoded.Certificate
}

// Commitment is the content of an encoded commitment.
type Commitment struct {
	// Header has a zero Signature.
	Header      header.Header
	Certificate header.Certificate
	// Approvals is empty in the root epoch. It shows to a verifier without the link that the epoch may exist.
	Approvals []epoch.Approval
	// Offset and Length are the committed bytes, which are the whole block in version 2.
	Offset, Length int
}

// Decode parses a commitment of version 2 or 3. The result is not authenticated until Verify succeeds.
func Decode(commitment []byte) (Commitment, error) {
	hasRange := bytes.HasPrefix(commitment, []byte(rangePrefix))
	if !hasRange && !bytes.HasPrefix(commitment, []byte(prefix)) {
		return Commitment{}, fmt.Errorf("type, layer and version bytes are 0x%.3x, expected %#x or %#x", commitment, prefix, rangePrefix)
	}
	if len(commitment) > MaxSize {
		return Commitment{}, fmt.Errorf("length exceeds %d bytes", MaxSize)
	}
	reader := wire.NewReader(commitment[len(prefix):])
	var offset, length int64
	if hasRange {
		offset, length = int64(reader.ReadUint32()), int64(reader.ReadUint32())
	}
	h := header.ReadBody(reader)
	var approvals []epoch.Approval
	if h.LinkHash != [32]byte{} {
		approvals = epoch.ReadApprovals(reader)
	}
	joint := reader.ReadRemaining()
	if err := reader.Finish(); err != nil {
		return Commitment{}, fmt.Errorf("decode header: %w", err)
	}
	if blockLength := int64(h.Commitment.BlockLength); !hasRange {
		length = blockLength
	} else if length == 0 || offset+length > blockLength {
		return Commitment{}, fmt.Errorf("range with offset %d and length %d is empty or outside the block of %d bytes", offset, length, blockLength)
	}
	return Commitment{h, joint, approvals, int(offset), int(length)}, nil
}

// verifySignatures checks the approvals and the certificate of c, whose epoch is known to chain.
func (c Commitment) verifySignatures(chain *epoch.Chain) error {
	h, joint := c.Header, c.Certificate
	if !slices.Equal(c.Approvals, chain.ListApprovals(h.Epoch)) {
		return fmt.Errorf("the approvals are not those of epoch %d", h.Epoch)
	}
	network, _ := chain.GetNetwork(h.Epoch)
	expectedSize := 1 + header.VoteSize + wire.GetBitmapSize(len(network.Storage)) + wire.GetBitmapSize(len(network.Relays))
	if len(joint) != expectedSize {
		return fmt.Errorf("certificate has %d bytes, expected a joint certificate of %d", len(joint), expectedSize)
	}
	return joint.VerifyJoint(network, h.Hash())
}
