package sampler

import (
	"fmt"
	"testing"
)

// BenchmarkFailover opens all circuits at a new entry, with and without spare keys.
func BenchmarkFailover(b *testing.B) {
	for _, spareKeyCount := range []int{0, maxSpareKeyCount} {
		b.Run(fmt.Sprintf("spare=%d", spareKeyCount), func(b *testing.B) {
			s := newSimulation(b, 64)
			for b.Loop() {
				b.StopTimer()
				s.circuits, s.middleKeys, s.exitKeys, s.retryBudget = nil, nil, nil, newRetryBudget(s.Network)
				s.prepareAt = s.now
				s.addSpareKeys(spareKeyCount)
				b.StartTimer()
				s.Advance(s.clock)
			}
		})
	}
}
