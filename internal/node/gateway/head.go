package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
)

// headTracker knows the highest certified height. All waiting requests share its subscription, which one of them runs at a time.
type headTracker struct {
	subscription *retrieval.ChainSubscription
	// subscriberToken is held by the request that runs subscription.
	subscriberToken chan struct{}

	mutex    sync.Mutex
	height   uint64
	raisedAt time.Time
	round    *watchRound
}

// watchRound is one wait of the subscription. entries is set before done is closed.
type watchRound struct {
	done    chan struct{}
	entries []retrieval.Entry
}

func newHeadTracker(fetcher *retrieval.ChainFetcher) *headTracker {
	return &headTracker{subscription: fetcher.Subscribe(), subscriberToken: make(chan struct{}, 1), round: &watchRound{done: make(chan struct{})}}
}

func (t *headTracker) getHeight() (height uint64, raisedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.height, t.raisedAt
}

func (t *headTracker) raiseHeight(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if height > t.height {
		t.height, t.raisedAt = height, time.Now()
	}
}

// waitForHeight returns when the head has reached height or ctx has ended. The result is zero unless a server announced it during the call.
func (t *headTracker) waitForHeight(ctx context.Context, height uint64) retrieval.Entry {
	for ctx.Err() == nil {
		t.mutex.Lock()
		head, round := t.height, t.round
		t.mutex.Unlock()
		if head >= height {
			break
		}
		select {
		case <-ctx.Done():
			return retrieval.Entry{}
		case <-round.done:
		case t.subscriberToken <- struct{}{}:
			if !timing.IsClosed(round.done) {
				t.runRound(ctx, round, head)
			}
			<-t.subscriberToken
		}
		for _, entry := range round.entries {
			if entry.Header.Height == height {
				return entry
			}
		}
	}
	return retrieval.Entry{}
}

func (t *headTracker) runRound(ctx context.Context, round *watchRound, head uint64) {
	listing, _ := t.subscription.WaitForEntries(ctx, head) // A failed request is equivalent to an empty reply.
	for _, entry := range listing.Entries {
		t.raiseHeight(entry.Header.Height)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	round.entries, t.round = listing.Entries, &watchRound{done: make(chan struct{})}
	close(round.done)
}
