package square

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// sampleBatchSize is the lane count of the widest hash kernel.
const sampleBatchSize = 32

// LocateCell returns the coordinates of the cell at the row-major cellIndex of a shard.
func (g Geometry) LocateCell(shardIndex, cellIndex int) (rowIndex, column int) {
	return shardIndex*g.RowsPerShard() + cellIndex>>g.lineDepth(), cellIndex & (g.Width() - 1)
}

// appendSample appends a cell of r and its path to the shard root. The root of
// r is leaf leafIndex of rowRoots, which covers at least the shard.
func appendSample(dst []byte, g Geometry, r row, column int, rowRoots tree, leafIndex int) []byte {
	start, size := len(dst), g.SampleSize()
	dst = slices.Grow(dst, size)[:start+size]
	path := treehash.AsHashes(dst[start+g.CellSize:])
	copy(dst[start:], r.getCell(g, column))
	r.copyPath(path[:g.lineDepth()], g.Width()+column)
	rowRoots.copyPath(path[g.lineDepth():], len(rowRoots.leaves)+leafIndex)
	return dst
}

func checkSampleShape(g Geometry, cellIndex int, sample []byte) error {
	return cmp.Or(g.validate(),
		checkIndex("cellIndex", cellIndex, g.CellsPerShard()),
		checkLength("sample", len(sample), g.SampleSize()))
}

// ComputeSampleRoot returns the shard root that sample hashes to at cellIndex.
func ComputeSampleRoot(g Geometry, cellIndex int, sample []byte) (Hash, error) {
	if err := checkSampleShape(g, cellIndex, sample); err != nil {
		return Hash{}, err
	}
	return computePathRoot(treehash.HashLeaf(sample[:g.CellSize]), cellIndex, treehash.AsHashes(sample[g.CellSize:])), nil
}

// SampleCheck asks whether Sample proves the cell at CellIndex under ShardRoot.
type SampleCheck struct {
	ShardRoot Hash
	CellIndex int
	Sample    []byte
	Valid     bool
}

// VerifySamples sets Valid in each check. It verifies one sample per SIMD lane.
func VerifySamples(g Geometry, checks []SampleCheck) {
	var batch [sampleBatchSize]*SampleCheck // Appending to a slice would move checks to the heap.
	count := 0
	for index := range checks {
		check := &checks[index]
		check.Valid = false
		if checkSampleShape(g, check.CellIndex, check.Sample) == nil {
			batch[count] = check
			count++
		}
		if count == sampleBatchSize || count > 0 && index == len(checks)-1 {
			verifySampleBatch(g, batch[:count])
			count = 0
		}
	}
}

// verifySampleBatch verifies 1 to sampleBatchSize samples of valid shape.
func verifySampleBatch(g Geometry, batch []*SampleCheck) {
	cells := bufferpool.GetExact(len(batch) * g.CellSize)
	defer cells.Release()
	for lane, check := range batch {
		copy(g.getCell(cells.Bytes, lane), check.Sample)
	}
	nodes := make([]Hash, len(batch), sampleBatchSize)
	treehash.HashLeaves(nodes, cells.Bytes, g.CellSize)
	var children [2 * sampleBatchSize]Hash
	for level := range 2*g.lineDepth() - shardTreeDepth {
		for lane, check := range batch {
			childIndex := 2*lane + check.CellIndex>>level&1
			children[childIndex] = nodes[lane]
			children[childIndex^1] = Hash(check.Sample[g.CellSize+level*hashSize:])
		}
		treehash.HashLevel(nodes, children[:])
	}
	for lane, check := range batch {
		check.Valid = nodes[lane] == check.ShardRoot
	}
}
