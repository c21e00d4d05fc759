package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

// effectiveCofactor is the scalar by which RFC 9380 maps a curve point into G1.
const effectiveCofactor = loopCount + 1

// hashToGroup is the RFC 9380 suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
func hashToGroup(message []byte, domain string) curve.G1Jac {
	point := hashToCurve(message, domain)
	return *point.ClearCofactor(&point)
}

// hashToCurve is hashToGroup before the multiplication by effectiveCofactor.
func hashToCurve(message []byte, domain string) (sum curve.G1Jac) {
	elements, err := fp.Hash(message, []byte(domain), 2)
	if err != nil {
		panic(err) // Only a domain longer than 255 bytes fails.
	}
	for i := range elements {
		point := curve.MapToCurve1(&elements[i])
		hash_to_curve.G1Isogeny(&point.X, &point.Y)
		sum.AddMixed(&point)
	}
	return sum
}
