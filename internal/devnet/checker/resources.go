package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	// maxGrowth is the tolerated relative growth of a gauge's median from the
	// middle third of the load to the last. The first third is warm-up.
	maxGrowth = 0.15
	// minWindowSamples is the least number of samples in each of those thirds.
	minWindowSamples = 3
	// restartedPercentile replaces the median for a node that restarts in those thirds. Its clients
	// return over minutes, so its median depends on when the restarts fall.
	restartedPercentile = 90
)

// gauges lists the resources that must stay flat, with the absolute growth
// that is tolerated in addition to maxGrowth.
var gauges = []struct {
	name      string
	tolerance int64
	getValue  func(history.ResourceSample) int64
}{
	{"resident bytes", 8 << 20, func(s history.ResourceSample) int64 { return s.ResidentBytes }},
	{"disk bytes", 1 << 20, func(s history.ResourceSample) int64 { return s.DiskBytes }},
	{"goroutines", 16, func(s history.ResourceSample) int64 { return int64(s.Goroutines) }},
	{"file descriptors", 16, func(s history.ResourceSample) int64 { return int64(s.FileDescriptors) }},
}

// groupResources returns the sampled nodes in a fixed order, and their samples.
func groupResources(recorded *history.History) ([]history.Node, map[history.Node][]history.ResourceSample) {
	samples := groupEvents(recorded, func(sample history.ResourceSample) history.Node { return sample.Node })
	return slices.SortedFunc(maps.Keys(samples), func(a, b history.Node) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Index, b.Index))
	}), samples
}

func hasMemoryLimit(in *input) bool { return len(in.run.Limits.ResidentBytes) > 0 }

// checkMemory validates the declared bounds on resident memory.
func checkMemory(in *input, found *finding) {
	limits := in.run.Limits.ResidentBytes
	nodes, samples := groupResources(in.history)
	for _, role := range slices.Sorted(maps.Keys(limits)) {
		measured := false
		for _, node := range nodes {
			if node.Role != role {
				continue
			}
			var peak int64
			for _, sample := range samples[node] {
				peak = max(peak, sample.ResidentBytes, sample.PeakResidentBytes)
			}
			measured = measured || peak > 0
			if peak > limits[role] {
				found.addViolation("%s reached %d resident bytes, limit %d", node, peak, limits[role])
			}
		}
		if !measured {
			found.addViolation("role %q has a memory limit, but no memory sample", role)
		}
	}
	found.setEvidence(len(limits) > 0, "no memory limit", "peak resident memory of %d roles compared with their limits", len(limits))
}

// checkFlatResources validates that no gauge of any node keeps growing under load.
func checkFlatResources(in *input, found *finding) {
	var start, end history.Time
	if len(in.blocks) > 0 {
		start, end = in.blocks[0].Scheduled, in.blocks[len(in.blocks)-1].Scheduled
	}
	third := (end - start) / 3
	nodes, samples := groupResources(in.history)
	faults := history.Select[history.Fault](in.history)
	seriesCount, allMeasured := 0, true
	for _, gauge := range gauges {
		measured := false
		for _, node := range nodes {
			percentile := 50
			if wasRestarted(faults, node, start+third, end) {
				percentile = restartedPercentile
			}
			middle := computePercentile(samples[node], start+third, end-third, percentile, gauge.getValue)
			last := computePercentile(samples[node], end-third, end, percentile, gauge.getValue)
			if middle == 0 || last == 0 {
				continue
			}
			measured, seriesCount = true, seriesCount+1
			if float64(last-middle-gauge.tolerance) > maxGrowth*float64(middle) {
				found.addViolation("%s of %s grew from a p%d of %d in the middle third of the load to %d in the last", gauge.name, node, percentile, middle, last)
			}
		}
		allMeasured = allMeasured && measured
	}
	found.setEvidence(allMeasured, "too few samples of memory, disk, goroutines or file descriptors",
		"%d series of %d nodes over %s", seriesCount, len(nodes), end.Sub(start))
}

func wasRestarted(faults []history.Fault, node history.Node, start, end history.Time) bool {
	return slices.ContainsFunc(faults, func(fault history.Fault) bool {
		return fault.Action == "restart" && start <= fault.Time && fault.Time < end && slices.Contains(fault.Nodes, node)
	})
}

// computePercentile returns that percentile of the values measured in [start, end), or
// 0 if there are fewer than minWindowSamples.
func computePercentile(samples []history.ResourceSample, start, end history.Time, percentile int, getValue func(history.ResourceSample) int64) int64 {
	var values []int64
	for _, sample := range samples {
		if value := getValue(sample); value > 0 && start <= sample.Time && sample.Time < end {
			values = append(values, value)
		}
	}
	if len(values) < minWindowSamples {
		return 0
	}
	slices.Sort(values)
	return values[len(values)*percentile/100]
}
