package sampler

import (
	"testing"
	"time"
)

// radioIdleTimeout is how long a phone's radio stays active after traffic.
const radioIdleTimeout = 2 * time.Second

type radio struct {
	lastTrafficAt time.Time
	wakeUpCount   int
}

func (r *radio) recordTraffic(now time.Time) {
	if now.Sub(r.lastTrafficAt) >= radioIdleTimeout {
		r.wakeUpCount++
	}
	r.lastTrafficAt = now
}

func TestRadioWakeUpsPerMinute(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	requireWakeUps := func(load string, limit int, runMinute func()) {
		for minute := range 7 { // They include a rebalance.
			s.radio.wakeUpCount = 0
			if runMinute(); s.radio.wakeUpCount == 0 || s.radio.wakeUpCount > limit {
				t.Errorf("%s: %d wake-ups in minute %d, expected 1 to %d", load, s.radio.wakeUpCount, minute, limit)
			}
		}
	}
	requireWakeUps("a block every 4 s", 16, func() { s.publishBlocks(int(time.Minute / blockInterval)) })
	s.advanceClock(70 * time.Second) // The node concludes that the network is idle.
	requireWakeUps("no block", 2, func() { s.advanceClock(time.Minute) })
}
