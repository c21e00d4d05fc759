package schnorr

import (
	"crypto/rand"

	"filippo.io/edwards25519"

	"github.com/baltra/dasnet/internal/base/wire"
)

// NonceSize is the length of an encoded Nonce in bytes.
const NonceSize = 2 * pointSize

// Nonce is the pair of points that a signer sends in the first round, or a sum of such pairs.
type Nonce struct{ points [2]edwards25519.Point }

// SecretNonce holds the discrete logarithms of a Nonce. Shares that reuse them
// reveal the private key, so it has no encoding, and Session.Sign erases it. It
// is not safe for concurrent use.
type SecretNonce struct {
	// scalars is a pointer, so that erasing it also erases every copy of the SecretNonce.
	scalars *[2]edwards25519.Scalar
}

// GenerateNonce returns a nonce drawn from crypto/rand.
func GenerateNonce() (SecretNonce, *Nonce) {
	secret, public := SecretNonce{new([2]edwards25519.Scalar)}, new(Nonce)
	var entropy [64]byte
	defer clear(entropy[:])
	for index := range secret.scalars {
		rand.Read(entropy[:])
		scalar, _ := secret.scalars[index].SetUniformBytes(entropy[:]) // Only a length other than 64 fails.
		public.points[index].ScalarBaseMult(scalar)
	}
	return secret, public
}

func (n SecretNonce) isErased() bool { return n.scalars[0].Equal(edwards25519.NewScalar()) == 1 }

// SumNonces returns the aggregate nonce of a Session.
func SumNonces(nonces []*Nonce) *Nonce {
	sum := new(Nonce)
	for index := range sum.points {
		point := sum.points[index].Set(edwards25519.NewIdentityPoint())
		for _, nonce := range nonces {
			point.Add(point, &nonce.points[index])
		}
	}
	return sum
}

// Append appends the NonceSize bytes of n to dst.
func (n *Nonce) Append(dst []byte) []byte {
	return append(append(dst, n.points[0].Bytes()...), n.points[1].Bytes()...)
}

// ReadNonce is the inverse of Nonce.Append. It records failure in reader. Any
// point on the curve is safe, because no secret is multiplied by it.
func ReadNonce(reader *wire.Reader) *Nonce {
	nonce := new(Nonce)
	for index := range nonce.points {
		_, err := nonce.points[index].SetBytes(reader.ReadBytes(pointSize))
		reader.Fail(err)
	}
	return nonce
}
