package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/baltra/dasnet/internal/base/wire"
)

// KeySet is an immutable list of public keys with verified proofs of possession.
type KeySet struct {
	keys  []curve.G2Affine
	total curve.G2Jac
}

// NewKeySet verifies the proofs of possession. Its error is a *PossessionError.
func NewKeySet(keys []*PublicKey) (*KeySet, error) {
	if err := verifyPossession(keys); err != nil {
		return nil, err
	}
	set := &KeySet{keys: make([]curve.G2Affine, len(keys))}
	for index, key := range keys {
		set.keys[index] = key.point
		set.total.AddMixed(&key.point)
	}
	return set, nil
}

// Len returns the number of keys.
func (s *KeySet) Len() int { return len(s.keys) }

// SumKeys returns the sum of the keys whose index is in signers. If more than half
// of the keys are, it subtracts the others from the stored total.
func (s *KeySet) SumKeys(signers wire.Bitmap) AggregateKey {
	sumsAbsentKeys := 2*signers.Count() > len(s.keys)
	var sum curve.G2Jac
	for index := range s.keys {
		if signers.Has(index) != sumsAbsentKeys {
			sum.AddMixed(&s.keys[index])
		}
	}
	if sumsAbsentKeys {
		sum.Neg(&sum).AddAssign(&s.total)
	}
	return AggregateKey{sum}
}

// AggregateKey is a sum of keys with verified proofs of possession.
type AggregateKey struct{ point curve.G2Jac }

// Add returns the sum of k and other.
func (k AggregateKey) Add(other AggregateKey) AggregateKey {
	k.point.AddAssign(&other.point)
	return k
}

// Verify reports whether signature is the sum of the signatures of message by the keys in k.
// It refuses an identity key, and runs on the calling goroutine.
func (k AggregateKey) Verify(message []byte, signature Signature) bool {
	var key curve.G2Affine
	key.FromJacobian(&k.point)
	if key.IsInfinity() || !signature.point.IsInSubGroup() {
		return false
	}
	// Precomputed lines for the generator would save no time, and allocate 35 KB for those of key.
	_, _, _, generator := curve.Generators()
	isValid, err := curve.PairingCheck([]curve.G1Affine{hashToGroup(message, signatureDomain), signature.point}, []curve.G2Affine{key, *generator.Neg(&generator)})
	return err == nil && isValid
}
