package keyagreement

import (
	"fmt"
	"sync/atomic"
)

// tableThreshold is the use of a public key that builds its table. A table costs
// about two multiplications, which a key that is used once or twice would not repay.
const tableThreshold = 4

var generator = &PublicKey{encoded: [Size]byte{9}}

// PublicKey is a static X25519 key that is on the curve and not of low order. It is safe for concurrent use.
type PublicKey struct {
	encoded  [Size]byte
	useCount atomic.Uint32
	table    atomic.Pointer[combTable]
}

// NewPublicKey decodes a key. It accepts every key that RFC 7748 derives from a private key.
func NewPublicKey(encoded []byte) (*PublicKey, error) {
	if len(encoded) != Size {
		return nil, fmt.Errorf("X25519 public key has %d bytes, expected %d", len(encoded), Size)
	}
	if _, err := decodePoint(element(encoded)); err != nil {
		return nil, err
	}
	return &PublicKey{encoded: [Size]byte(encoded)}, nil
}

// Bytes returns a copy of the encoded key.
func (k *PublicKey) Bytes() []byte { return new(k.encoded)[:] }

// multiply returns X25519(scalar, k). Its calls cannot fail, because k is valid.
func (k *PublicKey) multiply(scalar *[Size]byte) fraction {
	if k.table.Load() == nil && k.useCount.Add(1) == tableThreshold {
		base, _ := decodePoint(k.encoded)
		k.table.Store(newCombTable(base))
	}
	if table := k.table.Load(); table != nil {
		return table.multiply(scalar)
	}
	product, _ := ComputeSecret(scalar, &k.encoded)
	return fraction{numerator: product, denominator: element{1}}
}

// PrivateKey is a static X25519 private key. It is safe for concurrent use.
type PrivateKey struct {
	scalar    [Size]byte
	publicKey *PublicKey
}

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey { return NewPrivateKey(generateScalar()) }

// NewPrivateKey decodes a key. Every value of scalar is valid.
func NewPrivateKey(scalar [Size]byte) *PrivateKey {
	return &PrivateKey{scalar: scalar, publicKey: &PublicKey{encoded: DerivePublicKey(&scalar)}}
}

// Bytes returns a copy of the encoded key.
func (k *PrivateKey) Bytes() []byte { return new(k.scalar)[:] }

// PublicKey returns the public half of k.
func (k *PrivateKey) PublicKey() *PublicKey { return k.publicKey }
