package retrieval

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	followInterval = 200 * time.Millisecond
	// gapTimeout is how long Follow waits for a height below a certified one.
	// The producer pipelines blocks, so certificates arrive out of order.
	gapTimeout = 30 * time.Second
	// Each poll of such a height is a request to every server.
	minGapPollInterval, maxGapPollInterval = followInterval, 2 * time.Second
	maxSettledCount                        = 64
)

// Follow yields one result per height from firstHeight on, in order: the
// certified entry, or ErrNotFound or ErrNotCertified with only the entry's
// height set. Its last result is ctx's error.
func (c *ChainFetcher) Follow(ctx context.Context, firstHeight uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		nextHeight, subscription := max(firstHeight, 1), c.Subscribe()
		for ctx.Err() == nil {
			// A failed request is equivalent to an empty reply.
			listing, _ := subscription.WaitForEntries(ctx, nextHeight-1)
			gapDeadline := time.Now().Add(gapTimeout)
			for _, listed := range listing.Entries {
				for ; nextHeight <= listed.Header.Height && ctx.Err() == nil; nextHeight++ {
					entry, err := listed, error(nil)
					if nextHeight < listed.Header.Height {
						entry, err = c.waitForHeight(ctx, nextHeight, listed.Header, gapDeadline)
					}
					if ctx.Err() == nil && !yield(entry, err) {
						return
					}
				}
			}
		}
		yield(Entry{}, ctx.Err())
	}
}

// waitForHeight polls height until it is certified or pruned, or until deadline has passed and a quorum denies a certificate.
// successor is the next certified header.
func (c *ChainFetcher) waitForHeight(ctx context.Context, height uint64, successor header.Header, deadline time.Time) (Entry, error) {
	c.mutex.Lock()
	isSettled := slices.Contains(c.settledHeaders, successor)
	c.mutex.Unlock()
	for delay := minGapPollInterval; ; delay = min(2*delay, maxGapPollInterval) {
		entry, err := c.findInEpoch(ctx, c.Chain.Get().GetNetworkAt(height), height)
		isDenied := errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotCertified)
		isUnused := isDenied && (isSettled || !time.Now().Before(deadline))
		if isUnused && !isSettled {
			c.addSettledHeader(successor)
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrPruned) || isUnused {
			entry.Header.Height = height
			return entry, err
		}
		timing.Sleep(ctx, max(minGapPollInterval, min(delay, time.Until(deadline))))
	}
}

func (c *ChainFetcher) addSettledHeader(settled header.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.settledHeaders, settled) {
		c.settledHeaders = append(c.settledHeaders[max(0, len(c.settledHeaders)+1-maxSettledCount):], settled)
	}
}
