package bls

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkVerify uses 133 random signers of 200. journal/library-cryptography.md records the results.
func BenchmarkVerify(b *testing.B) {
	f, message := newFixture(b, 200), make([]byte, 46)
	signers, signature := f.signMessage(rand.New(rand.NewPCG(1, 2)).Perm(200)[:133], message)
	for name, verify := range map[string]func() bool{
		"precomputed":  func() bool { return f.set.SumKeys(signers).Verify(message, signature) },
		"pairingCheck": func() bool { return f.verifyWithLibrary(signers, message, signature) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if !verify() {
					b.Fatal("valid signature was refused")
				}
			}
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key := GenerateKey()
	for b.Loop() {
		key.Sign(nil)
	}
}
