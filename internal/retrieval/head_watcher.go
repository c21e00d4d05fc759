package retrieval

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// headCheckInterval is the time between two reads of the local head while a request waits.
const headCheckInterval = 20 * time.Millisecond

// headWatcher delays KindWatchCertified requests. One of the waiting requests reads the head for all.
type headWatcher struct {
	source Source
	// readerToken is held by the request that reads the head.
	readerToken chan struct{}

	mutex sync.Mutex
	// changed is closed and replaced when the head changes.
	changed chan struct{}
}

func newHeadWatcher(source Source) *headWatcher {
	return &headWatcher{source: source, readerToken: make(chan struct{}, 1), changed: make(chan struct{})}
}

// waitForBlock returns when the server retains a block above the requested height, watchTimeout has passed or ctx ends.
func (w *headWatcher) waitForBlock(ctx context.Context, payload []byte) {
	decoded, err := decodeRequest(KindWatchCertified, payload)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	for ctx.Err() == nil {
		w.mutex.Lock()
		changed := w.changed
		w.mutex.Unlock()
		bounds, err := w.source.GetBounds()
		if err != nil || bounds.Head > max(decoded.height, bounds.PrunedHeight) {
			return
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case w.readerToken <- struct{}{}:
			w.readHeadUntilChange(ctx, bounds.Head)
			<-w.readerToken
		}
	}
}

func (w *headWatcher) readHeadUntilChange(ctx context.Context, head uint64) {
	for current, err := w.source.GetBounds(); err == nil && current.Head == head; current, err = w.source.GetBounds() {
		if !timing.Sleep(ctx, headCheckInterval) {
			return
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.changed)
	w.changed = make(chan struct{})
}
