package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// counterCoverage is the counter of the milliseconds that samples cover.
const counterCoverage = "coverage"

// window is a period of a run.
type window struct{ start, end history.Time }

func (w window) getDuration() time.Duration { return w.end.Sub(w.start) }

// mergeWindows returns disjoint windows that cover the same time. It reorders windows.
func mergeWindows(windows []window) (merged []window) {
	slices.SortFunc(windows, func(a, b window) int { return cmp.Compare(a.start, b.start) })
	for _, next := range windows {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// counterSet holds the running totals of one source, across restarts.
type counterSet map[string]timeSeries

// addSamples requires calls in time order.
func (c counterSet) addSamples(start history.Time, samples history.Samples) {
	addColumn := func(name string, increases []int64) {
		point := timePoint{time: start}
		if series := c[name]; len(series) > 0 {
			point = timePoint{max(start, series[len(series)-1].time), series[len(series)-1].value}
		}
		c[name] = append(c[name], point)
		for index, increase := range increases[:min(len(increases), len(samples.IntervalsMS))] {
			point = timePoint{point.time.Add(time.Duration(max(0, samples.IntervalsMS[index])) * time.Millisecond), point.value + float64(increase)}
			c[name] = append(c[name], point)
		}
	}
	addColumn(counterCoverage, samples.IntervalsMS)
	for name, increases := range samples.Increases {
		addColumn(name, increases)
	}
}

// sumIncreases adds up the increases of the counter called name in windows.
func (c counterSet) sumIncreases(name string, windows ...window) (sum float64) {
	for _, w := range windows {
		sum += c[name].computeIncrease(w.start, w.end)
	}
	return sum
}

// getCounterSet returns sets[key], which it creates if needed.
func getCounterSet[Key comparable](sets map[Key]counterSet, key Key) counterSet {
	if sets[key] == nil {
		sets[key] = counterSet{}
	}
	return sets[key]
}

// computeRatio returns part/whole, or 0 if whole is 0.
func computeRatio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}
