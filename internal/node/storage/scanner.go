package storage

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	scanInterval = time.Second
	// Each interval checks newestHeightCount heights at the head and the next
	// sweepHeightCount of a descending sweep, for files that vanished silently.
	newestHeightCount = 4
	sweepHeightCount  = 32
	// A full scan is a sweep from the head with fullScanHeightCount heights per interval.
	fullScanHeightCount = 16384
	// fullScanInterval is the shortest time between two full scans triggered by a vanished file.
	fullScanInterval = time.Minute
	scanPageSize     = 256
	// urgentHeightCount heights below the head cover the hour in which light nodes can still rebuild a block that repair finds lost.
	urgentHeightCount = 2048
)

// heightRange is an inclusive range.
type heightRange struct{ first, last uint64 }

// scanner compares the ledger's certified blocks with the shard store's
// metadata, and queues the differences for repair.
type scanner struct {
	*node
	sweepHeight   uint64 // the sweep continues below this height
	isFullScan    bool
	fullScanLimit rate.Sometimes
	// hasScannedHistory is set once the first full scan, and every height that the catch-up has fetched, are in the repair queue.
	hasScannedHistory atomic.Bool

	lock sync.Mutex
	// marked holds, for each page, the heights that the next interval scans.
	marked map[uint64]heightRange
}

func newScanner(n *node) *scanner {
	return &scanner{node: n, fullScanLimit: rate.Sometimes{Interval: fullScanInterval}, marked: map[uint64]heightRange{}}
}

// markHeight makes the next interval scan height. It does not block.
func (s *scanner) markHeight(height uint64) {
	s.lock.Lock()
	defer s.lock.Unlock()
	previous := s.marked[height/scanPageSize]
	s.marked[height/scanPageSize] = heightRange{min(cmp.Or(previous.first, height), height), max(previous.last, height)}
}

// takeMarkedHeights returns the highest range first.
func (s *scanner) takeMarkedHeights() []heightRange {
	s.lock.Lock()
	defer s.lock.Unlock()
	defer clear(s.marked)
	return slices.SortedFunc(maps.Values(s.marked), func(left, right heightRange) int { return cmp.Compare(right.last, left.last) })
}

func (s *scanner) run(ctx context.Context) error {
	if timing.WaitForSignal(ctx, s.replica.Ready()) {
		s.startFullScan()
		timing.RunPeriodically(ctx, scanInterval, func() {
			wasSynced := s.replica.GetUnsyncedHeight() == 0
			s.scanOnce(ctx)
			s.hasScannedHistory.Store(wasSynced && (!s.isFullScan || s.hasScannedHistory.Load()))
		})
	}
	return nil
}

func (s *scanner) startFullScan() { s.isFullScan, s.sweepHeight = true, s.replica.Ledger().Head()+1 }

func (s *scanner) scanOnce(ctx context.Context) {
	markedCount := 0
	for _, heights := range s.takeMarkedHeights() {
		markedCount += s.scanRange(ctx, heights)
	}
	if s.isFullScan {
		s.advanceSweep(ctx, fullScanHeightCount)
		s.isFullScan = s.replica.Ledger().FindHeightBelow(s.sweepHeight) > 0
		return
	}
	switch hasOverflow, needsScan := s.repairs.takeOverflow(); {
	case needsScan:
		s.startFullScan()
	case hasOverflow || markedCount > 0:
	case s.scanRange(ctx, getRangeEndingAt(s.replica.Ledger().Head(), newestHeightCount))+s.advanceSweep(ctx, sweepHeightCount) > 0:
		s.fullScanLimit.Do(s.startFullScan)
	}
}

// advanceSweep is scanRange for the next heightCount heights. After the lowest record it returns to the head.
func (s *scanner) advanceSweep(ctx context.Context, heightCount uint64) (taskCount int) {
	headers := s.replica.Ledger()
	heights := getRangeEndingAt(cmp.Or(headers.FindHeightBelow(s.sweepHeight), headers.Head()), heightCount)
	s.sweepHeight = heights.first
	return s.scanRange(ctx, heights)
}

// scanRange scans heights in descending order and returns the number of new tasks.
func (s *scanner) scanRange(ctx context.Context, heights heightRange) (taskCount int) {
	headers := s.replica.Ledger()
	getPeers := sync.OnceValue(func() []roster.NodeID {
		return slices.DeleteFunc(s.runtime.Network.ListNodes(roster.RoleStorage), func(node roster.NodeID) bool {
			return node == s.runtime.Self || !s.runtime.Mesh.IsConnected(node)
		})
	})
	for heights.first <= heights.last && ctx.Err() == nil {
		firstHeight := max(heights.first, getRangeEndingAt(heights.last, scanPageSize).first)
		for _, summary := range slices.Backward(headers.ListSummaries(firstHeight, heights.last, math.MaxInt)) {
			if s.repairs.hasTask(summary.Height) || len(s.findShardsToRepair(summary)) == 0 {
				continue
			}
			if record, found := headers.Get(summary.Hash); found && s.repairs.addTask(summary.Height, rankBlock(record, headers.Head(), getPeers())) {
				taskCount++
			}
		}
		heights.last = headers.FindHeightBelow(firstHeight)
	}
	return taskCount
}

// findShardsToRepair returns the missing custody shards of a certified block that is still needed.
// An unreadable file is left to the scrubber.
func (n *node) findShardsToRepair(summary ledger.Summary) []int {
	if !summary.Flags.Has(ledger.FlagCertified) {
		return nil
	}
	missingShards, err := n.shards.ListMissingShards(shardstore.Key{Height: summary.Height, Hash: summary.Hash}, n.custodyShards)
	if err == nil && len(missingShards) > 0 && recovery.NeedsBlock(n.replica, summary.Hash) {
		return missingShards
	}
	return nil
}

// rankBlock returns the repairTask.rank of a block that this node lacks. Only its signers are
// known to have stored it, so the fewer of them are among peers, the fewer further failures it survives.
func rankBlock(record ledger.Record, head uint64, peers []roster.NodeID) int {
	if record.Header.Height+urgentHeightCount > head {
		return urgentRank
	}
	rank := urgentRank + 1
	for _, peer := range peers {
		if record.Certificate.HasSigner(peer.Index) {
			rank++
		}
	}
	return rank
}

func getRangeEndingAt(lastHeight, heightCount uint64) heightRange {
	return heightRange{lastHeight - min(lastHeight, heightCount) + 1, lastHeight}
}
