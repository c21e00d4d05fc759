package bls

import (
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// claim holds the arguments of Batch.Add.
type claim struct {
	message   []byte
	signature Signature
	signers   []Signers
}

// createClaims returns a claim by the signers of storage alone, and one that relays join, for each message.
func createClaims(storage, relays *fixture, messageCount int, countSigners func(keyCount int) int) (claims []claim) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range messageCount {
		message := []byte{byte(index)}
		var signatures []Signature
		var signers []Signers
		for _, f := range []*fixture{storage, relays} {
			indices, signature := f.signMessage(random.Perm(f.set.Len())[:countSigners(f.set.Len())], message)
			signatures, signers = append(signatures, signature), append(signers, Signers{f.set, indices})
			claims = append(claims, claim{message, AggregateSignatures(signatures), signers})
		}
	}
	return claims
}

func verifyClaims(claims []claim) bool {
	var batch Batch
	for _, added := range claims {
		batch.Add(added.message, added.signature, added.signers...)
	}
	return batch.Verify()
}

func TestBatchAcceptsOnlyValidClaims(t *testing.T) {
	storage, relays := newFixture(t, 7), newFixture(t, 6)
	// The cofactor part of a point vanishes in a pairing, so only the subgroup check finds it.
	var cofactorPoint curve.G1Affine
	cofactorPoint.FromJacobian(new(curve.GeneratePointNotInG1(fp.NewElement(7))))
	offset := storage.privateKeys[0].Sign(nil)
	negatedOffset := Signature{*new(curve.G1Affine).Neg(&offset.point)}
	add := func(c *claim, term Signature) { c.signature = AggregateSignatures([]Signature{c.signature, term}) }
	for name, alter := range map[string]func([]claim){
		"none":           func([]claim) {},
		"other message":  func(claims []claim) { claims[3].message = []byte("other") },
		"other signer":   func(claims []claim) { claims[3].signers[1].Indices[0] ^= 1 },
		"omitted relays": func(claims []claim) { claims[3].signers = claims[3].signers[:1] },
		"swapped signatures": func(claims []claim) {
			claims[0].signature, claims[1].signature = claims[1].signature, claims[0].signature
		},
		"cancelling offsets": func(claims []claim) { add(&claims[0], offset); add(&claims[5], negatedOffset) },
		"outside of G1":      func(claims []claim) { add(&claims[2], Signature{cofactorPoint}) },
	} {
		random := rand.New(rand.NewPCG(3, 4))
		for _, messageCount := range []int{6, 7} { // Fewer and more claims than keys.
			claims := createClaims(storage, relays, messageCount, func(keyCount int) int { return 1 + random.IntN(keyCount) })
			if alter(claims); verifyClaims(claims) != (name == "none") {
				t.Errorf("alteration %q of %d claims: Verify is %t", name, len(claims), name != "none")
			}
		}
	}
}

// BenchmarkBatch verifies both certificates of 256 headers, with 200 storage nodes and 128 relays.
func BenchmarkBatch(b *testing.B) {
	claims := createClaims(newFixture(b, 200), newFixture(b, 128), 256, func(keyCount int) int { return 2 * keyCount / 3 })
	for name, verify := range map[string]func() bool{
		"batch": func() bool { return verifyClaims(claims) },
		"separate": func() (isValid bool) {
			for _, c := range claims {
				var key AggregateKey
				for _, signers := range c.signers {
					key = key.Add(signers.Keys.SumKeys(signers.Indices))
				}
				isValid = key.Verify(c.message, c.signature)
			}
			return isValid
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !verify() {
					b.Fatal("valid signatures were refused")
				}
			}
		})
	}
}
