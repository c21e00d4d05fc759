package retrieval

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	followInterval = 200 * time.Millisecond
	// gapTimeout is how long Follow waits for a height below a certified one.
	// The producer pipelines blocks, so certificates arrive out of order.
	gapTimeout = 30 * time.Second
	// shortGapTimeout replaces it for a caller that retries the height.
	shortGapTimeout = 3 * time.Second
)

// Follow yields one result per height from firstHeight on, in order: the
// certified entry, or ErrNotFound or ErrNotCertified with only the entry's
// height set. Its last result is ctx's error.
func (f *Fetcher) Follow(ctx context.Context, firstHeight uint64) iter.Seq2[Entry, error] {
	return f.followHeights(ctx, firstHeight, func(g gap) (Entry, error) {
		return f.waitForHeight(ctx, g.height, g.pollTime.Add(gapTimeout), true)
	})
}

// FollowPastUnavailable is Follow for a caller that retries failed heights. It also yields ErrUnavailable for a height shortly
// below a certified one, instead of waiting for a quorum. A longer gap may be the network's whole pruned history.
//
// isAfterPruned means that firstHeight may follow a pruned height. The next blocks are then about to be pruned, and a lookup can
// take longer than a block interval, so a short gap before the first block is yielded without lookups.
func (f *Fetcher) FollowPastUnavailable(ctx context.Context, firstHeight uint64, isAfterPruned bool) iter.Seq2[Entry, error] {
	return f.followHeights(ctx, firstHeight, func(g gap) (Entry, error) {
		isShort, deadline := g.nextListed-g.height <= header.HeightWindow, g.pollTime.Add(shortGapTimeout)
		isUrgent := isAfterPruned && g.firstHeight == firstHeight
		if isUrgent && isShort {
			return Entry{Header: header.Header{Height: g.height}}, ErrUnavailable
		}
		if isUrgent || g.isLagging {
			deadline = time.Time{}
		}
		return f.waitForHeight(ctx, g.height, deadline, !isShort)
	})
}

// gap is a height that a poll did not list, in a run of such heights from firstHeight to below nextListed.
type gap struct {
	firstHeight, height, nextListed uint64
	isLagging                       bool // the poll was full
	pollTime                        time.Time
}

// followHeights yields the result of resolveGap for each unlisted height below a certified one.
func (f *Fetcher) followHeights(ctx context.Context, firstHeight uint64, resolveGap func(gap) (Entry, error)) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		nextHeight := max(firstHeight, 1)
		for ctx.Err() == nil {
			// A failed poll is equivalent to an empty one.
			entries, _ := f.listCertified(ctx, nextHeight)
			pollTime := time.Now()
			for _, listed := range entries {
				for gapStart := nextHeight; nextHeight <= listed.Header.Height && ctx.Err() == nil; nextHeight++ {
					entry, err := listed, error(nil)
					if nextHeight < listed.Header.Height {
						entry, err = resolveGap(gap{gapStart, nextHeight, listed.Header.Height, len(entries) >= maxEntryCount, pollTime})
					}
					if ctx.Err() == nil && !yield(entry, err) {
						return
					}
				}
			}
			if len(entries) == 0 {
				waitForNextPoll(ctx)
			}
		}
		yield(Entry{}, ctx.Err())
	}
}

// waitForHeight polls height until it is certified, or until deadline has passed
// and, if needsQuorum is set, a quorum denies that.
func (f *Fetcher) waitForHeight(ctx context.Context, height uint64, deadline time.Time, needsQuorum bool) (Entry, error) {
	for {
		entry, err := f.FindByHeight(ctx, height)
		isDenied := errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotCertified)
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrPruned) || (isDenied || !needsQuorum) && time.Now().After(deadline) {
			entry.Header.Height = height
			return entry, err
		}
		waitForNextPoll(ctx)
	}
}

func waitForNextPoll(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(followInterval):
	}
}
