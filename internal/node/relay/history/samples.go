package history

import (
	"cmp"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

type rowLoader func(sampler *square.RowSampler, rowIndex int) error

// sampleSource provides the samples of one block.
type sampleSource struct {
	// appendSample is optional. It returns nil if the block is not extended, and loadRow is then used.
	appendSample func(dst []byte, shardIndex, cellIndex int) []byte
	loadRow      rowLoader
	// isParallel uses all cores, because a failover awaits the samples.
	isParallel bool
}

type requestedCell struct {
	onion.Cell
	// sample is empty, with the capacity for the result.
	sample []byte
}

// serveJobs computes the samples of all jobs in the order of their rows, because a row costs as much as a hundred samples of it.
func (s *Server) serveJobs(block *blockJobs, source sampleSource) {
	hash, geometry := block.header.Hash(), block.header.Commitment.Geometry()
	sampleCount, sampleSize := block.countSamples(), geometry.SampleSize()
	buffer := bufferpool.Get(sampleCount * sampleSize)
	defer buffer.Release()
	// A sample that cannot be loaded stays zero, and must not reveal what the buffer held.
	samples := buffer.Bytes[:sampleCount*sampleSize]
	clear(samples)
	cells := make([]requestedCell, 0, sampleCount)
	for _, job := range block.jobs {
		for _, subscription := range job.Subscriptions {
			for _, cell := range subscription.DeriveCells(block.header.Height, hash, geometry) {
				cells = append(cells, requestedCell{cell, samples[len(cells)*sampleSize:][:0:sampleSize]})
			}
		}
	}
	if !source.computeSamples(geometry, cells) {
		s.runtime.CountDrop("old_sample_unavailable")
	}
	for _, job := range block.jobs {
		size := len(job.Subscriptions) * onion.ShardsPerClass * sampleSize
		job.Reply(samples[:size])
		samples = samples[size:]
	}
}

// computeSamples returns false if a row could not be loaded.
func (s sampleSource) computeSamples(geometry square.Geometry, cells []requestedCell) (isComplete bool) {
	slices.SortFunc(cells, func(a, b requestedCell) int { return cmp.Or(a.ShardIndex-b.ShardIndex, a.CellIndex-b.CellIndex) })
	if !s.isParallel || len(cells) < geometry.Width() {
		return s.computeSortedSamples(geometry, cells)
	}
	var isIncomplete atomic.Bool
	parts := slices.Collect(slices.Chunk(cells, len(cells)/runtime.GOMAXPROCS(0)+1))
	parallel.RunTasks(len(parts), func(index int) {
		if !s.computeSortedSamples(geometry, parts[index]) {
			isIncomplete.Store(true)
		}
	})
	return !isIncomplete.Load()
}

func (s sampleSource) computeSortedSamples(geometry square.Geometry, cells []requestedCell) (isComplete bool) {
	sampler := square.NewRowSampler(geometry)
	defer sampler.Release()
	isComplete = true
	for _, cell := range cells {
		if s.appendSample != nil && s.appendSample(cell.sample, cell.ShardIndex, cell.CellIndex) != nil {
			continue
		}
		rowIndex, column := geometry.LocateCell(cell.ShardIndex, cell.CellIndex)
		if sampler.HasRow(rowIndex) || s.loadRow(sampler, rowIndex) == nil {
			sampler.AppendSample(cell.sample, column)
		} else {
			isComplete = false
		}
	}
	return isComplete
}
