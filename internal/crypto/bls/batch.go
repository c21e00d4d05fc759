package bls

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/baltra/dasnet/internal/base/wire"
)

// Batch verifies many multi-signatures with one Miller loop per key, instead of two per signature.
// It multiplies each equation by a secret random 64-bit weight, so invalid ones cancel with probability 2^-64.
// The zero value is an empty batch. It is not safe for concurrent use.
type Batch struct {
	signatures []curve.G1Affine
	weights    []fr.Element
	factors    map[*KeySet]*keyFactors

	// The hash of the previous message is kept, because a header has two certificates.
	message string
	hash    *curve.G1Jac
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
	weight := max(binary.BigEndian.Uint64(entropy[:]), 1)
	b.signatures, b.weights = append(b.signatures, signature.point), append(b.weights, fr.NewElement(weight))
	var weighted curve.G1Affine
	weighted.FromJacobian(new(curve.G1Jac).ScalarMultiplication(b.hash, new(big.Int).SetUint64(weight)))
	for _, selected := range signers {
		b.getFactors(selected.Keys).addTerm(weighted, selected.Indices)
	}
}

func (b *Batch) getFactors(keys *KeySet) *keyFactors {
	if b.factors == nil {
		b.factors = map[*KeySet]*keyFactors{}
	}
	if b.factors[keys] == nil {
		b.factors[keys] = &keyFactors{byKey: make([]curve.G1Jac, keys.Len())}
	}
	return b.factors[keys]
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
	if len(b.signatures) == 0 {
		return true
	}
	for index := range b.signatures {
		if !b.signatures[index].IsInSubGroup() {
			return false
		}
	}
	var signatureSum curve.G1Jac
	if _, err := signatureSum.MultiExp(b.signatures, b.weights, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		return false
	}
	_, _, _, generator := curve.Generators()
	left, right := []curve.G1Jac{*signatureSum.Neg(&signatureSum)}, []curve.G2Affine{generator}
	for keys, factors := range b.factors {
		left = append(append(left, factors.total), factors.byKey...)
		right = append(append(right, *new(curve.G2Affine).FromJacobian(&keys.total)), keys.keys...)
	}
	isValid, err := curve.PairingCheck(curve.BatchJacobianToAffineG1(left), right)
	return err == nil && isValid
}
