package archiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

// anchor is the highest height that the follower has passed. Servers that were restored from a backup
// reuse heights, so the progress is valid only while they still have the anchor's block or have pruned it.
type anchor struct {
	height uint64
	// hashes holds the certified headers that were seen at height. It is empty after a start or a rewind.
	hashes []header.Hash
	// isDenied means that a rollback was reported since the anchor was last confirmed.
	isDenied bool
	// deniedAt is the time of the last lookup that did not confirm the anchor.
	deniedAt time.Time
}

// followHead starts the copy of each new block. It leaves the heights that it passes over to runRetries.
func (a *Archiver) followHead(ctx context.Context) {
	last := anchor{height: a.tracker.getNextHeight() - 1}
	for subscription := a.Fetcher.Subscribe(); ctx.Err() == nil; {
		listing, err := subscription.WaitForEntries(ctx, last.height)
		if err == nil && a.checkAnchor(ctx, &last, listing) {
			continue
		}
		previousHeight := last.height
		for _, entry := range listing.Entries {
			if entry.Header.Height > last.height {
				a.startCopy(ctx, entry, true)
				last = anchor{height: entry.Header.Height, hashes: []header.Hash{entry.Header.Hash()}}
			}
		}
		// An idle network may have pruned every block, and then lists none.
		if reportedHead := a.lag.getHead(); last.height == previousHeight && reportedHead > last.height {
			a.tracker.advanceThrough(reportedHead)
			last = anchor{height: reportedHead}
		}
	}
}

// checkAnchor has all retained blocks checked again if the servers contradict last. It lowers last if their head is lower.
func (a *Archiver) checkAnchor(ctx context.Context, last *anchor, listing retrieval.Listing) (isRewound bool) {
	var entry retrieval.Entry
	var err error
	switch isAdvancing := len(listing.Entries) > 0; {
	case isAdvancing && listing.Entries[0].Header.Height == last.height:
		entry = listing.Entries[0]
	case last.height <= listing.MaxPrunedHeight, !isAdvancing && time.Since(last.deniedAt) < retryInterval:
		return false
	default:
		entry, err = a.Fetcher.FindByHeight(ctx, last.height)
	}
	switch {
	case err == nil:
		if hash := entry.Header.Hash(); !slices.Contains(last.hashes, hash) {
			if len(last.hashes) > 0 {
				a.handleRollback(last.height, last.height, listing)
			}
			last.hashes = append(last.hashes, hash)
		}
		last.isDenied = false
		return false
	case errors.Is(err, retrieval.ErrPruned):
		return false
	}
	last.deniedAt = time.Now()
	latest, err := a.findLatest(ctx)
	if err == nil && latest.ReportedHead < last.height {
		a.lag.discardHeadsAbove(latest.ReportedHead)
		a.tracker.rewindTo(latest.ReportedHead)
		a.handleRollback(last.height, latest.ReportedHead, listing)
		*last = anchor{height: latest.ReportedHead, isDenied: true, deniedAt: time.Now()}
		return true
	}
	// Without a quorum the anchor stays in doubt, which matters only once a higher block replaces it.
	if !last.isDenied && (err == nil || len(listing.Entries) > 0) {
		a.handleRollback(last.height, last.height, listing)
		last.isDenied = true
	}
	return false
}

// handleRollback checks the heights just below head at once, because their new blocks may still be waiting for certificates.
func (a *Archiver) handleRollback(anchorHeight, head uint64, listing retrieval.Listing) {
	a.Logger.Warn("the servers no longer have the last block, as after a restore, so all retained blocks are checked again",
		"height", anchorHeight, "head", head)
	a.metrics.rollbackCount.Inc()
	first := max(head-min(head, header.HeightWindow), listing.MaxPrunedHeight) + 1
	a.tracker.changeState(archive.Gap{First: first, Last: head, State: archive.StateSkipped}, archive.StateArchived)
	timing.SendSignal(a.sweepSignal)
}
