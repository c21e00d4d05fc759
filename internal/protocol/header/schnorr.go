package header

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const schnorrDomain = "dasnet/schnorr-vote/v1"

func encodeSchnorrMessage(network *roster.Network, hash Hash) []byte {
	return slices.Concat([]byte(schnorrDomain), network.ID[:], hash[:])
}

// NewSchnorrSession returns the session in which signers, whose nonces sum to
// aggregate, sign the Schnorr form of the certificate for hash.
func NewSchnorrSession(network *roster.Network, hash Hash, signers wire.Bitmap, aggregate *schnorr.Nonce) *schnorr.Session {
	return network.SchnorrKeys().NewSession(signers, aggregate, encodeSchnorrMessage(network, hash))
}

// NewSchnorrCertificate encodes the signature that such a session produced.
func NewSchnorrCertificate(signers wire.Bitmap, signature []byte) Certificate {
	return schnorrForm.encode(signers, signature)
}

// IsSchnorr reports whether c has the Schnorr form. It does not verify.
func (c Certificate) IsSchnorr() bool { return len(c) > 0 && c[0] == schnorrForm.version }

// VerifySchnorr is Verify for the Schnorr form alone.
func (c Certificate) VerifySchnorr(network *roster.Network, hash Hash) error {
	signers, signature, err := schnorrForm.decode(network, c)
	if err == nil && !network.SchnorrKeys().Verify(signers, encodeSchnorrMessage(network, hash), signature) {
		return fmt.Errorf("certificate has an invalid Schnorr signature for header %s", hash)
	}
	return err
}
