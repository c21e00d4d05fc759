package bls

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

// linearFactor is the element constant + slope*v of Fp6 = Fp2[v]. It multiplies
// by evaluation at 0, 1, -1 and infinity: 4 products in Fp2, where the library needs 5.
type linearFactor struct{ constant, slope, halfSum, halfDifference curve.E2 }

func newLinearFactor(constant, slope *curve.E2) (f linearFactor) {
	f.constant, f.slope = *constant, *slope
	f.halfSum.Add(constant, slope).Halve()
	f.halfDifference.Sub(&f.halfSum, slope)
	return f
}

// multiplyInto multiplies value by f.
func (f *linearFactor) multiplyInto(value *curve.E6) {
	var atOne, atMinusOne, atInfinity curve.E2
	atOne.Add(&value.B0, &value.B2)
	atMinusOne.Sub(&atOne, &value.B1).Mul(&atMinusOne, &f.halfDifference)
	atOne.Add(&atOne, &value.B1).Mul(&atOne, &f.halfSum)
	atInfinity.Mul(&value.B2, &f.slope)
	value.B0.Mul(&value.B0, &f.constant)

	value.B1.Sub(&atOne, &atMinusOne).Sub(&value.B1, &atInfinity)
	value.B2.Add(&atOne, &atMinusOne).Sub(&value.B2, &value.B0)
	value.B0.Add(&value.B0, atInfinity.MulByNonResidue(&atInfinity))
}

// multiplyByLine multiplies product by factor + coefficient*v*w.
func multiplyByLine(product *curve.GT, factor linearFactor, coefficient *curve.E2) {
	var high curve.E6
	high.MulByE2(&product.C1, coefficient).MulByNonResidue(&high)
	product.C1.Add(&product.C1, &product.C0)
	factor.multiplyInto(&product.C0)
	sum := newLinearFactor(&factor.constant, factor.slope.Add(&factor.slope, coefficient))
	sum.multiplyInto(&product.C1)
	product.C1.Sub(&product.C1, &product.C0).Sub(&product.C1, &high)
	product.C0.Add(&product.C0, high.MulByNonResidue(&high))
}

// multiplyByMonicLine multiplies product by factor + v*w.
func multiplyByMonicLine(product *curve.GT, factor linearFactor) {
	var low, high curve.E6
	low.MulByNonResidue(&product.C1).MulByNonResidue(&low)
	high.MulByNonResidue(&product.C0)
	factor.multiplyInto(&product.C0)
	factor.multiplyInto(&product.C1)
	product.C0.Add(&product.C0, &low)
	product.C1.Add(&product.C1, &high)
}
