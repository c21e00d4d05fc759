package timing

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestForwardClockStepExpiresNothingEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset time.Duration
		clock := NewRetentionClock(func() time.Time { return time.Now().Add(offset) }, time.Hour)
		offset = -1000 * time.Hour
		beforeStep := clock.GetTimestamp()
		offset = 1000 * time.Hour
		afterStep := clock.GetTimestamp()
		for minuteCount := 1; minuteCount <= 70; minuteCount++ {
			time.Sleep(time.Minute)
			cutoff, expected := clock.GetCutoff(), minuteCount >= 60
			if !beforeStep.After(cutoff) != expected || !afterStep.After(cutoff) != expected {
				t.Fatalf("cutoff %v after %d minutes, expected expiry %t", cutoff, minuteCount, expected)
			}
		}
	})
}
