package liveness

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// maxRoundTrip bounds the time that a peer gains by feigning distance.
	maxRoundTrip = 250 * time.Millisecond
	// A link that loses one segment three times in a row stalls for about stallRoundTripCount round trips.
	stallRoundTripCount = 8
)

// roundTripMeter measures one link by the timestamps of its heartbeats. It is safe for concurrent use.
type roundTripMeter struct {
	mutex sync.Mutex
	// clockOffset turns this relay's clock into the peer's last SentAt plus the time since. It is valid if hasOffset is set.
	clockOffset          uint32
	hasOffset, hasSample bool
	// lowest excludes queues, so a relay gains no time by being slow.
	lowest time.Duration
}

func (r *roundTripMeter) getEcho(clock uint32) uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasOffset {
		return 0
	}
	return clock + r.clockOffset
}

func (r *roundTripMeter) addHeartbeat(clock uint32, heartbeat relayproto.Heartbeat) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clockOffset, r.hasOffset = heartbeat.SentAt-clock, true
	// Rounding can make the difference negative.
	if sample := time.Duration(max(int32(clock-heartbeat.Echo), 0)) * time.Millisecond; heartbeat.Echo != 0 && (!r.hasSample || sample < r.lowest) {
		r.lowest, r.hasSample = sample, true
	}
}

func (r *roundTripMeter) reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasOffset, r.hasSample, r.lowest = false, false, 0
}

func (r *roundTripMeter) getRoundTrip() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(r.lowest, maxRoundTrip)
}

// readClock returns Heartbeat.SentAt, which wraps around.
func (m *Monitor) readClock() uint32 { return uint32(time.Since(m.startedAt).Milliseconds()) + 1 }

// GetStallMargin returns the time for which lost packets can stall the link to a healthy relay. A timeout that rests on that one link must include it.
func (m *Monitor) GetStallMargin(relayIndex int) time.Duration {
	return stallRoundTripCount * m.roundTrips[relayIndex].getRoundTrip()
}

// GetMedianStallMargin returns the median GetStallMargin at the last tick.
func (m *Monitor) GetMedianStallMargin() time.Duration {
	return time.Duration(m.medianStallMargin.Load())
}

// GetMaxStallMargin returns the highest GetStallMargin at the last tick.
func (m *Monitor) GetMaxStallMargin() time.Duration { return time.Duration(m.maxStallMargin.Load()) }

func (m *Monitor) updateStallMargins() {
	margins := make([]time.Duration, len(m.roundTrips))
	for relayIndex := range margins {
		margins[relayIndex] = m.GetStallMargin(relayIndex)
	}
	slices.Sort(margins)
	m.medianStallMargin.Store(int64(margins[len(margins)/2]))
	m.maxStallMargin.Store(int64(margins[len(margins)-1]))
}
