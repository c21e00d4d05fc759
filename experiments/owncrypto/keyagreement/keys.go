package keyagreement

import (
	"fmt"
	"sync/atomic"
)

// tableThreshold is the use of a public key that builds its table. A table costs
// several vector ladders, which the few uses of a key in a cold start would not repay.
const tableThreshold = 8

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

// newMultiplication counts one use of k.
func (k *PublicKey) newMultiplication(scalar [Size]byte) multiplication {
	if k.table.Load() == nil && k.useCount.Add(1) == tableThreshold {
		base, _ := decodePoint(k.encoded) // k is valid.
		k.table.Store(newCombTable(base))
	}
	return multiplication{scalar: clampScalar(scalar), point: k.encoded, table: k.table.Load()}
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
