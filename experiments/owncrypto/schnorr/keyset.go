package schnorr

import (
	"crypto/ed25519"

	"filippo.io/edwards25519"

	"github.com/baltra/dasnet/internal/base/wire"
)

// KeySet is an immutable list of public keys. It keeps no results between calls.
type KeySet struct {
	points []edwards25519.Point
	total  *edwards25519.Point
}

// NewKeySet returns the set in which keys[i] has index i.
func NewKeySet(keys []*PublicKey) *KeySet {
	set := &KeySet{make([]edwards25519.Point, len(keys)), edwards25519.NewIdentityPoint()}
	for index, key := range keys {
		set.points[index].Set(key.point)
		set.total.Add(set.total, key.point)
	}
	return set
}

// Verify reports whether all of signers signed message together.
func (s *KeySet) Verify(signers wire.Bitmap, message, signature []byte) bool {
	// The sum of no keys is the identity, for which anyone can sign.
	key, signerCount := s.sumKeys(signers)
	return signerCount > 0 && ed25519.Verify(key, message, signature)
}

// sumKeys subtracts the absent keys, a third at most in a certificate, from the total.
func (s *KeySet) sumKeys(signers wire.Bitmap) (key ed25519.PublicKey, signerCount int) {
	sum := new(edwards25519.Point).Set(s.total)
	for index := range s.points {
		if signers.Has(index) {
			signerCount++
		} else {
			sum.Subtract(sum, &s.points[index])
		}
	}
	return sum.Bytes(), signerCount
}
