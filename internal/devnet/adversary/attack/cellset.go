package attack

import (
	"bytes"
	"slices"

	"github.com/baltra/dasnet/internal/square"
)

// Values of Options.Pattern.
const (
	patternMinimal = "minimal" // (K+1) x (K+1) cells, the smallest set that prevents decoding
	patternRandom  = "random"  // as many cells at random positions
	patternRows    = "rows"    // K+1 whole rows
	patternAll     = "all"
)

// CellSet is a set of cells of an extended square. The zero value is empty.
type CellSet struct {
	width int
	flags []byte // row-major; 1 for a member
}

// SelectWithheldCells returns the cells that no colluding node discloses.
func (a Attack) SelectWithheldCells(geometry square.Geometry) CellSet {
	if a.Block.Behavior != Withhold && a.Block.Behavior != WithholdAllCollude {
		return CellSet{}
	}
	random, width := a.newRandom(), geometry.Width()
	set := CellSet{width: width, flags: make([]byte, width*width)}
	rowCount, columnCount := geometry.K+1, geometry.K+1
	switch a.Pattern {
	case patternRows:
		columnCount = width
	case patternAll:
		rowCount, columnCount = width, width
	}
	columns := random.Perm(width)[:columnCount]
	for _, rowIndex := range random.Perm(width)[:rowCount] {
		for _, column := range columns {
			set.flags[rowIndex*width+column] = 1
		}
	}
	if a.Pattern == patternRandom {
		random.Shuffle(len(set.flags), func(i, j int) { set.flags[i], set.flags[j] = set.flags[j], set.flags[i] })
	}
	return set
}

// Contains reports whether the cell is in s.
func (s CellSet) Contains(rowIndex, column int) bool {
	return s.flags != nil && s.flags[rowIndex*s.width+column] == 1
}

// FindFirst returns the first cell of s, which must not be empty.
func (s CellSet) FindFirst() (rowIndex, column int) {
	index := bytes.IndexByte(s.flags, 1)
	return index / s.width, index % s.width
}

// ComputePassProbability returns the probability that one uniform sample per
// shard misses s, which must not be the zero value.
func (s CellSet) ComputePassProbability() float64 {
	probability := 1.0
	for shard := range slices.Chunk(s.flags, len(s.flags)/square.ShardCount) {
		probability *= float64(bytes.Count(shard, []byte{0})) / float64(len(shard))
	}
	return probability
}

func (s CellSet) countInRow(rowIndex int) int {
	return bytes.Count(s.flags[rowIndex*s.width:][:s.width], []byte{1})
}
