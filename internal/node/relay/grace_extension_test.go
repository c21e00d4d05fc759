package relay

import (
	"testing"
	"time"
)

func TestDeadlineStaysExtendedWhenTheHighestLatencyHasEnded(t *testing.T) {
	var grace gracePeriod
	grace.recordLatency(0, 3100*time.Millisecond)     // Continues until 10.8 s.
	grace.recordLatency(8*time.Second, 3*time.Second) // Extends by 13.4 s, and continues until 18.4 s.
	grace.recordLatency(11*time.Second, 500*time.Millisecond)
	for _, test := range []struct {
		now, deadline roundTime
		isExpired     bool
	}{
		{11 * time.Second, 2 * time.Second, false},
		{16 * time.Second, 2 * time.Second, true},
		{18 * time.Second, 17 * time.Second, false},
		{19 * time.Second, 17 * time.Second, true},
		{19 * time.Second, 20 * time.Second, false},
	} {
		if isExpired := grace.hasExpired(test.now, test.deadline, 1); isExpired != test.isExpired {
			t.Errorf("hasExpired(%v, %v, 1) = %t, expected %t", test.now, test.deadline, isExpired, test.isExpired)
		}
	}
}
