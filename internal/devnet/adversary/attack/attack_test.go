package attack

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/square"
)

func encodeAttack(t *testing.T, behavior string, size int, options scenario.Options) (Attack, Encoding) {
	t.Helper()
	planned, err := New(&scenario.Timeline{BlockSeed: t.Name(),
		Blocks: []scenario.Block{{Size: size, Behavior: behavior, Options: options}}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	encoding, err := planned.Encode(0)
	if err != nil {
		t.Fatal(err)
	}
	return planned, encoding
}

// decodeDisclosed decodes from everything outside withheld, and from extraCells.
func decodeDisclosed(
	t *testing.T, encoding Encoding, withheld CellSet, extraCells ...square.ProvenCell,
) (*square.Square, error) {
	t.Helper()
	decoder, err := square.NewDecoder(encoding.ComputeCommitment())
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range encoding.ListRows(withheld) {
		err = errors.Join(err, decoder.AddHalfRow(row))
	}
	for _, cell := range append(encoding.ListCells(withheld), extraCells...) {
		err = errors.Join(err, decoder.AddCell(cell))
	}
	if err != nil {
		t.Fatal(err)
	}
	return decoder.Decode()
}

func TestWithheldPatternsPreventDecoding(t *testing.T) {
	for pattern, expectedCount := range map[string]int{patternMinimal: 17 * 17, patternRows: 17 * 32,
		patternAll: 32 * 32} {
		planned, encoding := encodeAttack(t, Withhold, 64<<10, scenario.Options{"pattern": pattern})
		withheld := planned.SelectWithheldCells(encoding.Square.Geometry())
		if count := bytes.Count(withheld.flags, []byte{1}); count != expectedCount {
			t.Errorf("pattern %s withholds %d cells, expected %d", pattern, count, expectedCount)
		}
		if _, err := decodeDisclosed(t, encoding, withheld); !errors.Is(err, square.ErrNotEnoughCells) {
			t.Errorf("pattern %s: error %v, expected ErrNotEnoughCells", pattern, err)
		}
	}
}

func TestOneReleasedCellRepairsMinimalPattern(t *testing.T) {
	planned, encoding := encodeAttack(t, Withhold, 200<<10, nil)
	withheld := planned.SelectWithheldCells(encoding.Square.Geometry())
	decoded, err := decodeDisclosed(t, encoding, withheld, encoding.Square.ProveCell(withheld.FindFirst()))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(decoded.AppendBlock(nil), planned.timeline.GenerateBlock(planned.Block)) {
		t.Error("the repaired block differs from the timeline's block")
	}
}

func TestPassProbabilityIsNearBoundAtReferenceSize(t *testing.T) {
	bound := math.Pow(0.75, square.ShardCount)
	for _, pattern := range []string{patternMinimal, patternRandom} {
		planned, encoding := encodeAttack(t, WithholdAllCollude, 8<<20, scenario.Options{"pattern": pattern})
		probability := planned.SelectWithheldCells(encoding.Square.Geometry()).ComputePassProbability()
		if probability > bound || probability < 0.7*bound {
			t.Errorf("pattern %s passes with probability %g, expected just under %g", pattern, probability, bound)
		}
	}
}

func TestEveryDefectHasFraudProof(t *testing.T) {
	for _, size := range []int{1, 50_000, 256 << 10} {
		for _, test := range []struct {
			options         scenario.Options
			invalidRowCount int
		}{
			{scenario.Options{"quadrant": 0}, 1}, {scenario.Options{"quadrant": 1}, 1},
			{scenario.Options{"quadrant": 2}, 1}, {scenario.Options{"quadrant": 3}, 1},
			{scenario.Options{"defect": defectRowRoot}, 1}, {scenario.Options{"defect": defectColumnRoot}, 0},
			{scenario.Options{"defect": defectRow}, 0}, {scenario.Options{"defect": defectPadding}, 0},
		} {
			t.Run(fmt.Sprint(size, test.options), func(t *testing.T) {
				_, encoding := encodeAttack(t, BadEncoding, size, test.options)
				commitment, invalidRowCount := encoding.ComputeCommitment(), 0
				for _, row := range encoding.ListRows(CellSet{}) {
					if row.Verify(commitment) != nil {
						invalidRowCount++
					}
				}
				if invalidRowCount != test.invalidRowCount {
					t.Errorf("%d rows are invalid, expected %d", invalidRowCount, test.invalidRowCount)
				}
				proof, err := encoding.proveFraud()
				if err := errors.Join(err, square.VerifyFraudProof(commitment, proof)); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The expected errors show that each forgery passes the parser.
func TestForgedProofsFailOnTheirContent(t *testing.T) {
	planned, encoding := encodeAttack(t, ForgedFraudProof, 64<<10, nil)
	proofs, err := planned.ForgeFraudProofs(encoding)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"consistent with a correct encoding", "cells of line 0", "cells of line 0",
		"cells of line 0", "not committed"} {
		err := square.VerifyFraudProof(encoding.ComputeCommitment(), proofs[index])
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("proof %d: error %v, expected %q", index, err, expected)
		}
	}
}
