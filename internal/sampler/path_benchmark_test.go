package sampler

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkFailover opens all circuits at a new entry, with and without spare keys.
func BenchmarkFailover(b *testing.B) {
	for _, hasSpareKeys := range []bool{false, true} {
		b.Run(fmt.Sprintf("spare=%t", hasSpareKeys), func(b *testing.B) {
			s := newSimulation(b, 64)
			for b.Loop() {
				b.StopTimer()
				s.advanceClock(time.Minute)
				s.circuits.DiscardSpareKeys()
				if hasSpareKeys {
					s.circuits.AddAllSpareKeys()
				}
				s.circuits.HandleLeave(false)
				b.StartTimer()
				s.Advance(s.clock)
			}
		})
	}
}
