package ed25519tables

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
)

// signWithDerivedKey returns the concatenation of a public key, a signature and message.
func signWithDerivedKey(message []byte) []byte {
	seed := sha256.Sum256(message)
	key := ed25519.NewKeyFromSeed(seed[:])
	return slices.Concat(key[ed25519.SeedSize:], ed25519.Sign(key, message), message)
}

func FuzzVerifySignatureAgreesWithStandardLibrary(f *testing.F) {
	for bit := uint(0); bit < 8*97; bit += 3 {
		f.Add([]byte{byte(bit)}, bit)
	}
	f.Fuzz(func(t *testing.T, message []byte, flippedBit uint) {
		data := signWithDerivedKey(message)
		for range 2 {
			key, signature, message := data[:32], data[32:96], data[96:]
			if expected := ed25519.Verify(key, message, signature); verifySignature([32]byte(key), message, [64]byte(signature)) != expected {
				t.Errorf("key, signature and message %x: expected %t", data, expected)
			}
			data[flippedBit/8%uint(len(data))] ^= 1 << (flippedBit % 8)
		}
	})
}

func BenchmarkVerifySignature(b *testing.B) {
	data := signWithDerivedKey(make([]byte, 129))
	for name, verify := range map[string]func() bool{
		"library": func() bool { return ed25519.Verify(data[:32], data[96:], data[32:96]) },
		"tables":  func() bool { return verifySignature([32]byte(data), data[96:], [64]byte(data[32:])) },
	} {
		b.Run(name, func(b *testing.B) {
			for isValid := verify(); b.Loop(); isValid = verify() {
				if !isValid {
					b.Fatal("valid signature was refused")
				}
			}
		})
	}
}
