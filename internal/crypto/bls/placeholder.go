package bls

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

const placeholderDomain = "DASNET_PLACEHOLDER_BLS12381G2_XMD:SHA-256_SSWU_RO_"

// DerivePlaceholderKey hashes seed to G2, so nobody knows the key's secret and nobody can have chosen it
// to cancel other keys. It therefore needs no proof of possession, and has the identity element instead.
func DerivePlaceholderKey(seed []byte) *PublicKey {
	point, err := curve.HashToG2(seed, []byte(placeholderDomain))
	if err != nil {
		panic(err) // Only a domain longer than 255 bytes fails.
	}
	return &PublicKey{point: point, isVerified: true}
}
