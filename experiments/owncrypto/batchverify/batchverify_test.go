package batchverify

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

type signedMessage struct {
	key, message []byte
	signature    [ed25519.SignatureSize]byte
}

func signMessages(count int) (signed []signedMessage) {
	for index := range count {
		key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)), make([]byte, 100+index)
		signed = append(signed, signedMessage{key.Public().(ed25519.PublicKey), message, [64]byte(ed25519.Sign(key, message))})
	}
	return signed
}

func verifyMessages(signed ...signedMessage) bool {
	batch := NewBatch()
	for _, s := range signed {
		batch.Add(s.key, s.message, &s.signature)
	}
	return batch.Verify()
}

func TestTermEqualsTheLibrarysProduct(t *testing.T) {
	random, point := rand.NewChaCha8([32]byte{}), edwards25519.NewGeneratorPoint()
	for length := range 65 {
		var encoded [64]byte
		_, _ = random.Read(encoded[:length])
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(encoded[:])
		for _, multipleCount := range []int{4, 4, 32, 32} { // Negating a short scalar sets bit 252.
			multiples := slices.Repeat([]edwards25519.Point{*point}, multipleCount)
			fillOddMultiples(multiples)
			product := sumTerms([]term{newTerm(scalar.Negate(scalar), multiples)})
			if product.Equal(new(edwards25519.Point).ScalarBaseMult(scalar)) != 1 {
				t.Errorf("product of scalar %x with %d multiples is wrong", scalar.Bytes(), multipleCount)
			}
		}
	}
}

func TestOneFlippedBitInvalidatesABatch(t *testing.T) {
	signed := signMessages(5)
	for bit := range 8 * ed25519.SignatureSize {
		altered := slices.Clone(signed)
		altered[bit%len(signed)].signature[bit/8] ^= 1 << (bit % 8)
		if verifyMessages(altered...) || !verifyMessages(signed[:bit%6]...) {
			t.Fatalf("bit %d: the altered batch passed, or the next valid one failed", bit)
		}
	}
}

func TestExchangedResponsesDoNotCancel(t *testing.T) {
	signed := signMessages(2)
	first := signed[0].signature
	copy(signed[0].signature[32:], signed[1].signature[32:])
	copy(signed[1].signature[32:], first[32:])
	if verifyMessages(signed...) {
		t.Error("two invalid signatures with a valid sum passed")
	}
}

func TestSmallOrderAndNonCanonicalPointsFollowZIP215(t *testing.T) {
	var encodings [][]byte
	for y := range byte(3) { // y is 0 at order 4, 1 at the identity, and 2 at no point.
		for _, sign := range []byte{0, 0x80} {
			unreduced := slices.Concat([]byte{0xED + y}, bytes.Repeat([]byte{0xFF}, 30), []byte{0x7F | sign})
			encodings = append(encodings, []byte{0: y, 31: sign}, unreduced)
		}
	}
	others := signMessages(2)
	for _, key := range encodings {
		for _, commitment := range encodings {
			s := signedMessage{key: key, signature: [64]byte(slices.Concat(commitment, make([]byte, 32)))}
			expected := ed25519consensus.Verify(key, nil, s.signature[:])
			if verifyMessages(s) != expected || verifyMessages(others[0], s, others[1]) != expected {
				t.Errorf("key %x, commitment %x: expected validity %t alone and in a batch", key, commitment, expected)
			}
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, count := range []int{1, 12, 23} {
		signed := signMessages(count)
		b.Run(fmt.Sprint("tables/", count), func(b *testing.B) {
			for b.Loop() {
				verifyMessages(signed...)
			}
		})
		b.Run(fmt.Sprint("ed25519consensus/", count), func(b *testing.B) {
			for b.Loop() {
				verifier := ed25519consensus.NewPreallocatedBatchVerifier(count)
				for _, s := range signed {
					verifier.Add(s.key, s.message, s.signature[:])
				}
				verifier.Verify()
			}
		})
	}
}
