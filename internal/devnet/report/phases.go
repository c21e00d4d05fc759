package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const maxLastNodeCount = 3

// The stages that the devnet observes itself. Servers name the others.
const (
	stageReceipt   = "receipt"
	stageVerdict   = "verdict"
	stageRejection = "rejection"
)

// PhaseTable shows where the time of consecutive blocks with the same behavior, size and limits went.
type PhaseTable struct {
	Behavior    string              `json:"behavior"`
	FirstHeight uint64              `json:"first_height"`
	LastHeight  uint64              `json:"last_height"`
	BlockCount  int                 `json:"block_count"`
	SizeBytes   int                 `json:"size_bytes"` // the mean
	CountLimits history.CountLimits `json:"count_limits,omitempty"`
	// Start is relative to the first block of the run. The period lasts until the next table's first block.
	Start    Milliseconds `json:"start_ms"`
	Duration Milliseconds `json:"duration_ms"`
	Phases   []Phase      `json:"phases"`
	// Usage covers the time from each block's submission until 90% of its verdicts.
	Usage []Usage `json:"usage"`
	// The remaining fields cover the whole period. CPUSecondsPerBlock is summed over a role's processes.
	Traffic             map[string]Traffic `json:"traffic_per_block"`
	CPUSecondsPerBlock  map[string]float64 `json:"cpu_seconds_per_block"`
	LightWritesPerBlock float64            `json:"light_node_writes_per_block"`
	// Events totals, by role, the servers' drops by reason and the light nodes' log records.
	Events map[string]map[string]int64 `json:"events"`
}

// Phase is the time from a block's submission until the nodes of a role had reached a stage.
type Phase struct {
	Role  string `json:"role"`
	Stage string `json:"stage"`
	// NodeCount is the smallest number of nodes in any block: of the online light nodes, or of the servers that reached the stage.
	NodeCount int `json:"node_count"`
	// Half, P90, P99 and Last are medians over the blocks.
	Half     Milliseconds `json:"half_ms"`
	P90      Milliseconds `json:"p90_ms"`
	P99      Milliseconds `json:"p99_ms"`
	Last     Milliseconds `json:"last_ms"`
	WorstP99 Milliseconds `json:"worst_p99_ms"`
	// LastNodes lists the servers that were last most often.
	LastNodes []string `json:"last_nodes,omitempty"`
}

// blockPhases holds, for each stage that one block reached, the ascending latencies and the last server.
type blockPhases struct {
	latencies hopLatencies
	lastNodes map[hopKey]history.Node
}

// phaseSources indexes what phase tables are built from.
type phaseSources struct {
	hopsByHeight map[uint64][]history.Hop
	lights       []*Light
	usage        usageCounters
	traffic      trafficCounters
	lightWrites  map[seriesKey]timeSeries
	events       map[history.Node]counterSet
}

func groupHops(events []history.Hop) map[uint64][]history.Hop {
	hopsByHeight := map[uint64][]history.Hop{}
	for _, event := range events {
		hopsByHeight[event.Height] = append(hopsByHeight[event.Height], event)
	}
	return hopsByHeight
}

// addPhases sets the phase tables and the servers' traffic. It requires r.Blocks.
func (r *Report) addPhases(recorded *history.History, observations []*Observation, lights []*Light) {
	sources := phaseSources{
		hopsByHeight: groupHops(history.Select[history.Hop](recorded)), lights: lights,
		usage:       newUsageCounters(history.Select[history.UsageSeries](recorded)),
		traffic:     newTrafficCounters(history.Select[history.TrafficSeries](recorded)),
		lightWrites: map[seriesKey]timeSeries{}, events: map[history.Node]counterSet{},
	}
	for _, event := range history.Select[history.EventSeries](recorded) {
		getCounterSet(sources.events, event.Node).addSamples(event.Time, event.Samples)
	}
	for _, sample := range history.Select[history.LightBytes](recorded) {
		key := seriesKey{node: sample.Node, pid: sample.PID}
		sources.lightWrites[key] = append(sources.lightWrites[key], timePoint{sample.Time, float64(sample.WriteCount)})
	}
	r.PhaseTables, r.TrafficPerBlock, r.ServerTraffic = []PhaseTable{}, map[string]Traffic{}, []ServerTraffic{}
	var timed []*Observation
	for index, observation := range observations {
		if !observation.lacksSubmissionTime && !r.Blocks[index].InFlight && observation.Scheduled != 0 {
			timed = append(timed, observation)
		}
	}
	if len(timed) == 0 {
		return
	}
	load := window{timed[0].Scheduled, timed[len(timed)-1].Scheduled.Add(r.Run.Interval)}
	for _, observation := range timed {
		load.end = max(load.end, observation.verdicts.anyNode.GetLastChange())
	}
	for _, end := range history.Select[history.End](recorded) {
		load.end = max(min(load.end, end.Time), timed[len(timed)-1].Scheduled)
	}
	r.TrafficPerBlock, r.ServerTraffic = sources.traffic.measureTraffic(load, len(timed)), sources.traffic.listServerTraffic(load)
	r.LightWritesPerBlock = sources.countLightWrites(timed, window{load.start, Forever})
	for len(timed) > 0 {
		count, period := len(timed), window{timed[0].Scheduled, load.end}
		if next := slices.IndexFunc(timed, timed[0].beginsOtherTable); next >= 0 {
			count, period.end = next, timed[next].Scheduled
		}
		table := sources.buildTable(timed[:count], period, load.end)
		table.Start = ToMilliseconds(period.start.Sub(load.start))
		r.PhaseTables, timed = append(r.PhaseTables, table), timed[count:]
	}
}

func (o *Observation) beginsOtherTable(next *Observation) bool {
	return next.Behavior != o.Behavior || !o.External && (next.IsPacked != o.IsPacked || !o.IsPacked && next.Size != o.Size || next.VerdictP99Limit != o.VerdictP99Limit || !maps.Equal(next.CountLimits, o.CountLimits))
}

// countLightWrites divides the light nodes' writes during period by the verdicts that they owed on blocks, given or not.
func (s phaseSources) countLightWrites(blocks []*Observation, period window) float64 {
	var writeCount float64
	for _, series := range s.lightWrites {
		// A swarm's first sample includes its start-up.
		writeCount += series.computeIncrease(max(period.start, min(series[0].time, period.end)), period.end)
	}
	onlineCount := 0
	for _, block := range blocks {
		for _, light := range s.lights {
			if light.IsOnline(block.Scheduled, 0) {
				onlineCount++
			}
		}
	}
	return divide(writeCount, onlineCount)
}

func (s phaseSources) countEvents(period window) map[string]map[string]int64 {
	byRole := map[string]map[string]int64{}
	for node, counters := range s.events {
		role := getReportedRole(node)
		for name, series := range counters {
			// Rounding the totals keeps each event in exactly one period.
			count := int64(math.Round(series.interpolateValue(period.end)) - math.Round(series.interpolateValue(period.start)))
			if count == 0 || name == counterCoverage {
				continue
			}
			if byRole[role] == nil {
				byRole[role] = map[string]int64{}
			}
			byRole[role][name] += count
		}
	}
	return byRole
}

func (s phaseSources) buildTable(blocks []*Observation, period window, loadEnd history.Time) PhaseTable {
	table := PhaseTable{
		Behavior: blocks[0].Behavior, BlockCount: len(blocks),
		CountLimits: blocks[0].CountLimits, Duration: ToMilliseconds(period.getDuration()),
		Traffic: s.traffic.measureTraffic(period, len(blocks)), CPUSecondsPerBlock: map[string]float64{},
		LightWritesPerBlock: s.countLightWrites(blocks, period), Events: s.countEvents(period),
	}
	var measured []blockPhases
	var windows []window
	totalSize := 0
	for _, block := range blocks {
		totalSize += block.Size
		if block.Height != 0 {
			table.FirstHeight, table.LastHeight = min(cmp.Or(table.FirstHeight, block.Height), block.Height), max(table.LastHeight, block.Height)
		}
		phases := measureBlockPhases(block, s.hopsByHeight[block.Height], s.lights)
		// Without 90% of the final verdicts, the block occupies the rest of its period.
		active := window{block.Scheduled, period.end}
		for key, latencies := range phases.latencies {
			if p90 := getPercentile(latencies, 90); key.role == roleLight && p90.IsFinite() {
				active.end = min(loadEnd, block.Scheduled.Add(time.Duration(float64(p90)*float64(time.Millisecond))))
			}
		}
		measured, windows = append(measured, phases), append(windows, active)
	}
	table.SizeBytes = totalSize / len(blocks)
	table.Phases, table.Usage = summarizePhases(measured), s.usage.measureUsage(mergeWindows(windows), period, len(blocks))
	for _, role := range reportedRoles {
		table.CPUSecondsPerBlock[role] = divide(s.usage.sumCPUSeconds(role, period), len(blocks))
	}
	return table
}

// measureBlockPhases requires hops in time order.
func measureBlockPhases(block *Observation, hops []history.Hop, lights []*Light) blockPhases {
	phases := blockPhases{latencies: hopLatencies{}}
	phases.lastNodes = phases.latencies.addBlock(block, hops)
	if status := block.GetExpectedStatus(); status != history.StatusUnknown {
		key := hopKey{roleLight, stageVerdict}
		if status == history.StatusRejected {
			key.stage = stageRejection
		}
		if latencies := block.appendLatencies(nil, lights, status); len(latencies) > 0 {
			phases.latencies[key] = latencies
		}
	}
	for _, latencies := range phases.latencies {
		slices.Sort(latencies)
	}
	return phases
}

// summarizePhases returns the phases in the order of their Half.
func summarizePhases(blocks []blockPhases) []Phase {
	keys := map[hopKey]bool{}
	for _, block := range blocks {
		for key := range block.latencies {
			keys[key] = true
		}
	}
	phases := []Phase{}
	for key := range keys {
		phases = append(phases, summarizePhase(key, blocks))
	}
	slices.SortFunc(phases, func(a, b Phase) int {
		return cmp.Or(cmp.Compare(a.Half, b.Half), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Stage, b.Stage))
	})
	return phases
}

func summarizePhase(key hopKey, blocks []blockPhases) Phase {
	phase := Phase{Role: key.role, Stage: key.stage, NodeCount: len(blocks[0].latencies[key])}
	lastCounts := map[history.Node]int{}
	for _, block := range blocks {
		phase.NodeCount = min(phase.NodeCount, len(block.latencies[key]))
		if node, found := block.lastNodes[key]; found {
			lastCounts[node]++
		}
	}
	summarizePercentile := func(percent int) Distribution {
		var values []Milliseconds
		for _, block := range blocks {
			if latencies := block.latencies[key]; len(latencies) > 0 {
				values = append(values, getPercentile(latencies, percent))
			}
		}
		return computeDistribution(values)
	}
	p99 := summarizePercentile(99)
	phase.Half, phase.P90, phase.Last = summarizePercentile(50).P50, summarizePercentile(90).P50, summarizePercentile(100).P50
	phase.P99, phase.WorstP99 = p99.P50, p99.Max
	lastNodes := slices.SortedFunc(maps.Keys(lastCounts), func(a, b history.Node) int { return cmp.Or(lastCounts[b]-lastCounts[a], compareNodes(a, b)) })
	for _, node := range lastNodes[:min(len(lastNodes), maxLastNodeCount)] {
		phase.LastNodes = append(phase.LastNodes, node.String())
	}
	return phase
}
