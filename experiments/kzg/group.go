package kzg

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"sync"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/utils"
)

// baseTable holds the multiples 0 to 255 of each of several fixed points.
type baseTable [][]bls.G1Affine

func newBaseTable(bases []bls.G1Affine) baseTable {
	table, multiples := make(baseTable, len(bases)), make([]bls.G1Jac, 256)
	for index := range bases {
		for factor := 1; factor < len(multiples); factor++ {
			multiples[factor].Set(&multiples[factor-1]).AddMixed(&bases[index])
		}
		table[index] = bls.BatchJacobianToAffineG1(multiples)
	}
	return table
}

// combineBases returns the sum of scalars[i] times base i.
func (t baseTable) combineBases(scalars fr.Vector) (sum bls.G1Jac) {
	var digitSums [fr.Bytes]bls.G1Jac
	for index := range scalars {
		for position, digit := range scalars[index].Bytes() {
			digitSums[position].AddMixed(&t[index][digit])
		}
	}
	for position := range digitSums {
		for range 8 {
			sum.DoubleAssign()
		}
		sum.AddAssign(&digitSums[position])
	}
	return sum
}

// combinePoints returns the sum of scalars[i] * points[i]. It panics if their
// lengths differ.
func combinePoints(points []bls.G1Affine, scalars fr.Vector) (sum bls.G1Affine) {
	if _, err := sum.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: runtime.GOMAXPROCS(0)}); err != nil {
		panic(err)
	}
	return sum
}

func scalePoint(point *bls.G1Jac, scalar *fr.Element) {
	if !scalar.IsOne() && !point.Z.IsZero() {
		point.ScalarMultiplication(point, scalar.BigInt(new(big.Int)))
	}
}

// transformPoints computes the unscaled Fourier transform of points in place.
// root has order len(points).
func transformPoints(points []bls.G1Jac, root fr.Element) {
	twiddles := listPowers(root, len(points)/2)
	for half, stride := len(points)/2, 1; half > 0; half, stride = half/2, stride*2 {
		for start := 0; start < len(points); start += 2 * half {
			for offset := range half {
				low, high := &points[start+offset], &points[start+offset+half]
				difference := *low
				difference.SubAssign(high)
				low.AddAssign(high)
				scalePoint(high.Set(&difference), &twiddles[offset*stride])
			}
		}
	}
	utils.BitReverse(points)
}

// decodePoints decompresses points and checks their subgroup.
func decodePoints(encoded []Point) ([]bls.G1Affine, error) {
	points, failures := make([]bls.G1Affine, len(encoded)), make([]error, len(encoded))
	runParallel(len(encoded), func(index int) {
		if err := bls.NewDecoder(bytes.NewReader(encoded[index][:]), bls.NoSubgroupChecks()).Decode(&points[index]); err != nil {
			failures[index] = fmt.Errorf("point %d: %w", index, err)
		}
	})
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	if !bls.IsInSubGroupBatchG1(points) {
		return nil, errors.New("a point is outside the prime-order subgroup")
	}
	return points, nil
}

func encodePoints(points []bls.G1Jac) []Point {
	encoded := make([]Point, len(points))
	for index, point := range bls.BatchJacobianToAffineG1(points) {
		encoded[index] = point.Bytes()
	}
	return encoded
}

// runParallel calls task for each index below count, on all cores.
func runParallel(count int, task func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				task(index)
			}
		})
	}
	group.Wait()
}
