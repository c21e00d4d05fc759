package sequencer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestDefaultLimitsAdmit8MiBEveryTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newPacer(&roster.Network{
			MinBlockInterval: roster.DefaultMinBlockInterval, BurstBlockCount: roster.DefaultBurstBlockCount,
			MaxBytesPerSecond: roster.DefaultMaxBytesPerSecond, BurstSize: roster.DefaultBurstSize,
		})
		for index := range 1800 {
			start := time.Now()
			if err := limits.takeTokens(t.Context(), 8<<20); err != nil || time.Since(start) > 0 {
				t.Fatalf("block %d waited %v with error %v", index, time.Since(start), err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
