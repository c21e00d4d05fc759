package report

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// roleLight is the report's name for the role of swarm processes.
const roleLight = "light"

var reportedRoles = []string{history.RoleProducer, history.RoleStorage, history.RoleRelay, roleLight, history.RoleGateway}

// LightCost is the mean cost to a light node of one block that it reported available.
type LightCost struct {
	DownloadBytes int64 `json:"download_bytes"`
	UploadBytes   int64 `json:"upload_bytes"`
	StoredBytes   int64 `json:"stored_bytes"`
}

// RoleCost describes the processes of one role. Per-block figures are the mean
// for one node; for the role "light", a node is a swarm process.
type RoleCost struct {
	NodeCount             int   `json:"node_count"`
	MaxResidentBytes      int64 `json:"max_resident_bytes"`
	ReceivedBytesPerBlock int64 `json:"received_bytes_per_block"`
	SentBytesPerBlock     int64 `json:"sent_bytes_per_block"`
	// WritesPerBlock counts write system calls, and SentPacketsPerBlock TCP segments.
	WritesPerBlock      int64 `json:"writes_per_block"`
	SentPacketsPerBlock int64 `json:"sent_packets_per_block"`
	// DiskBytesPerBlock is measured before the first block leaves retention.
	DiskBytesPerBlock int64 `json:"disk_bytes_per_block"`
}

// Startup holds the costs before the first block.
type Startup struct {
	Duration           Milliseconds       `json:"duration_ms"`
	CPUSeconds         map[string]float64 `json:"cpu_seconds"` // by role
	LightDownloadBytes int64              `json:"light_node_download_bytes"`
	LightUploadBytes   int64              `json:"light_node_upload_bytes"`
}

// Stage is the duration of one processing stage over all nodes of a role.
type Stage struct {
	Role            string       `json:"role"`
	Name            string       `json:"name"`
	Count           int64        `json:"count"`
	Mean            Milliseconds `json:"mean_ms"`
	SlowestNodeMean Milliseconds `json:"slowest_node_mean_ms"`
}

// seriesKey identifies counters that start at zero with a process.
type seriesKey struct {
	node  history.Node
	pid   int
	stage string
}

// counterRange holds the samples that enclose the load. The baseline is zero
// for a process that started under load.
type counterRange[S any] struct{ baseline, last S }

// findCounterRanges requires samples in time order.
func findCounterRanges[S any](samples []S, loadStart history.Time, identify func(S) (seriesKey, history.Time)) map[seriesKey]counterRange[S] {
	ranges := make(map[seriesKey]counterRange[S])
	for _, sample := range samples {
		key, time := identify(sample)
		counters := ranges[key]
		if counters.last = sample; time <= loadStart {
			counters.baseline = sample
		}
		ranges[key] = counters
	}
	return ranges
}

func getReportedRole(node history.Node) string {
	if node.Role == history.RoleSwarm {
		return roleLight
	}
	return node.Role
}

// divide returns total/count, or 0 if count is 0.
func divide[T int64 | float64](total T, count int) T {
	if count == 0 {
		return 0
	}
	return total / T(count)
}

// workload is the denominator of per-block costs. A block that was refused or
// withheld costs little, so counting it would understate them.
type workload struct {
	start, end history.Time // scheduled times of the first and the last block; start is Forever without blocks
	// delivered holds, in ascending order, the scheduled times of the blocks that a light node
	// reported available, or that were certified while no light node was online.
	delivered      []history.Time
	availableCount int // light nodes that reported a block available, summed over blocks
}

func newWorkload(observations []*Observation, blocks []Block) workload {
	load := workload{start: Forever}
	for index, observation := range observations {
		block := blocks[index]
		load.start = min(load.start, observation.Scheduled)
		load.end = max(load.end, observation.Scheduled)
		load.availableCount += block.EverAvailable
		if block.EverAvailable > 0 || block.LightNodes == 0 && observation.IsCertified() {
			load.delivered = append(load.delivered, observation.Scheduled)
		}
	}
	return load
}

func (r *Report) addLightCosts(samples []history.LightBytes, load workload) {
	var startup, total history.LightBytes
	for _, counters := range findCounterRanges(samples, load.start, func(s history.LightBytes) (seriesKey, history.Time) {
		return seriesKey{node: s.Node, pid: s.PID}, s.Time
	}) {
		startup.DownloadBytes += counters.baseline.DownloadBytes
		startup.UploadBytes += counters.baseline.UploadBytes
		total.DownloadBytes += counters.last.DownloadBytes
		total.UploadBytes += counters.last.UploadBytes
		r.LightDialCount += counters.last.DialCount - counters.baseline.DialCount
		total.StoredBytes += counters.last.StoredBytes
		total.StoredRecords += counters.last.StoredRecords
	}
	r.Startup.LightDownloadBytes = divide(startup.DownloadBytes, r.Run.LightCount)
	r.Startup.LightUploadBytes = divide(startup.UploadBytes, r.Run.LightCount)
	r.LightNodePerBlock = LightCost{
		DownloadBytes: divide(total.DownloadBytes-startup.DownloadBytes, load.availableCount),
		UploadBytes:   divide(total.UploadBytes-startup.UploadBytes, load.availableCount),
		StoredBytes:   divide(total.StoredBytes, int(total.StoredRecords)),
	}
}

func (r *Report) addRoleCosts(role string, samples []history.ResourceSample, load workload) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(s history.ResourceSample) bool { return getReportedRole(s.Node) != role })
	var cost RoleCost
	nodes := make(map[history.Node]bool)
	for _, sample := range samples {
		nodes[sample.Node] = true
		cost.MaxResidentBytes = max(cost.MaxResidentBytes, sample.ResidentBytes, sample.PeakResidentBytes)
	}
	var startupSeconds, seconds float64
	var received, sent, writeCount, packetCount int64
	for _, counters := range findCounterRanges(fillCounters(samples), load.start, func(s history.ResourceSample) (seriesKey, history.Time) {
		return seriesKey{node: s.Node, pid: s.PID}, s.Time
	}) {
		startupSeconds += counters.baseline.CPUSeconds
		seconds += counters.last.CPUSeconds - counters.baseline.CPUSeconds
		received += counters.last.ReceivedBytes - counters.baseline.ReceivedBytes
		sent += counters.last.SentBytes - counters.baseline.SentBytes
		writeCount += counters.last.WriteCount - counters.baseline.WriteCount
		packetCount += counters.last.SentPacketCount - counters.baseline.SentPacketCount
	}
	cost.NodeCount = len(nodes)
	cost.ReceivedBytesPerBlock = divide(received, len(nodes)*len(load.delivered))
	cost.SentBytesPerBlock = divide(sent, len(nodes)*len(load.delivered))
	cost.WritesPerBlock = divide(writeCount, len(nodes)*len(load.delivered))
	cost.SentPacketsPerBlock = divide(packetCount, len(nodes)*len(load.delivered))
	cost.DiskBytesPerBlock = r.measureDiskPerBlock(samples, load)
	r.Roles[role] = cost
	r.Startup.CPUSeconds[role] = startupSeconds
	r.CPUSecondsPerBlock[role] = divide(seconds, len(load.delivered))
}

// fillCounters replaces, in place, each counter that was not measured with the
// previous value of the same process.
func fillCounters(samples []history.ResourceSample) []history.ResourceSample {
	latest := make(map[seriesKey]history.ResourceSample)
	for index, sample := range samples {
		key := seriesKey{node: sample.Node, pid: sample.PID}
		sample.CPUSeconds = max(sample.CPUSeconds, latest[key].CPUSeconds)
		sample.ReceivedBytes = max(sample.ReceivedBytes, latest[key].ReceivedBytes)
		sample.SentBytes = max(sample.SentBytes, latest[key].SentBytes)
		sample.WriteCount = max(sample.WriteCount, latest[key].WriteCount)
		sample.SentPacketCount = max(sample.SentPacketCount, latest[key].SentPacketCount)
		samples[index], latest[key] = sample, sample
	}
	return samples
}

// measureDiskPerBlock divides each node's growth up to its largest sample
// before pruning by the number of delivered blocks scheduled by then.
func (r *Report) measureDiskPerBlock(samples []history.ResourceSample, load workload) int64 {
	baselines := make(map[history.Node]int64)
	peaks := make(map[history.Node]history.ResourceSample)
	for _, sample := range samples {
		if sample.Time <= load.start {
			baselines[sample.Node] = max(baselines[sample.Node], sample.DiskBytes)
		} else if sample.DiskBytes > peaks[sample.Node].DiskBytes && (r.Run.Retention == 0 || sample.Time.Sub(load.start) <= r.Run.Retention) {
			peaks[sample.Node] = sample
		}
	}
	var growth int64
	blockCount := 0
	for node, peak := range peaks {
		deliveredCount, _ := slices.BinarySearch(load.delivered, peak.Time)
		growth += max(0, peak.DiskBytes-baselines[node])
		blockCount += deliveredCount
	}
	return divide(growth, blockCount)
}

func measureStages(samples []history.StageSample, load workload) []Stage {
	stages := []Stage{}
	for key, counters := range findCounterRanges(samples, load.start, func(s history.StageSample) (seriesKey, history.Time) {
		return seriesKey{s.Node, s.PID, s.Stage}, s.Time
	}) {
		count := counters.last.Count - counters.baseline.Count
		if count <= 0 {
			continue
		}
		role := getReportedRole(key.node)
		index := slices.IndexFunc(stages, func(stage Stage) bool { return stage.Role == role && stage.Name == key.stage })
		if index < 0 {
			index, stages = len(stages), append(stages, Stage{Role: role, Name: key.stage})
		}
		stage := &stages[index]
		nodeMean := Milliseconds(1000 * (counters.last.Seconds - counters.baseline.Seconds) / float64(count))
		stage.Count += count
		stage.Mean += (nodeMean - stage.Mean) * Milliseconds(count) / Milliseconds(stage.Count)
		stage.SlowestNodeMean = max(stage.SlowestNodeMean, nodeMean)
	}
	slices.SortFunc(stages, func(a, b Stage) int {
		return cmp.Or(slices.Index(reportedRoles, a.Role)-slices.Index(reportedRoles, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return stages
}
