package bls

import (
	"fmt"
	"math/big"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/baltra/dasnet/internal/base/wire"
)

// WitnessSize is the length of an encoded Witness in bytes.
const WitnessSize = 10 * fp.Bytes

// Witness is a signature with untrusted hints that replace its subgroup check, the
// square roots of hashing and the pairing's final exponentiation.
//
// Let f be the Miller product, p the field modulus, r the group order, and
// m = p + loopCount, a multiple of r. The witness holds an element c = value + w of
// Fp12 = Fp6[w] such that f * c^m is a non-zero element of Fp6. The final
// exponentiation maps r-th powers and non-zero elements of Fp6 to 1, so no
// witness exists unless it maps f to 1. See docs/formats/header.md.
type Witness struct {
	// signature is any curve point that gives the Signature, an element of G1, when multiplied by effectiveCofactor.
	signature curve.G1Affine
	// hashRoots are the y coordinates of hashToIsogenousCurve.
	hashRoots [2]fp.Element
	value     curve.E6
}

// getWitnessExponent returns -1/m modulo (p^6+1)/r, the order of the r-th powers
// in the quotient group Fp12*/Fp6*.
var getWitnessExponent = sync.OnceValue(func() *big.Int {
	order := new(big.Int).Exp(fp.Modulus(), big.NewInt(6), nil)
	order.Add(order, big.NewInt(1)).Div(order, fr.Modulus())
	exponent := new(big.Int).SetUint64(loopCount)
	return exponent.Sub(order, exponent.ModInverse(exponent.Add(exponent, fp.Modulus()), order))
})

// ComputeWitness returns the witness for arguments that Verify accepts. It costs
// several times as much as Verify.
func (s *KeySet) ComputeWitness(signers wire.Bitmap, message []byte, signature Signature) (witness Witness) {
	scalar := fr.NewElement(effectiveCofactor)
	witness.signature.ScalarMultiplication(&signature.point, scalar.Inverse(&scalar).BigInt(new(big.Int)))
	for index, point := range hashToIsogenousCurve(message, signatureDomain) {
		witness.hashRoots[index] = point.Y
	}
	e, _ := s.buildEquation(signers, message, &witness)
	var root curve.GT
	root.Exp(e.runMillerLoop(new(curve.GT).SetOne()), getWitnessExponent())
	witness.value.Inverse(&root.C1).Mul(&witness.value, &root.C0)
	return witness
}

// VerifyWitness reports whether witness is valid, which implies that Verify accepts
// the signature in it. It costs less than half as much as Verify.
func (s *KeySet) VerifyWitness(signers wire.Bitmap, message []byte, witness *Witness) bool {
	e, ok := s.buildEquation(signers, message, witness)
	if !ok {
		return false
	}
	root := curve.GT{C0: witness.value}
	root.C1.SetOne()
	product := e.runMillerLoop(&root)
	product.Mul(&product, root.Frobenius(&root))
	return product.C1.IsZero() && !product.C0.IsZero()
}

func (s *KeySet) buildEquation(signers wire.Bitmap, message []byte, witness *Witness) (e equation, ok bool) {
	var points [2]curve.G1Affine
	for index, element := range hashToField(message, signatureDomain) {
		if points[index], ok = verifyMappedPoint(element, witness.hashRoots[index]); !ok {
			return e, false
		}
	}
	e = equation{message: mapSumToCurve(points), signature: witness.signature, key: s.aggregateKeys(signers)}
	return e, !e.isDegenerate() && e.signature.IsOnCurve()
}

func (w *Witness) listCoefficients() [WitnessSize / fp.Bytes]*fp.Element {
	v := &w.value
	return [...]*fp.Element{
		&w.signature.X, &w.signature.Y, &w.hashRoots[0], &w.hashRoots[1], &v.B0.A0, &v.B0.A1, &v.B1.A0, &v.B1.A1, &v.B2.A0, &v.B2.A1,
	}
}

// Bytes returns the big-endian coefficients in the order of the fields, lowest degree first.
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
