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
	// Error is half the shortest round trip. If another probe contradicts that
	// one, the clock has drifted, and Error covers that probe's whole range too.
	Error time.Duration
}

// correctionRange holds the corrections consistent with one probe, whatever
// the asymmetry of its round trip.
type correctionRange struct{ low, high time.Duration }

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
	best := slices.MinFunc(ranges, func(a, b correctionRange) int { return cmp.Compare(a.high-a.low, b.high-b.low) })
	correction := (best.low + best.high) / 2
	clock := Clock{Host: host, Measured: true, Correction: correction, Error: (best.high - best.low) / 2}
	for _, other := range ranges {
		if other.low > best.high || other.high < best.low {
			clock.Error = max(clock.Error, other.high-correction, correction-other.low)
		}
	}
	return clock
}
