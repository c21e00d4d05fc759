// Package batchverify verifies batches of Ed25519 signatures by roster keys. It
// applies the rules of ZIP 215, so a signature's validity does not depend on its batch.
package batchverify

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// coefficientSize is the length in bytes of the random factor of each signature. Factors are
// drawn after the signatures are fixed, so each invalid batch passes with probability 2^-64 at most.
const coefficientSize = 8

type keyTable = [32]edwards25519.Point

var (
	// keyTables maps each key that was used to its *keyTable, and is never pruned.
	keyTables        sync.Map
	encodedGenerator = [32]byte(edwards25519.NewGeneratorPoint().Bytes())
	batchPool        = sync.Pool{New: func() any { return new(Batch) }}
)

// getKeyTable returns nil if key is not a point.
func getKeyTable(key [32]byte) *keyTable {
	if table, found := keyTables.Load(key); found {
		return table.(*keyTable)
	}
	table := new(keyTable)
	if _, err := table[0].SetBytes(key[:]); err != nil {
		return nil
	}
	fillOddMultiples(table[:])
	keyTables.Store(key, table)
	return table
}

// Batch is the sum of z(R + kA - sB) over signatures (R, s) with keys A, challenges k and random factors z.
type Batch struct {
	terms            []term
	commitmentTables [][4]edwards25519.Point
	responseSum      edwards25519.Scalar
	isMalformed      bool
}

// NewBatch returns an empty batch.
func NewBatch() *Batch {
	b := batchPool.Get().(*Batch)
	*b = Batch{terms: b.terms[:0], commitmentTables: b.commitmentTables[:0]}
	return b
}

// Add adds a signature without retaining its arguments. Each distinct key occupies
// 5 KiB until the process ends, so key must not come from a peer.
func (b *Batch) Add(key ed25519.PublicKey, message []byte, signature *[ed25519.SignatureSize]byte) {
	b.commitmentTables = append(b.commitmentTables, [4]edwards25519.Point{})
	commitmentTable, table := b.commitmentTables[len(b.commitmentTables)-1][:], getKeyTable([32]byte(key))
	_, commitmentError := commitmentTable[0].SetBytes(signature[:32])
	response, responseError := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if table == nil || commitmentError != nil || responseError != nil {
		b.isMalformed = true
		return
	}
	fillOddMultiples(commitmentTable)

	challenge := HashToScalar(signature[:32], key, message)
	var random [32]byte
	rand.Read(random[:coefficientSize])
	factor, _ := edwards25519.NewScalar().SetCanonicalBytes(random[:]) // It is below the group order.

	b.responseSum.MultiplyAdd(factor, response, &b.responseSum)
	b.terms = append(b.terms, newTerm(factor, commitmentTable), newTerm(challenge.Multiply(&challenge, factor), table[:]))
}

// Verify reports whether every signature is valid. b must not be used afterwards.
func (b *Batch) Verify() bool {
	defer batchPool.Put(b)
	if b.isMalformed || len(b.terms) == 0 {
		return !b.isMalformed
	}
	b.terms = append(b.terms, newTerm(b.responseSum.Negate(&b.responseSum), getKeyTable(encodedGenerator)[:]))
	sum := sumTerms(b.terms)
	return sum.MultByCofactor(&sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

// HashToScalar reduces the SHA-512 hash of the concatenated parts, as in RFC 8032, section 5.1.7.
func HashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	digest := sha512.New()
	for _, part := range parts {
		digest.Write(part)
	}
	_, _ = scalar.SetUniformBytes(digest.Sum(make([]byte, 0, sha512.Size))) // Only a length other than 64 fails.
	return scalar
}
