package storage

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	scanInterval = time.Second
	// Each interval checks newestHeightCount heights at the head and the next
	// sweepHeightCount of a descending sweep, for files that vanished silently.
	newestHeightCount = 4
	sweepHeightCount  = 32
	// fullScanInterval is the shortest time between two scans triggered by a vanished file.
	fullScanInterval = time.Minute
	scanPageSize     = 256
)

// scanner compares the ledger's certified blocks with the shard store's
// metadata, and queues the differences for repair.
type scanner struct {
	*node
	sweepHeight   uint64 // the sweep continues below this height
	fullScanLimit rate.Sometimes
}

func newScanner(n *node) *scanner {
	return &scanner{node: n, fullScanLimit: rate.Sometimes{Interval: fullScanInterval}}
}

func (s *scanner) run(ctx context.Context) error {
	if timing.WaitForSignal(ctx, s.replica.Ready()) {
		s.markAllUnscanned()
		timing.RunPeriodically(ctx, scanInterval, func() { s.scanOnce(ctx) })
	}
	return nil
}

func (s *scanner) markAllUnscanned() {
	s.repairs.markUnscanned(heightRange{1, s.replica.Ledger().Head()})
}

func (s *scanner) scanOnce(ctx context.Context) {
	heights, hasOverflow := s.repairs.takeUnscanned()
	if s.scanRange(ctx, heights) > 0 || hasOverflow {
		return
	}
	headers := s.replica.Ledger()
	sweepStart := headers.FindHeightBelow(s.sweepHeight)
	if sweepStart == 0 {
		sweepStart = headers.Head()
	}
	sweep := getRangeEndingAt(sweepStart, sweepHeightCount)
	s.sweepHeight = sweep.first
	if s.scanRange(ctx, getRangeEndingAt(headers.Head(), newestHeightCount))+s.scanRange(ctx, sweep) > 0 {
		s.fullScanLimit.Do(s.markAllUnscanned)
	}
}

// scanRange scans heights in descending order and returns the number of new tasks.
func (s *scanner) scanRange(ctx context.Context, heights heightRange) (taskCount int) {
	headers := s.replica.Ledger()
	for !heights.isEmpty() && heights.first <= heights.last && ctx.Err() == nil {
		firstHeight := max(heights.first, getRangeEndingAt(heights.last, scanPageSize).first)
		for _, summary := range slices.Backward(headers.ListSummaries(firstHeight, heights.last, math.MaxInt)) {
			if !summary.Flags.Has(ledger.FlagCertified) {
				continue
			}
			key := shardstore.Key{Height: summary.Height, Hash: summary.Hash}
			if len(s.findShardsToRepair(key)) > 0 && s.repairs.addTask(key, headers.Head()) {
				taskCount++
			}
		}
		heights.last = headers.FindHeightBelow(firstHeight)
	}
	return taskCount
}

func getRangeEndingAt(lastHeight, heightCount uint64) heightRange {
	return heightRange{lastHeight - min(lastHeight, heightCount) + 1, lastHeight}
}
