package ledger

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingFlushesShareOneCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flushCount, commitDuration = 32, 100 * time.Millisecond
		var isSlow atomic.Bool
		l, err := Open(t.TempDir(), Options{Retention: retention, Now: func() time.Time {
			if isSlow.Load() { // The writer reads the clock before each commit.
				time.Sleep(commitDuration)
			}
			return time.Now()
		}})
		requireNoError(t, err)
		defer func() { requireNoError(t, l.Close()) }()
		synctest.Wait()
		isSlow.Store(true)
		start := time.Now()
		var flushes sync.WaitGroup
		for range flushCount {
			flushes.Go(func() {
				if err := l.Flush(t.Context()); err != nil {
					t.Error(err)
				}
			})
		}
		flushes.Wait()
		isSlow.Store(false)
		if elapsed := time.Since(start); elapsed > 3*commitDuration {
			t.Errorf("%d concurrent flushes took %v, expected at most 3 commits of %v", flushCount, elapsed, commitDuration)
		}
	})
}
