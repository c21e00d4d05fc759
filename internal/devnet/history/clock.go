package history

import (
	"cmp"
	"slices"
	"time"
)

// Clock relates a host's clock to the reference clock.
type Clock struct {
	Host string
	// Measured is false if no probe connects the host to the reference host.
	// Its times are then uncorrected, and their error has no bound.
	Measured bool
	// Correction was added to every time that the host recorded.
	Correction time.Duration
	// Error is half the shortest round trip. If other probes contradict that one,
	// the clock has drifted, and Error also covers the narrowest range of each offset.
	Error time.Duration
}

// correctionRange holds the corrections consistent with one probe, whatever
// the asymmetry of its round trip.
type correctionRange struct{ low, high time.Duration }

func (r correctionRange) overlapsRange(other correctionRange) bool {
	return r.low <= other.high && other.low <= r.high
}

// estimateClocks returns the Clock of every host. events[i] belongs to files[i].
func estimateClocks(reference string, files []File, events [][]Event) map[string]Clock {
	ranges := make(map[string][]correctionRange)
	for index, file := range files {
		for _, event := range events[index] {
			probe, ok := event.(ClockProbe)
			if !ok || probe.Time < probe.Sent {
				continue
			}
			// The peer read its clock between probe.Sent and probe.Time.
			low, high := Time(probe.PeerUnixMicro).Sub(probe.Time), Time(probe.PeerUnixMicro).Sub(probe.Sent)
			if probe.PeerHost == reference {
				ranges[file.Host] = append(ranges[file.Host], correctionRange{low, high})
			} else if file.Host == reference {
				ranges[probe.PeerHost] = append(ranges[probe.PeerHost], correctionRange{-high, -low})
			}
		}
	}
	clocks := map[string]Clock{reference: {Host: reference, Measured: true}}
	for _, file := range files {
		if _, found := clocks[file.Host]; !found && file.Host != "" {
			clocks[file.Host] = estimateClock(file.Host, ranges[file.Host])
		}
	}
	return clocks
}

func estimateClock(host string, ranges []correctionRange) Clock {
	if len(ranges) == 0 {
		return Clock{Host: host}
	}
	slices.SortStableFunc(ranges, func(a, b correctionRange) int { return cmp.Compare(a.high-a.low, b.high-b.low) })
	clock := Clock{Host: host, Measured: true, Correction: (ranges[0].low + ranges[0].high) / 2}
	// A range that overlaps a narrower one shows only a slow round trip, as when a partition
	// holds a packet back. Ranges that exclude each other show that the clock has moved.
	var disjoint []correctionRange
	for _, candidate := range ranges {
		if !slices.ContainsFunc(disjoint, candidate.overlapsRange) {
			disjoint = append(disjoint, candidate)
			clock.Error = max(clock.Error, candidate.high-clock.Correction, clock.Correction-candidate.low)
		}
	}
	return clock
}
