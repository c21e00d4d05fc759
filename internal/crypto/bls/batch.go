package bls

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/baltra/dasnet/internal/base/wire"
)

// Batch verifies multi-signatures with one Miller loop per signature or per key, whichever are fewer, instead of two per signature.
// It multiplies each equation by a secret random 64-bit weight, so invalid ones cancel with probability 2^-64.
// The zero value is an empty batch. It is not safe for concurrent use.
type Batch struct {
	terms []term
	// signatureSum is the sum of the weighted signatures.
	signatureSum             curve.G1Jac
	hasSignatureOutsideGroup bool

	// The hash of the previous message is kept, because a header has two certificates.
	message string
	hash    *curve.G1Jac
}

// term is a weighted message hash, which is paired with the sum of the keys of signers.
type term struct {
	hash    curve.G1Affine
	signers []Signers
}

// keyFactors holds the sums of weighted message hashes that are paired with each key of a KeySet, and with their total.
type keyFactors struct {
	byKey []curve.G1Jac
	total curve.G1Jac
}

// Signers selects keys of one KeySet.
type Signers struct {
	Keys    *KeySet
	Indices wire.Bitmap
}

// Add adds the claim that signature is the sum of the signatures of message by all of signers.
func (b *Batch) Add(message []byte, signature Signature, signers ...Signers) {
	if b.hash == nil || b.message != string(message) {
		b.message, b.hash = string(message), new(curve.G1Jac).FromAffine(new(hashToGroup(message, signatureDomain)))
	}
	var entropy [8]byte
	rand.Read(entropy[:])
	weight := new(big.Int).SetUint64(max(binary.BigEndian.Uint64(entropy[:]), 1))
	b.hasSignatureOutsideGroup = b.hasSignatureOutsideGroup || !signature.point.IsInSubGroup()
	b.signatureSum.AddAssign(new(curve.G1Jac).ScalarMultiplication(new(curve.G1Jac).FromAffine(&signature.point), weight))
	var weighted curve.G1Affine
	weighted.FromJacobian(new(curve.G1Jac).ScalarMultiplication(b.hash, weight))
	b.terms = append(b.terms, term{weighted, signers})
}

// listPairs returns points whose pairings have the product of those of all terms.
func (b *Batch) listPairs() (left []curve.G1Jac, right []curve.G2Affine) {
	keyCount := 0
	for _, selected := range b.terms[len(b.terms)-1].signers {
		keyCount += selected.Keys.Len()
	}
	if len(b.terms) > keyCount {
		return b.listPairsByKey()
	}
	for _, added := range b.terms {
		var key AggregateKey
		for _, selected := range added.signers {
			key = key.Add(selected.Keys.SumKeys(selected.Indices))
		}
		left, right = append(left, *new(curve.G1Jac).FromAffine(&added.hash)), append(right, *new(curve.G2Affine).FromJacobian(&key.point))
	}
	return left, right
}

func (b *Batch) listPairsByKey() (left []curve.G1Jac, right []curve.G2Affine) {
	factorsBySet := map[*KeySet]*keyFactors{}
	for _, added := range b.terms {
		for _, selected := range added.signers {
			if factorsBySet[selected.Keys] == nil {
				factorsBySet[selected.Keys] = &keyFactors{byKey: make([]curve.G1Jac, selected.Keys.Len())}
			}
			factorsBySet[selected.Keys].addTerm(added.hash, selected.Indices)
		}
	}
	for keys, factors := range factorsBySet {
		left = append(append(left, factors.total), factors.byKey...)
		right = append(append(right, *new(curve.G2Affine).FromJacobian(&keys.total)), keys.keys...)
	}
	return left, right
}

// addTerm pairs term with the keys in signers. Like KeySet.SumKeys, it subtracts the others from the total if those are fewer.
func (f *keyFactors) addTerm(term curve.G1Affine, signers wire.Bitmap) {
	subtractsAbsentKeys := 2*signers.Count() > len(f.byKey)
	if subtractsAbsentKeys {
		f.total.AddMixed(&term)
		term.Neg(&term)
	}
	for index := range f.byKey {
		if signers.Has(index) != subtractsAbsentKeys {
			f.byKey[index].AddMixed(&term)
		}
	}
}

// Verify reports whether AggregateKey.Verify accepts every claim.
func (b *Batch) Verify() bool {
	if len(b.terms) == 0 || b.hasSignatureOutsideGroup {
		return len(b.terms) == 0
	}
	_, _, _, generator := curve.Generators()
	left, right := b.listPairs()
	left, right = append(left, *new(curve.G1Jac).Neg(&b.signatureSum)), append(right, generator)
	isValid, err := curve.PairingCheck(curve.BatchJacobianToAffineG1(left), right)
	return err == nil && isValid
}
