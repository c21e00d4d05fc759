//go:build unix

package kzg

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/baltra/dasnet/internal/square"
)

const (
	referenceBlockLength = 8 << 20
	sampleCount          = 32
	// scatteredPercent of all cells is just above the threshold of iterative decoding.
	scatteredPercent = 47
)

func getCPUMilliseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	requireError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
}

// measureStep benchmarks step, and also reports its CPU time over all cores.
func measureStep(b *testing.B, name string, step func() error) {
	b.Run(name, func(b *testing.B) {
		start := getCPUMilliseconds(b)
		for b.Loop() {
			requireError(b, step(), nil)
		}
		b.ReportMetric((getCPUMilliseconds(b)-start)/float64(b.N), "cpu-ms/op")
	})
}

// runWithSetups runs benchmark on squares of referenceBlockLength bytes of field elements.
func runWithSetups(b *testing.B, benchmark func(*testing.B, *Setup, []byte)) {
	for _, k := range []int{64, 128, 256} {
		cellSize := referenceBlockLength / (k * k)
		b.Run(fmt.Sprintf("cell=%d", cellSize), func(b *testing.B) {
			setup, err := NewSetup(k, cellSize)
			requireError(b, err, nil)
			benchmark(b, setup, newBlock(setup.BlockLength()))
		})
	}
}

func compareBlocks(rebuilt, expected []byte) error {
	if !bytes.Equal(rebuilt, expected) {
		return ErrMismatch
	}
	return nil
}

// BenchmarkKZG measures one block's work. Each step uses the results of the earlier ones.
func BenchmarkKZG(b *testing.B) {
	runWithSetups(b, func(b *testing.B, setup *Setup, block []byte) {
		var extended *Square
		var verifier *Verifier
		measureStep(b, "produce", func() (err error) {
			extended, err = setup.Extend(block)
			return err
		})
		measureStep(b, "verify-header", func() (err error) {
			verifier, err = setup.NewVerifier(extended.Commitments)
			return err
		})
		samples := drawCells(setup.width, setup.width*setup.width, extended.GetSample)
		measureStep(b, "verify-samples", func() error { return verifier.VerifySamples(samples[:sampleCount]) })
		measureStep(b, "verify-block", func() error { return verifier.VerifyBlock(block) })
		measureStep(b, "verify-all-proofs", func() error { return verifier.VerifySamples(samples) })
		measureStep(b, "rebuild", func() error {
			rebuilt, err := verifier.Rebuild(samples[:len(samples)*scatteredPercent/100])
			if err != nil {
				return err
			}
			return compareBlocks(rebuilt, block)
		})
	})
}

// BenchmarkMerkle measures the same steps on the network's square.
func BenchmarkMerkle(b *testing.B) {
	block := newBlock(referenceBlockLength)
	measureStep(b, "produce", func() error {
		extended, err := square.Extend(block)
		if err == nil {
			extended.Release()
		}
		return err
	})
	extended, err := square.Extend(block)
	requireError(b, err, nil)
	geometry, shardRoots := extended.Geometry(), extended.RootList().ShardRoots()
	measureStep(b, "verify-header", func() error {
		if shardRoots.ComputeRowRoot() != extended.Commitment().RowRoot {
			return ErrMismatch
		}
		return nil
	})
	var checks []square.SampleCheck
	for index, root := range shardRoots {
		checks = append(checks, square.SampleCheck{ShardRoot: root, CellIndex: index, Sample: extended.AppendSample(nil, index, index)})
	}
	measureStep(b, "verify-samples", func() error {
		square.VerifySamples(geometry, checks)
		for _, check := range checks {
			if !check.Valid {
				return ErrMismatch
			}
		}
		return nil
	})
	var rows []square.HalfRow
	for index := range geometry.K {
		rows = append(rows, extended.HalfRow(index))
	}
	measureStep(b, "verify-block", func() error { return decodeMerkle(extended, block, rows, (*square.Decoder).AddHalfRow) })
	cells := drawCells(geometry.Width(), geometry.Width()*geometry.Width()*scatteredPercent/100, extended.ProveCell)
	measureStep(b, "rebuild", func() error { return decodeMerkle(extended, block, cells, (*square.Decoder).AddCell) })
}

func decodeMerkle[Input any](extended *square.Square, expected []byte, inputs []Input, addInput func(*square.Decoder, Input) error) error {
	decoder, err := square.NewDecoder(extended.Commitment())
	if err != nil {
		return err
	}
	defer decoder.Release()
	for _, input := range inputs {
		if err := addInput(decoder, input); err != nil {
			return err
		}
	}
	decoded, err := decoder.Decode()
	if err != nil {
		return err
	}
	defer decoded.Release()
	return compareBlocks(decoded.AppendBlock(make([]byte, 0, len(expected))), expected)
}

// BenchmarkProverStep measures the parts of Extend and their plain alternatives.
func BenchmarkProverStep(b *testing.B) {
	runWithSetups(b, func(b *testing.B, setup *Setup, block []byte) {
		cells, err := setup.extendCells(block)
		requireError(b, err, nil)
		row := cells[0]
		shifts, coefficients := setup.computeShifts(row), setup.interpolateRow(row)
		for name, step := range map[string]func(){
			"extend-cells":         func() { _, _ = setup.extendCells(block) },
			"row-shifts":           func() { setup.computeShifts(row) },
			"row-proofs":           func() { setup.computeProofs(shifts) },
			"extend-points":        func() { setup.extendPoints(shifts) },
			"cell-by-division":     func() { setup.proveByDivision(coefficients, 1) },
			"cell-product-table":   func() { setup.columnTables[0].combineBases(row[0]) },
			"cell-product-generic": func() { combinePoints(setup.powers[:len(row[0])], row[0]) },
			"scale-point":          func() { scalePoint(new(bls.G1Jac).Set(&shifts[0]), &setup.roots[1]) },
		} {
			measureStep(b, name, func() error {
				step()
				return nil
			})
		}
	})
}
