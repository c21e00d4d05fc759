package step

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestOnlyBlocksBeyondTheRateLimitAddToTheBudget(t *testing.T) {
	const burstCount = 6
	for blockCount, expectedCount := range map[int]int{burstCount: 0, burstCount + 3: 0, burstCount + 40: 10} {
		e := &Environment{Network: &roster.Network{}, Now: time.Unix(1_800_000_000, 0)}
		e.Network.MinBlockInterval, e.Network.BurstBlockCount = 2*time.Second, burstCount
		if !e.SpendBudget(RetryBurst, 0) {
			t.Fatal("a new budget is not full")
		}
		for range blockCount {
			e.CreditBlock()
		}
		tokenCount := 0
		for e.SpendBudget(1, 0) {
			tokenCount++
		}
		if tokenCount != expectedCount {
			t.Errorf("%d blocks at once added %d tokens, expected %d", blockCount, tokenCount, expectedCount)
		}
	}
}
