package keyagreement

import (
	"errors"

	"github.com/cloudflare/circl/math/fp25519"
)

// twiceD is 2d for the curve -x^2 + y^2 = 1 + d x^2 y^2 with d = -121665/121666, which
// is equivalent to Curve25519 through u = (1+y)/(1-y). See RFC 7748, section 4.1.
var twiceD = element{
	0x59, 0xf1, 0xb2, 0x26, 0x94, 0x9b, 0xd6, 0xeb, 0x56, 0xb1, 0x83, 0x82, 0x9a, 0x14, 0xe0, 0x00,
	0x30, 0xd1, 0xf3, 0xee, 0xf2, 0x80, 0x8e, 0x19, 0xe7, 0xfc, 0xdf, 0x56, 0xdc, 0xd9, 0x06, 0x24,
}

// point is the Edwards point (x/z, y/z), with t = xy/z.
type point struct{ x, y, z, t element }

// addend is an affine point (x, y) in the form (y+x)/2, (y-x)/2, dxy.
type addend [3]element

// decodePoint returns one of the two points with the public Montgomery coordinate u.
// Their multiples have equal Montgomery coordinates too.
func decodePoint(u element) (point, error) {
	reduced := u
	if fp25519.Modp(&reduced); reduced != u {
		return point{}, errors.New("X25519 public key is not below 2^255-19")
	}
	p := point{y: element{1}, z: u}
	fp25519.AddSub(&p.z, &p.y)
	var x, yy, zz, numerator, denominator element // x^2 = 2(y^2 - z^2) / (2d y^2 + 2z^2)
	fp25519.Sqr(&yy, &p.y)
	fp25519.Sqr(&zz, &p.z)
	fp25519.Sub(&numerator, &yy, &zz)
	fp25519.Add(&numerator, &numerator, &numerator)
	fp25519.Mul(&denominator, &yy, &twiceD)
	fp25519.Add(&denominator, &denominator, &zz)
	fp25519.Add(&denominator, &denominator, &zz)
	if !fp25519.InvSqrt(&x, &numerator, &denominator) {
		return point{}, errors.New("X25519 public key is not on the curve")
	}
	fp25519.Mul(&p.x, &x, &p.z)
	fp25519.Mul(&p.t, &x, &p.y)
	multiple := p
	for range 3 { // The cofactor is 8.
		multiple.addPoint(multiple)
	}
	if isZero(multiple.x) == 1 {
		return point{}, errLowOrder
	}
	return p, nil
}

// convertToMontgomery returns the coordinate u of the point with the coordinate y/z.
func convertToMontgomery(y, z element) fraction {
	fp25519.AddSub(&z, &y)
	return fraction{numerator: z, denominator: y}
}

// addAffine adds q with the formula of Hisil, Wong, Carter and Dawson (2008), section 3.1.
// The formula is complete: it also holds for equal points and for the identity.
func (p *point) addAffine(q *addend) {
	var e, f, g, h element
	fp25519.Add(&h, &p.y, &p.x)
	fp25519.Sub(&e, &p.y, &p.x)
	fp25519.Mul(&h, &h, &q[0])
	fp25519.Mul(&e, &e, &q[1])
	fp25519.Mul(&f, &p.t, &q[2])
	fp25519.AddSub(&h, &e)
	fp25519.Add(&g, &p.z, &f)
	fp25519.Sub(&f, &p.z, &f)
	fp25519.Mul(&p.y, &g, &h)
	fp25519.Mul(&p.x, &e, &f)
	fp25519.Mul(&p.t, &e, &h)
	fp25519.Mul(&p.z, &f, &g)
}

// addPoint adds q. The formula reads p.z only in its product with the denominator of q.
func (p *point) addPoint(q point) {
	numerators, denominator := q.convertToAddend()
	fp25519.Mul(&p.z, &p.z, &denominator)
	p.addAffine(&numerators)
}

func (p *point) convertToAddend() (numerators addend, denominator element) {
	fp25519.Add(&numerators[0], &p.y, &p.x)
	fp25519.Sub(&numerators[1], &p.y, &p.x)
	fp25519.Mul(&numerators[2], &p.t, &twiceD)
	fp25519.Add(&denominator, &p.z, &p.z)
	return numerators, denominator
}

func (p *point) subtractPoint(q point) {
	fp25519.Neg(&q.x, &q.x)
	fp25519.Neg(&q.t, &q.t)
	p.addPoint(q)
}
