// Package report turns a history into measurements: verdict counts and
// latencies per block, and costs per role. Package checker adds the judgments.
package report

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// formatVersion is the version of the JSON report.
const formatVersion = 1

// Report is the result of one run. docs/checking.md defines its latencies and costs.
type Report struct {
	Version int         `json:"version"`
	Run     history.Run `json:"run"`
	Blocks  []Block     `json:"blocks"`

	// The verdict figures pool all online light nodes over all honest blocks.
	VerdictCount     int          `json:"verdict_count"`
	VerdictP50       Milliseconds `json:"verdict_p50_ms"`
	VerdictP99       Milliseconds `json:"verdict_p99_ms"`
	VerdictMax       Milliseconds `json:"verdict_max_ms"`
	WorstBlockHeight uint64       `json:"worst_block_height"`
	WorstBlockP99    Milliseconds `json:"worst_block_p99_ms"`
	// VerdictsByBehavior pools the blocks that should become available, by their behavior or label.
	VerdictsByBehavior map[string]Distribution `json:"verdicts_by_behavior"`
	Throughput         Throughput              `json:"throughput"`

	Rejections  Distribution `json:"rejections"`
	Reads       Distribution `json:"reads"` // a failed read is infinite
	FailedReads int          `json:"failed_reads"`
	Followers   *Followers   `json:"followers,omitempty"`
	CatchUp     CatchUp      `json:"catch_up"`
	Stages      []Stage      `json:"stages"`
	// Hops has the stages "receipt" of the producer; "verified", "certified" (jointly), "exit", "middle" and "entry" (the samples
	// were sent in that role) of a relay; and "verdict". They come from /debug/trace, so a killed server loses its latest ones.
	Hops []Hop `json:"hops"`
	// HopsByHeight holds the servers' hops of each honest block.
	HopsByHeight map[uint64][]Hop `json:"hops_by_height"`

	// PhaseTables divide the blocks among themselves, in scheduled order.
	PhaseTables []PhaseTable `json:"phase_tables"`
	// MissingVerdicts describes up to three nodes of each swarm that lacked a verdict 1 s before the end of the run.
	MissingVerdicts []history.MissingVerdict `json:"missing_verdicts,omitempty"`
	// TrafficPerBlock covers all blocks, by role.
	TrafficPerBlock map[string]Traffic `json:"traffic_per_block"`
	ServerTraffic   []ServerTraffic    `json:"server_traffic"`

	// DeliveredBlockCount is the denominator of the servers' per-block costs: the blocks that a light node
	// reported available, or that were certified while none was online.
	DeliveredBlockCount int                 `json:"delivered_block_count"`
	LightNodePerBlock   LightCost           `json:"light_node_per_block"`
	CPUSecondsPerBlock  map[string]float64  `json:"cpu_seconds_per_block"` // summed over a role's processes
	Roles               map[string]RoleCost `json:"roles"`
	Startup             Startup             `json:"startup"`
	RelayCPU            RelayCPU            `json:"relay_cpu,omitzero"`
	RelayPeerWrites     PeerWrites          `json:"relay_peer_writes,omitzero"`
	Machine             Machine             `json:"machine,omitzero"`
	// LightWritesPerBlock counts a light node's socket writes per block that was submitted while it ran, whatever its verdict.
	LightWritesPerBlock float64 `json:"light_node_writes_per_block"`
	// LightDialCount counts the connection attempts of all light nodes after start-up.
	LightDialCount int64 `json:"light_dial_count"`

	HostCount int `json:"host_count"`
	// ClockError bounds the error of an interval measured between any two hosts.
	ClockError Milliseconds `json:"clock_error_ms"`
	// UnclosedFiles counts the histories of killed processes.
	UnclosedFiles int `json:"unclosed_files"`

	// Package checker sets the remaining fields.
	Sampling    *Sampling     `json:"sampling,omitempty"`
	Linkability []Linkability `json:"linkability,omitempty"`
	Checks      []CheckResult `json:"checks"`
	Violations  []string      `json:"violations"`
}

// Outcome is the result of one check.
type Outcome string

// A check without evidence is OutcomeNotExercised, never OutcomePassed.
const (
	OutcomeNotExercised Outcome = "not exercised"
	OutcomePassed       Outcome = "passed"
	OutcomeViolated     Outcome = "violated"
)

// CheckResult is the outcome of one check and a description of its evidence.
type CheckResult struct {
	Name           history.Check `json:"name"`
	Outcome        Outcome       `json:"outcome"`
	Evidence       string        `json:"evidence"`
	ViolationCount int           `json:"violation_count"`
}

// Sampling pools the verdicts on blocks that test sampling alone.
type Sampling struct {
	Verdicts       int `json:"verdicts"`
	FalseAvailable int `json:"false_available"`
	// ExpectedFalseAvailable is an upper bound unless the history gives the
	// exact probability for every block.
	ExpectedFalseAvailable float64 `json:"expected_false_available"`
	UpperBound             float64 `json:"rate_upper_bound"` // one-sided, 95%
}

// Linkability is the pooled success rate of a guesser, with one-sided 95% bounds.
type Linkability struct {
	Coalition  string           `json:"coalition"`
	Question   history.Question `json:"question"`
	Claim      history.Claim    `json:"claim"`
	Trials     int              `json:"trials"`
	Successes  int              `json:"successes"`
	Chance     float64          `json:"chance"`
	Rate       float64          `json:"rate"`
	LowerBound float64          `json:"rate_lower_bound"`
	UpperBound float64          `json:"rate_upper_bound"`
}

// Build measures recorded. tally must hold exactly the events of recorded.
func Build(recorded *history.History, tally *Tally) *Report {
	result := &Report{
		Version: formatVersion, Run: tally.GetRun(), Blocks: tally.ListBlocks(0),
		CPUSecondsPerBlock: make(map[string]float64), Roles: make(map[string]RoleCost),
		Startup:    Startup{Duration: notMeasured, CPUSeconds: make(map[string]float64)},
		Violations: []string{},
	}
	observations, lights := tally.ListObservations()
	result.addVerdicts(observations, lights)
	result.addVerdictsByBehavior(observations, lights)
	result.Throughput = measureThroughput(observations, lights, result.Run.Interval)
	result.addReads(history.Select[history.Read](recorded))
	result.addSources(recorded)
	result.CatchUp = measureCatchUp(observations, lights, result.Run.Retention)

	load := newWorkload(observations, result.Blocks)
	result.DeliveredBlockCount = len(load.delivered)
	result.Stages = measureStages(history.Select[history.StageSample](recorded), load)
	result.addLightCosts(history.Select[history.LightBytes](recorded), load)
	resources := history.Select[history.ResourceSample](recorded)
	for _, role := range reportedRoles {
		if role != history.RoleGateway || slices.ContainsFunc(resources, func(sample history.ResourceSample) bool { return sample.Node.Role == role }) {
			result.addRoleCosts(role, resources, load)
		}
	}
	result.addFollowers(recorded, observations)
	faults := history.Select[history.Fault](recorded)
	result.RelayCPU = measureRelayCPU(resources, faults, load, result.Run.Interval)
	result.addHops(history.Select[history.Hop](recorded), observations)
	result.MissingVerdicts = history.Select[history.MissingVerdict](recorded)
	result.addPhases(recorded, observations, lights)
	result.Machine = measureMachine(history.Select[history.MachineSample](recorded))
	measurementStart := result.Run.Time
	for _, ready := range history.Select[history.Ready](recorded) {
		result.Startup.Duration, measurementStart = ToMilliseconds(ready.Time.Sub(result.Run.Time)), ready.Time
	}
	if load.start != Forever {
		measurementStart = max(load.start, result.Run.Time)
	}
	result.RelayPeerWrites = measurePeerWrites(history.Select[history.PeerWriteSample](recorded), measurementStart)
	return result
}

func (r *Report) addVerdicts(observations []*Observation, lights []*Light) {
	var verdicts, rejections []Milliseconds
	worst := Block{VerdictP99: notMeasured}
	for index, observation := range observations {
		block := r.Blocks[index]
		switch {
		case block.InFlight || block.LightNodes == 0:
		case observation.IsHonest():
			if len(verdicts) == 0 || block.VerdictP99 > worst.VerdictP99 {
				worst = block
			}
			verdicts = observation.appendLatencies(verdicts, lights, history.StatusAvailable)
		case observation.Expected == history.ExpectRejected:
			rejections = observation.appendLatencies(rejections, lights, history.StatusRejected)
		}
	}
	pooled := computeDistribution(verdicts)
	r.VerdictCount, r.VerdictP50, r.VerdictP99, r.VerdictMax = pooled.Count, pooled.P50, pooled.P99, pooled.Max
	r.WorstBlockHeight, r.WorstBlockP99 = worst.Height, worst.VerdictP99
	r.Rejections = computeDistribution(rejections)
}

func (r *Report) addVerdictsByBehavior(observations []*Observation, lights []*Light) {
	latencies := map[string][]Milliseconds{}
	for index, block := range r.Blocks {
		if block.Expected == history.ExpectAvailable && !block.InFlight && block.LightNodes > 0 {
			latencies[block.Behavior] = observations[index].appendLatencies(latencies[block.Behavior], lights, history.StatusAvailable)
		}
	}
	r.VerdictsByBehavior = map[string]Distribution{}
	for behavior, pooled := range latencies {
		r.VerdictsByBehavior[behavior] = computeDistribution(pooled)
	}
}

func (r *Report) addReads(reads []history.Read) {
	latencies := make([]Milliseconds, len(reads))
	for index, read := range reads {
		latencies[index] = ToMilliseconds(read.Time.Sub(read.Started))
		if read.Error != "" {
			latencies[index] = infinite
			r.FailedReads++
		}
	}
	r.Reads = computeDistribution(latencies)
}

// addSources sets ClockError to the sum of the two largest errors of a host.
func (r *Report) addSources(recorded *history.History) {
	var largest, second Milliseconds
	for _, clock := range recorded.Clocks {
		bound := ToMilliseconds(clock.Error)
		if !clock.Measured {
			bound = infinite
		}
		largest, second = max(largest, bound), max(second, min(largest, bound))
	}
	r.HostCount, r.ClockError = len(recorded.Clocks), largest+second
	for _, file := range recorded.Files {
		if !file.Closed {
			r.UnclosedFiles++
		}
	}
}

// Err returns an error that names the violated checks, or nil.
func (r *Report) Err() error {
	var violated []history.Check
	for _, check := range r.Checks {
		if check.Outcome == OutcomeViolated {
			violated = append(violated, check.Name)
		}
	}
	if len(violated) == 0 {
		return nil
	}
	return fmt.Errorf("violated checks: %v", violated)
}
