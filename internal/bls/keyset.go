package bls

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

// KeySet is an immutable list of public keys with verified proofs of possession.
type KeySet struct{ keys []*PublicKey }

// NewKeySet verifies the proofs of possession. Its error is a *PossessionError.
func NewKeySet(keys []*PublicKey) (*KeySet, error) {
	if err := verifyPossession(keys); err != nil {
		return nil, err
	}
	return &KeySet{keys}, nil
}

// Verify reports whether signature is the sum of the signers' signatures of message.
func (s *KeySet) Verify(signers Bitmap, message []byte, signature Signature) bool {
	var sum curve.G2Jac
	for i, key := range s.keys {
		if signers.Has(i) {
			sum.AddMixed(&key.point)
		}
	}
	var left [2]curve.G1Affine
	var right [2]curve.G2Affine
	base := hashToGroup(message, signatureDomain)
	left[0].FromJacobian(&base)
	right[0].FromJacobian(&sum)
	left[1].Neg(&signature.point)
	_, _, _, right[1] = curve.Generators()
	valid, err := curve.PairingCheck(left[:], right[:])
	return err == nil && valid && !right[0].IsInfinity() && signature.point.IsInSubGroup()
}
