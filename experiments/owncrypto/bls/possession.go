package bls

import (
	"crypto/rand"
	"fmt"
	"math/big"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/baltra/dasnet/internal/base/parallel"
)

// PossessionError identifies the first key whose proof of possession is invalid.
type PossessionError struct{ Index int }

func (e *PossessionError) Error() string {
	return fmt.Sprintf("invalid proof of possession for key %d", e.Index)
}

// verifyPossession checks all proofs in one batch and bisects only on failure.
func verifyPossession(keys []*PublicKey) error {
	if verifyPossessionBatch(keys) {
		return nil
	}
	first, end := 0, len(keys)
	for end-first > 1 {
		if middle := (first + end) / 2; verifyPossessionBatch(keys[first:middle]) {
			first = middle
		} else {
			end = middle
		}
	}
	return &PossessionError{Index: first}
}

// verifyPossessionBatch reports whether all proofs are valid, using all cores.
func verifyPossessionBatch(keys []*PublicKey) bool {
	const keysPerTask = 25 // Each task adds a final exponentiation, the cost of about one key.
	chunks := slices.Collect(slices.Chunk(keys, keysPerTask))
	valid := make([]bool, len(chunks))
	parallel.RunTasks(len(chunks), func(index int) { valid[index] = verifyWeightedProofs(chunks[index]) })
	return !slices.Contains(valid, false)
}

// verifyWeightedProofs checks e(sum of w*proof, g2) = product of e(w*H(key), key)
// with a secret random 128-bit weight w per key, so invalid proofs cancel with
// probability 2^-128.
func verifyWeightedProofs(keys []*PublicKey) bool {
	left := make([]curve.G1Jac, len(keys)+1)
	right := make([]curve.G2Affine, len(keys)+1)
	var proofSum, term curve.G1Jac
	var weight big.Int
	var entropy [16]byte
	for i, key := range keys {
		if key.isVerified {
			continue // The pairing ignores the identity elements at index i.
		}
		rand.Read(entropy[:])
		weight.SetBytes(entropy[:])
		base := hashToGroup(key.Bytes(), possessionDomain)
		left[i].ScalarMultiplication(&base, &weight)
		right[i] = key.point
		proofSum.AddAssign(term.ScalarMultiplication(base.FromAffine(&key.proof), &weight))
	}
	left[len(keys)].Neg(&proofSum)
	_, _, _, right[len(keys)] = curve.Generators()
	valid, err := curve.PairingCheck(curve.BatchJacobianToAffineG1(left), right)
	return err == nil && valid
}
