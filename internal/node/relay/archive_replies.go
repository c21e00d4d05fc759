package relay

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/square"
)

// urgentHeightCount is the number of heights, from the head down, whose late replies get packets of their own.
const urgentHeightCount = 2

type rowLoader func(sampler *square.RowSampler, rowIndex int) error

// sampleSource provides the samples of one block.
type sampleSource struct {
	// appendSample is optional. It returns nil if the block is not extended, and loadRow is then used.
	appendSample func(dst []byte, shardIndex, cellIndex int) []byte
	loadRow      rowLoader
}

type requestedCell struct {
	shardIndex, cellIndex int
	sample                *[]byte
}

// serveJobs computes the samples of all jobs in the order of their rows, because a row costs as much as a hundred samples of it.
func (a *archive) serveJobs(block *blockJobs, source sampleSource) {
	hash, geometry := block.header.Hash(), block.header.Commitment.Geometry()
	samples := make([][][]byte, len(block.jobs))
	var cells []requestedCell
	for jobIndex, job := range block.jobs {
		samples[jobIndex] = make([][]byte, len(job.circuits))
		for index, circuit := range job.circuits {
			cells = append(cells, requestedCell{circuit.ShardIndex, circuit.Seed.DeriveCellIndex(hash, geometry), &samples[jobIndex][index]})
		}
	}
	slices.SortFunc(cells, func(x, y requestedCell) int { return cmp.Or(x.shardIndex-y.shardIndex, x.cellIndex-y.cellIndex) })
	buffer := bufferpool.Get(len(cells) * geometry.SampleSize())
	defer buffer.Release()
	source.computeSamples(geometry, cells, buffer.Bytes)
	isUrgent := block.header.Height+urgentHeightCount > a.ledger.Head()
	for jobIndex, job := range block.jobs {
		a.sendReplies(block.header, job, isUrgent, func(index int) []byte { return samples[jobIndex][index] })
	}
}

// computeSamples stores the samples in buffer. It leaves a sample nil if its row cannot be loaded.
func (s sampleSource) computeSamples(geometry square.Geometry, cells []requestedCell, buffer []byte) {
	sampler := square.NewRowSampler(geometry)
	defer sampler.Release()
	for index, cell := range cells {
		dst := buffer[index*geometry.SampleSize():][:0]
		if s.appendSample != nil {
			*cell.sample = s.appendSample(dst, cell.shardIndex, cell.cellIndex)
		}
		rowIndex, column := geometry.LocateCell(cell.shardIndex, cell.cellIndex)
		if *cell.sample == nil && (sampler.HasRow(rowIndex) || s.loadRow(sampler, rowIndex) == nil) {
			*cell.sample = sampler.AppendSample(dst, column)
		}
	}
}
