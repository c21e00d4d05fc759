package dashboard

import (
	"testing"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/square"
)

func TestLocateDefectFindsTheLinesOfEachKind(t *testing.T) {
	source, err := scenario.Load("bad-encoding")
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := source.Compile("test")
	if err != nil {
		t.Fatal(err)
	}
	geometry, _ := square.NewGeometry(int(timeline.Network.BlockSize))
	// Whether each kind has a bad row, and a bad column.
	expectedAxes := map[string][2]bool{
		"cell": {true, true}, "padding": {true, true},
		"row": {true, false}, "row-root": {true, false}, "column-root": {false, true},
	}
	foundKinds := map[string]bool{}
	for blockIndex, block := range timeline.Blocks {
		planned, _ := attack.New(timeline, blockIndex)
		defect, err := LocateDefect(planned)
		if err != nil || (defect != nil) != (block.Behavior == attack.BadEncoding) {
			t.Fatalf("block %d (%s): LocateDefect = %v, %v", blockIndex, block.Behavior, defect, err)
		}
		if defect == nil {
			continue
		}
		foundKinds[defect.Kind] = true
		if axes := [2]bool{defect.Row != nil, defect.Column != nil}; axes != expectedAxes[defect.Kind] {
			t.Fatalf("kind %q has axes %v, expected %v", defect.Kind, axes, expectedAxes[defect.Kind])
		}
		if defect.Kind == "cell" && *defect.Row/geometry.K*2+*defect.Column/geometry.K != planned.Quadrant {
			t.Errorf("cell (%d, %d) is not in quadrant %d", *defect.Row, *defect.Column, planned.Quadrant)
		}
	}
	if len(foundKinds) != len(expectedAxes) {
		t.Errorf("found the kinds %v, expected %d", foundKinds, len(expectedAxes))
	}
}
