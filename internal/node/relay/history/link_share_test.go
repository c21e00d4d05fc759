package history

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinkShareBoundsTheRateOfAllCallersAndSavesNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := &linkShare{bytesPerSecond: 1000}
		for range 2 {
			startedAt := time.Now()
			if share.chargeBytes(t.Context(), 100); time.Since(startedAt) != 0 {
				t.Errorf("the burst took %v, expected no pause", time.Since(startedAt))
			}
			var callers sync.WaitGroup
			for range 4 {
				callers.Go(func() { share.chargeBytes(t.Context(), 500) })
			}
			if callers.Wait(); time.Since(startedAt) != 2*time.Second {
				t.Errorf("2,000 further bytes took %v, expected 2s", time.Since(startedAt))
			}
			time.Sleep(time.Hour)
		}
	})
}
