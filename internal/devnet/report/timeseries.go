package report

import (
	"sort"

	"github.com/baltra/dasnet/internal/devnet/history"
)

type timePoint struct {
	time  history.Time
	value float64
}

// timeSeries holds the samples of one process in time order.
type timeSeries []timePoint

// interpolateValue returns 0 before the first sample, and the final value after the last.
func (s timeSeries) interpolateValue(at history.Time) float64 {
	nextIndex := sort.Search(len(s), func(index int) bool { return s[index].time > at })
	if nextIndex == 0 {
		return 0
	}
	previous := s[nextIndex-1]
	if nextIndex == len(s) {
		return previous.value
	}
	next := s[nextIndex]
	fraction := float64(at-previous.time) / float64(next.time-previous.time)
	return previous.value + fraction*(next.value-previous.value)
}

func (s timeSeries) computeIncrease(start, end history.Time) float64 {
	return s.interpolateValue(end) - s.interpolateValue(start)
}
