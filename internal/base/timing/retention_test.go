package timing

import (
	"math/rand/v2"
	"testing"
	"time"
)

var correctTime = time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)

func TestClockStepsAndRestartsExpireNothingEarly(t *testing.T) {
	const retentionMinutes = 60
	random := rand.New(rand.NewPCG(1, 2))
	now := Reading{Wall: correctTime}
	clock := NewRetentionClock(retentionMinutes*time.Minute, time.Time{}, now)
	var timestamps []time.Time // one per minute
	for minuteIndex := range 10_000 {
		timestamps = append(timestamps, clock.GetTimestamp(now))
		if random.IntN(20) == 0 {
			now.Wall = now.Wall.Add(time.Duration(random.IntN(2001)-1000) * time.Hour)
		}
		if random.IntN(100) == 0 {
			now.Elapsed = 0
			clock = NewRetentionClock(retentionMinutes*time.Minute, timestamps[minuteIndex], now)
		}
		cutoff := clock.GetCutoff(now)
		if timestamps[max(0, minuteIndex-retentionMinutes)].Before(cutoff) {
			t.Fatalf("minute %d: data within the retention window has expired", minuteIndex)
		}
		if now.Elapsed > retentionMinutes*time.Minute && !timestamps[minuteIndex-retentionMinutes-1].Before(cutoff) {
			t.Fatalf("minute %d: data past the retention window has not expired", minuteIndex)
		}
		now = Reading{Wall: now.Wall.Add(time.Minute), Elapsed: now.Elapsed + time.Minute}
	}
}

func TestDataExpiresAcrossRunsShorterThanTheRetention(t *testing.T) {
	newest := correctTime.Add(40 * time.Minute)
	clock := NewRetentionClock(time.Hour, newest, Reading{Wall: newest})
	now := Reading{Wall: newest.Add(21 * time.Minute), Elapsed: 21 * time.Minute}
	if cutoff := clock.GetCutoff(now); !correctTime.Before(cutoff) {
		t.Errorf("cutoff %v keeps data that is 61 minutes old", cutoff)
	}
}

func TestStoredTimestampFromTheFutureExpiresNothingEarly(t *testing.T) {
	start := Reading{Wall: correctTime}
	clock := NewRetentionClock(time.Hour, correctTime.Add(1000*time.Hour), start)
	if cutoff, expected := clock.GetCutoff(start), correctTime.Add(-time.Hour); !cutoff.Equal(expected) {
		t.Errorf("cutoff %v, expected %v", cutoff, expected)
	}
}
