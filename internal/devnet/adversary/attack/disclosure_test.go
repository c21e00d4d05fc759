package attack

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

// drawRetainedCells returns the cells that one node retains if each circuit is answered with probability share.
func drawRetainedCells(random *rand.Rand, geometry square.Geometry, share float64) (cells []onion.Cell) {
	for class := range onion.Class(onion.ClassCount) {
		if random.Float64() >= share {
			continue
		}
		for position := range onion.ShardsPerClass {
			cellIndex := random.IntN(geometry.CellsPerShard())
			cells = append(cells, onion.Cell{ShardIndex: class.GetShard(position), CellIndex: cellIndex})
		}
	}
	random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
	return cells[:min(len(cells), retained.MaxCellCount)]
}

func TestDisclosureBracketsTheDecodingThreshold(t *testing.T) {
	const lightCount = 2190
	for disclosure, expectedErr := range map[string]error{"90%": square.ErrNotEnoughCells, "125%": nil} {
		planned, encoding := encodeAttack(t, PartialDisclosure, 1<<20, scenario.Options{"disclosure": disclosure})
		planned.timeline.Network.LightCount = lightCount
		geometry, random := encoding.Square.Geometry(), rand.New(rand.NewPCG(1, 2))
		share := planned.ComputeAnsweredShare(geometry)
		var cells []square.ProvenCell
		for range lightCount {
			for _, cell := range drawRetainedCells(random, geometry, share) {
				cells = append(cells, encoding.Square.ProveCell(geometry.LocateCell(cell.ShardIndex, cell.CellIndex)))
			}
		}
		planned.Block.Behavior, planned.Pattern = Withhold, patternAll
		_, err := decodeDisclosed(t, encoding, planned.SelectWithheldCells(geometry), cells...)
		if !errors.Is(err, expectedErr) {
			t.Errorf("disclosure %s answers a share of %.3f: error %v, expected %v", disclosure, share, err,
				expectedErr)
		}
	}
}

func TestRandomCircuitsDeceiveAlmostNoNodeAtReferenceLoad(t *testing.T) {
	planned, _ := encodeAttack(t, PartialDisclosure, 1, scenario.Options{"disclosure": "100%"})
	planned.timeline.Network.LightCount = 35_000 // These remain after 30% churn.
	geometry, err := square.NewGeometry(8 << 20)
	if err != nil {
		t.Fatal(err)
	}
	share := planned.ComputeAnsweredShare(geometry)
	if deceived := math.Pow(share, onion.ClassCount); deceived == 0 || deceived > 2e-6 {
		t.Errorf("answering a share of %.3f deceives %g of the nodes, expected (0, 2e-6]", share, deceived)
	}
}

func TestSubtreeDefectForcesLargestFraudProof(t *testing.T) {
	planned, encoding := encodeAttack(t, BadEncoding, 8<<20, scenario.Options{"defect": defectSubtree})
	decoder, err := square.NewDecoder(encoding.ComputeCommitment())
	if err != nil {
		t.Fatal(err)
	}
	rows, _ := planned.SelectDisclosedRows(encoding)
	for _, row := range rows {
		if err := decoder.AddHalfRow(row); err != nil {
			t.Fatal(err)
		}
	}
	_, err = decoder.Decode()
	if fraud, isFraud := errors.AsType[*square.FraudError](err); !isFraud || len(fraud.Proof) < 1_090_000 {
		t.Errorf("error %v, expected a fraud proof of 1.1 MB", err)
	}
}
