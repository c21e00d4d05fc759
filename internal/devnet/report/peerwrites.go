package report

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	peerWriteWindow     = 4 * time.Second
	peerWriteWindowStep = time.Second
)

// PeerWrites counts a relay's socket writes per connected peer relay in windows of 4 s, one of which starts every second.
type PeerWrites struct {
	// Mean is over all relays and windows.
	Mean float64 `json:"mean"`
	// WorstWindow is the mean over all relays in the window that starts WorstWindowAt after the load.
	WorstWindow   float64      `json:"worst_window"`
	WorstWindowAt Milliseconds `json:"worst_window_at_ms"`
	// WorstRelay is the maximum over all relays and windows.
	WorstRelay float64 `json:"worst_relay"`
}

// measurePeerWrites requires samples in time order.
func measurePeerWrites(samples []history.PeerWriteSample, start history.Time) (result PeerWrites) {
	relays := map[seriesKey]*peerWriteSeries{}
	var end history.Time
	for _, sample := range samples {
		key := seriesKey{node: sample.Node, pid: sample.PID}
		if relays[key] == nil {
			relays[key] = new(peerWriteSeries)
		}
		relays[key].addSample(sample)
		end = sample.Time
	}
	var total float64
	totalCount := 0
	for at := start; at.Add(peerWriteWindow) <= end; at = at.Add(peerWriteWindowStep) {
		var sum float64
		relayCount := 0
		for _, relay := range relays {
			if writes, isMeasured := relay.countWritesPerPeer(at, at.Add(peerWriteWindow)); isMeasured {
				sum, relayCount = sum+writes, relayCount+1
				result.WorstRelay = max(result.WorstRelay, writes)
			}
		}
		if mean := divide(sum, relayCount); mean > result.WorstWindow {
			result.WorstWindow, result.WorstWindowAt = mean, ToMilliseconds(at.Sub(start))
		}
		total, totalCount = total+sum, totalCount+relayCount
	}
	result.Mean = divide(total, totalCount)
	return result
}

// peerWriteSeries holds the samples of one process.
type peerWriteSeries struct{ writes, links timeSeries }

func (s *peerWriteSeries) addSample(sample history.PeerWriteSample) {
	s.writes = append(s.writes, timePoint{sample.Time, float64(sample.WriteCount)})
	s.links = append(s.links, timePoint{sample.Time, float64(sample.LinkCount)})
}

func (s *peerWriteSeries) countWritesPerPeer(start, end history.Time) (writes float64, isMeasured bool) {
	linkCount := max(s.links.interpolateValue(start), s.links.interpolateValue(end))
	if s.writes[0].time > start || s.writes[len(s.writes)-1].time < end || linkCount < 1 {
		return 0, false
	}
	return s.writes.computeIncrease(start, end) / linkCount, true
}
