// Package ed25519tables verifies Ed25519 signatures of one fixed key with precomputed tables.
// journal/library-cryptography.md compares it with crypto/ed25519.
package ed25519tables

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"github.com/baltra/dasnet/experiments/owncrypto/batchverify"
)

const (
	digitBits = 6
	maxDigit  = 1 << (digitBits - 1)
	// digitCount covers a scalar of 253 bits and the carry of its signed digits.
	digitCount = 253/digitBits + 1
)

// multipleTable holds digit * 2^(digitBits*position) times a point, at [position][digit].
type multipleTable [digitCount][maxDigit + 1]edwards25519.Point

type keyTable struct {
	key       [ed25519.PublicKeySize]byte
	multiples *multipleTable // Of the negated key.
}

var (
	getGeneratorTable = sync.OnceValue(func() *multipleTable { return newMultipleTable(edwards25519.NewGeneratorPoint()) })
	// lastKeyTable is a cache of one entry, because a network has one producer.
	lastKeyTable atomic.Pointer[keyTable]
)

// newMultipleTable overwrites point.
func newMultipleTable(point *edwards25519.Point) *multipleTable {
	table := new(multipleTable)
	for position := range table {
		row := &table[position]
		row[0].Set(edwards25519.NewIdentityPoint())
		for digit := 1; digit <= maxDigit; digit++ {
			row[digit].Add(&row[digit-1], point)
		}
		point.Add(&row[maxDigit], &row[maxDigit])
	}
	return table
}

// addMultiple adds scalar times the table's point to sum, in variable time.
func (t *multipleTable) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [33]byte
	copy(padded[:], scalar.Bytes())
	carry := 0
	for position := range t {
		bit := position * digitBits
		digit := carry + int(binary.LittleEndian.Uint16(padded[bit/8:])>>(bit%8))%(2*maxDigit)
		if digit > maxDigit {
			sum.Subtract(sum, &t[position][2*maxDigit-digit])
			carry = 1
		} else {
			sum.Add(sum, &t[position][digit])
			carry = 0
		}
	}
}

// verifySignature returns the result of ed25519.Verify. Tables for the two
// fixed points replace all point doublings, which makes it over twice as fast.
func verifySignature(key [ed25519.PublicKeySize]byte, message []byte, signature [ed25519.SignatureSize]byte) bool {
	table := lastKeyTable.Load()
	if table == nil || table.key != key {
		point, err := new(edwards25519.Point).SetBytes(key[:])
		if err != nil {
			return false
		}
		table = &keyTable{key, newMultipleTable(point.Negate(point))}
		lastKeyTable.Store(table)
	}
	commitment := signature[:32]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	challenge := batchverify.HashToScalar(commitment, key[:], message)
	sum := edwards25519.NewIdentityPoint()
	getGeneratorTable().addMultiple(sum, response)
	table.multiples.addMultiple(sum, &challenge)
	return bytes.Equal(sum.Bytes(), commitment)
}
