package bls

import (
	"math/bits"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/baltra/dasnet/internal/base/wire"
)

// windowSize is the number of keys per table of subset sums; it divides 8.
// journal/certificate.md compares the alternatives.
const windowSize = 4

// KeySet is an immutable list of public keys with verified proofs of possession.
// Its methods run on the calling goroutine and keep no results between calls.
type KeySet struct {
	keyCount int
	total    curve.G2Jac
	// subsetSums[i][mask] is the sum of the keys i*windowSize + j with bit j set
	// in mask. The last table is shorter if its window is incomplete.
	subsetSums [][]curve.G2Affine
}

// NewKeySet verifies the proofs of possession. Its error is a *PossessionError.
func NewKeySet(keys []*PublicKey) (*KeySet, error) {
	if err := verifyPossession(keys); err != nil {
		return nil, err
	}
	return buildKeySet(keys), nil
}

func buildKeySet(keys []*PublicKey) *KeySet {
	set := &KeySet{keyCount: len(keys)}
	for window := range slices.Chunk(keys, windowSize) {
		sums := make([]curve.G2Affine, 1<<len(window))
		for mask := 1; mask < len(sums); mask++ {
			sums[mask].Add(&sums[mask&(mask-1)], &window[bits.TrailingZeros(uint(mask))].point)
		}
		set.total.AddMixed(&sums[len(sums)-1])
		set.subsetSums = append(set.subsetSums, sums)
	}
	return set
}

// Verify reports whether signature is the sum of the signers' signatures of
// message. signers must have the size that wire.NewBitmap gives it.
func (s *KeySet) Verify(signers wire.Bitmap, message []byte, signature Signature) bool {
	e := equation{signature: signature.point, key: s.aggregateKeys(signers)}
	if e.isDegenerate() || !e.signature.IsInSubGroup() {
		return false
	}
	e.message.FromJacobian(new(hashToGroup(message, signatureDomain)))
	product := e.runMillerLoop(new(curve.GT).SetOne())
	product = curve.FinalExponentiation(&product)
	return product.IsOne()
}

// aggregateKeys subtracts the absent keys, a third at most in a certificate, from the total.
// It returns the identity if signers has the wrong size.
func (s *KeySet) aggregateKeys(signers wire.Bitmap) (key curve.G2Affine) {
	if len(signers) != wire.GetBitmapSize(s.keyCount) {
		return key
	}
	var absentSum curve.G2Jac
	for windowIndex, sums := range s.subsetSums {
		firstKey := windowIndex * windowSize
		absentMask := int(^signers[firstKey/8]>>(firstKey%8)) & (len(sums) - 1)
		absentSum.AddMixed(&sums[absentMask])
	}
	return *key.FromJacobian(absentSum.Neg(&absentSum).AddAssign(&s.total))
}
