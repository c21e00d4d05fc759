//go:build !purego

package bls

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/baltra/dasnet/experiments/owncrypto/bls/fp2vector"
)

// The two loops are the same polynomial, so the points need not be on the curve.
func FuzzMillerLoopEqualsScalarLoop(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		source := rand.NewChaCha8([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), seed)))
		drawElement := func() (element fp.Element) {
			var encoded [fp.Bytes]byte
			if _, _ = source.Read(encoded[:]); encoded[0] < 32 {
				return *element.SetInt64(int64(encoded[1]%5) - 2)
			}
			return *element.SetBytes(encoded[:])
		}
		drawE2 := func() curve.E2 { return curve.E2{A0: drawElement(), A1: drawElement()} }
		drawE6 := func() curve.E6 { return curve.E6{B0: drawE2(), B1: drawE2(), B2: drawE2()} }
		drawPoint := func() curve.G1Affine { return curve.G1Affine{X: drawElement(), Y: drawElement()} }
		e := equation{message: drawPoint(), signature: drawPoint(), key: curve.G2Affine{X: drawE2(), Y: drawE2()}}
		for e.signature.Y.IsZero() { // As on the curve, whose order is odd.
			e.signature = drawPoint()
		}
		base := &curve.GT{C0: drawE6(), C1: drawE6()}
		// The scalar loop divides each of the generator's lines by the signature's y.
		var expected curve.GT
		expected.C0.B0.A0.Exp(e.signature.Y, new(big.Int).SetUint64(loopCount-1))
		expected.Mul(&expected, new(e.runScalarMillerLoop(base)))
		for _, machine := range fp2vector.NewMachines() {
			if e.runVectorMillerLoop(machine, base) != expected {
				t.Errorf("the Miller loop on %T differs from the scalar one", machine)
			}
		}
	})
}
