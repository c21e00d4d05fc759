package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Milliseconds is a latency. +Inf means that the event never happened, and NaN
// that there was nothing to measure. JSON encodes both as null.
type Milliseconds float64

var (
	infinite    = Milliseconds(math.Inf(1))
	notMeasured = Milliseconds(math.NaN())
)

// ToMilliseconds converts duration.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// IsFinite reports whether m is a measured, finite latency.
func (m Milliseconds) IsFinite() bool { return m < infinite }

func (m Milliseconds) String() string {
	switch {
	case m == infinite:
		return "infinite"
	case !m.IsFinite():
		return "-"
	}
	return fmt.Sprintf("%.0f ms", math.Ceil(float64(m)))
}

// MarshalJSON encodes m to the microsecond, or as null.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if !m.IsFinite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*1000) / 1000)
}

// UnmarshalJSON decodes null as +Inf, so that it never satisfies a bound.
func (m *Milliseconds) UnmarshalJSON(data []byte) error {
	*m = infinite
	return json.Unmarshal(data, (*float64)(m))
}

// Distribution holds nearest-rank percentiles of Count latencies.
type Distribution struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
	Max   Milliseconds `json:"max_ms"`
}

func (d Distribution) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s", d.P50, d.P99, d.Max)
}

// computeDistribution sorts latencies in place.
func computeDistribution(latencies []Milliseconds) Distribution {
	count := len(latencies)
	if count == 0 {
		return Distribution{P50: notMeasured, P99: notMeasured, Max: notMeasured}
	}
	slices.Sort(latencies)
	return Distribution{Count: count, P50: getPercentile(latencies, 50), P99: getPercentile(latencies, 99), Max: getPercentile(latencies, 100)}
}

// getPercentile requires at least one latency, in ascending order.
func getPercentile(latencies []Milliseconds, percent int) Milliseconds {
	return latencies[(len(latencies)*percent+99)/100-1]
}
