package relay_test

import (
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/light"
)

var modelWaveRatio = flag.Int("model.wave", 10, "one light node in this many sleeps from the phase \"sleep\" to the phase \"wake\"")

// modelWave is the light nodes that sleep. Their verdicts on the blocks that they miss are timed from their return.
type modelWave struct {
	nodes []*light.Node
	// firstHeight and lastHeight bound the missed blocks.
	firstHeight, lastHeight uint64
	resumedAt               time.Time
	delays                  map[uint64][]time.Duration
}

// setWavePaused runs the phases "sleep" and "wake".
func (m *model) setWavePaused(isPaused bool) {
	m.mutex.Lock()
	if height := uint64(len(m.submittedAt)); isPaused {
		m.wave.firstHeight, m.wave.delays = height-1, map[uint64][]time.Duration{}
	} else {
		m.wave.lastHeight, m.wave.resumedAt = height, time.Now()
	}
	m.mutex.Unlock()
	for _, node := range m.wave.nodes {
		if isPaused {
			node.Pause()
		} else {
			node.Resume()
		}
	}
}

// recordDelay reports whether the verdict on height is part of the catch-up.
func (w *modelWave) recordDelay(height uint64) (isMissed bool) {
	if isMissed = height >= w.firstHeight && height <= w.lastHeight; isMissed {
		w.delays[height] = append(w.delays[height], time.Since(w.resumedAt))
	}
	return isMissed
}

func (w *modelWave) reportDelays() {
	for height := w.lastHeight; height >= max(w.firstHeight, 1); height-- {
		if delays := slices.Sorted(slices.Values(w.delays[height])); len(delays) > 0 {
			fmt.Printf("catch-up %3d p50 %5.2f max %5.2f\n", height, delays[len(delays)/2].Seconds(), delays[len(delays)-1].Seconds())
		}
	}
}
