package bls

import (
	"errors"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Signature is a curve point. AggregateKey.Verify checks subgroup membership, so an
// aggregator pays for that check once and not for each summand.
type Signature struct{ point curve.G1Affine }

// DecodeSignature is the inverse of Signature.Bytes. It refuses the identity
// element and accepts exactly one encoding of every other point.
func DecodeSignature(data [SignatureSize]byte) (Signature, error) {
	var point curve.G1Affine
	if point.X.SetBytesCanonical(data[:fp.Bytes]) != nil || point.Y.SetBytesCanonical(data[fp.Bytes:]) != nil {
		return Signature{}, errors.New("signature coordinate is not below the field modulus")
	}
	if point.IsInfinity() || !point.IsOnCurve() {
		return Signature{}, errors.New("signature is not a point on the curve")
	}
	return Signature{point}, nil
}

// Bytes returns the big-endian coordinates x and y.
func (s Signature) Bytes() [SignatureSize]byte { return s.point.RawBytes() }

// CompressedSignatureSize is the length in bytes of a result of Signature.Compress.
const CompressedSignatureSize = curve.SizeOfG1AffineCompressed

// Compress returns the coordinate x, with the bit 0x80 of its first byte set, and the bit 0x20 if y exceeds -y.
func (s Signature) Compress() [CompressedSignatureSize]byte { return s.point.Bytes() }

// DecompressSignature is the inverse of Signature.Compress. It refuses the identity element.
func DecompressSignature(data [CompressedSignatureSize]byte) (Signature, error) {
	var point curve.G1Affine
	if _, err := point.SetBytes(data[:]); err != nil || point.IsInfinity() {
		return Signature{}, errors.New("signature is not a compressed element of G1 other than the identity")
	}
	return Signature{point}, nil
}

// ClearCofactor returns the element of G1 to which RFC 9380's clear_cofactor maps s.
func (s Signature) ClearCofactor() Signature {
	s.point.ClearCofactor(&s.point)
	return s
}

// AggregateSignatures returns the sum of signatures.
func AggregateSignatures(signatures []Signature) (aggregate Signature) {
	var sum curve.G1Jac
	for i := range signatures {
		sum.AddMixed(&signatures[i].point)
	}
	aggregate.point.FromJacobian(&sum)
	return aggregate
}

// hashToGroup is the RFC 9380 suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
func hashToGroup(message []byte, domain string) curve.G1Affine {
	point, err := curve.HashToG1(message, []byte(domain))
	if err != nil {
		panic(err) // Only a domain longer than 255 bytes fails.
	}
	return point
}
