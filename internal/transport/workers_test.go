package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestBacklogDoesNotWaitForASpareWorkerThatIsNotScheduled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &workerPool{
			goroutines: new(sync.WaitGroup), done: t.Context().Done(), wakeSignal: make(chan struct{}),
			backlogLimit: bulkBacklogLimit, hasSpare: true,
		}
		var runCount atomic.Int64
		for range bulkBacklogLimit {
			(&serialTask{pool: pool, run: func() { runCount.Add(1) }}).trigger()
		}
		synctest.Wait()
		if runCount.Load() != bulkBacklogLimit {
			t.Errorf("%d tasks ran, expected %d", runCount.Load(), bulkBacklogLimit)
		}
	})
}
