package bls

import (
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// loopCount is the absolute value of the curve's parameter x.
const loopCount uint64 = 0xd201000000010000

func getNegatedGenerator() curve.G2Affine {
	_, _, _, generator := curve.Generators()
	return *generator.Neg(&generator)
}

// getGeneratorLines returns the tangents ([0]) and chords ([1]) of the negated
// generator, indexed by the bit of loopCount.
var getGeneratorLines = sync.OnceValue(func() *[2][63]curve.LineEvaluationAff {
	return new(curve.PrecomputeLines(getNegatedGenerator()))
})

// equation holds the variable points of e(message, key) * e(signature, -g2) = 1.
// key is a non-identity element of G2. The pairing ignores the other points' components outside G1.
type equation struct {
	message, signature curve.G1Affine
	key                curve.G2Affine
}

func (e *equation) isDegenerate() bool { return e.signature.IsInfinity() || e.key.IsInfinity() }

// runScalarMillerLoop returns the product of both Miller functions and base^loopCount.
// The three factors share one chain of squarings; the library's loops can
// neither mix precomputed and computed lines nor start from a base.
func (e *equation) runScalarMillerLoop(base *curve.GT) curve.GT {
	generatorLines := getGeneratorLines()
	signature := newNormalizedPoint(&e.signature)
	multiple := projectivePoint{x: e.key.X, y: e.key.Y}
	multiple.z.SetOne()
	var keyLine line

	product := *base
	for bit := 62; bit >= 0; bit-- {
		product.Square(&product)
		multiple.double(&keyLine)
		keyLine.multiplyInto(&product, &e.message)
		signature.multiplyLineInto(&product, &generatorLines[0][bit])
		if loopCount>>bit&1 == 1 {
			multiple.add(&e.key, &keyLine)
			keyLine.multiplyInto(&product, &e.message)
			signature.multiplyLineInto(&product, &generatorLines[1][bit])
			product.Mul(&product, base)
		}
	}
	return product
}

// line is the function constant + xFactor*x + yFactor*y, up to a factor in Fp2.
type line struct{ constant, xFactor, yFactor curve.E2 }

// multiplyInto multiplies product by the value of l at point, overwriting l.
func (l *line) multiplyInto(product *curve.GT, point *curve.G1Affine) {
	factor := newLinearFactor(&l.constant, l.xFactor.MulByElement(&l.xFactor, &point.X))
	multiplyByLine(product, factor, l.yFactor.MulByElement(&l.yFactor, &point.Y))
}

// normalizedPoint evaluates precomputed lines divided by y, which makes one of
// their three coefficients 1.
type normalizedPoint struct{ yInverse, negativeXOverY fp.Element }

func newNormalizedPoint(point *curve.G1Affine) (p normalizedPoint) {
	p.yInverse.Inverse(&point.Y)
	p.negativeXOverY.Mul(&point.X, &p.yInverse).Neg(&p.negativeXOverY)
	return p
}

func (p *normalizedPoint) multiplyLineInto(product *curve.GT, precomputed *curve.LineEvaluationAff) {
	var constant, xTerm curve.E2
	factor := newLinearFactor(constant.MulByElement(&precomputed.R1, &p.yInverse), xTerm.MulByElement(&precomputed.R0, &p.negativeXOverY))
	multiplyByMonicLine(product, factor)
}

// projectivePoint is the point (x/z, y/z) of the twist y^2 = x^3 + b.
type projectivePoint struct{ x, y, z curve.E2 }

// double sets tangent to the tangent at p and doubles p. With e = 3b*z^2:
//
//	tangent = (e - y^2, 3x^2, -2yz)
//	2p      = (2xy(y^2 - 3e), (y^2 + 3e)^2 - 12e^2, 8y^3 z)
func (p *projectivePoint) double(tangent *line) {
	var xx, yy, zz, twoXY, twoYZ, e, threeE, t curve.E2
	xx.Square(&p.x)
	yy.Square(&p.y)
	zz.Square(&p.z)
	twoXY.Add(&p.x, &p.y).Square(&twoXY).Sub(&twoXY, &xx).Sub(&twoXY, &yy)
	twoYZ.Add(&p.y, &p.z).Square(&twoYZ).Sub(&twoYZ, &yy).Sub(&twoYZ, &zz)
	e.MulBybTwistCurveCoeff(setTriple(&t, &zz))
	setTriple(&threeE, &e)

	tangent.constant.Sub(&e, &yy)
	setTriple(&tangent.xFactor, &xx)
	tangent.yFactor.Neg(&twoYZ)

	p.x.Sub(&yy, &threeE).Mul(&p.x, &twoXY)
	p.y.Add(&yy, &threeE).Square(&p.y).Sub(&p.y, setTriple(&t, e.Double(&e).Square(&e)))
	p.z.Mul(&yy, &twoYZ).Double(&p.z).Double(&p.z)
}

// add sets chord to the line through p and q and adds q to p, which must differ
// from q and -q. With u = y - q.Y*z, v = x - q.X*z and h = v^3 + u^2 z - 2v^2 x:
//
//	chord = (u*q.X - v*q.Y, -u, v)
//	p + q = (vh, u(v^2 x - h) - v^3 y, v^3 z)
func (p *projectivePoint) add(q *curve.G2Affine, chord *line) {
	var u, v, vvx, vvv, h, t curve.E2
	u.Sub(&p.y, t.Mul(&q.Y, &p.z))
	v.Sub(&p.x, t.Mul(&q.X, &p.z))

	chord.constant.Mul(&u, &q.X).Sub(&chord.constant, t.Mul(&v, &q.Y))
	chord.xFactor.Neg(&u)
	chord.yFactor = v

	vvv.Mul(t.Square(&v), &v)
	vvx.Mul(&t, &p.x)
	h.Square(&u).Mul(&h, &p.z).Add(&h, &vvv).Sub(&h, t.Double(&vvx))
	p.x.Mul(&v, &h)
	p.y.Sub(t.Sub(&vvx, &h).Mul(&t, &u), p.y.Mul(&p.y, &vvv))
	p.z.Mul(&p.z, &vvv)
}

// setTriple sets result to 3*value and returns it. The two must not alias.
func setTriple(result, value *curve.E2) *curve.E2 { return result.Double(value).Add(result, value) }
