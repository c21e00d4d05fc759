package rounds

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestShareAllowsABurstAndThenItsFraction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workDuration = time.Millisecond
		share := NewUrgentShare(0.25 / float64(runtime.GOMAXPROCS(0)))
		measureWork := func(total time.Duration) time.Duration {
			startedAt := time.Now()
			for range total / workDuration {
				share.RunWork(t.Context(), func() { time.Sleep(workDuration) })
			}
			return time.Since(startedAt)
		}
		if elapsed := measureWork(shareBurst); elapsed != shareBurst {
			t.Errorf("the burst of %v took %v, expected no pause", shareBurst, elapsed)
		}
		measureWork(shareBurst)
		if elapsed := measureWork(10 * time.Second); (elapsed - 40*time.Second).Abs() > 2*minPause {
			t.Errorf("10 s of work took %v, expected 40 s", elapsed)
		}
	})
}
