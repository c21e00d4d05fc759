package pacing

import (
	"testing"
	"time"
)

// newRound describes a second of short bursts, whose delivery rate understates the link's.
func newRound(lossPercent int64) round {
	return round{
		ackedBytes: 50 << 20, sentPackets: 100, lostPackets: lossPercent, isLossWidespread: lossPercent > 0,
		deliveryRate: 0.6 * wideAreaRate, waitDuration: time.Second,
	}
}

func TestOnlyHeavyLossesLowerARateThatTheUplinkHasCarried(t *testing.T) {
	c := controller{rate: wideAreaRate}
	for range 30 {
		c.addRound(newRound(0))
		c.addRound(newRound(8))
		c.addRound(newRound(8))
	}
	if c.rate < 0.95*wideAreaRate {
		t.Fatalf("rate is %.0f after light losses, expected about %.0f", c.rate, wideAreaRate)
	}
	for range 4 {
		c.addRound(newRound(30))
	}
	if c.rate > 0.7*wideAreaRate {
		t.Errorf("rate is %.0f after heavy losses, expected under 0.7 of %.0f", c.rate, wideAreaRate)
	}
}

func TestRateReturnsSoonAfterABriefHeavyLoss(t *testing.T) {
	c := controller{rate: wideAreaRate}
	for _, lossPercent := range []int64{0, 8, 30, 30, 0, 0, 0, 0} {
		c.addRound(newRound(lossPercent))
	}
	if c.rate < 0.95*wideAreaRate {
		t.Errorf("rate is %.0f, expected about %.0f", c.rate, wideAreaRate)
	}
}
