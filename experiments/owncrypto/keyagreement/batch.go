package keyagreement

import "slices"

// multiplication is one evaluation of the function X25519.
type multiplication struct {
	scalar  [Size]byte // clamped
	point   [Size]byte
	table   *combTable // of point; nil selects the Montgomery ladder
	product *fraction
}

// computeProducts returns the results of multiplications, ready to encode, and erases their scalars.
func computeProducts(multiplications []multiplication) []fraction {
	products, tableCount := make([]fraction, len(multiplications)), 0
	for index := range multiplications { // Those with a table move to the front.
		if multiplications[index].product = &products[index]; multiplications[index].table != nil {
			multiplications[tableCount], multiplications[index] = multiplications[index], multiplications[tableCount]
			tableCount++
		}
	}
	// Scalar code is faster than a vector with one lane in use.
	for group := range slices.Chunk(multiplications[:tableCount], kernels.laneCount) {
		if m := &group[0]; len(group) == 1 {
			*m.product = m.table.multiply(&m.scalar)
		} else {
			kernels.runCombs(group)
		}
	}
	for group := range slices.Chunk(multiplications[tableCount:], kernels.laneCount) {
		if m := &group[0]; len(group) == 1 {
			secret, _ := ComputeSecret(&m.scalar, &m.point) // A point of low order yields zero.
			*m.product = fraction{numerator: secret, denominator: element{1}}
		} else {
			kernels.runLadders(group)
		}
	}
	clear(multiplications)
	invertDenominators(products)
	return products
}
