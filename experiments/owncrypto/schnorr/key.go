// Package schnorr implements two-round Schnorr multi-signatures on edwards25519,
// with two nonces per signer and proofs of possession against rogue keys. The
// result is an Ed25519 signature under the sum of the signers' keys.
// docs/formats/header.md specifies the scheme.
package schnorr

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
)

// Encoded sizes in bytes.
const (
	PrivateKeySize = ed25519.SeedSize
	SignatureSize  = ed25519.SignatureSize
	pointSize      = ed25519.PublicKeySize
)

// possessionMessage need not contain the key, because Ed25519 hashes it.
const possessionMessage = "dasnet/schnorr-possession/v1"

// PrivateKey is an Ed25519 key that signs nothing outside this package. It is
// safe for concurrent use.
type PrivateKey struct {
	seed   [PrivateKeySize]byte
	scalar *edwards25519.Scalar
}

// GenerateKey returns a key drawn from crypto/rand.
func GenerateKey() *PrivateKey {
	var seed [PrivateKeySize]byte
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// NewPrivateKey derives the key from seed as in RFC 8032, section 5.1.5.
func NewPrivateKey(seed [PrivateKeySize]byte) *PrivateKey {
	digest := sha512.Sum512(seed[:])
	scalar, _ := edwards25519.NewScalar().SetBytesWithClamping(digest[:32]) // Only a length other than 32 fails.
	return &PrivateKey{seed, scalar}
}

// Bytes returns the seed.
func (k *PrivateKey) Bytes() []byte { return k.seed[:] }

// DerivePublicKey computes the public key and its deterministic proof of possession.
func (k *PrivateKey) DerivePublicKey() *PublicKey {
	point := new(edwards25519.Point).ScalarBaseMult(k.scalar)
	proof := ed25519.Sign(ed25519.NewKeyFromSeed(k.seed[:]), []byte(possessionMessage))
	return &PublicKey{point, [pointSize]byte(point.Bytes()), [SignatureSize]byte(proof)}
}

// PublicKey is a point with a valid proof of possession. It is immutable.
type PublicKey struct {
	point   *edwards25519.Point
	encoded [pointSize]byte
	proof   [SignatureSize]byte
}

// DecodePublicKey is the inverse of PublicKey.Bytes and PublicKey.ProofBytes. It
// verifies the proof, and refuses a key of small order, for which anyone can sign.
// A torsion component needs no check: it only invalidates its owner's shares.
func DecodePublicKey(key, proof []byte) (*PublicKey, error) {
	public, err := DecodeVerifiedPublicKey(key, proof)
	switch {
	case err != nil:
		return nil, err
	case new(edwards25519.Point).MultByCofactor(public.point).Equal(edwards25519.NewIdentityPoint()) == 1:
		return nil, errors.New("key has small order")
	case !ed25519.Verify(key, []byte(possessionMessage), proof):
		return nil, errors.New("invalid proof of possession")
	}
	return public, nil
}

// DecodeVerifiedPublicKey decodes bytes that DecodePublicKey has accepted before.
func DecodeVerifiedPublicKey(key, proof []byte) (*PublicKey, error) {
	if len(key) != pointSize || len(proof) != SignatureSize {
		return nil, fmt.Errorf("key and proof have %d and %d bytes, expected %d and %d", len(key), len(proof), pointSize, SignatureSize)
	}
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, err
	}
	return &PublicKey{point, [pointSize]byte(key), [SignatureSize]byte(proof)}, nil
}

// Bytes returns the Ed25519 public key, which the caller must not modify.
func (k *PublicKey) Bytes() []byte { return k.encoded[:] }

// ProofBytes returns the proof of possession, which the caller must not modify.
func (k *PublicKey) ProofBytes() []byte { return k.proof[:] }
