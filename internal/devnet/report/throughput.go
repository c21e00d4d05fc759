package report

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Throughput describes only the "available" verdicts that online nodes reached on honest
// blocks. In an overload it shows how the admitted nodes fare, while the overall p99 is infinite.
type Throughput struct {
	// VerdictsPerSecond runs from the first block to the last verdict, or to the
	// end of the last block's interval if that is later.
	VerdictsPerSecond float64 `json:"verdicts_per_second"`
	Distribution
}

func measureThroughput(observations []*Observation, lights []*Light, interval time.Duration) Throughput {
	var delivered []Milliseconds
	var start history.Time
	var duration Milliseconds
	for _, observation := range observations {
		if !observation.IsHonest() {
			continue
		}
		start = getEarliest(start, observation.Scheduled)
		offset := ToMilliseconds(observation.Scheduled.Sub(start))
		duration = max(duration, offset+ToMilliseconds(interval))
		for _, latency := range observation.appendLatencies(nil, lights, history.StatusAvailable) {
			if latency.IsFinite() {
				delivered = append(delivered, latency)
				duration = max(duration, offset+latency)
			}
		}
	}
	result := Throughput{Distribution: computeDistribution(delivered)}
	if duration > 0 {
		result.VerdictsPerSecond = 1000 * float64(len(delivered)) / float64(duration)
	}
	return result
}
