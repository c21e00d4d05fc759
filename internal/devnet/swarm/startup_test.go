package swarm

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStartUpFollowsSlowRelaysAndOutlastsRefusals(t *testing.T) {
	const nodeCount, maxPendingCount = 100, 20
	for _, admittedCount := range []int{nodeCount, 30} {
		synctest.Test(t, func(t *testing.T) {
			launchTime := time.Now()
			// The relays subscribe one node per second.
			countSubscribed := func() int { return min(admittedCount, int(time.Since(launchTime)/time.Second)) }
			ramp := &startRamp{nextSlot: launchTime, interval: time.Millisecond, maxPendingCount: maxPendingCount}
			for index := range nodeCount {
				ramp.waitForNextStart(t.Context())
				if count := countSubscribed(); count < admittedCount && index-count > maxPendingCount {
					t.Fatalf("node %d started while only %d nodes were subscribed", index, count)
				}
				ramp.addNode(func() bool { return index < countSubscribed() })
			}
			isComplete := ramp.waitForSubscriptions(t.Context(), 0)
			limit := time.Duration(admittedCount+1)*time.Second + 2*subscriptionTimeout
			if elapsed := time.Since(launchTime); isComplete != (admittedCount == nodeCount) || elapsed > limit {
				t.Errorf("with %d admitted nodes, %d were pending after %v (limit %v)",
					admittedCount, len(ramp.pending), elapsed, limit)
			}
		})
	}
}
