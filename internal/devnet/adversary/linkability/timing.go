package linkability

import (
	"math"
	"slices"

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

const (
	// Delay buckets are logarithmic on both sides of zero, from 0.2 ms to 17 minutes.
	bucketsPerOctave = 4
	sideBucketCount  = 20 * bucketsPerOctave
	// minDensity is the relative density of a delay that never occurred, and of an event that only one end saw.
	minDensity = 1e-4
)

// timingModel holds the density of the delay between an event at a circuit's
// entry and the same event at its exit, relative to that of a typical circuit.
// An adversary learns these distributions from light nodes of its own; they say
// nothing about any one circuit.
type timingModel [purposeCount][eventCount]delayDensity

type delayDensity [2 * sideBucketCount]float64

// trainTimingModel uses every circuit of the run.
func trainTimingModel(views []*view) *timingModel {
	model, everyone := new(timingModel), coalition{views: views}
	for _, exit := range views {
		for _, circuits := range exit.exitCircuits {
			for _, circuit := range circuits {
				if _, origin := everyone.traceCircuit(circuit); origin != nil {
					model.countDelays(origin, circuit)
				}
			}
		}
	}
	for purposeIndex := range model {
		for event := range eventCount {
			model[purposeIndex][event].normalize()
		}
	}
	return model
}

func (m *timingModel) countDelays(origin *entryCircuit, circuit *exitCircuit) {
	for event, exitTime := range circuit.times {
		if entryTime := origin.times[event]; entryTime != 0 && exitTime != 0 {
			m[circuit.purpose][event][findBucket(exitTime-entryTime)]++
		}
	}
}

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

// computeLikelihood returns how well the times of candidate explain those of circuit.
func (m *timingModel) computeLikelihood(candidate *entryCircuit, circuit *exitCircuit) float64 {
	likelihood := 1.0
	for event, exitTime := range circuit.times {
		switch entryTime := candidate.times[event]; {
		case entryTime != 0 && exitTime != 0:
			likelihood *= m[circuit.purpose][event][findBucket(exitTime-entryTime)]
		case entryTime != 0 || exitTime != 0:
			likelihood *= minDensity
		}
	}
	return likelihood
}
