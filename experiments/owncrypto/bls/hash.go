package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

// effectiveCofactor is the scalar by which RFC 9380 maps a curve point into G1.
const effectiveCofactor = loopCount + 1

// hashToGroup is the RFC 9380 suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
func hashToGroup(message []byte, domain string) curve.G1Jac {
	point := hashToCurve(message, domain)
	return *point.ClearCofactor(&point)
}

// hashToCurve is hashToGroup before the multiplication by effectiveCofactor.
func hashToCurve(message []byte, domain string) (sum curve.G1Jac) {
	return *sum.FromAffine(new(mapSumToCurve(hashToIsogenousCurve(message, domain))))
}

func hashToField(message []byte, domain string) []fp.Element {
	elements, err := fp.Hash(message, []byte(domain), 2)
	if err != nil {
		panic(err) // Only a domain longer than 255 bytes fails.
	}
	return elements
}

func hashToIsogenousCurve(message []byte, domain string) (points [2]curve.G1Affine) {
	for index, element := range hashToField(message, domain) {
		points[index] = curve.MapToCurve1(&element)
	}
	return points
}

// mapSumToCurve adds two hashed points, which differ, so the formula is the same on both curves.
func mapSumToCurve(points [2]curve.G1Affine) (sum curve.G1Affine) {
	sum.Add(&points[0], &points[1])
	hash_to_curve.G1Isogeny(&sum.X, &sum.Y)
	return sum
}

// verifyMappedPoint returns curve.MapToCurve1(u) if its y coordinate is y, without
// computing a square root. With t = Z*u^2, exactly one of x = -b/a * (1 + 1/(t^2 + t))
// and t*x is on the isogenous curve, and u selects the sign of y (RFC 9380, section 6.6.2).
// u is a hash, so it is none of the three roots of t^2 + t.
func verifyMappedPoint(u, y fp.Element) (point curve.G1Affine, ok bool) {
	a, b := hash_to_curve.G1SSWUIsogenyCurveCoefficients()
	var t, x, denominator, left, right fp.Element
	hash_to_curve.G1MulByZ(&t, t.Square(&u))
	denominator.Square(&t).Add(&denominator, &t)
	x.SetOne().Add(&x, &denominator).Mul(&x, &b).Neg(&x).Div(&x, denominator.Mul(&denominator, &a))
	for range 2 {
		if right.Square(&x).Add(&right, &a).Mul(&right, &x).Add(&right, &b).Equal(left.Square(&y)) {
			return curve.G1Affine{X: x, Y: y}, hash_to_curve.G1Sgn0(&y) == hash_to_curve.G1Sgn0(&u)
		}
		x.Mul(&x, &t)
	}
	return point, false
}
