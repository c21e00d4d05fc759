package bls

import (
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// BenchmarkStages times each stage beside its alternatives, for 133 random
// signers of 200. journal/certificate.md records the results.
func BenchmarkStages(b *testing.B) {
	f, message := newFixture(b, 200), make([]byte, 46)
	signers, signature := f.signMessage(rand.New(rand.NewPCG(1, 2)).Perm(200)[:133], message)
	witness, one := f.set.ComputeWitness(signers, message, signature), new(curve.GT).SetOne()
	e, _ := f.set.buildEquation(signers, message, &witness)
	product, compressed, uncompressed := e.runMillerLoop(one), signature.point.Bytes(), signature.Bytes()
	left, right := []curve.G1Affine{e.message, e.signature}, []curve.G2Affine{e.key, getNegatedGenerator()}

	runStage := func(name string, stage func() bool) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if !stage() {
					b.Fatal("stage failed")
				}
			}
		})
	}
	decodeCompressed := func() bool {
		_, err := new(curve.G1Affine).SetBytes(compressed[:])
		return err == nil
	}
	runStage("total/library", func() bool { return decodeCompressed() && f.verifyWithLibrary(signers, message, signature) })
	runStage("total/withoutWitness", func() bool { return f.set.Verify(signers, message, signature) })
	runStage("total/withWitness", func() bool { return f.set.VerifyWitness(signers, message, &witness) })
	runStage("decode/compressed", decodeCompressed)
	runStage("decode/uncompressed", func() bool {
		decoded, err := DecodeSignature(uncompressed)
		return err == nil && decoded.point.IsInSubGroup()
	})
	runStage("hash/group", func() bool { return new(hashToGroup(message, signatureDomain)).IsOnCurve() })
	runStage("hash/curve", func() bool { return new(hashToCurve(message, signatureDomain)).IsOnCurve() })
	runStage("hash/withRoots", func() bool {
		withoutKey, _ := f.set.buildEquation(nil, message, &witness)
		return withoutKey.message == e.message
	})
	runStage("keys/addPresent", func() bool { return f.sumKeys(signers, true) == e.key })
	runStage("keys/subtractAbsent", func() bool { return f.sumKeys(signers, false) != e.key })
	runStage("keys/subsetSums", func() bool { return f.set.aggregateKeys(signers) == e.key })
	runStage("miller/library", func() bool {
		_, err := curve.MillerLoop(left, right)
		return err == nil
	})
	runStage("miller/libraryFixed", func() bool {
		_, err := curve.MillerLoopFixedQ(left, [][2][63]curve.LineEvaluationAff{curve.PrecomputeLines(e.key), *getGeneratorLines()})
		return err == nil
	})
	scalarProduct := e.runScalarMillerLoop(one)
	runStage("miller/scalar", func() bool { return e.runScalarMillerLoop(one) == scalarProduct })
	runStage("miller/selected", func() bool { return e.runMillerLoop(one) == product })
	runStage("finalExponentiation", func() bool { return curve.FinalExponentiation(&product) == *one })
	runStage("computeWitness", func() bool { return f.set.ComputeWitness(signers, message, signature) == witness })
	runStage("load/subsetSums", func() bool { return buildKeySet(f.publicKeys).total == f.set.total })
	runStage("load/possessionBatch", func() bool { return verifyPossessionBatch(f.publicKeys) })
	runStage("load/possessionOfOneKey", func() bool {
		hash := hashToGroup(f.publicKeys[0].Bytes(), possessionDomain)
		_, _, _, generator := curve.Generators()
		valid, err := curve.PairingCheck([]curve.G1Affine{*new(curve.G1Affine).FromJacobian(&hash), f.publicKeys[0].proof},
			[]curve.G2Affine{f.publicKeys[0].point, *generator.Neg(&generator)})
		return valid && err == nil
	})
}
