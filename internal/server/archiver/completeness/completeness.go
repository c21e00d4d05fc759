// Package completeness checks that an archive has a valid object of every block. It trusts
// the archive only for the pruned heights that its progress calls unused.
package completeness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	// maxReadingBytes and maxReadCount bound the objects being read.
	maxReadingBytes = 8 * square.MaxBlockLength
	maxReadCount    = 64
	// The blocks of the last recentHeightCount heights get copyTimeout to appear, because a gateway may be copying them.
	recentHeightCount = 64
	copyTimeout       = 5 * time.Second
)

// The errors of a Problem, besides those of reading an object.
var (
	ErrMissing = errors.New("missing")
	// ErrRetained means that a writing gateway can still copy the block.
	ErrRetained = fmt.Errorf("%w, but the servers still retain it", ErrMissing)
	errEmpty    = fmt.Errorf("%w: it is empty", archive.ErrCorrupt)
)

// Config holds the inputs of Verify.
type Config struct {
	Archive *archive.Archive
	// Fetcher may be nil, in which case no server is asked.
	Fetcher *retrieval.ChainFetcher
	// FirstHeight defaults to 1, and LastHeight to the head.
	FirstHeight, LastHeight uint64
	// IsQuick reads no listed object.
	IsQuick bool
	// ReportProgress is optional, and runs on the caller's goroutine.
	ReportProgress func(height uint64)
}

// Problem is an inclusive range of heights that lack a valid object.
type Problem struct {
	First, Last uint64
	Err         error
}

// Report is the result of Verify. The archive is complete in its range if Problems is empty.
type Report struct {
	FirstHeight, LastHeight uint64
	// ObjectCount and ByteCount cover the objects without a problem.
	ObjectCount, ByteCount uint64
	// UnusedCount counts the heights without a certified block.
	UnusedCount uint64
	// Problems is ascending.
	Problems []Problem
	// ServerErr tells why the archive was not compared with the servers, although Config.Fetcher is set.
	ServerErr error
}

type verifier struct {
	Config
	progress archive.Progress
	// retained holds the blocks of the servers for which no object has been found.
	retained map[altda.BlockID]struct{}
	// pruned holds one range per epoch, in which the servers cannot deny a block.
	pruned []archive.Gap
	// absent marks the heights without any object as archive.StateSkipped.
	absent archive.Gaps

	mutex  sync.Mutex
	report Report
}

// Verify returns an error if it cannot decide.
func Verify(ctx context.Context, config Config) (Report, error) {
	v := &verifier{Config: config, retained: map[altda.BlockID]struct{}{}, pruned: []archive.Gap{{Last: header.MaxHeight}}}
	v.report.FirstHeight, v.report.LastHeight = max(config.FirstHeight, 1), config.LastHeight
	if v.LastHeight != 0 && v.LastHeight < v.FirstHeight {
		return Report{}, fmt.Errorf("the last height %d is below the first height %d", v.LastHeight, v.FirstHeight)
	}
	hasProgress, err := v.readRecords(ctx)
	if err != nil {
		return Report{}, err
	}
	hasHead := v.LastHeight != 0
	if v.Fetcher != nil {
		v.report.ServerErr = v.listRetained(ctx)
		hasHead = hasHead || v.report.ServerErr == nil
	}
	if err := v.checkObjects(ctx, hasHead); err != nil {
		return Report{}, err
	}
	if !hasHead && !hasProgress && v.report.LastHeight == 0 {
		return Report{}, errors.Join(errors.New("the location has no archive of this network"), v.report.ServerErr)
	}
	if v.FirstHeight > v.report.LastHeight {
		return Report{}, fmt.Errorf("the first height %d is above the head %d", v.FirstHeight, v.report.LastHeight)
	}
	v.waitForRecentCopies(ctx)
	v.classifyAbsentHeights()
	return v.report, ctx.Err()
}

// readRecords refuses another network file, under which every certificate would look damaged.
func (v *verifier) readRecords(ctx context.Context) (hasProgress bool, _ error) {
	if _, err := v.Archive.CheckRoster(ctx); errors.Is(err, roster.ErrMismatch) {
		return false, err
	}
	if err := archive.Retry(ctx, archive.RetryTimeout, func() error { return v.Archive.LoadLinks(ctx) }); err != nil {
		return false, err
	}
	err := archive.Retry(ctx, archive.RetryTimeout, func() (err error) {
		v.progress, err = v.Archive.ReadProgress(ctx)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// listRetained changes nothing unless a storage quorum answers both before and after the listing.
func (v *verifier) listRetained(ctx context.Context) error {
	latest, err := v.Fetcher.FindLatest(ctx)
	if err != nil {
		return err
	}
	lastHeight := cmp.Or(v.LastHeight, max(latest.ReportedHead, latest.Certified.Header.Height))
	if head := max(latest.ReportedHead, latest.Certified.Header.Height); lastHeight > head {
		return fmt.Errorf("their head is %d, below the last height %d", head, lastHeight)
	}
	retained := map[altda.BlockID]struct{}{}
	for entry, err := range v.Fetcher.IterateRetained(ctx, v.report.FirstHeight, lastHeight) {
		if err != nil {
			return err
		}
		retained[altda.GetBlockID(entry.Header)] = struct{}{}
	}
	var pruned []archive.Gap
	for _, network := range v.Fetcher.Chain.Get().Networks() {
		prunedHeight, err := v.Fetcher.FindPrunedHeight(ctx, network)
		if err != nil {
			return err
		}
		pruned = append(pruned, archive.Gap{First: network.FirstHeight, Last: prunedHeight})
	}
	v.report.LastHeight, v.retained, v.pruned = lastHeight, retained, pruned
	return nil
}

// checkObjects also sets the report's LastHeight, unless hasHead is set.
func (v *verifier) checkObjects(ctx context.Context, hasHead bool) error {
	var reads errgroup.Group
	defer func() { _ = reads.Wait() }()
	readingBytes := semaphore.NewWeighted(maxReadingBytes)
	nextHeight, lastHeight := v.report.FirstHeight, header.MaxHeight
	if hasHead {
		lastHeight = v.report.LastHeight
	}
	for listed, err := range v.Archive.ListBlocks(ctx, nextHeight, lastHeight) {
		weight := min(max(listed.Size, maxReadingBytes/maxReadCount), square.MaxBlockLength)
		if err := cmp.Or(err, readingBytes.Acquire(ctx, weight)); err != nil {
			return err
		}
		v.absent.Set(archive.Gap{First: nextHeight, Last: listed.Height - 1, State: archive.StateSkipped})
		nextHeight = listed.Height + 1
		delete(v.retained, listed.BlockID)
		if v.ReportProgress != nil {
			v.ReportProgress(listed.Height)
		}
		reads.Go(func() error {
			defer readingBytes.Release(weight)
			v.checkObject(ctx, listed)
			return nil
		})
	}
	if !hasHead {
		if lastHeight = v.progress.NextHeight - 1; nextHeight > v.report.FirstHeight {
			lastHeight = max(lastHeight, nextHeight-1)
		}
		v.report.LastHeight = lastHeight
	}
	v.absent.Set(archive.Gap{First: nextHeight, Last: lastHeight, State: archive.StateSkipped})
	return nil
}

func (v *verifier) checkObject(ctx context.Context, listed archive.ListedBlock) {
	var err error
	if !v.IsQuick {
		err = archive.Retry(ctx, archive.RetryTimeout, func() error {
			_, err := v.Archive.ReadCertifiedBlock(ctx, listed.BlockID)
			return err
		})
	} else if listed.Size == 0 {
		err = errEmpty
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err != nil {
		v.report.Problems = append(v.report.Problems, Problem{listed.Height, listed.Height, err})
		return
	}
	v.report.ObjectCount++
	v.report.ByteCount += uint64(listed.Size)
}

// waitForRecentCopies checks the recent retained blocks that were archived after the listing had passed them.
func (v *verifier) waitForRecentCopies(ctx context.Context) {
	firstHeight := max(v.report.LastHeight-min(v.report.LastHeight, recentHeightCount-1), v.report.FirstHeight)
	isRecent := func(id altda.BlockID) bool { return id.Height >= firstHeight }
	for deadline := time.Now().Add(copyTimeout); slices.ContainsFunc(slices.Collect(maps.Keys(v.retained)), isRecent); {
		if time.Now().After(deadline) || !timing.Sleep(ctx, copyTimeout/10) {
			return
		}
		for listed, err := range v.Archive.ListBlocks(ctx, firstHeight, v.report.LastHeight) {
			if _, isAwaited := v.retained[listed.BlockID]; err == nil && isAwaited {
				delete(v.retained, listed.BlockID)
				v.absent.Set(archive.Gap{First: listed.Height, Last: listed.Height})
				v.checkObject(ctx, listed)
			}
		}
	}
}

func (v *verifier) classifyAbsentHeights() {
	var retainedHeights archive.Gaps
	for _, id := range slices.SortedFunc(maps.Keys(v.retained), func(a, b altda.BlockID) int { return cmp.Compare(a.Height, b.Height) }) {
		retainedHeights.Set(archive.Gap{First: id.Height, Last: id.Height, State: archive.StateCertified})
	}
	for _, gap := range retainedHeights {
		v.absent.Set(archive.Gap{First: gap.First, Last: gap.Last})
		v.report.Problems = append(v.report.Problems, Problem{gap.First, gap.Last, ErrRetained})
	}
	var missing archive.Gaps
	for _, gap := range v.absent {
		v.report.UnusedCount += gap.CountHeights()
		for _, pruned := range v.pruned {
			for part := range v.progress.Gaps.Split(max(gap.First, pruned.First), min(gap.Last, pruned.Last)) {
				if part.State != archive.StateUnused {
					missing.Set(archive.Gap{First: part.First, Last: part.Last, State: archive.StateLost})
				}
			}
		}
	}
	for _, gap := range missing {
		v.report.UnusedCount -= gap.CountHeights()
		v.report.Problems = append(v.report.Problems, Problem{gap.First, gap.Last, ErrMissing})
	}
	slices.SortStableFunc(v.report.Problems, func(a, b Problem) int { return cmp.Compare(a.First, b.First) })
}
