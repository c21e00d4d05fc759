package report

import (
	"fmt"
	"maps"

	"github.com/dustin/go-humanize"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Block summarizes one header. Latencies run from the scheduled submission.
type Block struct {
	Height     uint64              `json:"height"` // 0 if the producer assigned none
	HeaderHash history.Hash        `json:"header_hash,omitzero"`
	Sequence   int                 `json:"sequence"` // -1 for an external header
	Variant    int                 `json:"variant"`
	SizeBytes  int                 `json:"size_bytes"`
	Behavior   string              `json:"behavior"`
	Expected   history.Expectation `json:"expected,omitzero"`
	Error      string              `json:"error,omitzero"`
	// Scheduled is the start of the latencies.
	Scheduled history.Time `json:"-"`
	// Honest means that the block counts toward the report's overall p99.
	Honest bool `json:"honest"`
	// Released means that the producer published a withheld block late.
	Released bool `json:"released,omitzero"`

	// LightNodes counts the online nodes; Available, Unknown and Rejected divide
	// them by final verdict. Departed counts the nodes left out because the
	// scenario stopped them within OnlineWindow.
	LightNodes int `json:"light_nodes"`
	Available  int `json:"available"`
	Unknown    int `json:"unknown"`
	Rejected   int `json:"rejected"`
	Departed   int `json:"departed"`
	// Refused counts the nodes left out because no relay had admitted them yet.
	Refused int `json:"refused,omitzero"`
	// EverAvailable, EverRejected and Reporting count all nodes, online or not,
	// that ever recorded that verdict, or any verdict.
	EverAvailable int `json:"ever_available"`
	EverRejected  int `json:"ever_rejected"`
	Reporting     int `json:"reporting"`
	// UnknownReasons counts the changes to "unknown", transient ones included.
	UnknownReasons map[string]int `json:"unknown_reasons,omitempty"`
	// RejectionReasons counts the rejections by their evidence.
	RejectionReasons map[string]int `json:"rejection_reasons,omitempty"`

	Certified    Milliseconds `json:"certified_ms"`
	VerdictFirst Milliseconds `json:"verdict_first_ms"`
	VerdictP50   Milliseconds `json:"verdict_p50_ms"`
	VerdictP99   Milliseconds `json:"verdict_p99_ms"`
	VerdictMax   Milliseconds `json:"verdict_max_ms"`
	RejectionP50 Milliseconds `json:"rejection_p50_ms"`
	RejectionMax Milliseconds `json:"rejection_max_ms"`
	// Rebuild is the slowest rebuild that returned the submitted bytes. For a
	// destroyed block it runs from the destruction to the first such rebuild.
	Rebuild Milliseconds `json:"rebuild_ms"`

	// Settled means that every online node has the expected final verdict.
	Settled bool `json:"settled"`
	// InFlight means that a signal ended the run before the block could settle.
	// Its missing verdicts are not held against the network; wrong ones are.
	InFlight bool `json:"in_flight,omitzero"`
}

func (t *Tally) summarize(observation *Observation) Block {
	block := Block{
		Height: observation.Height, HeaderHash: observation.Header, Sequence: observation.Sequence, Variant: observation.Variant,
		SizeBytes: observation.Size, Behavior: observation.Behavior, Expected: observation.Expected, Error: observation.Error,
		Scheduled:        observation.Scheduled,
		Honest:           observation.IsHonest(),
		Released:         observation.Released != 0,
		UnknownReasons:   maps.Clone(observation.verdicts.reasons),
		RejectionReasons: maps.Clone(observation.verdicts.rejectionReasons),
		Certified:        observation.measureSinceSchedule(observation.Certified),
		VerdictFirst:     observation.measureSinceSchedule(observation.FirstAvailable),
		RejectionP50:     notMeasured, RejectionMax: notMeasured,
		Rebuild: t.measureRebuild(observation),
	}
	for _, light := range t.lights {
		block.countLight(light, observation)
	}
	verdicts := computeDistribution(observation.appendLatencies(make([]Milliseconds, 0, block.LightNodes), t.lights, history.StatusAvailable))
	block.VerdictP50, block.VerdictP99, block.VerdictMax = verdicts.P50, verdicts.P99, verdicts.Max
	switch observation.GetExpectedStatus() {
	case history.StatusAvailable:
		block.Settled = observation.IsCertified() && block.Available == block.LightNodes
	case history.StatusRejected:
		rejections := computeDistribution(observation.appendLatencies(nil, t.lights, history.StatusRejected))
		block.RejectionP50, block.RejectionMax = rejections.P50, rejections.Max
		block.Settled = !observation.Header.IsZero() && block.Rejected == block.LightNodes
	}
	block.InFlight = t.end.Interrupted && !block.Settled && t.end.Time < observation.Scheduled.Add(inFlightWindow)
	return block
}

func (b *Block) countLight(light *Light, observation *Observation) {
	verdict := observation.GetVerdict(light)
	if verdict.IsRecorded() {
		b.Reporting++
	}
	if verdict.FirstAvailable != 0 {
		b.EverAvailable++
	}
	if verdict.FirstRejected != 0 {
		b.EverRejected++
	}
	if !light.IsOnline(observation.Scheduled, OnlineWindow) {
		if light.IsOnline(observation.Scheduled, 0) {
			b.Departed++
		} else if light.isRefused(observation.Scheduled) {
			b.Refused++
		}
		return
	}
	b.LightNodes++
	switch verdict.GetFinalStatus() {
	case history.StatusAvailable:
		b.Available++
	case history.StatusRejected:
		b.Rejected++
	default:
		b.Unknown++
	}
}

func (o *Observation) measureSinceSchedule(time history.Time) Milliseconds {
	switch {
	case o.lacksSubmissionTime:
		return notMeasured
	case time == 0:
		return infinite
	}
	return ToMilliseconds(max(0, time.Sub(o.Scheduled)))
}

func (t *Tally) measureRebuild(observation *Observation) Milliseconds {
	destroyed := t.destroyed[observation.Header]
	var durations []Milliseconds
	var firstRebuilt history.Time
	for _, rebuild := range t.rebuilds[observation.Header] {
		if rebuild.Error == "" && !rebuild.Digest.IsZero() && rebuild.Digest == observation.Digest && rebuild.Time >= destroyed {
			durations = append(durations, ToMilliseconds(rebuild.Time.Sub(rebuild.Started)))
			firstRebuilt = getEarliest(firstRebuilt, rebuild.Time)
		}
	}
	if destroyed != 0 && firstRebuilt != 0 {
		return ToMilliseconds(firstRebuilt.Sub(destroyed))
	}
	return computeDistribution(durations).Max
}

// String returns the block's line of live output.
func (b Block) String() string {
	description := b.Behavior
	if b.SizeBytes > 0 {
		description = b.formatSize() + ", " + description
	}
	line := fmt.Sprintf("block %s (%s): %d/%d available, %d unknown, %d rejected",
		b.formatHeight(), description, b.Available, b.LightNodes, b.Unknown, b.Rejected)
	if b.Refused > 0 {
		line += fmt.Sprintf("; %d more refused by full relays", b.Refused)
	}
	if b.LightNodes == 0 && b.Certified.IsFinite() {
		line += fmt.Sprintf("; certified in %s", b.Certified)
	} else if b.Expected == history.ExpectRejected {
		line += fmt.Sprintf("; last rejection %s", b.RejectionMax)
	} else if b.Expected == history.ExpectAvailable || b.VerdictP50.IsFinite() {
		line += "; " + Distribution{P50: b.VerdictP50, P99: b.VerdictP99, Max: b.VerdictMax}.String()
	}
	if b.Rebuild.IsFinite() {
		line += fmt.Sprintf("; rebuilt in %s", b.Rebuild)
	}
	if b.Error != "" {
		line += "; " + b.Error
	}
	return line
}

func (b Block) formatHeight() string {
	switch {
	case b.Height == 0:
		return "?"
	case b.Variant != 0:
		return fmt.Sprintf("%d.%d", b.Height, b.Variant)
	}
	return fmt.Sprint(b.Height)
}

func (b Block) formatSize() string {
	if b.SizeBytes == 0 {
		return "-"
	}
	return humanize.IBytes(uint64(b.SizeBytes))
}
