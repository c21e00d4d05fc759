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
)

// Follow yields one result per height from firstHeight on, in order: the
// certified entry, or ErrNotFound or ErrNotCertified with only the entry's
// height set. Its last result is ctx's error.
func (f *Fetcher) Follow(ctx context.Context, firstHeight uint64) iter.Seq2[Entry, error] {
	return f.followHeights(ctx, firstHeight, 0)
}

// FollowPastUnavailable is Follow for a caller that retries failed heights. It also yields ErrUnavailable for a height shortly
// below a certified one, instead of waiting for a quorum. A longer gap may be the network's whole pruned history.
func (f *Fetcher) FollowPastUnavailable(ctx context.Context, firstHeight uint64) iter.Seq2[Entry, error] {
	return f.followHeights(ctx, firstHeight, header.HeightWindow)
}

// followHeights needs no quorum to give up a height at most maxSkipCount below a certified one.
func (f *Fetcher) followHeights(ctx context.Context, firstHeight, maxSkipCount uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		nextHeight := max(firstHeight, 1)
		for ctx.Err() == nil {
			// A failed poll is equivalent to an empty one.
			entries, _ := f.listCertified(ctx, nextHeight)
			gapDeadline := time.Now().Add(gapTimeout)
			for _, listed := range entries {
				for ; nextHeight <= listed.Header.Height && ctx.Err() == nil; nextHeight++ {
					entry, err := listed, error(nil)
					if nextHeight < listed.Header.Height {
						entry, err = f.waitForHeight(ctx, nextHeight, gapDeadline, listed.Header.Height-nextHeight > maxSkipCount)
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
