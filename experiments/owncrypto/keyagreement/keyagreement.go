// Package keyagreement computes X25519 (RFC 7748) between fresh ephemeral keys and
// static keys, in batches. The results are those of any other implementation.
//
// No branch or memory address depends on a private key or a shared secret. The
// running time does depend on the batch size and on how often a public key was used.
package keyagreement

import (
	"crypto/rand"
	"errors"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated for not being post-quantum; the protocols specify X25519.
)

// Size is the length in bytes of a private key, a public key and a shared secret.
const Size = 32

var errLowOrder = errors.New("X25519 public key is a point of low order")

// Agreement is the result of X25519 between an ephemeral key and a static key.
type Agreement struct {
	EphemeralKey [Size]byte // public
	Secret       [Size]byte
}

// InitiateAgreements generates an independent ephemeral key for each recipient.
func InitiateAgreements(recipients []*PublicKey) []Agreement {
	multiplications := make([]multiplication, 0, 2*len(recipients))
	for _, recipient := range recipients {
		scalar := generateScalar()
		multiplications = append(multiplications, generator.newMultiplication(scalar), recipient.newMultiplication(scalar))
	}
	products, agreements := computeProducts(multiplications), make([]Agreement, len(recipients))
	for index := range agreements {
		agreements[index] = Agreement{EphemeralKey: products[2*index].encode(), Secret: products[2*index+1].encode()}
	}
	return agreements
}

// CompleteAgreements sets the Secret of each agreement from its EphemeralKey. It
// returns one error per agreement, which is nil unless that key has low order.
func (k *PrivateKey) CompleteAgreements(agreements []Agreement) []error {
	multiplications, errs := make([]multiplication, len(agreements)), make([]error, len(agreements))
	for index := range agreements {
		multiplications[index] = multiplication{scalar: clampScalar(k.scalar), point: agreements[index].EphemeralKey}
	}
	for index, product := range computeProducts(multiplications) {
		if agreements[index].Secret = product.encode(); isZero(agreements[index].Secret) == 1 {
			errs[index] = errLowOrder
		}
	}
	return errs
}

// ComputeSecret is the function X25519. It fails if publicKey has low order.
func ComputeSecret(privateKey, publicKey *[Size]byte) (secret [Size]byte, err error) {
	if !x25519.Shared((*x25519.Key)(&secret), (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		err = errLowOrder
	}
	return secret, err
}

// DerivePublicKey returns the encoded public key of privateKey.
func DerivePublicKey(privateKey *[Size]byte) [Size]byte {
	return computeProducts([]multiplication{generator.newMultiplication(*privateKey)})[0].encode()
}

func generateScalar() (scalar [Size]byte) {
	_, _ = rand.Read(scalar[:]) // crypto/rand.Read never returns an error.
	return scalar
}

// clampScalar returns a multiple of 8 in [2^254, 2^255), as RFC 7748 specifies.
func clampScalar(scalar [Size]byte) [Size]byte {
	scalar[0] &= 248
	scalar[Size-1] = scalar[Size-1]&127 | 64
	return scalar
}
