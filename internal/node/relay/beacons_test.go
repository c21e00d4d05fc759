package relay

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheNewestFraudClaimsOutlastTheirLifetime(t *testing.T) {
	for _, test := range []struct {
		age, retention time.Duration
		expectedCount  int
	}{{time.Second, time.Hour, 50}, {time.Minute, time.Hour, extendedClaimCount}, {time.Minute, time.Minute, 0}, {time.Hour, 24 * time.Hour, 0}} {
		frauds := slices.Repeat([]recentFraud{{observedAt: time.Now().Add(-test.age)}}, 50)
		if count := len(removeExpiredClaims(frauds, test.retention)); count != test.expectedCount {
			t.Errorf("%+v: %d claims", test, count)
		}
	}
}
