package dashboard

import (
	"cmp"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// Defect locates the error in a mis-encoded square.
type Defect struct {
	// Kind is the scenario's "defect" option.
	Kind string `json:"kind"`
	// Row and Column are the indices of the bad lines. One of them may be nil.
	Row    *int `json:"row"`
	Column *int `json:"column"`
}

// LocateDefect compares the roots that planned commits to with those of a correct encoding.
// It returns nil unless planned is a bad encoding.
func LocateDefect(planned attack.Attack) (*Defect, error) {
	if planned.Block.Behavior != attack.BadEncoding {
		return nil, nil
	}
	actual, err := planned.Encode(0)
	if err != nil {
		return nil, err
	}
	honest := planned
	honest.Block.Behavior = scenario.BehaviorHonest
	honest.Defect = ""
	expected, err := honest.Encode(0)
	if err != nil {
		return nil, err
	}
	return &Defect{
		Kind:   cmp.Or(planned.Defect, "cell"),
		Row:    findBadLine(actual.Roots.Rows, expected.Roots.Rows),
		Column: findBadLine(actual.Roots.Columns, expected.Roots.Columns),
	}, nil
}

// findBadLine returns the index of the first root that differs; later ones are its parity.
// It returns nil if no root differs, or if all do, because the bad line is then on the other axis.
func findBadLine[Root comparable](actual, expected []Root) *int {
	var indices []int
	for index := range actual {
		if actual[index] != expected[index] {
			indices = append(indices, index)
		}
	}
	if len(indices) == 0 || len(indices) == len(actual) {
		return nil
	}
	return &indices[0]
}
