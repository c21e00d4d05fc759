package retrieval

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// A request times out after baseTimeout plus the time that its reply takes
	// at minTransferRate bytes per second. Hedging starts much earlier: the
	// timeout only decides when a read fails.
	baseTimeout     = 3 * time.Second
	minTransferRate = 24 << 10
	// maxUnreportedBytes allows for the partly received records of concurrent
	// transfers, because links report progress only per record.
	maxUnreportedBytes = 512 << 10
)

func getTransferDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minTransferRate
}

func (f *Fetcher) getTimeout(kind transport.Kind, maxReplySize int) time.Duration {
	switch {
	case kind == KindWatchCertified:
		return baseTimeout + watchTimeout
	case kind < KindReadRootList, kind == KindGetEpochStatus:
		return baseTimeout
	case kind == KindReadRootList, f.isServer:
		return baseTimeout + getTransferDuration(maxReplySize)
	}
	unreportedBytes := min(square.RequiredShardCount*maxReplySize, maxUnreportedBytes)
	return baseTimeout + getTransferDuration(max(maxReplySize, unreportedBytes))
}

// readActivity tells a slow link from a slow server. The requests of a read share the reader's
// link, so their timeouts do not run while the read as a whole receives minTransferRate.
type readActivity struct {
	mutex       sync.Mutex
	activeUntil time.Time
}

type activityKey struct{}

// withReadActivity returns a context whose requests belong to one read.
func withReadActivity(ctx context.Context) context.Context {
	activity := &readActivity{activeUntil: time.Now()}
	return context.WithValue(transport.WithReplyProgress(ctx, activity.recordBytes), activityKey{}, activity)
}

func (a *readActivity) recordBytes(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeUntil = a.activeUntil.Add(min(getTransferDuration(byteCount), time.Since(a.activeUntil)))
}

func (a *readActivity) getIdleDuration() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.activeUntil)
}

// withRequestTimeout returns a context that ends once both the request's age and the idle duration
// of its read, if it belongs to one, have reached timeout.
func withRequestTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	activity, isRead := parent.Value(activityKey{}).(*readActivity)
	if !isRead {
		return context.WithTimeout(parent, timeout)
	}
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for delay := timeout; delay > 0 && timing.Sleep(ctx, delay); {
			delay = timeout - activity.getIdleDuration()
		}
		cancel(fmt.Errorf("no progress for %s", timeout.Round(time.Second)))
	}()
	return ctx, func() { cancel(nil) }
}
