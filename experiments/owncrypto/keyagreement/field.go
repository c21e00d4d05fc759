package keyagreement

import (
	"crypto/subtle"

	"github.com/cloudflare/circl/math/fp25519"
)

// element is a little-endian integer below 2^256 that stands for its residue modulo 2^255-19.
type element = fp25519.Elt

// fraction is a field element whose division is deferred, so that a batch shares one inversion.
type fraction struct {
	numerator, denominator element
	inverse                element // of denominator; set by invertDenominators
}

// invertDenominators applies Montgomery's trick. A fraction with the denominator
// zero becomes 0/1, as in RFC 7748, so that it cannot affect the others.
func invertDenominators(fractions []fraction) {
	product := element{1}
	for index := range fractions {
		f := &fractions[index]
		isInfinite := isZero(f.denominator)
		fp25519.Cmov(&f.numerator, &element{}, isInfinite)
		fp25519.Cmov(&f.denominator, &element{1}, isInfinite)
		f.inverse = product
		fp25519.Mul(&product, &product, &f.denominator)
	}
	fp25519.Inv(&product, &product)
	for index := len(fractions) - 1; index >= 0; index-- {
		f := &fractions[index]
		fp25519.Mul(&f.inverse, &f.inverse, &product)
		fp25519.Mul(&product, &product, &f.denominator)
	}
}

// encode returns the canonical encoding of the quotient, after invertDenominators.
func (f *fraction) encode() (quotient element) {
	fp25519.Mul(&quotient, &f.numerator, &f.inverse)
	fp25519.Modp(&quotient)
	return quotient
}

// isZero returns 1 or 0. Unlike fp25519.IsZero, it runs in constant time.
func isZero(value element) uint {
	fp25519.Modp(&value)
	return uint(subtle.ConstantTimeCompare(value[:], make([]byte, Size)))
}
