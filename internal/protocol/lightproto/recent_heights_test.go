package lightproto

import (
	"testing"
	"time"
)

func TestRecentHeightsReachBackFurtherOnlyDuringABurst(t *testing.T) {
	for _, test := range []struct {
		interval, idleDuration time.Duration
		expected               uint64
	}{
		{4 * time.Second, 0, 93}, {1500 * time.Millisecond, 0, 90}, {100 * time.Millisecond, 0, 85}, {100 * time.Millisecond, RecentDuration, 93},
	} {
		var recent RecentHeights
		now := time.Unix(0, 0)
		for height := uint64(1); height <= 100; height++ {
			now = now.Add(test.interval)
			recent.RecordHead(height, now)
			recent.RecordHead(height-1, now)
		}
		if lowest := recent.FindLowest(100, now.Add(test.idleDuration)); lowest != test.expected || len(recent.heads) > MaxRecentHeightCount {
			t.Errorf("%+v: the lowest recent height is %d, with %d stored heads", test, lowest, len(recent.heads))
		}
		if recent.RecordHead(1000, now); recent.FindLowest(1000, now) != 993 {
			t.Errorf("%+v: the lowest recent height is %d after a jump to 1000, expected 993", test, recent.FindLowest(1000, now))
		}
	}
}
