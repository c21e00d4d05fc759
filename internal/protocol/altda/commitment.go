// Package altda defines the commitments that a rollup posts on its base chain, and decides
// their validity offline. See docs/formats/settlement.md.
package altda

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// prefix is Alt-DA's generic commitment type, dasnet's layer byte and the version.
	prefix = "\x01\x64\x02"
	// headerBodySize omits the producer's signature, which every voter has verified.
	headerBodySize    = header.Size - ed25519.SignatureSize
	certificateOffset = len(prefix) + headerBodySize

	// MaxSize is the length in bytes of a commitment of the largest roster.
	MaxSize = certificateOffset + header.MaxJointCertificateSize
)

// ErrInvalid marks a commitment that refers to no data, for every verifier and at any time.
// Any other error of this package means that the verifier cannot decide.
var ErrInvalid = errors.New("invalid commitment")

// ErrEarlierEpoch marks a commitment that is invalid only for a rollup that never used its epoch.
var ErrEarlierEpoch = errors.New("commitment of an earlier epoch")

// Encode returns the commitment to the block of h, which has the given joint certificate.
func Encode(h header.Header, joint header.Certificate) []byte {
	return slices.Concat([]byte(prefix), h.Append(nil)[:headerBodySize], []byte(joint))
}

// Verify returns the header in commitment, with a zero Signature. Its result depends only on the
// ID, the epoch and the BLS keys of network, and not on a limit that operators may change.
func Verify(network *roster.Network, commitment []byte) (header.Header, error) {
	if err := network.RequireRelayKeys(); err != nil {
		return header.Header{}, err
	}
	h, err := decodeHeader(commitment)
	if err == nil && h.NetworkID == network.ID && h.Epoch >= 1 && h.Epoch < network.Epoch && IsWellFormed(commitment) {
		// Calling it invalid would change an answer that the earlier roster may have given.
		return header.Header{}, fmt.Errorf("%w: it has epoch %d, and only the roster of epoch %d is known",
			ErrEarlierEpoch, h.Epoch, network.Epoch)
	}
	if err == nil {
		err = verifyCertificate(network, h, GetCertificate(commitment))
	}
	if err != nil {
		return header.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return h, nil
}

// IsWellFormed reports whether some network file could make commitment valid.
func IsWellFormed(commitment []byte) bool {
	_, err := decodeHeader(commitment)
	return err == nil && GetCertificate(commitment).IsWellFormedJoint()
}

// GetCertificate returns the joint certificate in a commitment whose header is well-formed.
func GetCertificate(commitment []byte) header.Certificate { return commitment[certificateOffset:] }

func decodeHeader(commitment []byte) (header.Header, error) {
	if !bytes.HasPrefix(commitment, []byte(prefix)) {
		return header.Header{}, fmt.Errorf("type, layer and version bytes are 0x%.3x, expected %#x", commitment, prefix)
	}
	if len(commitment) < certificateOffset || len(commitment) > MaxSize {
		return header.Header{}, fmt.Errorf("length out of range [%d, %d]", certificateOffset, MaxSize)
	}
	var unsigned [header.Size]byte
	copy(unsigned[:], commitment[len(prefix):certificateOffset])
	return header.Decode(unsigned[:])
}

func verifyCertificate(network *roster.Network, h header.Header, joint header.Certificate) error {
	expectedSize := 1 + header.VoteSize + wire.GetBitmapSize(len(network.Storage)) + wire.GetBitmapSize(len(network.Relays))
	switch {
	case h.NetworkID != network.ID:
		return fmt.Errorf("network ID is %x, expected %x", h.NetworkID, network.ID)
	case h.Epoch != network.Epoch:
		return fmt.Errorf("epoch is %d, expected %d", h.Epoch, network.Epoch)
	case len(joint) != expectedSize:
		return fmt.Errorf("certificate has %d bytes, expected a joint certificate of %d", len(joint), expectedSize)
	}
	return joint.VerifyJoint(network, h.Hash())
}
