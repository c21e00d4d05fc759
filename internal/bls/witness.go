package bls

import (
	"fmt"
	"math/big"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// WitnessSize is the length of an encoded Witness in bytes.
const WitnessSize = 6 * fp.Bytes

// Witness is an untrusted hint that replaces the pairing's final exponentiation.
//
// Let f be the Miller product, p the field modulus, r the group order, and
// m = p + loopCount, a multiple of r. The witness is an element c = value + w of
// Fp12 = Fp6[w] such that f * c^m is a non-zero element of Fp6. The final
// exponentiation maps r-th powers and non-zero elements of Fp6 to 1, so no
// witness exists unless it maps f to 1. See docs/formats/header.md.
type Witness struct{ value curve.E6 }

// getWitnessExponent returns -1/m modulo (p^6+1)/r, the order of the r-th powers
// in the quotient group Fp12*/Fp6*.
var getWitnessExponent = sync.OnceValue(func() *big.Int {
	order := new(big.Int).Exp(fp.Modulus(), big.NewInt(6), nil)
	order.Add(order, big.NewInt(1)).Div(order, fr.Modulus())
	exponent := new(big.Int).SetUint64(loopCount)
	return exponent.Sub(order, exponent.ModInverse(exponent.Add(exponent, fp.Modulus()), order))
})

func (e *equation) computeWitness() (witness Witness) {
	var root curve.GT
	root.Exp(e.runMillerLoop(new(curve.GT).SetOne()), getWitnessExponent())
	witness.value.Inverse(&root.C1).Mul(&witness.value, &root.C0)
	return witness
}

func (e *equation) verifyWitness(witness *Witness) bool {
	root := curve.GT{C0: witness.value}
	root.C1.SetOne()
	product := e.runMillerLoop(&root)
	product.Mul(&product, root.Frobenius(&root))
	return product.C1.IsZero() && !product.C0.IsZero()
}

func (w *Witness) listCoefficients() [6]*fp.Element {
	v := &w.value
	return [...]*fp.Element{&v.B0.A0, &v.B0.A1, &v.B1.A0, &v.B1.A1, &v.B2.A0, &v.B2.A1}
}

// Bytes returns the six big-endian coefficients, lowest degree first.
func (w *Witness) Bytes() (data [WitnessSize]byte) {
	for index, coefficient := range w.listCoefficients() {
		copy(data[index*fp.Bytes:], coefficient.Marshal())
	}
	return data
}

// DecodeWitness is the inverse of Witness.Bytes.
func DecodeWitness(data [WitnessSize]byte) (witness Witness, err error) {
	for index, coefficient := range witness.listCoefficients() {
		if coefficient.SetBytesCanonical(data[index*fp.Bytes:][:fp.Bytes]) != nil {
			return Witness{}, fmt.Errorf("witness coefficient %d is not below the field modulus", index)
		}
	}
	return witness, nil
}
