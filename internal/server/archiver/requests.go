package archiver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
)

const maxRequestCount = 1024

type request struct {
	entry retrieval.Entry
	done  chan struct{}
}

// requestTable keeps the entries of RequestCopy until they are archived or pruned, because no server may list them.
type requestTable struct {
	signal chan struct{}

	mutex    sync.Mutex
	requests map[altda.BlockID]request
}

func newRequestTable() *requestTable {
	return &requestTable{signal: make(chan struct{}, 1), requests: map[altda.BlockID]request{}}
}

// RequestCopy has a certified block archived that a client could not read from the archive. It does not block. The result
// is closed when the block is archived, or at once if the archiver finds it anyway: its first copy is running, or too many
// requests wait, which leaves it to the sweep and the scrub.
func (a *Archiver) RequestCopy(entry retrieval.Entry) (done <-chan struct{}) {
	t, id := a.requests, altda.GetBlockID(entry.Header)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing, found := t.requests[id]; found {
		return existing.done
	}
	added := request{entry, make(chan struct{})}
	if len(t.requests) == maxRequestCount || a.tracker.hasFirstAttempt(id) {
		close(added.done)
		return added.done
	}
	t.requests[id] = added
	timing.SendSignal(t.signal)
	return added.done
}

func (t *requestTable) completeRequest(id altda.BlockID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if completed, found := t.requests[id]; found {
		close(completed.done)
		delete(t.requests, id)
	}
}

func (t *requestTable) discardRequests(firstHeight, lastHeight uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.requests, func(id altda.BlockID, _ request) bool { return firstHeight <= id.Height && id.Height <= lastHeight })
}

func (t *requestTable) listRequests() []request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.requests))
}

func (a *Archiver) copyRequestedBlocks(ctx context.Context) {
	for ctx.Err() == nil {
		for _, waiting := range a.requests.listRequests() {
			select {
			case <-waiting.done:
			default:
				a.startCopy(ctx, waiting.entry, false)
			}
		}
		select {
		case <-ctx.Done():
		case <-a.requests.signal:
		case <-time.After(retryInterval):
		}
	}
}
