// Package altda defines the commitments that a rollup posts on its base chain, and decides
// their validity offline. See docs/formats/settlement.md.
package altda

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// prefix is Alt-DA's generic commitment type, dasnet's layer byte and the version.
	prefix = "\x01\x64\x02"

	// MaxSize is the length in bytes of a commitment of the largest roster.
	// A commitment omits the producer's signature, which every voter has verified.
	MaxSize = len(prefix) + header.MaxSize - ed25519.SignatureSize + header.MaxJointCertificateSize
)

// ErrInvalid marks a commitment that refers to no data, for every verifier and at any time.
// Any other error of this package means that the verifier cannot decide.
var ErrInvalid = errors.New("invalid commitment")

// ErrEarlierEpoch marks a commitment that is invalid only for a rollup that never used its epoch.
var ErrEarlierEpoch = errors.New("commitment of an earlier epoch")

// Encode returns the commitment to the block of h, which has the given joint certificate.
func Encode(h header.Header, joint header.Certificate) []byte {
	return append(h.AppendBody([]byte(prefix)), joint...)
}

// Verify returns the header in commitment, with a zero Signature. Its result depends only on the
// ID, the epoch and the BLS keys of network, and not on a limit that operators may change.
func Verify(network *roster.Network, commitment []byte) (header.Header, error) {
	if err := network.RequireRelayKeys(); err != nil {
		return header.Header{}, err
	}
	h, joint, err := decodeCommitment(commitment)
	if err == nil && h.NetworkID == network.ID && h.Epoch >= 1 && h.Epoch < network.Epoch && joint.IsWellFormedJoint() {
		// Calling it invalid would change an answer that the earlier roster may have given.
		return header.Header{}, fmt.Errorf("%w: it has epoch %d, and only the roster of epoch %d is known",
			ErrEarlierEpoch, h.Epoch, network.Epoch)
	}
	if err == nil {
		err = verifyCertificate(network, h, joint)
	}
	if err != nil {
		return header.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return h, nil
}

// IsWellFormed reports whether some network file could make commitment valid.
func IsWellFormed(commitment []byte) bool {
	_, joint, err := decodeCommitment(commitment)
	return err == nil && joint.IsWellFormedJoint()
}

// GetCertificate returns the joint certificate in a commitment whose header is well-formed.
func GetCertificate(commitment []byte) header.Certificate {
	_, joint, _ := decodeCommitment(commitment)
	return joint
}

func decodeCommitment(commitment []byte) (header.Header, header.Certificate, error) {
	if !bytes.HasPrefix(commitment, []byte(prefix)) {
		return header.Header{}, nil, fmt.Errorf("type, layer and version bytes are 0x%.3x, expected %#x", commitment, prefix)
	}
	if len(commitment) > MaxSize {
		return header.Header{}, nil, fmt.Errorf("length exceeds %d bytes", MaxSize)
	}
	reader := wire.NewReader(commitment[len(prefix):])
	h, joint := header.ReadBody(reader), reader.ReadRemaining()
	if err := reader.Finish(); err != nil {
		return header.Header{}, nil, fmt.Errorf("decode header: %w", err)
	}
	return h, joint, nil
}

func verifyCertificate(network *roster.Network, h header.Header, joint header.Certificate) error {
	expectedSize := 1 + header.VoteSize + wire.GetBitmapSize(len(network.Storage)) + wire.GetBitmapSize(len(network.Relays))
	if err := h.CheckEpoch(network); err != nil {
		return err
	}
	if len(joint) != expectedSize {
		return fmt.Errorf("certificate has %d bytes, expected a joint certificate of %d", len(joint), expectedSize)
	}
	return joint.VerifyJoint(network, h.Hash())
}
