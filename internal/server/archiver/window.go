package archiver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

const (
	// maxCopyingBytes bounds the blocks of all jobs.
	maxCopyingBytes = budget.ArchiveCopySize

	minJobCount, initialJobCount, maxJobCount = 2, 16, 64
	// slowWriteDuration keeps concurrent writes to a store of low throughput away from OperationTimeout.
	slowWriteDuration = OperationTimeout / 6
)

// window admits jobs in order of arrival, within maxCopyingBytes and a limit on their number. The limit
// rises by one with each write, and halves when the store fails or is slow.
type window struct {
	bytes *semaphore.Weighted

	mutex        sync.Mutex
	jobLimit     int
	waitingCount int
	// refusedCount counts the jobs whose write the store has refused, and that will repeat it.
	refusedCount int
	// unwrittenSince holds the arrival of each job that has not finished its write.
	unwrittenSince map[*job]time.Time
}

func newWindow() *window {
	return &window{bytes: semaphore.NewWeighted(maxCopyingBytes), jobLimit: initialJobCount, unwrittenSince: map[*job]time.Time{}}
}

// admitJob waits for room. The caller must call endWrite, and then release unless err is set.
func (w *window) admitJob(ctx context.Context, admitted *job, blockLength int) (release func(), err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unwrittenSince[admitted] = time.Now()
	weight := int64(max(blockLength, maxCopyingBytes/w.jobLimit))
	if !w.bytes.TryAcquire(weight) {
		w.waitingCount++
		w.mutex.Unlock()
		err = w.bytes.Acquire(ctx, weight)
		w.mutex.Lock()
		w.waitingCount--
	}
	return func() { w.bytes.Release(weight) }, err
}

// endWrite is idempotent.
func (w *window) endWrite(ended *job) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.unwrittenSince, ended)
}

func (w *window) adjustLimit(isCongested bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isCongested {
		w.jobLimit = max(w.jobLimit/2, minJobCount)
	} else {
		w.jobLimit = min(w.jobLimit+1, maxJobCount)
	}
}

// hasBacklog reports whether a job waits for room, or has not written its block within maxAge.
func (w *window) hasBacklog(maxAge time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, since := range w.unwrittenSince {
		if time.Since(since) > maxAge {
			return true
		}
	}
	return w.waitingCount > 0
}

// addRefusedWrites changes refusedCount by delta.
func (w *window) addRefusedWrites(delta int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.refusedCount += delta
}

func (w *window) hasRefusedWrite() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.refusedCount > 0
}
