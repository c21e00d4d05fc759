package circuit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHeadersPauseSpareKeysForBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pause pauseSchedule
		expectWait := func(expected time.Duration) {
			t.Helper()
			startedAt := time.Now()
			if pause.waitForEnd(t.Context()); time.Since(startedAt) != expected {
				t.Errorf("waited for %v, expected %v", time.Since(startedAt), expected)
			}
		}
		expectWait(0)
		pause.startPause()
		time.Sleep(blockPause / 2)
		pause.startPause()
		expectWait(blockPause / 2)
		time.Sleep(minPauseGap - time.Nanosecond)
		pause.startPause()
		expectWait(0)
		time.Sleep(time.Nanosecond)
		pause.startPause()
		expectWait(blockPause)
	})
}
