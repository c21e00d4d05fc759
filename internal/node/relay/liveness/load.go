package liveness

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// sampleInterval is the mean time between two samples of the load. Each is random, so that no periodic work aligns with them.
	sampleInterval = 100 * time.Millisecond
	// A sample finds the relay busy if its timer fires maxTimerDelay late, or if other goroutines then run for maxYieldDelay.
	maxTimerDelay, maxYieldDelay = 20 * time.Millisecond, 2 * time.Millisecond
	// The load is the higher of two moving averages, so it rises within one block and outlasts a backlog.
	fastTimeConstant, slowTimeConstant = 1500 * time.Millisecond, 16 * time.Second

	// Timeouts are not stretched up to slackLoad, and reach their limits at saturatedLoad.
	slackLoad, saturatedLoad = 35, 85
	maxStretch               = 100
	// peakDecayRate is the load per second by which the peak load falls.
	peakDecayRate = 3
)

// movingLoad holds the two moving averages of a load.
type movingLoad struct{ fastAverage, slowAverage float64 }

func (l *movingLoad) addSample(isBusy bool, elapsed time.Duration) (percentage uint32) {
	sample := 0.0
	if isBusy {
		sample = relayproto.FullLoad
	}
	l.fastAverage, l.slowAverage = updateAverage(l.fastAverage, sample, elapsed, fastTimeConstant), updateAverage(l.slowAverage, sample, elapsed, slowTimeConstant)
	return uint32(max(l.fastAverage, l.slowAverage))
}

// loadMeter measures the share of time in which the relay has no slack. CPU time
// would not show a slow link, a CPU quota or another process on the same core.
type loadMeter struct {
	// isBacklogged is set while most relays are late.
	isBacklogged atomic.Bool
	// cpuPercentage counts only the time in which the cores were busy.
	percentage, cpuPercentage atomic.Uint32
}

func (l *loadMeter) run(ctx context.Context, yield func(), isLinkBusy func() bool) {
	var load, cpuLoad movingLoad
	timer := time.NewTimer(sampleInterval)
	defer timer.Stop()
	for {
		startedAt, interval := time.Now(), sampleInterval/2+rand.N(sampleInterval)
		timer.Reset(interval)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		wokenAt := time.Now()
		yield()
		isBusy, elapsed := time.Since(wokenAt) > maxYieldDelay || wokenAt.Sub(startedAt) > interval+maxTimerDelay, time.Since(startedAt)
		l.cpuPercentage.Store(cpuLoad.addSample(isBusy, elapsed))
		l.percentage.Store(load.addSample(isBusy || l.isBacklogged.Load() || isLinkBusy(), elapsed))
	}
}

func (l *loadMeter) getLoad() int { return int(l.percentage.Load()) }

func (l *loadMeter) getCPULoad() int { return int(l.cpuPercentage.Load()) }

func updateAverage(average, sample float64, elapsed, timeConstant time.Duration) float64 {
	return sample + (average-sample)*math.Exp(-float64(elapsed)/float64(timeConstant))
}

// computeStretch grows with the load like the waiting time of a queue.
func computeStretch(load int) float64 {
	if load >= saturatedLoad {
		return maxStretch
	}
	return max(1, float64(saturatedLoad-slackLoad)/float64(saturatedLoad-load))
}

// findNetworkLoad returns the load that more than a third of the roster reaches, because some of those relays would remain after
// any exclusions. It is at least the median of the relays that are up, and this relay's own, in whose queues a peer's frames may wait.
func (m *Monitor) findNetworkLoad(getLoad func(*peerState) int) int {
	loads := make([]int, 0, len(m.relays))
	for index := range m.relays {
		if state := &m.relays[index]; state.isUp() {
			loads = append(loads, getLoad(state))
		}
	}
	slices.Sort(loads)
	return max(loads[max(len(loads)/2, len(loads)-(len(m.relays)+2)/3-1)], getLoad(&m.relays[m.links.Runtime.Self.Index]))
}

func getLoad(state *peerState) int    { return state.load }
func getCPULoad(state *peerState) int { return state.cpuLoad }

func (m *Monitor) updateLoads(elapsed time.Duration) {
	self := &m.relays[m.links.Runtime.Self.Index]
	self.load, self.cpuLoad = m.meter.getLoad(), m.meter.getCPULoad()
	m.networkLoad.Store(int32(m.findNetworkLoad(getLoad)))
	m.networkCPULoad.Store(int32(m.findNetworkLoad(getCPULoad)))
	m.decayingLoad = max(m.decayingLoad-peakDecayRate*elapsed.Seconds(), float64(m.networkLoad.Load()))
	m.peakLoad.Store(int32(m.decayingLoad))
}

// GetStretch returns the factor, at least 1, by which a lack of slack lengthens timeouts.
func (m *Monitor) GetStretch() float64 { return computeStretch(int(m.networkLoad.Load())) }

// StretchTimeout returns timeout times the stretch, up to limit. A timeout above limit is returned unchanged.
func (m *Monitor) StretchTimeout(timeout, limit time.Duration) time.Duration {
	return multiplyTimeout(timeout, m.GetStretch(), limit)
}

// StretchLag is StretchTimeout by the recent peak of the load. A slow relay lags furthest when the others have just become idle.
func (m *Monitor) StretchLag(lag, limit time.Duration) time.Duration {
	return multiplyTimeout(lag, computeStretch(int(m.peakLoad.Load())), limit)
}

// stretchByCPULoad is for the answer to a probe, which overtakes a backlog of replies but needs a core.
func (m *Monitor) stretchByCPULoad(timeout, limit time.Duration) time.Duration {
	return multiplyTimeout(timeout, computeStretch(int(m.networkCPULoad.Load())), limit)
}

func multiplyTimeout(timeout time.Duration, factor float64, limit time.Duration) time.Duration {
	return max(timeout, min(time.Duration(float64(timeout)*factor), limit))
}

// SetBacklogged says whether most relays are late. That time counts as load, whatever its cause.
func (m *Monitor) SetBacklogged(isBacklogged bool) { m.meter.isBacklogged.Store(isBacklogged) }
