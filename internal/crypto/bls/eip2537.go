package bls

import "github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

// EncodeEIP2537 returns the 256 bytes that Ethereum's precompiles take for the key.
func (k *PublicKey) EncodeEIP2537() (encoded []byte) {
	var padding [64 - fp.Bytes]byte
	for _, coordinate := range []fp.Element{k.point.X.A0, k.point.X.A1, k.point.Y.A0, k.point.Y.A1} {
		encoded = append(append(encoded, padding[:]...), coordinate.Marshal()...)
	}
	return encoded
}
