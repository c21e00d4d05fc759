package schnorr

import (
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"github.com/baltra/dasnet/experiments/owncrypto/batchverify"
	"github.com/baltra/dasnet/internal/base/wire"
)

// ShareSize is the length of an encoded Share in bytes.
const ShareSize = 32

const bindingDomain = "dasnet/schnorr-binding/v1"

// Share is one signer's response in the second round.
type Share struct{ scalar edwards25519.Scalar }

// Append appends the ShareSize bytes of s to dst.
func (s Share) Append(dst []byte) []byte { return append(dst, s.scalar.Bytes()...) }

// ReadShare is the inverse of Share.Append. It records failure in reader.
func ReadShare(reader *wire.Reader) (share Share) {
	_, err := share.scalar.SetCanonicalBytes(reader.ReadBytes(ShareSize))
	reader.Fail(err)
	return share
}

// Session holds the public values of one signature's second round, which the
// aggregator and each signer derive separately. It is immutable.
type Session struct {
	keys               *KeySet
	binding, challenge *edwards25519.Scalar
	commitment         []byte // The first half of the signature.
}

// NewSession starts the second round. aggregate is the sum of the signers'
// nonces, and signers must have the size that wire.NewBitmap gives it.
func (s *KeySet) NewSession(signers wire.Bitmap, aggregate *Nonce, message []byte) *Session {
	key, _ := s.sumKeys(signers)
	binding := new(batchverify.HashToScalar([]byte(bindingDomain), key, aggregate.Append(nil), signers, message))
	point := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(binding, &aggregate.points[1], edwards25519.NewScalar())
	commitment := point.Add(point, &aggregate.points[0]).Bytes()
	return &Session{keys: s, binding: binding, challenge: new(batchverify.HashToScalar(commitment, key, message)), commitment: commitment}
}

// Sign returns the share of key and erases nonce. It fails if nonce is already erased.
func (s *Session) Sign(key *PrivateKey, nonce SecretNonce) (share Share, err error) {
	if nonce.isErased() {
		return Share{}, errors.New("nonce was already used")
	}
	defer clear(nonce.scalars[:])
	share.scalar.MultiplyAdd(s.binding, &nonce.scalars[1], &nonce.scalars[0])
	share.scalar.MultiplyAdd(s.challenge, key.scalar, &share.scalar)
	return share, nil
}

// VerifyShare reports whether share is the response of the key at keyIndex for
// nonce. Like ed25519.Verify it does not clear the cofactor, so valid shares of
// all signers always combine to a valid signature.
func (s *Session) VerifyShare(keyIndex int, nonce *Nonce, share Share) bool {
	expected := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(
		[]*edwards25519.Scalar{s.binding, s.challenge}, []*edwards25519.Point{&nonce.points[1], &s.keys.points[keyIndex]})
	expected.Add(expected, &nonce.points[0])
	return new(edwards25519.Point).ScalarBaseMult(&share.scalar).Equal(expected) == 1
}

// CombineShares returns the signature without verifying it.
func (s *Session) CombineShares(shares []Share) []byte {
	sum := edwards25519.NewScalar()
	for _, share := range shares {
		sum.Add(sum, &share.scalar)
	}
	return slices.Concat(s.commitment, sum.Bytes())
}
