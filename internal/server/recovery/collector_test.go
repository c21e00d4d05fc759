package recovery

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// BenchmarkCollectReferenceBlock measures a collector's verification and
// decoding of 245,000 uploads of an 8 MiB block that 64 exits pooled.
func BenchmarkCollectReferenceBlock(b *testing.B) {
	source, block := rand.NewChaCha8([32]byte{}), make([]byte, 8<<20)
	_, _ = source.Read(block)
	extended, err := square.Extend(block)
	if err != nil {
		b.Fatal(err)
	}
	random, width := rand.New(source), extended.Geometry().Width()
	var batches [][]byte
	for range 64 {
		pool := newCellPool(extended.Geometry(), 64)
		for range 245_000 / 64 {
			cell := extended.ProveCell(random.IntN(width), random.IntN(width))
			pool.addCell(cell, cell.Append(nil), sourceUpload)
		}
		batches = append(batches, joinCells(pool.hold.takeSorted())...)
	}
	for b.Loop() {
		attempt := newCollector(nil, header.Header{Commitment: extended.Commitment()}, nil)
		if attempt.decoder, err = square.NewDecoder(extended.Commitment()); err != nil {
			b.Fatal(err)
		}
		var workers sync.WaitGroup
		for _, batch := range batches {
			workers.Go(func() {
				if _, err := attempt.addCells(batch); err != nil {
					b.Error(err)
				}
			})
		}
		workers.Wait()
		if _, err := attempt.decoder.Decode(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(attempt.received.count), "cells")
	}
}
