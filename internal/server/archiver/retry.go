package archiver

import (
	"context"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/archive"
)

// closeDelay exceeds the time for which an epoch can still certify a block after the next one has.
const closeDelay = 15 * time.Second

// closedHeights finds the height up to which epochs certify nothing more.
type closedHeights struct {
	lastHeight uint64
	// pendingHeight ends the epoch before that of the highest block at pendingSince.
	pendingHeight uint64
	pendingSince  time.Time
}

// update takes the network of the highest known block.
func (c *closedHeights) update(started *roster.Network) {
	if endHeight := max(started.FirstHeight, 1) - 1; endHeight != c.pendingHeight {
		c.pendingHeight, c.pendingSince, c.lastHeight = endHeight, time.Now(), min(c.lastHeight, endHeight)
	} else if time.Since(c.pendingSince) >= closeDelay {
		c.lastHeight = endHeight
	}
}

// runRetries resolves the heights without an object, lowest first. The denial of a height costs
// a request to every server, so uncertified heights are retried with exponential backoff.
func (a *Archiver) runRetries(ctx context.Context) {
	var recheckedAt time.Time
	var closed closedHeights
	recheckInterval := retryInterval
	timing.RunPeriodically(ctx, retryInterval/2, func() {
		closed.update(a.Fetcher.Chain.Get().GetNetworkAt(a.tracker.getNextHeight() - 1))
		states := []archive.HeightState{archive.StateSkipped, archive.StateCertified}
		if time.Since(recheckedAt) >= recheckInterval {
			states = append(states, archive.StateUncertified)
			recheckedAt, recheckInterval = time.Now(), min(2*recheckInterval, a.scaleRetention(32, retryInterval, time.Minute))
		}
		for gap, found := a.tracker.findGap(1, states...); found && ctx.Err() == nil; {
			waitWhile(ctx, func() bool { return a.fetchFailures.Tokens() < 0 })
			if gap.State == archive.StateSkipped {
				recheckInterval = retryInterval
			}
			gap, found = a.tracker.findGap(a.retryGap(ctx, gap, closed.lastHeight)+1, states...)
		}
	})
}

// retryGap handles the heights from gap.First to the returned one. No new block can appear up to closedHeight.
func (a *Archiver) retryGap(ctx context.Context, gap archive.Gap, closedHeight uint64) (lastHeight uint64) {
	listing, err := a.Fetcher.ListRetained(ctx, gap.First)
	if err != nil {
		return gap.Last
	}
	// Copies start first, because the blocks that follow a pruned height are pruned next.
	lastHeight = gap.First - 1
	for _, entry := range listing.Entries {
		if height := entry.Header.Height; height <= gap.Last {
			if a.startCopy(ctx, entry, false); height == lastHeight+1 {
				lastHeight = height
			}
		}
	}
	if lastHeight >= gap.First {
		return lastHeight
	}
	// The heights below LowestHeight have no header. Otherwise gap.First has an uncertified one, which can outlive higher heights.
	lastHeight = min(max(listing.LowestHeight-1, gap.First), gap.Last)
	if !listing.HasQuorum {
		return lastHeight
	}
	pruned := gap
	if pruned.Last = min(gap.Last, listing.LowestHeight-1, listing.PrunedHeight); pruned.First <= pruned.Last {
		a.settlePrunedHeights(ctx, pruned)
	}
	// The time is truncated, so that a repeated denial rarely changes the progress.
	deniedAt := time.Now().Truncate(a.getRetention(gap.First) / 4).Unix()
	denied := archive.Gap{First: max(gap.First, pruned.Last+1), Last: lastHeight, State: archive.StateUncertified, DeniedAt: deniedAt}
	a.tracker.changeState(denied, archive.StateSkipped, archive.StateUncertified)
	// The servers of a closed epoch may leave long before it is known to have expired, and then could not repeat the denial.
	unused := archive.Gap{First: denied.First, Last: min(lastHeight, listing.LowestHeight-1, closedHeight), State: archive.StateUnused}
	a.tracker.changeState(unused, archive.StateUncertified)
	return lastHeight
}

func (a *Archiver) getRetention(height uint64) time.Duration {
	return a.Fetcher.Chain.Get().GetNetworkAt(height).Retention
}

// settlePrunedHeights gives the heights of gap their final state. Another gateway may have archived them.
func (a *Archiver) settlePrunedHeights(ctx context.Context, gap archive.Gap) {
	// The object of a failed copy may be damaged. Without a listing, auditHeights corrects the state later.
	for listed, err := range a.Archive.ListBlocks(ctx, gap.First, gap.Last) {
		if err == nil && (gap.State != archive.StateCertified || a.isListedObjectValid(ctx, listed)) {
			a.tracker.changeState(archive.Gap{First: listed.Height, Last: listed.Height}, gap.State)
		}
	}
	if ctx.Err() != nil {
		return
	}
	a.requests.discardRequests(gap.First, gap.Last)
	// A block that was certified after the denial would still be retained.
	if gap.State == archive.StateUncertified && time.Since(time.Unix(gap.DeniedAt, 0)) < a.getRetention(gap.First) {
		a.tracker.changeState(archive.Gap{First: gap.First, Last: gap.Last, State: archive.StateUnused}, gap.State)
		return
	}
	count := a.tracker.changeState(archive.Gap{First: gap.First, Last: gap.Last, State: archive.StateLost}, gap.State)
	if count > 0 && gap.Last >= a.IgnoreLostBelow {
		a.Reporter.ReportError(fmt.Errorf("%d of the heights %d to %d were %w", count, gap.First, gap.Last, errLost))
	}
}

func (a *Archiver) isListedObjectValid(ctx context.Context, listed archive.ListedBlock) bool {
	return a.runOperation(ctx, fmt.Sprint("verify height ", listed.Height), checkRetryTimeout, func(ctx context.Context) error {
		return a.verifyObject(ctx, listed.BlockID)
	}) == nil
}
