package bls

import (
	"errors"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Signature is a curve point. KeySet.Verify checks subgroup membership, so an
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

// AggregateSignatures returns the sum of signatures.
func AggregateSignatures(signatures []Signature) (aggregate Signature) {
	var sum curve.G1Jac
	for i := range signatures {
		sum.AddMixed(&signatures[i].point)
	}
	aggregate.point.FromJacobian(&sum)
	return aggregate
}
