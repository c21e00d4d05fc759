package bls

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

func hashToGroup(message []byte, domain string) (point curve.G1Jac) {
	affine, err := curve.HashToG1(message, []byte(domain))
	if err != nil {
		panic(err) // Only a domain longer than 255 bytes fails.
	}
	return *point.FromAffine(&affine)
}
