package bls

import (
	"math/big"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/baltra/dasnet/internal/base/wire"
)

// multiplyCurvePoint is correct outside G1 too, unlike the library's multiplication.
func multiplyCurvePoint(point curve.G1Jac, scalar *big.Int) (product curve.G1Jac) {
	for bit := scalar.BitLen() - 1; bit >= 0; bit-- {
		if product.DoubleAssign(); scalar.Bit(bit) == 1 {
			product.AddAssign(&point)
		}
	}
	return product
}

// listSmallOrderPoints returns one point for each prime factor of the cofactor.
func listSmallOrderPoints() (points []curve.G1Affine) {
	for _, order := range []uint64{3, 11, 10177, 859267, 52437899} {
		scalar := new(big.Int).SetUint64(effectiveCofactor / order)
		scalar.Mul(scalar, fr.Modulus())
		var point curve.G1Affine
		for seed := byte(0); point.IsInfinity(); seed++ {
			point.FromJacobian(new(multiplyCurvePoint(hashToCurve([]byte{seed}, signatureDomain), scalar)))
		}
		points = append(points, point)
	}
	return points
}

// fitWitness replaces the witness's point, and computes the value that is valid if any is.
func (f *fixture) fitWitness(signers wire.Bitmap, witness Witness, point curve.G1Affine) *Witness {
	witness.signature = point
	e, _ := f.set.buildEquation(signers, nil, &witness)
	root := new(curve.GT).Exp(e.runMillerLoop(new(curve.GT).SetOne()), getWitnessExponent())
	witness.value.Inverse(&root.C1).Mul(&witness.value, &root.C0)
	return &witness
}

func TestWitnessIsValidOnlyIfItsPointClearsToTheSignature(t *testing.T) {
	f := newFixture(t, 3)
	signers, signature := f.signMessage([]int{0, 2}, nil)
	_, partialSignature := f.signMessage([]int{0}, nil)
	valid := f.set.ComputeWitness(signers, nil, signature)
	// (4x, 8y) is the valid point on an isomorphic curve.
	isomorphic := valid.signature
	isomorphic.X.Mul(&isomorphic.X, new(fp.NewElement(4)))
	isomorphic.Y.Mul(&isomorphic.Y, new(fp.NewElement(8)))
	invalidPoints := []curve.G1Affine{{}, {X: valid.signature.X}, {Y: valid.signature.Y}, isomorphic}
	for index, point := range invalidPoints {
		if _, ok := f.set.buildEquation(signers, nil, &Witness{signature: point, hashRoots: valid.hashRoots}); ok {
			t.Errorf("point %d reached the Miller loop, which is undefined for it", index)
		}
	}
	invalidPoints = append(invalidPoints, signature.point, *new(curve.G1Affine).Neg(&valid.signature))
	partial := f.set.ComputeWitness(signers, nil, partialSignature).signature
	for index, point := range listSmallOrderPoints() {
		invalidPoints = append(invalidPoints, point, *new(curve.G1Affine).Add(&partial, &point))
		if !f.set.VerifyWitness(signers, nil, f.fitWitness(signers, valid, *point.Add(&point, &valid.signature))) {
			t.Errorf("small-order point %d changed the pairing", index)
		}
	}
	for index, point := range invalidPoints {
		witness := f.fitWitness(signers, valid, point)
		for _, witness.value = range []curve.E6{witness.value, valid.value, {}, *new(curve.E6).SetOne()} {
			if f.set.VerifyWitness(signers, nil, witness) {
				t.Errorf("invalid point %d was accepted with the value %s", index, &witness.value)
			}
		}
	}
}

func TestWitnessWithAnAlteredCoefficientIsRefused(t *testing.T) {
	f := newFixture(t, 3)
	signers, signature := f.signMessage([]int{0, 2}, nil)
	valid, other := f.set.ComputeWitness(signers, nil, signature), f.set.ComputeWitness(signers, []byte("other"), signature)
	for index, original := range valid.listCoefficients() {
		for _, value := range []fp.Element{{}, fp.One(), *new(fp.Element).SetInt64(-1), *new(fp.Element).Neg(original), *other.listCoefficients()[max(index, 2)]} {
			altered := valid
			if *altered.listCoefficients()[index] = value; f.set.VerifyWitness(signers, nil, &altered) {
				t.Errorf("coefficient %d: %s was accepted", index, &value)
			}
		}
		encoded, unreduced := valid.Bytes(), original.BigInt(new(big.Int))
		unreduced.Add(unreduced, fp.Modulus()).FillBytes(encoded[index*fp.Bytes:][:fp.Bytes])
		if _, err := DecodeWitness(encoded); err == nil {
			t.Errorf("coefficient %d plus the modulus was decoded", index)
		}
	}
	if f.set.VerifyWitness(signers, []byte("other"), &valid) {
		t.Error("the witness of another message was accepted")
	}
}
