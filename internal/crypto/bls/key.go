// Package bls implements BLS multi-signatures on BLS12-381 with signatures in
// G1, public keys in G2 and proofs of possession against rogue keys.
package bls

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	constanttime "github.com/cloudflare/circl/ecc/bls12381" //nolint:staticcheck // The deprecation concerns the curve, which the formats fix.
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Encoded sizes in bytes. Signatures are uncompressed, which saves each
// verifier a square root.
const (
	PrivateKeySize = fr.Bytes
	PublicKeySize  = curve.SizeOfG2AffineCompressed
	ProofSize      = curve.SizeOfG1AffineCompressed
	SignatureSize  = curve.SizeOfG1AffineUncompressed
)

// Domain separation tags for hashing to G1.
const (
	signatureDomain  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// PrivateKey is a non-zero scalar. It is safe for concurrent use.
type PrivateKey struct{ scalar fr.Element }

// GenerateKey returns a key drawn from crypto/rand.
func GenerateKey() *PrivateKey {
	key := new(PrivateKey)
	for key.scalar.IsZero() {
		key.scalar.MustSetRandom()
	}
	return key
}

// DeriveKey returns the key that HKDF-SHA256 derives from a uniformly random secret, with label as its info.
func DeriveKey(secret []byte, label string) (*PrivateKey, error) {
	const outputSize = 48 // The reduction modulo the 255-bit group order has a bias below 2^-128.
	output, err := hkdf.Key(sha256.New, secret, nil, label, outputSize)
	if err != nil {
		return nil, err
	}
	return DecodePrivateKey(new(fr.Element).SetBytes(output).Marshal())
}

// DecodePrivateKey is the inverse of PrivateKey.Bytes.
func DecodePrivateKey(data []byte) (*PrivateKey, error) {
	key := new(PrivateKey)
	if err := key.scalar.SetBytesCanonical(data); err != nil || key.scalar.IsZero() {
		return nil, fmt.Errorf("expected a non-zero %d-byte scalar below the group order", PrivateKeySize)
	}
	return key, nil
}

// Bytes returns the big-endian scalar.
func (k *PrivateKey) Bytes() []byte { return k.scalar.Marshal() }

func (k *PrivateKey) convertScalar() *constanttime.Scalar {
	scalar := new(constanttime.Scalar)
	requireConverted(scalar.UnmarshalBinary(k.Bytes()))
	return scalar
}

// DerivePublicKey computes the public key and its proof of possession.
func (k *PrivateKey) DerivePublicKey() *PublicKey {
	public := new(PublicKey)
	var point constanttime.G2
	point.ScalarMult(k.convertScalar(), constanttime.G2Generator())
	requireConverted(curve.NewDecoder(bytes.NewReader(point.Bytes()), curve.NoSubgroupChecks()).Decode(&public.point))
	public.proof = k.signInDomain(public.Bytes(), possessionDomain)
	return public
}

// Sign returns the unique signature of message.
func (k *PrivateKey) Sign(message []byte) Signature {
	return Signature{k.signInDomain(message, signatureDomain)}
}

// signInDomain multiplies with CIRCL, whose duration and memory accesses, unlike gnark-crypto's, do not depend on the scalar.
func (k *PrivateKey) signInDomain(message []byte, domain string) (signature curve.G1Affine) {
	var point constanttime.G1
	base := hashToGroup(message, domain)
	encoded := base.RawBytes()
	requireConverted(point.SetBytes(encoded[:]))
	point.ScalarMult(k.convertScalar(), &point)
	requireConverted(curve.NewDecoder(bytes.NewReader(point.Bytes()), curve.NoSubgroupChecks()).Decode(&signature))
	return signature
}

// requireConverted panics if one library refuses an element that the other has encoded. Both use the same encoding.
func requireConverted(err error) {
	if err != nil {
		panic(err)
	}
}

// PublicKey is a non-identity element of G2 with a claimed proof of possession,
// which NewKeySet verifies. It is immutable.
type PublicKey struct {
	point curve.G2Affine
	proof curve.G1Affine
	// isVerified exempts the key from that verification.
	isVerified bool
}

// DecodePublicKey is the inverse of PublicKey.Bytes and PublicKey.ProofBytes.
// It checks that both points are in their prime-order subgroups.
func DecodePublicKey(key, proof []byte) (*PublicKey, error) { return decodePublicKey(key, proof) }

// DecodeVerifiedPublicKey is DecodePublicKey for bytes that DecodePublicKey and
// NewKeySet have accepted before. It skips the subgroup checks, and NewKeySet
// skips the result's proof of possession.
func DecodeVerifiedPublicKey(key, proof []byte) (*PublicKey, error) {
	public, err := decodePublicKey(key, proof, curve.NoSubgroupChecks())
	if err == nil {
		public.isVerified = true
	}
	return public, err
}

func decodePublicKey(key, proof []byte, options ...func(*curve.Decoder)) (*PublicKey, error) {
	if len(key) != PublicKeySize || len(proof) != ProofSize {
		return nil, fmt.Errorf("key and proof have %d and %d bytes, expected %d and %d",
			len(key), len(proof), PublicKeySize, ProofSize)
	}
	public := new(PublicKey)
	if err := curve.NewDecoder(bytes.NewReader(key), options...).Decode(&public.point); err != nil {
		return nil, fmt.Errorf("key is not an element of G2: %w", err)
	}
	if err := curve.NewDecoder(bytes.NewReader(proof), options...).Decode(&public.proof); err != nil {
		return nil, fmt.Errorf("proof is not an element of G1: %w", err)
	}
	if public.point.IsInfinity() {
		return nil, errors.New("key is the identity element")
	}
	return public, nil
}

// Bytes returns the compressed key.
func (k *PublicKey) Bytes() []byte {
	encoded := k.point.Bytes()
	return encoded[:]
}

// ProofBytes returns the compressed proof of possession.
func (k *PublicKey) ProofBytes() []byte {
	encoded := k.proof.Bytes()
	return encoded[:]
}
