package linkability

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// timeline holds one kind of event of light nodes, in time order.
type timeline struct {
	times []history.Time
	nodes []nodeID
}

func (t *timeline) add(time history.Time, node nodeID) {
	t.times, t.nodes = append(t.times, time), append(t.nodes, node)
}

// listNodes returns the node of each event in [start, end). The caller must not modify the result.
func (t *timeline) listNodes(start, end history.Time) []nodeID {
	first, _ := slices.BinarySearch(t.times, start)
	last, _ := slices.BinarySearch(t.times, end)
	return t.nodes[first:last]
}

// iterateNearest yields the events within maxDistance of center, the nearest first.
func (t *timeline) iterateNearest(center history.Time, maxDistance time.Duration) iter.Seq[actionEvent] {
	getDistance := func(index int) time.Duration {
		if index < 0 || index >= len(t.times) {
			return math.MaxInt64
		}
		return t.times[index].Sub(center).Abs()
	}
	return func(yield func(actionEvent) bool) {
		later, _ := slices.BinarySearch(t.times, center)
		earlier := later - 1
		for {
			index := later
			if getDistance(earlier) < getDistance(later) {
				index = earlier
				earlier--
			} else {
				later++
			}
			if getDistance(index) > maxDistance || !yield(actionEvent{t.times[index], t.nodes[index]}) {
				return
			}
		}
	}
}

const (
	// Delay buckets are logarithmic on both sides of zero, from 0.2 ms to 17 minutes.
	bucketsPerOctave = 4
	sideBucketCount  = 20 * bucketsPerOctave
	// minDensity is the relative density of a delay that never occurred, and of an event that only one end saw.
	minDensity = 1e-4
)

// delayDensity holds the density of a delay by bucket, relative to that of a typical delay.
type delayDensity [2 * sideBucketCount]float64

// findBucket returns an index below sideBucketCount for a delay that is not negative.
func findBucket(delay history.Time) int {
	bucket := min(int(bucketsPerOctave*math.Log2(1+math.Abs(float64(delay))/1000)), sideBucketCount-1)
	if delay < 0 {
		bucket += sideBucketCount
	}
	return bucket
}

// normalize turns counts into densities whose mean over the counted delays is 1.
func (d *delayDensity) normalize() {
	var totalCount, densitySum float64
	for bucket, count := range d {
		d[bucket] = count / math.Exp2(float64(bucket%sideBucketCount)/bucketsPerOctave)
		totalCount, densitySum = totalCount+count, densitySum+count*d[bucket]
	}
	for bucket := range d {
		if d[bucket] > 0 {
			d[bucket] *= totalCount / densitySum
		}
		d[bucket] += minDensity
	}
}

// findMode returns the lowest absolute delay of the bucket with the highest density.
func (d *delayDensity) findMode() history.Time {
	bucket := slices.Index(d[:], slices.Max(d[:]))
	delay := history.Time(1000 * (math.Exp2(float64(bucket%sideBucketCount)/bucketsPerOctave) - 1))
	if bucket >= sideBucketCount {
		return -delay
	}
	return delay
}
